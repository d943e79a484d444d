#pragma once

#include <array>
#include <deque>

#include "journal/limits.h"

namespace walwitness::journal {

/// Which appends the free space allows.
enum class Admission : uint8_t {
  kNone,
  kAwaited,     ///< Those of logs in which a flush or a control mutation waits.
  kShortLived,  ///< Also those of logs that release their segments without compaction.
  kAll,
};

/// An active segment that takes batches, or is about to.
struct Head {
  SegmentId segment_id = kNoSegment;
  uint64_t generation = 0;
  std::shared_ptr<File> file;
  /// The end and the last of the batches that were placed in it.
  uint64_t offset = 0;
  uint64_t last_sequence = 0;
  /// Space for the batches that lanes are sealing.
  uint64_t reserved_bytes = 0;
  /// Includes those batches.
  uint64_t index_entry_count = 0;

  /// Opened as head 0.
  bool is_transient = false;

  bool is_open() const { return segment_id != kNoSegment; }
};

/// Space in a segment for a batch whose compressed size is not known yet.
struct Reservation {
  SegmentId segment_id = kNoSegment;
  uint64_t size = 0;
};

/// Returns the head for the log bytes of one class from one lane. Expendable log is divided by
/// lane, so that dropping a part of it frees whole segments.
size_t get_head_index(RetentionClass retention, size_t lane_index);

/// The segments that take batches. Head 0 takes transient log, and whatever the others cannot: they
/// exist only while space is plentiful, so the reserves need to cover one head. Performs no I/O.
/// Not thread-safe.
class HeadTable {
 public:
  explicit HeadTable(const Limits& limits) : limits_(limits) {}

  /// `other_available_count` is the pool's available segments without the successors.
  /// `short_lived_count` of all available ones are reserved for Admission::kShortLived.
  void update_supply(std::vector<Head> new_successors, uint64_t other_available_count,
                     uint64_t short_lived_count);
  /// Returns the admission to head 0.
  Admission get_admission() const;
  Admission get_admission(const Head& head) const;
  size_t count_successors() const { return successors_.size(); }
  /// Returns the heads other than 0 that are open, plus one if a recent batch lacked its own.
  size_t count_extra_heads() const;
  /// Returns head 0 if it is open, and the successors, in the order in which they are written.
  std::vector<SegmentId> list_next_segments() const;

  /// Returns head `index` or else head 0, from a successor if necessary, or nullptr without one.
  Head* find_or_open_head(size_t index);
  /// Returns the most bytes that a batch in `head` may have.
  uint64_t get_free_bytes(const Head& head) const;
  /// Retires `head` if the reservation fills it.
  Reservation reserve_space(Head& head, uint64_t size, uint64_t index_entry_count);
  /// Ends `reservation`, and returns its head, which may be retired. The caller adds the batch.
  Head& take_reservation(const Reservation& reservation);
  bool has_reservation() const { return reservation_count_ > 0; }

  /// Retires head 0 if groups of about `group_bytes` would soon span it and its successor, which
  /// takes two writes. That leaves a little of the segment unused, so it must be allowed.
  void retire_head_before_split(uint64_t group_bytes);
  void allow_early_retirement(bool is_allowed) { is_early_retirement_allowed_ = is_allowed; }
  /// Retires the heads other than 0 whose last batch is at most `sequence`.
  void retire_extra_heads(uint64_t sequence);
  bool has_retired_segment() const { return !retired_heads_.empty(); }
  /// Returns the retired heads that have no reservation, and no batch above `sequence`.
  std::vector<Head> take_retired_heads(uint64_t sequence);

 private:
  uint64_t count_available_segments() const { return other_available_count_ + successors_.size(); }
  void retire_head(Head& head) { retired_heads_.push_back(std::exchange(head, {})); }

  const Limits limits_;
  std::array<Head, kHeadCount> heads_;
  std::deque<Head> successors_;
  std::vector<Head> retired_heads_;
  uint64_t other_available_count_ = 0;
  uint64_t short_lived_count_ = 0;
  size_t reservation_count_ = 0;
  bool is_extra_head_missing_ = false;
  bool is_early_retirement_allowed_ = false;
};

}  // namespace walwitness::journal
