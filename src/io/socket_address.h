#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "walwitness/result.h"

namespace walwitness {

struct HostAndPort {
  /// Without the brackets of an IPv6 address.
  std::string host;
  uint16_t port = 0;
};

/// Parses HOST:PORT or [IPV6]:PORT.
Result<HostAndPort> parse_address(std::string_view address);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(sockaddr_storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

/// Returns at least one address. Blocks on the name service if `may_block`, and otherwise accepts
/// only a numeric host. Fails with kNotFound if the name is known to have no address.
Result<std::vector<SocketAddress>> resolve_address(std::string_view address, bool may_block);

/// Returns the numeric HOST:PORT or [IPV6]:PORT.
std::string format_address(const SocketAddress& address);
std::string get_local_address(int socket);
std::string get_local_host_name();
/// Returns the IP address of each network interface, with IPv6 ones in brackets.
std::vector<std::string> list_interface_hosts();

}  // namespace walwitness
