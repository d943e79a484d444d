#pragma once

#include "journal/extent.h"

namespace walwitness::journal {

enum class SegmentState : uint32_t {
  kAbsent,  ///< The file does not exist.
  kFree,
  kActive,  ///< May hold batches that the manifest does not cover. Recovery scans it.
  kClosed,  ///< The manifest lists everything that is live in it.
};

struct SegmentRecord {
  SegmentId id = kNoSegment;
  SegmentState state = SegmentState::kAbsent;
  uint64_t generation = 0;
  /// End of the durable batches, and offset of the index.
  uint32_t data_bytes = 0;
  /// 0 if the segment has no index.
  uint32_t index_bytes = 0;
  uint32_t index_checksum = 0;
  /// The blocks below this offset were written at least once, in any generation.
  uint32_t written_bytes = 0;
};
static_assert(sizeof(SegmentRecord) == 32);

struct JournalRecord {
  uint64_t segment_bytes = 0;
  uint64_t capacity_bytes = 0;
  Incarnation incarnation;
  /// The last batch that the manifest covers.
  uint64_t batch_sequence = 0;
  /// The recovery that started this run found durable batches missing, and no batch followed yet.
  bool is_recovered_short = false;
  std::vector<SegmentId> active_segment_ids;
  /// The size of both manifest files when the record was written. They never shrink.
  uint64_t manifest_bytes = 0;
  /// The logs of a dropped last write that may have been acknowledged. Ends with
  /// is_recovered_short.
  std::vector<LogId> uncertain_log_ids;
  WALWITNESS_FIELDS(segment_bytes, capacity_bytes, incarnation, batch_sequence, is_recovered_short,
                    active_segment_ids, manifest_bytes, uncertain_log_ids)
};

struct LogMetadata {
  std::string value;
  /// The parts of the next value that are written so far.
  std::string partial_value;
  WALWITNESS_FIELDS(value, partial_value)
};

struct LogRecord {
  LogId log_id;
  bool is_removed = false;
  LogMarks marks;
  Lsn flush_lsn;
  uint32_t control_count = 0;
  /// Unset if unchanged.
  std::optional<LogMetadata> metadata;
  /// Each replaces the range that it overlaps, in order. One without a segment leaves a hole.
  std::vector<Extent> extents;

  /// `extents` follows these fields as an array, since it can exceed the codec's element limit.
  WALWITNESS_FIELDS(log_id, is_removed, marks.start_lsn, marks.record_end_lsn, marks.commit_lsn,
                    flush_lsn, control_count, metadata)
};

/// The changes since the previous record. A snapshot is the changes since an empty journal.
struct ManifestRecord {
  /// Not encoded: the first record of a file is the snapshot.
  bool is_snapshot = false;
  JournalRecord journal;
  std::vector<SegmentRecord> segments;
  std::vector<LogRecord> logs;
};

/// Returns an upper bound of the encoded size.
uint64_t estimate_encoded_bytes(const ManifestRecord& record);
/// Appends the encoding to `output`.
void encode_manifest_record(const ManifestRecord& record, std::string& output);
/// Returns nullopt if `input` is malformed or a value is out of range. Ignores trailing bytes.
/// With `on_part`, a record with many extents is passed there in parts, to be applied in order, and
/// the result is the last part. That bounds the memory of the decoded extents.
std::optional<ManifestRecord> decode_manifest_record(
    std::string_view input, const std::function<void(ManifestRecord)>& on_part = {});

}  // namespace walwitness::journal
