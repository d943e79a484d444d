#include "kv/reply.h"

#include <algorithm>

namespace walwitness::kv {

Reply Reply::create_discarded() {
  Reply reply;
  reply.is_closed_ = true;
  return reply;
}

Reply& Reply::limit_size(size_t max_bytes) {
  max_bytes_ = max_bytes;
  return *this;
}

bool Reply::try_grow(size_t byte_count) {
  if (!is_closed_ && text_.size() + byte_count > max_bytes_) {
    is_closed_ = true;
    text_ = fmt::format(
        "-ERR the request was executed, but its reply exceeds the {} bytes that --client-memory "
        "leaves for it\r\n",
        max_bytes_);
    text_.shrink_to_fit();
  }
  return !is_closed_;
}

Reply& Reply::add_line(char prefix, std::string_view content) {
  if (try_grow(content.size() + 3)) text_.append(1, prefix).append(content).append("\r\n");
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
  return add_sized('$', value);
}

Reply& Reply::add_sized(char prefix, std::string_view content) {
  add_line(prefix, std::to_string(content.size()));
  if (try_grow(content.size() + 2)) text_.append(content).append("\r\n");
  return *this;
}

Reply& Reply::add_verbatim_text(std::string_view text) {
  if (protocol_ == Protocol::kResp2) return add_string(text);
  return add_sized('=', fmt::format("txt:{}", text));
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
