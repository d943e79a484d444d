#pragma once

#include "journal/block_cache.h"
#include "journal/index_cache.h"
#include "journal/log_table.h"

namespace walwitness::journal {

/// Verifies the live bytes of each segment at a low rate, and reports damage to their logs.
class Scrubber {
 public:
  Scrubber(Context& context, IndexCache& index_cache, BlockCache& block_cache, LogTable& logs);

  /// Starts on the next segment that is due, unless one is in progress.
  void start_if_due();

 private:
  void verify_next_step();
  void report_gaps(const Segment& segment);
  /// Returns the part of `entry` that is live in the current segment.
  std::optional<LogRange> find_live_range(const IndexEntry& entry) const;
  void verify_payloads(const std::vector<IndexEntry>& entries, const std::vector<Bytes>& parts);
  bool is_segment_unchanged() const;

  Context& context_;
  IndexCache& index_cache_;
  BlockCache& block_cache_;
  LogTable& logs_;
  SegmentId segment_id_ = kNoSegment;
  uint64_t generation_ = 0;
  size_t entry_position_ = 0;
  /// No segment is due before this time.
  TimePoint next_due_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness::journal
