#pragma once

#include <list>

#include "journal/context.h"

namespace walwitness::journal {

/// Bounds the open files and loaded indexes of closed segments.
class IndexCache {
 public:
  explicit IndexCache(Context& context) : context_(context) {}

  /// Sets Segment::index, and Segment::file unless the file is missing, then calls `on_loaded`, at
  /// once if they are set already. Both may be unset again afterwards.
  void load_index(SegmentId segment_id, Callback<void> on_loaded);
  /// Takes over the file and index of a segment that is no longer written.
  void insert(SegmentId segment_id);
  void erase(SegmentId segment_id);
  /// Erases the segments that were not used since `time`.
  void expire(TimePoint time);

 private:
  struct Use {
    SegmentId segment_id;
    uint64_t byte_count;
    TimePoint time;
  };
  struct LoadedSegment {
    std::shared_ptr<File> file;
    std::shared_ptr<SegmentIndex> index;
  };

  void finish_load(SegmentId segment_id, Result<LoadedSegment> loaded);

  Context& context_;
  /// The least recently used first.
  std::list<Use> uses_;
  std::map<SegmentId, std::list<Use>::iterator> use_by_segment_;
  uint64_t cached_bytes_ = 0;
  std::map<SegmentId, std::vector<Callback<void>>> waiters_;
};

}  // namespace walwitness::journal
