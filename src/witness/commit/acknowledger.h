#pragma once

#include "witness/commit/log_appender.h"
#include "witness/retention/stream_retention.h"

namespace walwitness {

/// Stores the log of a stream's writer, and decides what that writer is told.
class Acknowledger {
 public:
  /// `on_commit` is called when the writer has raised commit_lsn.
  Acknowledger(StreamContext context, const SlotTracker& slots, StreamRetention& retention,
               LogQueue& tail, Task on_commit);
  ~Acknowledger();

  /// Requires that the stream is not sealed.
  std::unique_ptr<StreamWriter> open_writer(StreamWriter::Handlers handlers);
  void close_writer(const Error& error);
  /// Closes the writer, and calls StreamContext::skip_log.
  void skip_log(Lsn start_lsn);
  /// Returns the end of the log that a restart would recover.
  Lsn get_durable_end_lsn() const {
    const bool is_head_durable = context_.store.get_durable_head() == context_.metadata.runs.head;
    return is_head_durable ? context_.log.get_end_lsn() : skipped_end_lsn_;
  }
  /// Applies the retention policy, and notifies the writer of its progress.
  void update();
  bool may_acknowledge() const;
  const LogAppender* find_writer() const { return writer_; }
  TimePoint get_primary_message_time() const { return primary_message_time_; }
  void record_primary_message(TimePoint now) { primary_message_time_ = now; }

  // For LogAppender.

  Lsn get_cap_lsn() const { return retention_.get_cap_lsn(); }
  void store_log(Bytes data, Lsn previous_record_end_lsn, Lsn record_end_lsn);
  void report_commit() const { on_commit_(); }
  void remove_writer();

 private:
  bool protects_slot(const Slot& slot) const;
  WriterProgress compute_progress();

  StreamContext context_;
  const SlotTracker& slots_;
  StreamRetention& retention_;
  LogQueue& tail_;
  Task on_commit_;
  LogAppender* writer_ = nullptr;
  Lsn acknowledged_lsn_;
  /// While a new head run is not listed durably, the log counts as ending at skipped_end_lsn_.
  Lsn skipped_end_lsn_;
  /// Encloses the gaps that skips have left. Another witness has acknowledged that log.
  LsnRange skipped_range_;
  TimePoint primary_message_time_;
};

}  // namespace walwitness
