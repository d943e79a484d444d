#include "witness/retention/retention_policy.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace walwitness {
namespace {

constexpr uint32_t kMaxResyncThrottleDoublings = 12;

}  // namespace

SlotSet RetentionPolicy::find_usable_slots(const SlotTable& table,
                                           const RetentionPolicyInput& input) {
  return find_current_slots(table, input) & ~input.colocated_slots;
}

SlotSet RetentionPolicy::find_current_slots(const SlotTable& table,
                                            const RetentionPolicyInput& input) {
  SlotSet current;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    const Slot& slot = table.slots[index];
    current[index] = slot.state == SlotState::kActive && input.connected_slots[index] &&
                     input.limits.is_within_half_cap(slot.flush_lsn, input.commit_lsn);
  }
  return current;
}

RetentionDecision RetentionPolicy::evaluate(const SlotTable& table,
                                            const RetentionPolicyInput& input) {
  RetentionDecision decision;
  const SlotSet usable = find_usable_slots(table, input);
  floor_lsn_ = input.commit_lsn;
  cap_bytes_ = stream_cap_bytes_ = input.limits.cap_bytes;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    const Slot& slot = table.slots[index];
    if (slot.state == SlotState::kBroken) continue;
    const auto [base_lsn, cap_bytes] = get_slot_limit(table, slot, input.limits);
    const bool has_substitute = SlotSet(usable).reset(index).any() || input.stranded_slots[index];
    if (input.is_sealed || (input.require_replica && !has_substitute) ||
        is_protected_by_resync(table, slot, input)) {
      if (base_lsn + cap_bytes < floor_lsn_ + cap_bytes_) {
        floor_lsn_ = base_lsn;
        cap_bytes_ = cap_bytes;
        decision.limiting_slot = index;
      }
      continue;
    }
    const bool awaits_large_record =
        input.connected_slots[index] && slot.flush_lsn < large_record_end_lsn_;
    const auto get_lag = [&](Lsn lsn) {
      return subtract_saturating(input.commit_lsn - lsn,
                                 awaits_large_record ? large_record_bytes_ : 0);
    };
    decision.evictable_slots[index] =
        get_lag(std::max(slot.flush_lsn, input.limits.offloaded_lsn)) >
        input.limits.guaranteed_bytes;
    decision.slots_to_break[index] = get_lag(base_lsn) > cap_bytes;
  }
  decision.is_near_cap = input.write_lsn >= get_soft_limit();
  decision.limit_lsn = std::clamp(paced_lsn_, get_soft_limit(), floor_lsn_ + cap_bytes_);
  // No position can advance before the current record is complete, so waiting would be a deadlock.
  if (input.write_lsn > input.record_end_lsn && floor_lsn_ >= input.record_end_lsn) {
    decision.limit_lsn = kMaxLsn;
  }
  return decision;
}

void RetentionPolicy::advance_throttle(Lsn granted_lsn, Duration elapsed) {
  paced_lsn_ = std::max(granted_lsn, get_soft_limit());
  // The lower bound makes the stream reach its cap in finite time.
  const uint64_t headroom_bytes = std::max(floor_lsn_ + cap_bytes_ - paced_lsn_, cap_bytes_ / 32);
  const double fraction =
      std::min(1.0, std::chrono::duration<double>(elapsed) / options_.throttle_horizon);
  paced_lsn_ += static_cast<uint64_t>(static_cast<double>(headroom_bytes) * fraction) + 1;
}

void RetentionPolicy::record_boundary_step(Lsn previous_lsn, Lsn record_end_lsn) {
  if (record_end_lsn - previous_lsn <= stream_cap_bytes_ / 4) return;
  large_record_end_lsn_ = record_end_lsn;
  large_record_bytes_ = record_end_lsn - previous_lsn;
}

void RetentionPolicy::clear_finished_resyncs(SlotTable& table, const RetentionPolicyInput& input) {
  if (table.resync_counts.empty()) return;
  const SlotSet current = find_current_slots(table, input);
  for (size_t index = 0; index < table.slots.size(); ++index) {
    if (current[index]) table.resync_counts.erase(table.slots[index].replica);
  }
}

LagLimit RetentionPolicy::get_slot_limit(const SlotTable& table, const Slot& slot,
                                         const StreamLimits& limits) {
  return limits.get_lag_limit(slot.flush_lsn, table.get_resync_count(slot.replica) > 0);
}

/// Each time the slot of a resync breaks, the next attempts throttle the stream for twice as long.
/// So some attempt finishes at any load, and a replica that has died costs one delay of at most
/// twice what its attempts have needed.
bool RetentionPolicy::is_protected_by_resync(const SlotTable& table, const Slot& slot,
                                             const RetentionPolicyInput& input) {
  const uint32_t resync_count = table.get_resync_count(slot.replica);
  if (resync_count < 2) {
    resync_throttles_.erase(slot.replica);
    return false;
  }
  ResyncThrottle& throttle = resync_throttles_[slot.replica];
  const bool is_pinned_again =
      slot.state == SlotState::kResyncing && slot.flush_lsn != throttle.pinned_lsn;
  if (throttle.resync_count != resync_count || is_pinned_again) {
    const LagLimit limit = get_slot_limit(table, slot, input.limits);
    if (input.write_lsn - limit.base_lsn < limit.cap_bytes / 4 * 3) return true;
    const uint32_t doublings = std::min(resync_count - 2, kMaxResyncThrottleDoublings);
    throttle = {resync_count, slot.flush_lsn,
                input.now + options_.resync_throttle_duration * (1 << doublings)};
  }
  return input.now < throttle.deadline;
}

}  // namespace walwitness
