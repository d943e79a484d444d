#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"
#include "postgres_control/rejoin/lock_file.h"

namespace walwitness::postgres {

/// Lets controllers log in to a standby that admits nobody until a transaction of the lost primary
/// ends: one that has locked a shared catalog, or had over 64 subtransactions at the standby's
/// start. Only the end of a recovery aborts those. So the node ends its recovery without clients,
/// at the end of the witnesses' log, and starts as a standby of the timeline that this creates.
///
/// A controller promotes such a node only if its timeline forks at or after the sealed end of the
/// log. If any other node becomes the primary, it needs a rewind. Every method blocks.
class BlockedStandby {
 public:
  BlockedStandby(ClusterClient& client, DataDirectory directory, std::string node);

  /// Returns true once the node has been blocked for a while, and nothing else can resume commits.
  bool must_fork(const Configuration& active, const std::optional<LockFile>& lock_file);
  /// Leaves the server stopped.
  Status fork_timeline(const Configuration& active);
  /// Makes the node a standby again, if fork_timeline was interrupted.
  Status restore_signal_file() const;

  bool has_forked() const;
  /// Makes the next rejoin discard a forked timeline, even if the stream has one with its ID.
  Status mark_diverged() const;
  /// Call once the node is the primary, or is rejoined.
  void clear_fork() const;

 private:
  bool is_last_resort(const Configuration& active);
  /// Returns the end of each witness's log, the owner's first. Fails if any may have a primary.
  Result<std::vector<Lsn>> list_final_lsns(const Configuration& active);
  Result<ControlData> read_control_data() const;
  Status check_local_log(Lsn end_lsn) const;
  /// Copies what only a mirror has. Requires that the server is stopped.
  Status complete_local_log(const Configuration& active);
  Status append_setting(std::string_view name, std::string_view value) const;

  ClusterClient& client_;
  const DataDirectory directory_;
  const std::string node_;
  const std::filesystem::path fork_marker_;
  std::optional<TimePoint> block_time_;
  std::string replayed_file_;
};

}  // namespace walwitness::postgres
