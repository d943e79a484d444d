#pragma once

#include <deque>
#include <map>

#include "client/applied_state.h"
#include "client/snapshot_messages.h"

namespace walwitness {

/// The donor's side of a resync. Encodes one part per loop iteration and snapshot. The caller
/// authorizes the requests, and calls close_snapshots when the state becomes unusable.
class SnapshotServer {
 public:
  static constexpr size_t kMaxSnapshotCount = 4;

  SnapshotServer(EventLoop& loop, AppliedState& state, size_t part_bytes)
      : loop_(loop), state_(state), part_bytes_(part_bytes) {}

  void open_snapshot(const OpenSnapshot& request, Callback<OpenSnapshotResponse> reply);
  void read_snapshot(const ReadSnapshot& request, Callback<ReadSnapshotResponse> reply);
  void close_snapshots(const Error& error);

 private:
  struct Transfer {
    uint64_t snapshot_id = 0;
    Lsn min_lsn;
    TimePoint open_deadline;
    /// Set until the encoder exists.
    Callback<OpenSnapshotResponse> open_reply;
    std::optional<CheckpointEncoder> encoder;
    uint64_t next_part_index = 0;
    std::deque<Callback<ReadSnapshotResponse>> read_replies;
    /// Runs advance_transfer.
    std::unique_ptr<Timer> timer;
  };

  void advance_transfer(std::string replica);
  void close_transfer(const std::string& replica, const Error& error);

  EventLoop& loop_;
  AppliedState& state_;
  const size_t part_bytes_;
  /// By replica name.
  std::map<std::string, Transfer> transfers_;
};

}  // namespace walwitness
