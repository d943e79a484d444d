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

Reply& Reply::add_null() {
  return add_line('$', "-1");
}

Reply& Reply::add_array(size_t element_count) {
  return add_line('*', std::to_string(element_count));
}

}  // namespace walwitness::kv
