#include "kv/request_parser.h"

#include <charconv>

#include "base/check.h"
#include "kv/fields.h"

namespace walwitness::kv {
namespace {

Result<size_t> parse_size_line(std::string_view line, char prefix, size_t limit) {
  const std::optional<int64_t> size =
      line.starts_with(prefix) ? parse_integer(line.substr(1)) : std::nullopt;
  if (!size || *size < 0) {
    return make_error(ErrorCode::kProtocolError, "expected '{}' and a size, received '{}'", prefix,
                      line.substr(0, 32));
  }
  if (static_cast<size_t>(*size) > limit) {
    return make_error(ErrorCode::kLimitExceeded,
                      "size {}{} is too large: a request has at most {} arguments and {} bytes",
                      prefix, *size, kMaxArgumentCount, kMaxRequestBytes);
  }
  return *size;
}

constexpr std::string_view kWhiteSpace = " \t\r\v\f";

/// Consumes the text after a backslash between double quotes, and returns the byte that it encodes.
char take_escape(std::string_view& line) {
  if (unsigned char code = 0;
      line.size() >= 3 && line.front() == 'x' &&
      std::from_chars(&line[1], &line[1] + 2, code, 16).ptr == &line[1] + 2) {
    line.remove_prefix(3);
    return static_cast<char>(code);
  }
  const char letter = line.front();
  line.remove_prefix(1);
  const size_t index = std::string_view("nrtba").find(letter);
  return index == std::string_view::npos ? letter : "\n\r\t\b\a"[index];
}

/// Consumes one argument of an inline command, with Redis's rules for quotes.
Result<std::string> take_inline_argument(std::string_view& line) {
  const size_t size = std::min(line.find_first_of(" \t\r\"'"), line.size());
  std::string argument(line.substr(0, size));
  line.remove_prefix(size);
  if (!line.starts_with('"') && !line.starts_with('\'')) return argument;
  const char quote = line.front();
  line.remove_prefix(1);
  while (!line.empty()) {
    const char character = line.front();
    line.remove_prefix(1);
    if (character == quote) {
      if (line.empty() || kWhiteSpace.find(line.front()) != std::string_view::npos) return argument;
      break;
    }
    const bool is_escape =
        character == '\\' && !line.empty() && (quote == '"' || line.front() == quote);
    argument += is_escape ? take_escape(line) : character;
  }
  return make_error(ErrorCode::kProtocolError, "unbalanced quotes in an inline command");
}

}  // namespace

Result<std::optional<std::string>> RequestParser::parse_next(std::string_view& input) {
  while (!input.empty()) {
    if (remaining_content_bytes_ > 0) {
      const std::string_view content = input.substr(0, remaining_content_bytes_);
      request_ += content;
      input.remove_prefix(content.size());
      remaining_content_bytes_ -= content.size();
      continue;
    }
    const std::string_view part = input.substr(0, input.find('\n'));
    if (line_.size() + part.size() > kMaxLineBytes) {
      return make_error(ErrorCode::kLimitExceeded, "a line exceeds {} bytes", kMaxLineBytes);
    }
    line_ += part;
    input.remove_prefix(part.size());
    if (input.empty()) break;
    input.remove_prefix(1);
    if (line_.ends_with('\r')) line_.pop_back();
    RETURN_IF_ERROR(parse_line(line_));
    line_.clear();
    if (remaining_argument_count_ == 0 && !request_.empty()) return std::exchange(request_, {});
  }
  return std::nullopt;
}

Status RequestParser::parse_line(std::string_view line) {
  if (std::exchange(is_in_argument_, false)) {
    --remaining_argument_count_;
    if (line.empty()) return {};
    return make_error(ErrorCode::kProtocolError, "a bulk string is longer than its declared size");
  }
  if (remaining_argument_count_ > 0) {
    const size_t used_bytes = std::min(request_.size() + sizeof(uint32_t), kMaxRequestBytes);
    ASSIGN_OR_RETURN(remaining_content_bytes_,
                     parse_size_line(line, '$', kMaxRequestBytes - used_bytes));
    append_size(request_, remaining_content_bytes_);
    is_in_argument_ = true;
  } else if (line.starts_with('*')) {
    ASSIGN_OR_RETURN(remaining_argument_count_, parse_size_line(line, '*', kMaxArgumentCount));
    begin_request(remaining_argument_count_);
  } else {
    std::vector<std::string> words;
    for (size_t index = 0;
         (index = line.find_first_not_of(kWhiteSpace)) != std::string_view::npos;) {
      line.remove_prefix(index);
      ASSIGN_OR_RETURN(words.emplace_back(), take_inline_argument(line));
    }
    begin_request(words.size());
    for (const std::string& word : words) append_field(request_, word);
  }
  return {};
}

void RequestParser::begin_request(size_t argument_count) {
  if (argument_count == 0) return;
  request_ += kFormatVersion;
  append_size(request_, argument_count);
}

bool take_command(std::string_view& input, Arguments& arguments) {
  arguments.clear();
  if (!input.starts_with(kFormatVersion)) return false;
  input.remove_prefix(1);
  const uint32_t argument_count = take_size(input).value_or(0);
  while (arguments.size() < argument_count) {
    const std::optional<std::string_view> argument = take_field(input);
    if (!argument) return false;
    arguments.push_back(*argument);
  }
  return !arguments.empty();
}

std::optional<int64_t> parse_integer(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool has_leading_zero = text != "0" && (text.starts_with('0') || text.starts_with("-0"));
  if (error != std::errc{} || end != text.data() + text.size() || has_leading_zero) {
    return std::nullopt;
  }
  return value;
}

}  // namespace walwitness::kv
