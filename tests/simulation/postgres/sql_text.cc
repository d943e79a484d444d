#include "tests/simulation/postgres/sql_text.h"

namespace walwitness::simulation {
namespace {

/// `offset` is at an opening quote, and is left at the closing one.
std::string read_literal(std::string_view text, size_t& offset) {
  const bool has_escapes = offset > 0 && text[offset - 1] == 'E';
  std::string value;
  for (++offset; text[offset] != '\'' || text.substr(offset).starts_with("''"); ++offset) {
    if (text[offset] == '\'' || (has_escapes && text[offset] == '\\')) ++offset;
    value += text.at(offset);
  }
  return value;
}

}  // namespace

std::vector<std::string> split_sql(std::string_view text, std::string_view separator) {
  std::vector<std::string> parts;
  size_t begin = 0;
  const auto add_part = [&](size_t end) {
    begin = text.find_first_not_of(" \n", begin);
    if (begin < end) parts.emplace_back(text.substr(begin, end - begin));
    begin = end + separator.size();
  };
  int depth = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    depth += (character == '(') - (character == ')');
    if (character == '\'') {
      read_literal(text, offset);
    } else if (character == '$' && text.substr(offset).starts_with("$$")) {
      offset = text.find("$$", offset + 2) + 1;
    } else if (depth == 0 && text.substr(offset).starts_with(separator)) {
      add_part(offset);
    }
  }
  add_part(text.size());
  return parts;
}

std::vector<std::string> list_literals(std::string_view text) {
  std::vector<std::string> literals;
  for (size_t offset = text.find('\''); offset != text.npos; offset = text.find('\'', offset + 1)) {
    literals.push_back(read_literal(text, offset));
  }
  return literals;
}

std::vector<std::string> list_columns(std::string_view statement) {
  return split_sql(split_sql(split_sql(statement, "SELECT").back(), "FROM").front(), ",");
}

}  // namespace walwitness::simulation
