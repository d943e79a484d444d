#pragma once

#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

/// Lets one agent of a stream at a time restart its standby for a PendingRestart. The lock is an
/// advisory lock on the primary, so it ends with the agent's process. Every method blocks.
class RestartLock {
 public:
  RestartLock(ClusterClient& client, std::string node) : client_(client), node_(std::move(node)) {}

  /// Returns true if the node is to restart now. The lock is then held until a later call finds
  /// that restart finished, or for at most 5 minutes. `witness` is a recent status.
  bool acquire_for_restart(const Configuration& active, const StreamStatus& witness);

 private:
  Status acquire_lock(const Configuration& active);

  ClusterClient& client_;
  const std::string node_;
  std::unique_ptr<PqConnection> connection_;
  TimePoint expiry_time_;
  std::string last_refusal_;
};

}  // namespace walwitness::postgres
