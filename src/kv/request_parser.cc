#include "kv/request_parser.h"

#include <charconv>
#include <iterator>
#include <sstream>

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
    std::istringstream stream{std::string(line)};
    const std::vector<std::string> words(std::istream_iterator<std::string>{stream}, {});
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
