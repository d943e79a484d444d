#pragma once

#include <deque>
#include <map>
#include <set>

#include "journal/manifest_record.h"
#include "journal/segment_index.h"

namespace walwitness::journal {

struct Segment : SegmentRecord {
  /// Before compression, like all accounting of space, so that any log fits in the usable bytes.
  uint64_t live_bytes = 0;
  uint32_t extent_count = 0;
  /// A pinned segment is not recycled.
  uint32_t pin_count = 0;
  TimePoint close_time;
  /// Set by the compactor: live_bytes has stayed above half of stable_bytes since stable_time.
  uint64_t stable_bytes = 0;
  TimePoint stable_time;
  TimePoint scrub_time;
  /// A block was unreadable in this generation. Its log may be intact, so it is not compacted.
  bool has_read_error = false;
  /// Set while the segment is written, about to be written, or in the index cache.
  std::shared_ptr<File> file;
  std::shared_ptr<SegmentIndex> index;
};

struct LogState {
  LogMarks marks;
  Lsn flush_lsn;
  uint32_t control_count = 0;
  LogMetadata metadata;
  /// Disjoint, sorted and within [marks.start_lsn, flush_lsn). A hole is a damaged range.
  std::deque<Extent> extents;
  /// The next append may extend the last extent.
  bool is_last_extent_open = false;

  /// Changes since the last manifest record.
  std::vector<Extent> placed_extents;
  bool is_metadata_changed = false;
  bool is_changed = false;

  /// Returns the first extent that ends above `lsn`.
  std::deque<Extent>::const_iterator find_extent(Lsn lsn) const;
};

/// The durable state of a journal: its logs, its segments, and which segment holds which bytes.
/// Performs no I/O. BatchApplier and recovery apply the same entries to it.
class Catalog {
 public:
  JournalRecord journal;

  const std::map<LogId, LogState>& get_logs() const { return logs_; }
  const LogState* find_log(LogId log_id) const;

  /// Indexed by SegmentId. References stay valid when segments are added.
  const std::deque<Segment>& get_segments() const { return segments_; }
  /// Adds absent segments up to `segment_id` if necessary.
  Segment& get_segment(SegmentId segment_id);
  /// As get_segment, and includes the segment in the next manifest record.
  Segment& change_segment(SegmentId segment_id);
  void set_segment_state(SegmentId segment_id, SegmentState state);
  /// Returns the closed segments without live bytes.
  const std::set<SegmentId>& get_dead_segment_ids() const { return dead_segment_ids_; }

  /// Applies a durable entry whose payload is at `payload_offset` of `segment_id`.
  void apply_entry(const Entry& entry, SegmentId segment_id, uint32_t payload_offset,
                   std::string_view metadata_part);
  /// Replaces the location of a range. An extent without a segment makes the range a hole.
  void place_extent(LogId log_id, const Extent& extent);
  /// Moves the bytes that are still at `source` to `target`, which covers a part of it. Returns
  /// the parts of `target` that were placed.
  std::vector<Extent> relocate_extent(LogId log_id, const Extent& source, const Extent& target);

  /// Returns the extents in one segment. Takes time proportional to the number of all extents,
  /// unless the segment's index is loaded and covers them.
  std::vector<LogExtent> list_extents(SegmentId segment_id) const;
  std::vector<LogRange> list_holes(LogId log_id) const;

  void apply_record(ManifestRecord record);
  /// Returns the changes since the last call.
  ManifestRecord take_changes();
  ManifestRecord create_snapshot() const;

 private:
  std::vector<LogExtent> find_extents(SegmentId segment_id,
                                      const std::vector<LogRange>& ranges) const;
  LogState& change_log(LogId log_id);
  void remove_log(LogId log_id);
  void append_extent(LogState& log, Extent extent);
  void replace_range(LogState& log, const Extent& extent);
  /// Drops what is outside [marks.start_lsn, flush_lsn).
  void trim_extents(LogState& log);
  void add_reference(const Extent& extent);
  void remove_reference(const Extent& extent);
  void update_dead_segments(const Segment& segment);

  std::map<LogId, LogState> logs_;
  std::deque<Segment> segments_;
  std::set<SegmentId> dead_segment_ids_;
  std::set<LogId> changed_log_ids_;
  std::set<SegmentId> changed_segment_ids_;
};

}  // namespace walwitness::journal
