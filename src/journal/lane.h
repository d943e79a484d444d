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
  virtual void submit_read(Lane& lane, const ReadRequest& request, Callback<RawRead> on_done) = 0;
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
};

/// The commit path of the logs that one loop has opened. It has one write in flight, acknowledges
/// it on the same loop, and puts what arrived meanwhile into the next.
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
  /// Returns the last batch that was acknowledged.
  uint64_t get_durable_sequence() const { return durable_sequence_; }

 private:
  /// Returns a task that calls `method` unless the lane is destroyed.
  Task bind_weakly(void (Lane::*method)());
  void schedule_write();
  void handle_lazy_timeout();
  void start_write();
  void finish_write(const Status& status);

  JournalPort& port_;
  const std::shared_ptr<LaneContext> context_;
  EventLoop& loop_;
  const size_t index_;
  BatchPlanner planner_;
  Batch batch_;
  DurableBatch written_;
  uint64_t durable_sequence_ = 0;
  TimePoint write_time_;
  /// For each class: since when its input may have waited for other writes.
  std::array<TimePoint, kRetentionClassCount> wait_times_{};
  RetentionClass written_class_ = RetentionClass::kTransient;
  TimePoint finish_time_;
  bool is_writing_ = false;
  bool is_write_scheduled_ = false;
  bool is_lazy_write_due_ = false;
  /// Set while a log is open.
  std::unique_ptr<Timer> lazy_timer_;
  Task wake_;

  std::mutex mutex_;
  size_t open_log_count_ = 0;
};

}  // namespace walwitness::journal
