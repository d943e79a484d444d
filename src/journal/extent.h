#pragma once

#include <algorithm>

#include "journal/format.h"

namespace walwitness::journal {

/// The part of one log that one segment holds. The payloads are the log's index entries with an
/// offset in [begin_offset, end_offset), which are in LSN order. The offsets exclude older versions
/// of the same LSNs, which a truncation left in the segment.
struct Extent {
  Lsn begin_lsn;
  uint32_t size = 0;
  SegmentId segment_id = kNoSegment;
  uint32_t begin_offset = 0;
  uint32_t end_offset = 0;

  Lsn get_end_lsn() const { return begin_lsn + size; }

  /// Returns the intersection with [from_lsn, to_lsn), which may be empty.
  Extent clip(Lsn from_lsn, Lsn to_lsn) const {
    Extent clipped = *this;
    clipped.begin_lsn = std::max(begin_lsn, from_lsn);
    clipped.size = static_cast<uint32_t>(std::min(get_end_lsn(), to_lsn) - clipped.begin_lsn);
    return clipped;
  }

  /// Returns true if both were clipped from the same extent.
  bool has_same_origin(const Extent& other) const {
    return segment_id == other.segment_id && begin_offset == other.begin_offset;
  }
};
static_assert(sizeof(Extent) == 24);

struct LogExtent {
  LogId log_id;
  Extent extent;
};

}  // namespace walwitness::journal
