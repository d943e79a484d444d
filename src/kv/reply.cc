#include "kv/reply.h"

#include <algorithm>

namespace walwitness::kv {

Reply& Reply::add_line(char prefix, std::string_view content) {
  text_.append(1, prefix).append(content).append("\r\n");
  return *this;
}

Reply& Reply::add_status(std::string_view status) {
  return add_line('+', status);
}

Reply& Reply::add_error(std::string_view message) {
  std::string printable(message);
  std::ranges::replace_if(
      printable, [](unsigned char code) { return code < 0x20 || code > 0x7e; }, '?');
  return add_line('-', printable);
}

Reply& Reply::add_integer(int64_t value) {
  return add_line(':', std::to_string(value));
}

Reply& Reply::add_string(std::string_view value) {
  if (text_.size() + value.size() > kMaxBytes) {
    return add_error(fmt::format("ERR the reply exceeds {} bytes", kMaxBytes));
  }
  add_line('$', std::to_string(value.size()));
  text_.append(value).append("\r\n");
  return *this;
}

Reply& Reply::add_verbatim_text(std::string_view text) {
  if (protocol_ == Protocol::kResp2) return add_string(text);
  const std::string content = fmt::format("txt:{}", text);
  add_line('=', std::to_string(content.size()));
  text_.append(content).append("\r\n");
  return *this;
}

Reply& Reply::add_null() {
  return protocol_ == Protocol::kResp2 ? add_line('$', "-1") : add_line('_', "");
}

Reply& Reply::add_array(size_t element_count) {
  return add_line('*', std::to_string(element_count));
}

Reply& Reply::add_map(size_t entry_count) {
  if (protocol_ == Protocol::kResp2) return add_array(2 * entry_count);
  return add_line('%', std::to_string(entry_count));
}

}  // namespace walwitness::kv
