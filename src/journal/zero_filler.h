#pragma once

#include "journal/io_budget.h"
#include "journal/segment_pool.h"

namespace walwitness::journal {

/// Writes zeros to the blocks that appends will use next, because a durable write to a block that
/// is only allocated also commits file system metadata. Runs only while there are no appends.
class ZeroFiller {
 public:
  ZeroFiller(Context& context, SegmentPool& pool, const IoBudget& budget);

  void run_maintenance();

 private:
  /// Returns kNoSegment if the spare space is written.
  SegmentId find_unwritten_segment() const;
  void fill_next_chunk();

  Context& context_;
  SegmentPool& pool_;
  const IoBudget& budget_;
  Bytes zeros_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness::journal
