#pragma once

#include "journal/format.h"

namespace walwitness::journal {

/// Available segments that appends leave for control mutations and for compaction.
inline constexpr uint64_t kReservedSegmentCount = 2;
/// One more is left for appends that a control mutation or a flush is waiting for.
inline constexpr uint64_t kAppendThresholdCount = kReservedSegmentCount + 1;
/// The reserves, the head and compaction's output.
inline constexpr uint64_t kOverheadSegmentCount = kAppendThresholdCount + 2;
/// A journal allocates these when it opens, so that it can store log on a file system that fills.
inline constexpr uint64_t kMinSegmentCount = kOverheadSegmentCount + 2;
/// For transient log, for retained log, and four for expendable log.
inline constexpr size_t kHeadCount = 6;

/// Sizes derived from JournalOptions.
struct Limits {
  uint64_t capacity_bytes = 0;
  uint64_t segment_bytes = 0;
  uint64_t max_batch_bytes = 0;
  /// Bytes that any log may put in a batch, however many other logs are active.
  uint64_t min_share_bytes = 0;
  /// Size of the writes of a segment's index, which bounds how long one of them delays a batch.
  uint64_t index_part_bytes = 0;
  /// The pool grows while fewer segments are available.
  uint64_t spare_segment_count = 0;
  uint64_t min_manifest_bytes = 0;
  uint64_t cache_bytes = 0;

  /// Returns the size of the pool that fits beside two manifest copies of `manifest_bytes`.
  uint64_t get_max_segment_count(uint64_t manifest_bytes) const;
  /// Returns the log bytes that compaction is certain to fit in one segment, before entry overhead.
  uint64_t get_segment_payload_bytes() const { return segment_bytes - 3 * kBlockBytes; }
};

/// Requires options.capacity_bytes > 0. Fails with kInvalidArgument.
Result<Limits> derive_limits(const JournalOptions& options);

}  // namespace walwitness::journal
