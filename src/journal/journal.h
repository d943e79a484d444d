#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "walwitness/log_store.h"

namespace walwitness {

/// Names one log within a journal. Chosen by the caller; never reused after remove_log.
using LogId = TaggedInteger<struct LogIdTag>;

/// Proof of how far a journal was written, kept outside the journal's directory.
struct Watermark {
  Incarnation incarnation;
  uint64_t batch_sequence = 0;
  WALWITNESS_FIELDS(incarnation, batch_sequence)
};

inline constexpr double kMaxCatchUpRatio = 2.25;
/// The most loops on which one journal's logs can be opened.
inline constexpr size_t kMaxLaneCount = 256;

/// How long new bytes of a log are expected to stay. Each class has its own segments, so that a
/// release frees them without compaction.
enum class RetentionClass : uint8_t {
  kTransient,
  kRetained,
  /// Retained, but released on request; see RetainedLog::take_eviction_lsn.
  kExpendable,
};
inline constexpr size_t kRetentionClassCount = 3;

enum class ReadPriority : uint8_t {
  kBackground,  ///< Paced, so that commits meet JournalOptions::latency_objective.
  kGuaranteed,  ///< The same, but at least at JournalOptions::min_catch_up_ratio.
  kForeground,  ///< Never paced.
};

/// A log of a journal, with the hints by which the logs share their device.
class RetainedLog : public LogStore {
 public:
  virtual void set_retention_class(RetentionClass retention) = 0;
  /// Applies to the following reads. Their reader must gain on the appends to `target_log`, which
  /// is this log, or the one of the same journal that continues it.
  virtual void set_read_priority(ReadPriority priority, const RetainedLog& target_log) = 0;
  /// Returns the position up to which the journal has asked for a release, because it is running
  /// out of segments, and clears it. Returns 0 if it has not asked.
  virtual Lsn take_eviction_lsn() = 0;
};

struct JournalOptions {
  std::string directory;
  /// Upper bound of the disk space in use. The segment pool grows towards it in the background.
  /// 0 selects 80% of the space that is available to the journal when it is created.
  uint64_t capacity_bytes = 0;
  /// 0 derives the size from capacity_bytes and spare_bytes. An existing journal keeps its segment
  /// size.
  uint64_t segment_bytes = 0;
  /// Free segment space that is kept written in advance, so that appends overwrite allocated
  /// blocks. At least 4 segments are allocated, and at most a quarter of the capacity is written.
  uint64_t spare_bytes = 512 * kMiB;
  uint64_t max_batch_bytes = 2 * kMiB;
  /// Makes large batches faster, for 2 MiB of memory per lane. Off for a database node, whose
  /// batches are small; see journal/batch-write-path.md.
  bool uses_huge_pages = false;
  /// The loop that writes the batches, if it is not the journal's. It must outlive the journal.
  EventLoop* writer_loop = nullptr;
  /// File on tmpfs that holds the watermark. If it is empty and trusted_watermark is unset, every
  /// open starts a new incarnation.
  std::string watermark_path;
  /// The result of get_watermark at a clean shutdown, used if watermark_path holds none.
  std::optional<Watermark> trusted_watermark;
  /// If set, is called with each recovered log before the journal's content or watermark changes.
  /// An error fails open_journal.
  std::function<Status(LogId log_id, std::string_view metadata)> check_metadata;
  /// Read rate of the background scrub. 0 disables it.
  uint64_t scrub_bytes_per_second = 8 * kMiB;
  /// Time from the write or the last scrub of a segment to its next scrub. Recovered segments are
  /// due at once.
  Duration scrub_interval = std::chrono::minutes(10);
  /// Age from which a mostly dead segment is compacted although the pool could still grow.
  Duration compaction_delay = std::chrono::seconds(5);
  /// The p99 of commits against which reads and compaction are paced.
  Duration latency_objective = std::chrono::milliseconds(2);
  /// A reader with ReadPriority::kGuaranteed gets this multiple of its target log's append rate,
  /// even if that slows commits. At 1 or less it may never catch up. At most kMaxCatchUpRatio.
  double min_catch_up_ratio = 1.25;
  /// The device is stalled while a write has been in flight for this long.
  Duration stall_timeout = std::chrono::seconds(5);
  /// Treats a stall as a failure of the device, which is final.
  bool fails_on_stall = false;
};

struct JournalSpace {
  /// Bytes of retained log that the journal can hold, after reserves and compaction slack. Falls
  /// if the file system is full.
  uint64_t usable_bytes = 0;
  /// The value of usable_bytes while the file system has room.
  uint64_t max_usable_bytes = 0;
  /// Sum of write_lsn - start_lsn over all logs.
  uint64_t live_bytes = 0;
  /// Size of the journal's files.
  uint64_t disk_bytes = 0;
};

struct JournalStatistics {
  uint64_t appended_bytes = 0;
  /// All bytes written to the device: batches, padding, indexes, compaction and preallocation.
  uint64_t written_bytes = 0;
  uint64_t compacted_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t damaged_range_count = 0;
  /// Damaged or missing files and batches that recovery found.
  uint64_t recovery_problem_count = 0;
  Histogram flush_latency_ns;
  Histogram batch_bytes;
};

/// Stores many logs on one device, and makes them durable with shared writes. Knows no network and
/// no terms. The journal runs on the loop given to open_journal, and each log on the loop given to
/// open_log; the loops may be the same. The logs of one loop form a lane, which builds its own
/// batches, so each such loop must run for as long as any log is used. Logs are destroyed before
/// the journal, and the journal on its own loop's thread or after that loop has stopped.
///
/// Batches are filled fairly: a log with a large backlog delays a quiet log by at most one batch.
/// Reads and compaction share an I/O budget that yields to appends.
class Journal {
 public:
  virtual ~Journal() = default;

