#pragma once

#include "journal/batch_planner.h"
#include "journal/range_reader.h"
#include "journal/sequencer.h"

namespace walwitness::journal {

/// What a log asks of its journal. The methods are thread-safe; `lane` is the caller's.
class JournalPort {
 public:
  virtual ~JournalPort() = default;
  /// `on_done` runs on the lane's loop.
  virtual void submit_read(Lane& lane, const ReadRequest& request,
                           Callback<VerifiedRead> on_done) = 0;
  virtual void count_damaged_range() = 0;
  virtual void add_live_bytes(int64_t byte_count) = 0;
};

/// What the lanes of a journal share. A write that is in flight can outlive the journal.
struct LaneContext {
  LaneContext(const JournalOptions& journal_options, const Limits& derived_limits,
              WatermarkFile watermark_file, std::shared_ptr<void> directory_lock)
      : options(journal_options),
        limits(derived_limits),
        sequencer(limits, std::move(watermark_file), std::move(directory_lock)) {}

  const JournalOptions options;
  const Limits limits;
  Sequencer sequencer;
  RecentAppends recent_appends;
  /// Expendable log has its own segments, one series per lane, only while an eviction may follow,
  /// because each series costs a write in every group. Otherwise it counts as retained.
  std::atomic<bool> separates_expendable_log = false;
};

/// The commit path of the logs that one loop has opened. It copies their mutations into batches
/// while the previous group is written, and acknowledges them on the same loop.
class Lane : public std::enable_shared_from_this<Lane> {
 public:
  Lane(JournalPort& port, std::shared_ptr<LaneContext> context, EventLoop& loop, size_t index);

  JournalPort& get_port() const { return port_; }
  EventLoop& get_loop() const { return loop_; }

  /// Runs `task` on the lane's loop. Drops it if no log is open, since the loop may be destroyed.
  /// Thread-safe.
  void post(Task task);

  // The remaining methods are called on the lane's loop.

  void attach_log();
  void detach_log();
  void add_mutation(const SharedLogPointer& log, Mutation mutation);
  /// Makes the log's mutations up to `ticket` a reason to write.
  void await_mutations(SharedLog& log, uint64_t ticket);
  /// Covers every batch that was acknowledged.
  uint64_t get_durable_sequence() const { return durable_sequence_; }

 private:
  struct PendingAcknowledgement {
    uint64_t sequence = 0;
    SharedLogPointer log;
    Acknowledgement acknowledgement;
  };

  /// Returns a task that calls `method` unless the lane is destroyed.
  Task bind_weakly(void (Lane::*method)());
  void schedule_update();
  void handle_lazy_timeout();
  bool has_due_mutations();
  void update();
  bool is_staging_due(TimePoint deadline, TimePoint now);
  void acknowledge_batches();
  /// Stages a batch per retention class.
  void stage_batches(TimePoint now);
  void stage_batch(RetentionClass retention, uint64_t max_bytes, uint64_t max_queued_bytes,
                   TimePoint now);

  JournalPort& port_;
  const std::shared_ptr<LaneContext> context_;
  EventLoop& loop_;
  const size_t index_;
  BatchPlanner planner_;
  Batch batch_;
  std::deque<PendingAcknowledgement> pending_acknowledgements_;
  uint64_t durable_sequence_ = 0;
  /// The group for which batches are staged, what this lane has and may have in it, and whether its
  /// deadline was handled.
  uint64_t group_number_ = 0;
  uint64_t group_bytes_ = 0;
  uint64_t max_group_bytes_ = 0;
  bool is_deadline_handled_ = false;
  bool are_groups_long_ = false;
  /// The log bytes that were queued since staging_time_, and when the first reason to write was.
  uint64_t new_bytes_ = 0;
  std::optional<TimePoint> queue_time_;
  TimePoint staging_time_;
  bool is_update_scheduled_ = false;
  bool is_lazy_write_due_ = false;
  /// Set while a log is open.
  std::unique_ptr<Timer> lazy_timer_;
  std::unique_ptr<Timer> deadline_timer_;

  std::mutex mutex_;
  size_t open_log_count_ = 0;
};

}  // namespace walwitness::journal
