#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace walwitness {

/// Moves bytes from `input` to `buffer` until it has `size` bytes. Returns true if it does.
inline bool fill_buffer(std::string& buffer, size_t size, std::string_view& input) {
  const std::string_view part = input.substr(0, size - std::min(size, buffer.size()));
  buffer += part;
  input.remove_prefix(part.size());
  return buffer.size() >= size;
}

}  // namespace walwitness
