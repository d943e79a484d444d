#pragma once

#include <list>
#include <map>

#include "replication/log_queue.h"
#include "witness/forwarding/log_cursor.h"
#include "witness/retention/host_cap.h"

namespace walwitness {

/// Holds a stream's readers and its newest log, and tells the readers when to send.
class LogForwarder {
 public:
  struct Handlers {
    /// A reader was added, or has advanced its slot.
    Task on_progress;
    /// Delayed log is due, so `update` must be called.
    Task on_timeout;
    std::function<ReadPriority(const LogCursor& reader)> get_read_priority;
  };

  LogForwarder(StreamContext context, Handlers handlers);
  ~LogForwarder();

  std::unique_ptr<StreamReader> add_reader(const ReaderRequest& request);
  void remove_reader(LogCursor& reader) { readers_.remove(&reader); }
  LogCursor* find_reader(const std::string& replica) const;
  size_t get_reader_count() const { return readers_.size(); }
  void close_readers(const Error& error);
  /// Closes the readers whose slots are durably removed or broken.
  void close_readers_without_slot();
  void add_sent_bytes(const std::string& replica, uint64_t size) { sent_bytes_[replica] += size; }
  uint64_t get_sent_bytes(const std::string& replica) const;

  /// Notifies the readers of committed log, and drops the log that they no longer need,
  /// except from `hold_lsn` on.
  void update(const StreamLimits& limits, Lsn hold_lsn);
  /// The newest log, from the slowest reader, bounded by StreamLimits::tail_bytes.
  LogQueue& get_tail() { return tail_; }
  const LogQueue& get_tail() const { return tail_; }
  const Handlers& get_handlers() const { return handlers_; }

 private:
  void notify_readers(const StreamLimits& limits);
  /// Returns the time until the next forwarding, which follows those of the shard's other streams.
  Duration reserve_interval();
  void trim_tail(const StreamLimits& limits, Lsn hold_lsn);

  StreamContext context_;
  Handlers handlers_;
  LogQueue tail_;
  std::list<LogCursor*> readers_;
  /// By replica, over all of its readers.
  std::map<std::string, uint64_t> sent_bytes_;
  /// commit_lsn when the readers were last notified.
  Lsn forwarded_lsn_;
  /// Runs for at least forward_interval after that.
  std::unique_ptr<Timer> forward_timer_;
};

}  // namespace walwitness
