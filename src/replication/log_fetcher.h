#pragma once

#include <map>
#include <memory>
#include <vector>

#include "replication/log_source.h"
#include "replication/record_scanner.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// Copies a log range from other nodes into a LogStore, with pipelined reads and bounded memory.
/// When a source fails, the next one continues from the same byte. So it does if a source stalls,
/// unless `is_archive` is set, since those reads may be paced. Does not use the store's
/// handlers.
class LogFetcher {
 public:
  /// Copies from log.write_lsn to range.end_lsn, ignoring range.begin_lsn. range.end_lsn is marked
  /// as a record boundary; if `is_archive` is set, so is the end of every part, which keeps the
  /// progress across a crash for a log that is never appended to by a writer.
  ///
  /// `on_done` succeeds once the range is durable. After every source has failed at one position,
  /// it fails with kLogNotRetained if each lacks the bytes, and otherwise with kUnavailable; the
  /// log then ends at the first such byte, which can be inside a record. It may destroy the
  /// fetcher.
  LogFetcher(EventLoop& loop, LogStore& log, ReadLog range, bool is_archive,
             std::vector<std::unique_ptr<LogSource>> sources, Callback<void> on_done);

  /// Verifies the parts, and marks the record boundaries in them. An invalid record fails the copy.
  /// Must directly follow the constructor, with `scanner` at the log's write_lsn.
  void set_scanner(std::unique_ptr<RecordScanner> scanner) { scanner_ = std::move(scanner); }

 private:
  Result<Lsn> find_record_end(const Bytes& part, Lsn end_lsn);
  uint64_t get_part_size(Lsn begin_lsn) const;
  void request_parts();
  void receive_part(Lsn begin_lsn, Result<Bytes> data);
  void handle_stall();
  void switch_source(const Error& error);
  /// Requires a source that has not failed.
  void use_next_source();
  /// A source can hold the start of a part but not its end. Returns false if smaller parts cannot
  /// help.
  bool split_failed_part();
  /// Lets the sources be asked again, except those that did not answer for the part that is split.
  void clear_failures(Lsn lsn);
  void finish(const Status& status);

  LogStore& log_;
  ReadLog range_;
  bool is_archive_;
  std::vector<std::unique_ptr<LogSource>> sources_;
  Callback<void> on_done_;
  std::unique_ptr<RecordScanner> scanner_;
  size_t source_index_ = 0;
  /// Failures at the current position, by source index.
  std::map<size_t, Error> failures_;
  /// Below split_end_lsn_, a part has split_part_bytes_.
  Lsn split_end_lsn_;
  uint64_t split_part_bytes_ = 0;
  Lsn requested_lsn_;
  /// Parts that arrived before an earlier one.
  std::map<Lsn, Result<Bytes>> received_parts_;
  /// Doubles with each stall, so that the copy also finishes if every source is slow.
  Duration stall_timeout_ = std::chrono::seconds(3);
  std::unique_ptr<Timer> stall_timer_;
  /// Covers the reads from the current source.
  Lifetime source_lifetime_;
  Lifetime lifetime_;
};

}  // namespace walwitness
