// The memory-mapped file that describes a lab's network. walwitness-lab writes it (link_table.py
// mirrors this layout); the proxy and the redirect library only read it. Valid as C and as C++.
#pragma once

#include <assert.h>
#include <stdbool.h>
#include <stdint.h>

enum {
  kLinkTableVersion = 1,
  /// Node indexes are 1 to kNodeCapacity - 1.
  kNodeCapacity = 4096,
  /// Stands for clients and operator commands, whose links are never delayed or blocked.
  kNoNode = 0,
  kEtcdMemberCount = 3,
  /// Nodes listen on 127.0.0.1, and the proxy on the same ports of 127.0.0.2.
  kNodeAddress = 0x7f000001,
  kProxyAddress = 0x7f000002,
  /// A node dials from 127.1.0.0 plus its index.
  kSourceAddressBase = 0x7f010000,
};

/// Conditions of each direction of a link.
struct LinkProfile {
  uint64_t delay_ns;
  /// Upper bound of a uniformly distributed addition to delay_ns.
  uint64_t jitter_ns;
  /// 0 is unlimited. Shared by all connections between two nodes.
  uint64_t bytes_per_second;
  /// If 0, nodes connect to each other directly while their link is not blocked.
  uint64_t is_proxied;
};

struct EtcdMember {
  int32_t pid;
  uint16_t node;
  uint16_t client_port;
};

struct LinkTable {
  uint32_t version;
  /// The proxy forwards this port to a healthy etcd member.
  uint32_t gateway_port;
  struct EtcdMember etcd_members[kEtcdMemberCount];
  struct LinkProfile zone_profile;
  struct LinkProfile region_profile;
  uint16_t node_by_port[65536];
  uint8_t region_by_node[kNodeCapacity];
  /// Indexed by sender, then receiver.
  uint8_t is_blocked[kNodeCapacity][kNodeCapacity];
};

static_assert(sizeof(struct LinkTable) == 96 + 2 * 65536 + kNodeCapacity * (kNodeCapacity + 1),
              "link_table.py assumes this layout");

static inline bool is_direction_blocked(const struct LinkTable* table, uint16_t sender,
                                        uint16_t receiver) {
  return __atomic_load_n(&table->is_blocked[sender][receiver], __ATOMIC_SEQ_CST) != 0;
}

/// Returns true if either direction is blocked, so that no handshake can complete.
static inline bool is_link_blocked(const struct LinkTable* table, uint16_t first, uint16_t second) {
  return is_direction_blocked(table, first, second) || is_direction_blocked(table, second, first);
}

static inline struct LinkProfile get_link_profile(const struct LinkTable* table, uint16_t first,
                                                  uint16_t second) {
  if (first == kNoNode || second == kNoNode) {
    const struct LinkProfile unrestricted_profile = {0, 0, 0, 0};
    return unrestricted_profile;
  }
  return table->region_by_node[first] == table->region_by_node[second] ? table->zone_profile
                                                                       : table->region_profile;
}
