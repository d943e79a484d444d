#pragma once

#include "tools/proxy/link_table.h"
#include "tools/proxy/socket.h"

namespace walwitness::proxy {

/// Returns the node index of the etcd member that dialed `socket`, or kNoNode. etcd bypasses libc,
/// and with it the redirect library, so this searches the members' descriptors.
uint16_t find_dialing_member(const LinkTable& table, const Descriptor& socket);

/// Connects to the first etcd member that runs and can reach another running member. The result is
/// not open if there is none.
Descriptor dial_healthy_member(const LinkTable& table);

}  // namespace walwitness::proxy
