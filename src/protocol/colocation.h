#pragma once

#include <string_view>

#include "walwitness/configuration.h"

/// Which nodes fail together.
namespace walwitness {

/// Returns the host name or IP address in HOST:PORT, or an empty string for a loopback one.
inline std::string_view get_machine_name(std::string_view address) {
  const std::string_view name = address.substr(0, address.rfind(':'));
  const bool is_loopback = name.starts_with("127.") || name == "localhost" || name == "[::1]";
  return is_loopback ? std::string_view{} : name;
}

/// Returns true if both addresses have the same host name or IP address, other than a loopback one.
inline bool are_on_same_machine(std::string_view left_address, std::string_view right_address) {
  const std::string_view name = get_machine_name(left_address);
  return !name.empty() && name == get_machine_name(right_address);
}

/// Returns ZONE/NAME, or an empty string if `name` is empty.
inline std::string qualify_failure_domain(const std::string& zone, const std::string& name) {
  return name.empty() ? "" : zone + "/" + name;
}

/// Returns true if both nodes have the same machine or the same failure domain.
inline bool are_colocated(const Member& left, const Member& right) {
  return are_on_same_machine(left.address, right.address) ||
         (!left.failure_domain.empty() && left.failure_domain == right.failure_domain);
}

/// Names what fails together with `node`, for a message.
inline std::string describe_failure_unit(const Member& node) {
  return node.failure_domain.empty() ? "machine" : "failure domain " + node.failure_domain;
}

}  // namespace walwitness
