#pragma once

#include <functional>
#include <memory>
#include <string>

#include "walwitness/event_loop.h"

namespace walwitness {

/// Invariant: start_lsn <= flush_lsn <= write_lsn, and record_end_lsn <= flush_lsn.
struct LogPositions {
  Lsn start_lsn;       ///< First readable byte.
  Lsn record_end_lsn;  ///< Highest durable record boundary.
  Lsn flush_lsn;       ///< End of the durable bytes, possibly inside a record.
  Lsn write_lsn;       ///< End of the appended bytes.
  Lsn commit_lsn;      ///< Highest durable AppendMarks::commit_lsn, at most record_end_lsn.
};

/// Positions that become durable together with appended bytes. Lower values than before are
/// ignored.
struct AppendMarks {
  Lsn record_end_lsn;  ///< A record boundary at or below the end of the appended bytes.
  Lsn commit_lsn;
};

/// One contiguous, durable byte range of a log, with a small metadata value.
///
/// Mutations are asynchronous and become durable in call order: after a crash the store holds a
/// prefix of them (an append may be cut at any byte). Used only on its loop's thread. Callbacks
/// are never invoked from inside a method or after destruction, and may destroy the store.
class LogStore {
 public:
  struct Handlers {
    /// flush_lsn advanced.
    std::function<void()> on_flushed;
    /// The device failed. Nothing more becomes durable.
    std::function<void(Error error)> on_failed;
    /// Optional. Durable bytes in [begin_lsn, end_lsn) were found corrupt, missing or unreadable.
    std::function<void(Lsn begin_lsn, Lsn end_lsn)> on_damaged;
  };

  virtual ~LogStore() = default;

  virtual void set_handlers(Handlers handlers) = 0;
  virtual const LogPositions& get_positions() const = 0;

  /// Appends at write_lsn. The store holds `data` until it is durable, which waits while the
  /// device is full, so the caller must bound write_lsn - flush_lsn.
  virtual void append(Bytes data, AppendMarks marks) = 0;
  /// Discards the bytes from `end_lsn`, a record boundary in [start_lsn, write_lsn]. The positions
  /// are lowered at once. Succeeds on a full device, as do all mutations below. They still follow
  /// earlier appends, which get a limited reserve for that; truncating those appends never waits.
  virtual void truncate(Lsn end_lsn) = 0;
  /// Discards all bytes and sets every position to `start_lsn`, except commit_lsn, which becomes 0.
  virtual void reset(Lsn start_lsn) = 0;
  /// Raises start_lsn to min(`start_lsn`, record_end_lsn) and frees the space below it. Cheap, and
  /// durable only with a later batch: after a crash start_lsn can be lower. On a full device it
  /// overtakes appends that wait for space, and the mutations behind them.
  virtual void release(Lsn start_lsn) = 0;

  /// Replaces the metadata, which is at most kMaxMetadataBytes.
  virtual void put_metadata(std::string metadata) = 0;
  virtual const std::string& get_metadata() const = 0;
  static constexpr size_t kMaxMetadataBytes = 256 * kKiB;

  /// Completes when all earlier mutations are durable.
  virtual void flush(Callback<void> on_done) = 0;

  /// Reads between 1 and `max_bytes` verified bytes at `begin_lsn`. Fails with kLogNotRetained
  /// unless start_lsn <= begin_lsn < flush_lsn, with kCorruption if the bytes are damaged, with
  /// kIoError if the device cannot read them now, and with kUnavailable if a truncate or reset
  /// overtook the read.
  virtual void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) = 0;
};

/// Returns a store that keeps its bytes in memory and reports them as durable. For benchmarks and
/// tests: a database that uses it has only one durable copy of each commit.
std::unique_ptr<LogStore> create_memory_log_store(EventLoop& loop);

}  // namespace walwitness
