#pragma once

#include <atomic>
#include <mutex>

#include "journal/range_reader.h"
#include "journal/shared_log.h"

namespace walwitness::journal {

/// What a log asks of its journal. The methods are thread-safe; `shard` is the caller's.
class JournalPort {
 public:
  virtual ~JournalPort() = default;
  virtual void submit_mutations(Shard& shard, const std::vector<SharedLogPointer>& logs) = 0;
  /// `on_done` runs on the shard's loop.
  virtual void submit_read(Shard& shard, const ReadRequest& request, Callback<RawRead> on_done) = 0;
  virtual void count_damaged_range() = 0;
};

/// The open logs of one journal on one loop. Their mutations are submitted together, once per
/// iteration of the loop.
class Shard : public std::enable_shared_from_this<Shard> {
 public:
  Shard(JournalPort& port, EventLoop& loop, bool is_on_journal_loop, size_t index)
      : port_(port), loop_(loop), is_on_journal_loop_(is_on_journal_loop), index_(index) {}

  JournalPort& get_port() const { return port_; }
  EventLoop& get_loop() const { return loop_; }
  bool is_on_journal_loop() const { return is_on_journal_loop_; }
  size_t get_index() const { return index_; }
  int64_t get_live_bytes() const { return live_bytes_.load(std::memory_order_relaxed); }

  /// Runs `task` on the shard's loop. Drops it if no log is open, since the loop may be destroyed.
  /// Called on the journal's loop.
  void post(Task task);

  // The remaining methods are called on the shard's loop.

  void attach_log();
  /// Submits the mutations that are still in outboxes.
  void detach_log();
  void schedule_submit(const SharedLogPointer& log);
  void add_live_bytes(int64_t byte_count) {
    live_bytes_.store(get_live_bytes() + byte_count, std::memory_order_relaxed);
  }

 private:
  void submit();

  JournalPort& port_;
  EventLoop& loop_;
  const bool is_on_journal_loop_;
  const size_t index_;
  std::mutex mutex_;
  size_t open_log_count_ = 0;
  std::vector<SharedLogPointer> changed_logs_;
  /// The change of write_lsn - start_lsn, summed over the logs since they were opened.
  std::atomic<int64_t> live_bytes_ = 0;
};

}  // namespace walwitness::journal
