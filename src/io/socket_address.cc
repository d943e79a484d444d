#include "io/socket_address.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <cstring>

#include "base/check.h"

namespace walwitness {

Result<HostAndPort> parse_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const bool is_host_valid = !host.empty() && host.find('\0') == std::string_view::npos &&
                             (has_brackets || host.find_first_of(":[]") == std::string_view::npos);
  if (colon_index != std::string_view::npos && is_host_valid) {
    uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon_index + 1, end, port);
    if (parsed.ec == std::errc() && parsed.ptr == end) return HostAndPort{std::string(host), port};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "address '{}' is not HOST:PORT or [IPV6]:PORT with a port from 0 to 65535",
                    address);
}

Result<std::vector<SocketAddress>> resolve_address(std::string_view address, bool may_block) {
  ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (may_block ? 0 : AI_NUMERICHOST),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const std::string port = std::to_string(parsed.port);
  if (const int result = ::getaddrinfo(parsed.host.c_str(), port.c_str(), &hints, &list)) {
    const bool is_unknown = result == EAI_NONAME || result == EAI_NODATA;
    return make_error(is_unknown ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "cannot resolve host '{}': {}", parsed.host, ::gai_strerror(result));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(addresses.back().get(), entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(list);
  return addresses;
}

std::string format_address(const SocketAddress& address) {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  ::getnameinfo(address.get(), address.size, host, sizeof host, port, sizeof port,
                NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.storage.ss_family == AF_INET6) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

std::string get_local_address(int socket) {
  SocketAddress address;
  ::getsockname(socket, address.get(), &address.size);
  return format_address(address);
}

std::string get_local_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::vector<std::string> list_interface_hosts() {
  std::vector<std::string> hosts;
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) return hosts;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    address.size = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    std::memcpy(address.get(), entry->ifa_addr, address.size);
    const std::string text = format_address(address);
    hosts.push_back(text.substr(0, text.rfind(':')));
  }
  ::freeifaddrs(list);
  return hosts;
}

}  // namespace walwitness
