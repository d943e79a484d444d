#include "witness/retention/slot_table.h"

#include <algorithm>
#include <optional>

#include "base/check.h"

namespace walwitness {

Slot* SlotTable::find_slot(std::string_view replica) {
  const auto slot = std::ranges::find(slots, replica, &Slot::replica);
  return slot == slots.end() ? nullptr : &*slot;
}

const Slot* SlotTable::find_slot(std::string_view replica) const {
  return walwitness::find_slot(slots, replica);
}

uint32_t SlotTable::get_resync_count(const std::string& replica) const {
  const auto entry = resync_counts.find(replica);
  return entry == resync_counts.end() ? 0 : entry->second;
}

void SlotTable::match_replicas(const std::vector<Member>& replicas, Lsn commit_lsn) {
  std::vector<Slot> matched;
  for (const Member& replica : replicas) {
    const Slot* slot = find_slot(replica.name);
    matched.push_back(slot ? *slot : Slot{replica.name, SlotState::kResyncing, commit_lsn});
  }
  slots = std::move(matched);
  std::erase_if(resync_counts, [&](const auto& entry) { return !find_slot(entry.first); });
}

void SlotTable::take_over(std::vector<Slot> transferred, Lsn start_lsn) {
  for (Slot& slot : transferred) {
    const Slot* local = find_slot(slot.replica);
    if (local && (slot.state == SlotState::kActive || local->state == SlotState::kBroken)) {
      // A damaged journal can have recovered an older position than the replica reported.
      const bool is_outdated =
          local->state == SlotState::kActive && local->flush_lsn < slot.flush_lsn;
      if (!is_outdated) slot = *local;
    }
    slot.flush_lsn = std::min(slot.flush_lsn, start_lsn);
  }
  slots = std::move(transferred);
}

void SlotTable::reopen_broken_slots(Lsn commit_lsn) {
  std::optional<Lsn> active_lsn;
  for (const Slot& slot : slots) {
    if (slot.state == SlotState::kActive)
      active_lsn = std::max(active_lsn.value_or(Lsn{}), slot.flush_lsn);
  }
  for (Slot& slot : slots) {
    if (slot.state != SlotState::kBroken) continue;
    slot = {slot.replica, SlotState::kResyncing, active_lsn.value_or(commit_lsn)};
    resync_counts.erase(slot.replica);
  }
}

void SlotTable::begin_resync(Slot& slot, Lsn commit_lsn) {
  // An attempt that has failed for another reason than its cap needs no more time.
  uint32_t& resync_count = resync_counts[slot.replica];
  if (resync_count == 0 || slot.state == SlotState::kBroken) ++resync_count;
  slot.state = SlotState::kResyncing;
  slot.flush_lsn = commit_lsn;
}

const Slot* find_slot(const std::vector<Slot>& slots, std::string_view replica) {
  const auto slot = std::ranges::find(slots, replica, &Slot::replica);
  return slot == slots.end() ? nullptr : &*slot;
}

bool has_active_slot(const std::vector<Slot>& slots) {
  return std::ranges::find(slots, SlotState::kActive, &Slot::state) != slots.end();
}

Error make_broken_slot_error(std::string_view stream, const Slot& slot) {
  return {ErrorCode::kResyncRequired,
          fmt::format("stream {}: the slot of replica {} broke at flush_lsn={}; the replica must "
                      "resync from a snapshot",
                      stream, slot.replica, slot.flush_lsn)};
}

Status validate_slots(const std::vector<Slot>& slots) {
  if (slots.size() > kMaxReplicaCount) {
    return make_error(ErrorCode::kLimitExceeded, "slot_count={} exceeds the limit of {}",
                      slots.size(), kMaxReplicaCount);
  }
  for (const Slot& slot : slots) {
    RETURN_IF_ERROR(validate_name("replica", slot.replica));
    if (slot.state > SlotState::kBroken || find_slot(slots, slot.replica) != &slot) {
      return make_error(ErrorCode::kInvalidArgument,
                        "slot {} is listed twice or has an unknown state={}", slot.replica,
                        static_cast<int>(slot.state));
    }
  }
  return {};
}

}  // namespace walwitness
