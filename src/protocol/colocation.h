#pragma once

#include <string_view>

namespace walwitness {

/// Returns the host name or IP address in HOST:PORT, or an empty string for a loopback one.
inline std::string_view get_machine_name(std::string_view address) {
  const std::string_view name = address.substr(0, address.rfind(':'));
  const bool is_loopback = name.starts_with("127.") || name == "localhost" || name == "[::1]";
  return is_loopback ? std::string_view{} : name;
}

/// Returns true if both addresses have the same host name or IP address, other than a loopback one.
inline bool are_colocated(std::string_view left_address, std::string_view right_address) {
  const std::string_view name = get_machine_name(left_address);
  return !name.empty() && name == get_machine_name(right_address);
}

}  // namespace walwitness
