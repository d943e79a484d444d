#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "walwitness/configuration.h"
#include "walwitness/log_store.h"

namespace walwitness {

/// Largest payload of one record.
inline constexpr size_t kMaxRecordBytes = 128 * kMiB;

/// A block holds the records that are appended between two sends while earlier ones are
/// uncommitted, and is stored and forwarded as it is. See journal/compression.md.
enum class Compression : uint8_t {
  kNone,
  kLz4,  ///< As kAuto, and compresses each record outside a block too.
  /// Blocks are 40% smaller than with LZ4, for three times the CPU on the database's thread. Choose
  /// it if retained log or traffic between regions costs more than latency.
  kZstd,
  kAuto,  ///< Blocks with LZ4, while they shrink.
};

struct LogWriterOptions {
  Compression compression = Compression::kAuto;
  /// is_full returns true while more than this many bytes are uncommitted.
  uint64_t max_uncommitted_bytes = 32 * kMiB;
  /// Committed log that is kept in memory for a witness that lags behind another. Beyond it, that
  /// witness skips to commit_lsn and backfills the gap.
  uint64_t max_lag_bytes = 32 * kMiB;
};

/// The primary's side of the commit path, for one term: writes each record to the local log and to
/// every counted witness at the same time. Reconnects by itself. Used only on its loop's thread;
/// handlers are never invoked from inside a method, and may destroy the writer.
class LogWriter {
 public:
  struct Handlers {
    /// Records that end at or below `commit_lsn` are durable locally and on a counted witness.
    std::function<void(Lsn commit_lsn)> on_commit;
    /// A witness has promised a higher term, or every counted one refuses this term for good, has
    /// no space for a record (kNoSpace) or has a log that contradicts its acknowledgements
    /// (kDataLoss). Nothing more commits.
    std::function<void(Error error)> on_fenced;
    /// Optional. The owner reported the replicas' positions.
    std::function<void(const std::vector<Slot>& slots)> on_slots;
    /// Optional. The local log failed. Nothing more commits.
    std::function<void(Error error)> on_failed;
    /// Optional. is_at_cap has become false.
    std::function<void()> on_below_cap;
  };

  virtual ~LogWriter() = default;

  /// Appends one record and returns its end, or in a block a unique position inside that block.
  /// Fails with kLimitExceeded above kMaxRecordBytes, and after on_fenced or on_failed with their
  /// error.
  virtual Result<Lsn> append(std::string_view payload) = 0;
  /// Blocks are off at first, so that `append` returns the end of each record.
  virtual void allow_blocks(bool is_allowed) = 0;
  /// Returns true if the caller should wait for on_commit before it appends more.
  virtual bool is_full() const = 0;
  /// Returns true if the log has reached the last usable replica's cap, if the stream requires a
  /// replica and none is active, or if no witness has answered yet. A further record would
  /// wait, but a new term would commit it.
  virtual bool is_at_cap() const = 0;
  virtual Lsn get_commit_lsn() const = 0;

  /// Succeeds once a counted witness has confirmed, after this call, that the term is current.
  /// Waits while none is reachable. Concurrent calls share a round trip.
  virtual void confirm_term(Callback<void> on_done) = 0;
  /// Returns the time since the last message from a counted witness, or since creation.
  virtual Duration get_witness_silence() const = 0;
  /// Sends `stall` to the witnesses with every later message. kDisk requests a failover.
  virtual void set_stall(PrimaryStall stall) = 0;
  /// Follows a revision of the configuration that changes the witnesses. From now on, only those
  /// that it counts get log, commit and confirm. Ignores other terms and older revisions.
  virtual void set_configuration(const Configuration& configuration) = 0;
};

/// `configuration` is active, and `log` is durable exactly through the start of its last timeline.
/// The writer takes over the handlers of `log`, which must outlive it. The caller releases the log.
std::unique_ptr<LogWriter> create_log_writer(EventLoop& loop, const Configuration& configuration,
                                             LogStore& log, const LogWriterOptions& options,
                                             LogWriter::Handlers handlers);

}  // namespace walwitness
