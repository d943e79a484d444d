#pragma once

#include "journal/batch.h"
#include "journal/head_table.h"

namespace walwitness::journal {

/// The logs of a device that appended recently, as far as one log needs to know. Thread-safe.
class RecentAppends {
 public:
  void record_append(LogId log_id, TimePoint now);
  bool has_other_log(LogId log_id, TimePoint now) const;

 private:
  /// Two distinct logs.
  std::array<std::atomic<LogId>, 2> log_ids_;
  std::array<std::atomic<TimePoint>, 2> times_;
};

/// Holds the queued mutations of one lane's logs, and decides which of them the next batch takes.
/// Performs no I/O. Not thread-safe.
class BatchPlanner {
 public:
  BatchPlanner(const Limits& limits, RecentAppends& recent_appends)
      : min_share_bytes_(limits.min_share_bytes),
        segment_bytes_(limits.segment_bytes),
        recent_appends_(recent_appends) {}

  void add_mutation(const SharedLogPointer& log, Mutation mutation);
  bool has_mutations() const { return !pending_logs_.empty(); }
  /// Returns false if only lazy mutations are queued. Ignores each log that has queued more than
  /// `max_queued_bytes`.
  bool has_urgent_mutations(uint64_t max_queued_bytes = UINT64_MAX) const;

  /// Returns the next class that has log bytes. They take turns, because a batch goes to one
  /// segment.
  RetentionClass choose_class(bool separates_expendable_log);
  /// Shares `batch` among the logs of the chosen class, and those without log bytes, unless they
  /// have queued more than `max_queued_bytes`. A log's limit covers all batches with the same
  /// `group_number`.
  void fill_batch(Batch& batch, Admission admission, uint64_t group_number,
                  uint64_t max_queued_bytes, TimePoint now);

 private:
  RetentionClass get_class(const SharedLog& log) const;
  bool may_append(const SharedLog& log, Admission admission) const;
  uint64_t get_max_share(const SharedLog& log, TimePoint now) const;

  const uint64_t min_share_bytes_;
  const uint64_t segment_bytes_;
  RecentAppends& recent_appends_;
  /// Logs with queued mutations, the least recently served first.
  std::vector<SharedLogPointer> pending_logs_;
  RetentionClass class_ = RetentionClass::kTransient;
  bool separates_expendable_log_ = false;
  bool includes_transient_logs_ = true;
  /// The queued bytes and the index in pending_logs_ of each log of a batch.
  std::vector<std::pair<uint64_t, size_t>> demands_;
};

}  // namespace walwitness::journal
