#pragma once

#include "journal/raw_read.h"
#include "journal/recovery.h"

namespace walwitness {

/// Reads a journal that no process has open, as recovery without a watermark would find it. Changes
/// no file, and locks the directory. Methods block, and are not thread-safe.
class OfflineJournal {
 public:
  struct Log {
    LogId id;
    LogPositions positions;
    std::string metadata;
  };
  struct Summary {
    Watermark watermark;
    uint64_t capacity_bytes = 0;
    uint64_t segment_bytes = 0;
    uint64_t segment_count = 0;
    uint64_t free_segment_count = 0;
    /// The last write is incomplete: either a crash interrupted it, or it is corrupt.
    bool has_torn_write = false;
    /// See RecoveredJournal.
    bool may_have_corrupt_end = false;
    /// Durable writes are lost, so any log may have ended later than it does now.
    bool is_short = false;
  };
  struct Verification {
    uint64_t batch_count = 0;
    uint64_t verified_bytes = 0;
    /// Damaged or missing files, batches and indexes, whether or not log bytes are affected.
    std::vector<std::string> problems;
    /// Retained bytes that cannot be read, sorted.
    std::vector<journal::LogRange> damaged_ranges;
  };

  /// Fails with kNotFound if `directory` holds no journal, and kAlreadyExists if it is in use.
  static Result<std::unique_ptr<OfflineJournal>> open(FileSystem& file_system,
                                                      const std::string& directory);

  Summary get_summary() const;
  std::vector<Log> list_logs() const;
  /// Reads between 1 and `max_bytes` verified bytes. Fails with kLogNotRetained or kCorruption.
  Result<Bytes> read(LogId log_id, Lsn begin_lsn, size_t max_bytes);
  /// Reads every batch and index of the segments that are in use.
  Result<Verification> verify();

 private:
  OfflineJournal(FileSystem& file_system, std::string directory,
                 std::shared_ptr<journal::Manifest> manifest, journal::RecoveredJournal recovered);

  Status load_segment(journal::SegmentId segment_id);
  Result<journal::VerifiedRead> read_verified(LogId log_id, Lsn begin_lsn, size_t max_bytes);
  Status verify_segment(const journal::Segment& segment,
                        const std::vector<journal::LogExtent>& extents, Verification& verification);

  FileSystem& file_system_;
  std::string directory_;
  /// Holds the lock.
  std::shared_ptr<journal::Manifest> manifest_;
  journal::RecoveredJournal recovered_;
  /// The segment of the last read.
  journal::SegmentId loaded_segment_id_ = journal::kNoSegment;
  std::shared_ptr<File> loaded_file_;
  journal::SegmentIndex loaded_index_;
};

}  // namespace walwitness
