#pragma once

#include "witness/offload/uploader.h"
#include "witness/retention/slot_tracker.h"

namespace walwitness {

/// Decides when a serving stream uploads, and finds the log that earlier owners have offloaded.
class StreamOffloader {
 public:
  StreamOffloader(StreamContext context, const SlotTracker& slots, const LogQueue& tail);

  /// Acts on a new commit_lsn. Returns the position from which the tail should keep the log.
  Lsn update(const StreamLimits& limits);
  void handle_tick(const StreamLimits& limits);

  /// Returns true if log that lags leaves the device, as far as this witness can tell.
  bool is_working() const;
  /// Returns true while the store may hold missing log that is not in the runs yet.
  bool is_searching() const { return search_state_ != SearchState::kDone && may_find_log(); }
  /// See StreamLimits::offloaded_lsn.
  Lsn get_offloaded_lsn() const;
  /// Returns the position below which the log does not predict the lifetime of new log. While an
  /// upload can start, a new object does not wait for older ones, which paced reads can delay.
  Lsn get_transient_lsn() const;
  /// Returns the position from which the log stays on the device also if it is offloaded, so that
  /// neither the primary nor a current replica needs the store to reconnect or to take over.
  Lsn get_local_lsn(const StreamLimits& limits) const;
  void fill_status(StreamStatus& status) const;

 private:
  enum class SearchState : uint8_t { kDue, kRunning, kDone };

  /// Fails with the reason why this witness uploads nothing.
  Status check_upload_permission() const;
  bool may_find_log() const;
  Lsn get_needed_lsn() const;
  /// Returns true if the slots lag by `1 / divisor` of what starts an upload, or the archive does.
  bool is_lagging(const StreamLimits& limits, uint64_t divisor) const;
  void plan_uploads(const StreamLimits& limits);
  void update_search();
  void finish_search(const Result<std::vector<ObjectId>>& objects);

  StreamContext context_;
  OffloadedLog& offloaded_ = context_.log.get_offloaded_log();
  const SlotTracker& slots_;
  Uploader uploader_;
  StreamLimits limits_;
  /// check_upload_permission succeeded at the last review.
  bool may_upload_ = false;
  /// The grid cell of commit_lsn at the last review.
  uint64_t cell_index_ = 0;
  TimePoint cell_start_time_;
  bool is_cell_recent_ = false;
  SearchState search_state_ = SearchState::kDue;
  TimePoint search_time_;
  Lifetime lifetime_;
};

}  // namespace walwitness
