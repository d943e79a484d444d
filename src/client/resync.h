#pragma once

#include "base/exponential_delay.h"
#include "client/snapshot_download.h"

namespace walwitness {

/// Pins the log on the witness, and downloads a snapshot from the first donor that supplies one:
/// other replicas, then the primary. Retries until it succeeds. Does not touch the node's state.
class Resync {
 public:
  static constexpr Duration kPinTimeout = std::chrono::seconds(2);

  /// `configuration` is read again at each attempt, and must outlive the object. `on_downloaded`
  /// may destroy it.
  Resync(EventLoop& loop, CheckpointDirectory& directory, const Configuration& configuration,
         std::string replica_name, Incarnation incarnation, Lsn min_lsn,
         std::function<void(DownloadedSnapshot snapshot)> on_downloaded);

  /// Returns the size of the download so far, or the last failures, as "; ...". Can be empty.
  std::string describe_progress() const;
  /// Returns true if a download has failed because the file system was full.
  bool has_lacked_space() const { return has_lacked_space_; }

 private:
  void pin_log();
  void try_next_donor();
  void schedule_retry();

  EventLoop& loop_;
  CheckpointDirectory& directory_;
  const Configuration& configuration_;
  const std::string replica_name_;
  const Incarnation incarnation_;
  const Lsn min_lsn_;
  std::function<void(DownloadedSnapshot snapshot)> on_downloaded_;
  Lsn pinned_lsn_;
  /// Donors that this attempt has not tried.
  std::deque<Member> donors_;
  std::string failure_messages_;
  bool has_lacked_space_ = false;
  ExponentialDelay retry_delay_{std::chrono::milliseconds(50), std::chrono::seconds(1)};
  TimePoint next_warning_time_;
  std::unique_ptr<Timer> retry_timer_;
  std::optional<RpcClient> witness_client_;
  std::optional<SnapshotDownload> download_;
};

}  // namespace walwitness
