#pragma once

#include <stop_token>

#include "tools/bench/log_host.h"
#include "walwitness/registry.h"

namespace walwitness::bench {

/// Writes to etcd what a controller would, so that the log host can use an object store.
class RecordPublisher {
 public:
  /// Requires Harness::registry, which must have no other user.
  RecordPublisher(Harness& harness, LogHost& owner) : harness_(harness), owner_(owner) {}

  /// Returns once the host has read its store's marker, and each stream has its records.
  Status publish_streams(std::span<Configuration* const> configurations);
  /// Updates the offload records at a controller's interval.
  void run_updates(const std::stop_token& stop_token);

 private:
  Status write_key(const RegistryWrite& request);
  Status write_offload_records();

  Harness& harness_;
  LogHost& owner_;
  std::map<std::string, SystemId> system_ids_;
};

}  // namespace walwitness::bench
