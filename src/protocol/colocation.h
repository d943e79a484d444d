#pragma once

#include <string_view>

namespace walwitness {

/// Returns true if both addresses have the same host name or IP address, other than a loopback one.
inline bool are_colocated(std::string_view left_address, std::string_view right_address) {
  const std::string_view name = left_address.substr(0, left_address.rfind(':'));
  const bool is_loopback = name.starts_with("127.") || name == "localhost" || name == "[::1]";
  return !name.empty() && !is_loopback && name == right_address.substr(0, right_address.rfind(':'));
}

}  // namespace walwitness
