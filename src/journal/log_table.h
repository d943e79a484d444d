#pragma once

#include "journal/journal_log.h"

namespace walwitness::journal {

/// The logs and shards of a journal, and the delivery of events to them. Thread-safe.
class LogTable {
 public:
  LogTable(JournalPort& port, EventLoop& journal_loop, const Catalog& catalog,
           const std::vector<LogRange>& damaged_ranges);

  const std::vector<LogId>& get_recovered_log_ids() const { return recovered_log_ids_; }
  std::unique_ptr<LogStore> open_log(EventLoop& loop, LogId log_id);
  void remove_log(std::unique_ptr<LogStore> log);
  uint64_t get_live_bytes() const;

  // The remaining methods are called on the journal's loop.

  /// Posts one task to each shard that has an acknowledgement. Takes no lock of the table.
  static void post_acknowledgements(std::vector<Acknowledgement> acknowledgements);
  void post_damage(const LogRange& range);
  void post_failure(const Error& error);

 private:
  struct Record {
    SharedLogPointer shared = std::make_shared<SharedLog>();
    /// Moved to the log when it is opened.
    InitialLog initial;
  };

  Shard& find_or_add_shard(EventLoop& loop);

  JournalPort& port_;
  EventLoop& journal_loop_;
  std::vector<LogId> recovered_log_ids_;
  uint64_t recovered_bytes_ = 0;

  mutable std::mutex mutex_;
  std::map<LogId, Record> records_;
  std::vector<std::shared_ptr<Shard>> shards_;
  std::optional<Error> failure_;
};

}  // namespace walwitness::journal
