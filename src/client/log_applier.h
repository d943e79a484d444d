#pragma once

#include "client/cached_log_store.h"
#include "replication/record_format.h"

namespace walwitness {

/// Delivers a log's records that are committed and durable, in order: from the cache when caught
/// up, and from the store otherwise. Does a bounded amount of work per loop iteration. Handlers are
/// never invoked from inside a method, and may destroy the applier.
class LogApplier {
 public:
  struct Handlers {
    /// The payloads of a block are delivered in one run, and only the last raises applied_lsn.
    std::function<void(Lsn position, std::string_view payload)> on_record;
    /// Follows each run of on_record.
    std::function<void()> on_progress;
    /// The next record is unreadable, and the applier has stopped until `resume` or `restart`.
    std::function<void(const Error& error)> on_failed;
  };

  LogApplier(EventLoop& loop, CachedLogStore& log, Lsn applied_lsn, Handlers handlers);

  Lsn get_applied_lsn() const { return applied_lsn_; }
  Lsn get_commit_lsn() const { return commit_lsn_; }
  /// Returns the end of the log that is both committed and durable.
  Lsn get_limit_lsn() const;
  /// After on_failed, returns the first byte that the applier needs.
  Lsn get_missing_lsn() const { return input_.get_start_lsn(); }
  /// Returns the size of the records that can be delivered now.
  uint64_t get_backlog_bytes() const { return get_limit_lsn() - applied_lsn_; }

  /// Raises the end of the committed log, a record boundary that can lie beyond the local log.
  void advance_commit_lsn(Lsn commit_lsn);
  /// Must be called when the log's durable record boundary has advanced.
  void schedule_delivery();
  /// Delivers nothing more until `restart`.
  void stop();
  /// Continues from `applied_lsn`, and forgets commit_lsn and the bytes that were read ahead.
  void restart(Lsn applied_lsn);
  /// Continues after on_failed with `data`, a range from get_missing_lsn to at most get_limit_lsn.
  void resume(LogQueue data);

 private:
  void deliver_records();
  /// Returns false if delivery failed, or a handler stopped or destroyed the applier.
  bool deliver_bytes(const Bytes& data);
  void read_ahead();
  void fail(const Error& error);

  EventLoop& loop_;
  CachedLogStore& log_;
  /// Shared, so that a running handler survives the applier.
  const std::shared_ptr<Handlers> handlers_;
  Lsn applied_lsn_;
  Lsn commit_lsn_;
  /// Committed bytes that were read from the store. Starts at the decoder's next byte.
  LogQueue input_;
  /// Shared, so that a payload survives a handler that destroys the applier.
  std::shared_ptr<RecordDecoder> decoder_;
  bool is_reading_ = false;
  bool is_scheduled_ = false;
  bool is_stopped_ = false;
  std::unique_ptr<Timer> resume_timer_;
  std::unique_ptr<Timer> read_retry_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
