#include "tools/bench/kv_reply.h"

#include <fmt/compile.h>

#include <charconv>

#include "base/check.h"

namespace walwitness::bench {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kMaxLineBytes = 64 * kKiB;
constexpr int64_t kMaxLength = 512 * kMiB;

struct Token {
  char type = 0;
  std::optional<std::string_view> text;
  int64_t element_count = 0;
};

/// Consumes a scalar or an array's header. Returns nullopt if it is incomplete.
Result<std::optional<Token>> parse_token(std::string_view& input) {
  const size_t line_size = input.substr(0, kMaxLineBytes).find(kLineEnd);
  if (line_size == std::string_view::npos && input.size() < kMaxLineBytes) return std::nullopt;
  if (line_size == std::string_view::npos || line_size == 0) {
    return make_error(ErrorCode::kProtocolError, "a reply line is empty or exceeds {} bytes",
                      kMaxLineBytes);
  }
  const char type = input.front();
  const std::string_view line = input.substr(1, line_size - 1);
  input.remove_prefix(line_size + kLineEnd.size());
  if (type == '+' || type == '-' || type == ':') return Token{type, line};
  int64_t length = 0;
  const auto [next, error] = std::from_chars(line.begin(), line.end(), length);
  if ((type != '$' && type != '*') || error != std::errc() || next != line.end() || length < -1 ||
      length > kMaxLength) {
    return make_error(ErrorCode::kProtocolError, "invalid reply line '{}{:.40}'", type, line);
  }
  if (type == '*' || length < 0) return Token{type, std::nullopt, type == '*' ? length : 0};
  if (input.size() < length + kLineEnd.size()) return std::nullopt;
  const std::string_view text = input.substr(0, length);
  if (!input.substr(length).starts_with(kLineEnd)) {
    return make_error(ErrorCode::kProtocolError, "a string of length={} has no terminator", length);
  }
  input.remove_prefix(length + kLineEnd.size());
  return Token{type, text};
}

}  // namespace

Result<std::optional<KvReply>> parse_kv_reply(std::string_view& input) {
  std::string_view remainder = input;
  ASSIGN_OR_RETURN(const std::optional<Token> head, parse_token(remainder));
  if (!head) return std::nullopt;
  // Nothing is copied before the reply is complete, since a large one is parsed many times.
  std::vector<Token> elements;
  while (std::ssize(elements) < head->element_count) {
    ASSIGN_OR_RETURN(const std::optional<Token> element, parse_token(remainder));
    if (!element) return std::nullopt;
    if (element->type == '*') return make_error(ErrorCode::kProtocolError, "nested array in reply");
    elements.push_back(*element);
  }
  input = remainder;
  KvReply reply{head->type == '-', checker::Value(head->text)};
  for (const Token& element : elements) {
    if (element.type == '-') return KvReply{true, checker::Value(element.text)};
    reply.elements.emplace_back(element.text);
  }
  return reply;
}

void encode_kv_command(const checker::Command& command, std::string& output) {
  output += fmt::format(FMT_COMPILE("*{}\r\n"), command.size());
  for (const std::string& argument : command) {
    output += fmt::format(FMT_COMPILE("${}\r\n"), argument.size());
    output += argument;
    output += kLineEnd;
  }
}

}  // namespace walwitness::bench
