#include "journal/head_table.h"

#include <algorithm>

namespace walwitness::journal {
namespace {

/// Groups vary in size, and reserve space before their compression.
constexpr uint64_t kSplitMarginFactor = 3;
/// An early retirement leaves at most this part of a segment unused.
constexpr uint64_t kMaxUnusedDivisor = 32;

}  // namespace

size_t get_head_index(RetentionClass retention, size_t lane_index) {
  const auto index = static_cast<size_t>(retention);
  return retention == RetentionClass::kExpendable ? index + lane_index % (kHeadCount - index)
                                                  : index;
}

void HeadTable::update_supply(std::vector<Head> new_successors, uint64_t other_available_count,
                              uint64_t short_lived_count) {
  std::ranges::move(new_successors, std::back_inserter(successors_));
  other_available_count_ = other_available_count;
  short_lived_count_ = short_lived_count;
  if (get_admission() < Admission::kShortLived) retire_extra_heads(UINT64_MAX);
}

Admission HeadTable::get_admission() const {
  const uint64_t count = count_available_segments();
  if (count >= kAppendThresholdCount + short_lived_count_) return Admission::kAll;
  if (count >= kAppendThresholdCount) return Admission::kShortLived;
  return count >= kReservedSegmentCount ? Admission::kAwaited : Admission::kNone;
}

/// The reserve limits the opening of the other heads, and not the use of an open one.
Admission HeadTable::get_admission(const Head& head) const {
  const Admission admission = get_admission();
  return admission == Admission::kShortLived && &head != heads_.data() ? Admission::kAll
                                                                       : admission;
}

size_t HeadTable::count_extra_heads() const {
  return std::count_if(heads_.begin() + 1, heads_.end(), std::mem_fn(&Head::is_open)) +
         (is_extra_head_missing_ ? 1 : 0);
}

std::vector<SegmentId> HeadTable::list_next_segments() const {
  std::vector<SegmentId> segment_ids;
  if (heads_[0].is_open()) segment_ids.push_back(heads_[0].segment_id);
  for (const Head& successor : successors_) segment_ids.push_back(successor.segment_id);
  return segment_ids;
}

Head* HeadTable::find_or_open_head(size_t index) {
  if (index > 0 && !heads_[index].is_open()) {
    // Head 0 keeps a successor, and can take it without limiting appends.
    is_extra_head_missing_ = successors_.size() < 2 ||
                             count_available_segments() <
                                 kAppendThresholdCount + std::max<uint64_t>(2, short_lived_count_);
    if (is_extra_head_missing_) index = 0;
  }
  Head& head = heads_[index];
  if (head.is_open()) return &head;
  if (successors_.empty()) return nullptr;
  head = std::move(successors_.front());
  head.is_transient = index == 0;
  successors_.pop_front();
  return &head;
}

uint64_t HeadTable::get_free_bytes(const Head& head) const {
  return compute_batch_capacity(limits_.segment_bytes, head.offset + head.reserved_bytes,
                                head.index_entry_count);
}

Reservation HeadTable::reserve_space(Head& head, uint64_t size, uint64_t index_entry_count) {
  const Reservation reservation{head.segment_id, size};
  ++reservation_count_;
  head.reserved_bytes += size;
  head.index_entry_count += index_entry_count;
  if (get_free_bytes(head) < std::max(kBlockBytes, limits_.min_share_bytes)) retire_head(head);
  return reservation;
}

Head& HeadTable::take_reservation(const Reservation& reservation) {
  auto* open_head = std::ranges::find(heads_, reservation.segment_id, &Head::segment_id);
  Head& head = open_head != heads_.end()
                   ? *open_head
                   : *std::ranges::find(retired_heads_, reservation.segment_id, &Head::segment_id);
  --reservation_count_;
  head.reserved_bytes -= reservation.size;
  return head;
}

void HeadTable::retire_head_before_split(uint64_t group_bytes) {
  const uint64_t min_bytes =
      std::min(kSplitMarginFactor * group_bytes, limits_.segment_bytes / kMaxUnusedDivisor);
  if (is_early_retirement_allowed_ && heads_[0].is_open() &&
      get_free_bytes(heads_[0]) < min_bytes && !successors_.empty()) {
    retire_head(heads_[0]);
  }
}

void HeadTable::retire_extra_heads(uint64_t sequence) {
  is_extra_head_missing_ = false;
  for (Head& head : std::span(heads_).subspan(1)) {
    if (head.is_open() && head.last_sequence <= sequence) retire_head(head);
  }
}

std::vector<Head> HeadTable::take_retired_heads(uint64_t sequence) {
  std::vector<Head> heads;
  std::erase_if(retired_heads_, [&](const Head& head) {
    if (head.last_sequence > sequence || head.reserved_bytes > 0) return false;
    heads.push_back(head);
    return true;
  });
  return heads;
}

}  // namespace walwitness::journal
