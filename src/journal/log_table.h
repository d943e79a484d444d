#pragma once

#include "journal/journal_log.h"

namespace walwitness::journal {

/// The logs and lanes of a journal, and the delivery of events to them. Thread-safe.
class LogTable {
 public:
  LogTable(JournalPort& port, std::shared_ptr<LaneContext> lane_context, const Catalog& catalog,
           const std::vector<LogRange>& damaged_ranges);

  const std::vector<LogId>& get_recovered_log_ids() const { return recovered_log_ids_; }
  std::unique_ptr<RetainedLog> open_log(EventLoop& loop, LogId log_id);
  void remove_log(std::unique_ptr<LogStore> log);
  uint64_t get_live_bytes() const { return live_bytes_.load(std::memory_order_relaxed); }
  void add_live_bytes(int64_t byte_count) {
    live_bytes_.fetch_add(byte_count, std::memory_order_relaxed);
  }

  // The remaining methods are called on the journal's loop.

  std::vector<LogId> list_expendable_logs() const;
  void request_eviction(LogId log_id, Lsn end_lsn);
  void post_damage(const LogRange& range);
  void post_failure(const Error& error);

 private:
  struct Record {
    SharedLogPointer shared = std::make_shared<SharedLog>();
    /// Moved to the log when it is opened.
    InitialLog initial;
  };

  Lane& find_or_add_lane(EventLoop& loop);

  JournalPort& port_;
  const std::shared_ptr<LaneContext> lane_context_;
  const Catalog& catalog_;
  std::vector<LogId> recovered_log_ids_;
  std::atomic<uint64_t> live_bytes_ = 0;

  mutable std::mutex mutex_;
  std::map<LogId, Record> records_;
  std::vector<std::shared_ptr<Lane>> lanes_;
  std::optional<Error> failure_;
};

}  // namespace walwitness::journal
