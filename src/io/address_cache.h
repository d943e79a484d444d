#pragma once

#include "io/socket_address.h"

/// Keeps the last addresses of every host name that the process has connected to, so that a slow or
/// unreachable name server delays no connection but the first. Thread-safe.
namespace walwitness {

/// Blocks until the first lookup of `address` ends, and later for at most 100 ms.
Result<std::vector<SocketAddress>> resolve_peer_address(const std::string& address);

/// As resolve_peer_address, but waits for no lookup. Returns nothing until one has succeeded, and
/// for a numeric address.
std::vector<SocketAddress> get_cached_addresses(const std::string& address);

}  // namespace walwitness
