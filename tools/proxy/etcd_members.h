#pragma once

#include <string>

#include "tools/proxy/link_table.h"
#include "tools/proxy/socket.h"

namespace walwitness::proxy {

/// Returns the content of /proc/net/tcp. Blocks for a time that grows with the machine's sockets.
std::string read_socket_table();

/// Returns the node index of the etcd member that dialed `socket`, or kNoNode. etcd bypasses libc,
/// and with it the redirect library, so this searches /proc. `socket` was accepted before
/// `socket_table` was read.
uint16_t find_dialing_member(const LinkTable& table, const std::string& socket_table,
                             const Descriptor& socket);

/// Connects to the first etcd member that runs and can reach another running member. The result is
/// not open if there is none.
Descriptor dial_healthy_member(const LinkTable& table);

}  // namespace walwitness::proxy
