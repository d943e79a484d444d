#pragma once

#include "registry/etcd_client.h"

namespace walwitness::etcd {

/// Compacts etcd's history whenever the database has grown by kCompactionGrowthBytes. etcd's own
/// compaction is periodic and its quota is shared, so one client that keeps rewriting its key would
/// otherwise stop every write. Must be destroyed together with the client.
class SpaceMonitor {
 public:
  static constexpr uint64_t kCompactionGrowthBytes = 16 << 20;

  explicit SpaceMonitor(Client& client) : client_(client) {}

  /// Must be called about once per second.
  void handle_status(const Response& status);
  /// The last status of a member.
  const Response& get_status() const { return status_; }

 private:
  void compact_history(int64_t revision);

  Client& client_;
  Response status_;
  /// The lowest used_bytes since the last compaction.
  uint64_t min_used_bytes_ = 0;
};

}  // namespace walwitness::etcd
