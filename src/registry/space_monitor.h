#pragma once

#include "registry/etcd_client.h"

namespace walwitness::etcd {

/// Samples etcd's size and quota alarm once per second, with requests that need no root role, and
/// compacts its history whenever the database has grown by kCompactionGrowthBytes. The quota is
/// shared, so one client that keeps rewriting its key would otherwise stop every write. Where only
/// root may compact, that is left to etcd's periodic compaction. Must be destroyed together with
/// the client.
class SpaceMonitor {
 public:
  static constexpr uint64_t kCompactionGrowthBytes = 16 << 20;

  SpaceMonitor(EventLoop& loop, Client& client);

  const RegistryHealth& get_health() const { return health_; }

 private:
  void probe_quota();
  void handle_metrics(int64_t revision, const Result<Response>& metrics);
  void compact_history(int64_t revision);

  Client& client_;
  RegistryHealth health_;
  /// Of the previous sample. 0 if etcd was full.
  int64_t revision_ = 0;
  /// The lowest used_bytes since the last compaction.
  uint64_t min_used_bytes_ = 0;
  bool is_compaction_denied_ = false;
  std::unique_ptr<Timer> sample_timer_;
};

}  // namespace walwitness::etcd