  /// Continues across a restart only if the recovered journal reaches the watermark. Thread-safe.
  virtual Incarnation get_incarnation() const = 0;
  /// Covers every batch whose durability was reported. Thread-safe.
  virtual Watermark get_watermark() const = 0;
  /// Returns true if recovery found that durable batches are lost, as opposed to a torn last write.
  virtual bool was_recovered_short() const = 0;

  /// Returns the logs that recovery found.
  virtual std::vector<LogId> list_recovered_logs() const = 0;
  /// Opens a recovered log, or creates an empty one at LSN 0. Call it on `loop`'s thread, at most
  /// once per log.
  virtual std::unique_ptr<RetainedLog> open_log(EventLoop& loop, LogId log_id) = 0;
  /// Deletes a log and its metadata, in order with its other mutations. Call it on the log's loop.
  virtual void remove_log(std::unique_ptr<LogStore> log) = 0;

  /// Waits until no lane is writing, and records in the manifest that all batches are durable.
  /// Called on the journal's loop. `on_done` is not called if the device fails.
  virtual void write_checkpoint(Task on_done) = 0;

  /// Leaves `byte_count` bytes of the file system to other files, by lowering usable_bytes and
  /// deleting free segments, down to about an eighth of the capacity. Called on the journal's loop.
  virtual void reserve_file_system_space(uint64_t byte_count) = 0;

  /// These six are thread-safe, and get_space takes no lock.
  virtual JournalSpace get_space() const = 0;
  virtual JournalStatistics get_statistics() const = 0;
  virtual std::optional<Error> get_failure() const = 0;
  /// Returns true if pacing has kept the readers from gaining on their logs for the last seconds.
  virtual bool is_starving_readers() const = 0;
  /// Fails with kUnavailable while the device is stalled.
  virtual Status check_progress() const = 0;
  /// Fails with kUnavailable while a read of the device hangs. Its writes may still work.
  virtual Status check_read_progress() const = 0;
};

/// Recovers or creates the journal in options.directory, and locks it. Blocks. A damaged or missing
/// file is not an error: the journal opens with what is provably intact, reports damaged ranges
/// through LogStore::Handlers, and starts a new incarnation if the end of any log may be lost.
Result<std::unique_ptr<Journal>> open_journal(EventLoop& loop, const JournalOptions& options);

}  // namespace walwitness
