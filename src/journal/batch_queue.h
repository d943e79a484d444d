#pragma once

#include <mutex>

#include "journal/batch.h"
#include "journal/limits.h"

namespace walwitness::journal {

/// Which appends the free space allows.
enum class Admission : uint8_t {
  kNone,
  kAwaited,  ///< Those of logs in which a flush or a control mutation waits.
  kAll,
};

/// Holds the queued mutations of all logs and the open batch, and shares each batch fairly. The
/// only lock on the commit path; it is never held during I/O or a copy.
class BatchQueue {
 public:
  enum class Wakeup : uint8_t { kNone, kLazy, kImmediate };

  BatchQueue(const Limits& limits, FlushMode flush_mode)
      : min_share_bytes_(limits.min_share_bytes), flush_mode_(flush_mode) {}

  /// Takes the outboxes of `logs`, on their shard's thread. Returns how the caller must wake the
  /// batch writer.
  Wakeup submit(const std::vector<SharedLogPointer>& logs);

  // The remaining methods are for the batch writer.

  void open_batch(Buffer buffer, uint64_t capacity_bytes, TimePoint now);
  /// Copies queued bytes into the open batch. Optional: submit and seal_batch do so too.
  void stage_backlog();
  /// Returns the open batch with all payloads copied, or nullptr if there is nothing to write. In
  /// that case the next submit wakes the writer.
  std::unique_ptr<Batch> seal_batch(TimePoint now);
  void set_admission(Admission admission);
  /// Answers Wakeup::kLazy: makes the next seal_batch write the lazy mutations.
  void request_lazy_write();

 private:
  /// A log that had no backlog in a recent batch.
  struct QuietLog {
    LogId log_id;
    TimePoint time;
  };

  /// Returns true if the log has a reason to start a write.
  static bool take_outbox(SharedLog& log);
  bool may_append(const SharedLog& log) const;
  uint64_t get_max_share(const SharedLog& log, TimePoint now) const;
  /// Stages a bounded share before the batch is sealed, so that the copy overlaps the last write.
  void stage_early(const SharedLogPointer& log, size_t competitor_count,
                   std::vector<PayloadCopy>& copies);
  void stage_fair_shares(TimePoint now, std::vector<PayloadCopy>& copies);
  void stage_one_log(std::vector<PayloadCopy>& copies);
  void record_shares(TimePoint now);
  /// Releases `lock`, then copies.
  void copy_in_parallel(std::unique_lock<std::mutex>& lock, const std::vector<PayloadCopy>& copies);

  const uint64_t min_share_bytes_;
  const FlushMode flush_mode_;

  std::mutex mutex_;
  std::unique_ptr<Batch> batch_;
  uint64_t batch_count_ = 0;
  TimePoint open_time_;
  /// Logs with queued mutations, the least recently served first.
  std::vector<SharedLogPointer> pending_logs_;
  Admission admission_ = Admission::kNone;
  bool is_write_requested_ = false;
  bool is_writer_idle_ = false;
  bool is_lazy_wakeup_sent_ = false;
  /// The two most recent, distinct quiet logs.
  std::array<QuietLog, 2> quiet_logs_{};
  /// Bytes of quiet logs in the last batch.
  uint64_t quiet_bytes_ = 0;
  /// The share that a log can take without knowing what else the batch will get.
  uint64_t early_share_bytes_ = UINT64_MAX;
};

}  // namespace walwitness::journal
