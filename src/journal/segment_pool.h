#pragma once

#include "journal/index_cache.h"
#include "journal/segment_file.h"

namespace walwitness::journal {

/// Creates, assigns, closes and recycles segment files. A segment goes round this cycle, and each
/// step marked * needs a durable manifest record:
///
///   free -*-> successor -> head -> closed -> dead -*-> free
///     \-> output of compaction ------^
class SegmentPool {
 public:
  SegmentPool(Context& context, IndexCache& index_cache)
      : context_(context), index_cache_(index_cache) {}

  /// Closes the segments that recovery scanned, and adopts `unlisted_segment_ids` as free.
  void adopt_recovered_segments(const std::vector<SegmentId>& unlisted_segment_ids);

  /// Grows the pool and opens the files that are needed next.
  void run_maintenance();
  /// Measures the free space of the file system again.
  void request_probe() { is_probe_due_ = true; }
  /// See Journal::reserve_file_system_space. Takes effect with the probe that it requests.
  void set_reserved_bytes(uint64_t byte_count);
  bool is_limited_by_file_system() const {
    return is_preparation_suspended_ || segment_count_ >= file_system_limit_;
  }

  /// Returns the segments that are free, or will be without any further release, also after a
  /// crash.
  uint64_t count_available_segments() const;
  /// The same, plus those by which the pool can grow.
  uint64_t count_obtainable_segments() const;
  /// Returns the available segments that the pool grows to keep.
  uint64_t get_spare_segment_count() const;
  /// Returns the obtainable segments from which space must be freed, so that appends never wait.
  uint64_t get_low_segment_count() const;
  /// Returns the last obtainable segments above kAppendThresholdCount, which log that stays may not
  /// take. Streams with current replicas therefore never wait for compaction.
  uint64_t get_short_lived_segment_count() const;
  /// Returns true if log that stays is about to wait for a free segment, or does.
  bool is_exhausted() const;
  /// Gives the lanes their successors, and the count on which their admission depends.
  void publish_supply();
  bool can_grow() const { return segment_count_ < get_segment_limit(); }

  /// Returns a pinned, closed and empty segment to write to.
  std::optional<SegmentId> take_compaction_output();
  void return_compaction_output(SegmentId segment_id);
  /// Compaction has one victim at a time. It lasts until the manifest has the moved extents.
  bool has_victim() const { return victim_.has_value(); }
  void begin_compaction(SegmentId victim_id);
  void finish_compaction();
  /// Writes the index after the segment's last batch.
  void close_segment(SegmentId segment_id);

  /// Returns the segments that are about to be written, in that order.
  std::vector<SegmentId> list_spare_segments() const;
  /// Zero fill is writing to this segment, so nothing else may.
  SegmentId filling_segment_id = kNoSegment;

  bool needs_checkpoint() const;
  /// Frees dead segments and names successors in the catalog. They take effect with
  /// finish_checkpoint, once a manifest record of these changes is durable.
  void begin_checkpoint();
  void finish_checkpoint();

  /// Returns the size that each manifest copy can have beside the existing segments.
  uint64_t get_max_manifest_bytes() const;
  void set_manifest_bytes(uint64_t file_bytes);
  /// Takes a segment out of the pool during a checkpoint, and returns the path to remove.
  std::optional<std::string> evict_for_manifest();

 private:
  struct Victim {
    enum class Phase : uint8_t { kCopying, kMoved, kRecording };
    SegmentId segment_id = kNoSegment;
    Phase phase = Phase::kCopying;
    /// Compaction took a free segment for the copies.
    bool is_exchanged = false;
  };

  /// A segment that was closed without its index, which only memory has.
  struct DeferredIndex {
    SegmentId segment_id = kNoSegment;
    uint64_t generation = 0;
  };

  uint64_t get_segment_limit() const;
  /// Returns true while segments are filled and released within seconds, and space is plentiful.
  /// Their indexes are then deferred, and one manifest record covers several of them.
  bool is_cycling_fast() const;
  /// Returns how many successors a manifest record names before they are needed.
  uint64_t count_early_successors() const;
  uint64_t count_available_without_successors() const;
  bool can_name_successor(uint64_t early_count) const;
  bool has_recyclable_segment() const;
  /// Returns free_segment_ids_.end() if no free segment is ready.
  std::deque<SegmentId>::const_iterator find_ready_segment() const;
  SegmentId take_ready_segment(SegmentState state);
  void add_free_segment(SegmentId segment_id);
  void remove_from_pool(SegmentId segment_id);
  SegmentId choose_segment_to_prepare();
  void prepare_segment(SegmentId segment_id);
  void finish_preparation(SegmentId segment_id, const Result<PreparedFile>& prepared);
  void probe_file_system();
  void close_transient_segment(SegmentId segment_id);
  void mark_closed(SegmentId segment_id);
  void store_deferred_indexes();
  /// Writes the index, if the segment has room for it, and lets the cache evict it.
  void store_index(SegmentId segment_id, Task on_stored);
  /// Writes `index` from its byte `offset`, one part at a time.
  void write_index(SegmentId segment_id, std::shared_ptr<const SegmentIndex> index, uint64_t offset,
                   Task on_written);
  std::string evict_segment(SegmentId segment_id);
  SegmentId find_idle_free_segment() const;
  void remove_surplus_segment();
  void publish_space();

  Context& context_;
  IndexCache& index_cache_;
  /// Segment files, including one that is being created.
  uint64_t segment_count_ = 0;
  /// How many segments the file system had room for at the last probe, beside the reserved space.
  uint64_t file_system_limit_ = UINT64_MAX;
  uint64_t reserved_segment_count_ = 0;
  uint64_t manifest_bytes_ = 0;
  SegmentId lowest_unused_id_ = 0;
  /// Written segments precede those that are only allocated.
  std::deque<SegmentId> free_segment_ids_;
  /// Named by a durable record, and not yet given to the lanes.
  std::vector<Head> new_successors_;
  /// The state of the heads at the last publish_supply.
  size_t successor_count_ = 0;
  size_t extra_head_count_ = 0;
  /// A full segment waits for its last batches.
  bool has_retired_segment_ = false;
  /// Changed by the checkpoint in progress.
  std::vector<SegmentId> freed_segment_ids_;
  std::vector<SegmentId> named_successor_ids_;
  std::set<SegmentId> recently_closed_ids_;
  /// Closed since the last checkpoint began.
  std::set<SegmentId> unrecorded_closed_ids_;
  /// In the order of their closing.
  std::deque<DeferredIndex> deferred_indexes_;
  /// When the last two transient segments were closed, the later one last.
  std::array<std::optional<TimePoint>, 2> rotation_times_;
  /// When a segment was last freed soon after its closing.
  std::optional<TimePoint> early_release_time_;
  std::set<SegmentId> output_segment_ids_;
  /// Their files cannot be opened, so they are outside the pool until the next start.
  std::set<SegmentId> unopenable_segment_ids_;
  std::optional<Victim> victim_;
  SegmentId preparing_segment_id_ = kNoSegment;
  uint64_t closing_count_ = 0;
  bool is_file_operation_running_ = false;
  /// The checkpoint in progress removes files, whose names must not be reused yet.
  bool is_eviction_pending_ = false;
  bool is_probe_due_ = true;
  /// Set by a failed preparation, until the next probe.
  bool is_preparation_suspended_ = false;
  bool has_next_segment_ = false;
  bool has_unrecorded_change_ = false;
};

}  // namespace walwitness::journal
