#pragma once

#include "journal/manifest_record.h"
#include "tests/environment/disk.h"

namespace walwitness::journal {

/// Closed segments whose payloads and indexes are computed when they are read. They have no batch
/// headers, which only the rebuild of a damaged index needs. Must outlive the reads of its files.
class GeneratedLog {
 public:
  /// A shared segment has one extent for each of 40 streams. Compaction preserves extents, so its
  /// output for one of those streams has 40 as well.
  static constexpr uint32_t kExtentsPerSegment = 40;
  static constexpr uint32_t kPayloadBytes = 8 * kKiB;

  /// The logs share each segment equally, so their count must divide kExtentsPerSegment.
  GeneratedLog(std::vector<LogId> log_ids, uint64_t segment_bytes, uint64_t total_bytes);

  /// Adds the segments to the closed journal in `directory`, whose logs must be empty. Writes the
  /// longest manifest of that size: a snapshot, and changes of almost half of its size.
  void add_to_journal(FileSystem& file_system, simulation::Disk& disk,
                      const std::string& directory);

  uint64_t get_segment_count() const { return segment_count_; }
  /// Returns the end of every log.
  Lsn get_end_lsn() const { return get_payload_lsn(segment_count_, 0); }
  /// `lsn` is a multiple of kPayloadBytes.
  std::string_view get_payload(size_t log_index, Lsn lsn) const;

  uint64_t index_read_count = 0;
  uint64_t payload_read_bytes = 0;

 private:
  /// Payload `position` of a segment belongs to log `position % log_ids_.size()`.
  Lsn get_payload_lsn(uint64_t segment_index, uint64_t position) const;
  std::string_view generate_index(uint64_t segment_index);
  void read_segment(uint64_t segment_index, uint64_t offset, std::span<char> target);
  void add_segment(uint64_t segment_index, SegmentId segment_id, ManifestRecord& record);

  std::vector<LogId> log_ids_;
  uint32_t payloads_per_segment_;
  uint64_t segment_count_;
  /// Each payload is one of these, selected by its log and LSN.
  std::vector<std::string> payloads_;
  std::vector<uint32_t> payload_checksums_;
  std::vector<IndexEntry> index_;
};

}  // namespace walwitness::journal
