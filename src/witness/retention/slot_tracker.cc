#include "witness/retention/slot_tracker.h"

#include <algorithm>

#include "base/logging.h"
#include "protocol/colocation.h"

namespace walwitness {

bool SlotTracker::is_connected(const Slot& slot) const {
  if (context_.is_mirror()) return follower_.is_connected(slot);
  return forwarder_.find_reader(slot.replica) != nullptr;
}

bool SlotTracker::is_retained(const Slot& slot) const {
  return slot.state != SlotState::kBroken &&
         !(released_slots_[&slot - slot_table_.slots.data()] && context_.is_mirror());
}

Lsn SlotTracker::get_unreported_lsn(uint64_t cap_bytes) const {
  if (slot_table_.slots.empty() || !context_.is_mirror()) return kMaxLsn;
  // The only copy of the log above the owner's end can be here, and one record can exceed the cap.
  if (context_.metadata.configuration.require_replica) return follower_.get_owner_commit_lsn();
  return std::max(follower_.get_owner_commit_lsn(),
                  Lsn{context_.get_commit_lsn() - Lsn{cap_bytes}});
}

bool SlotTracker::is_colocated(const Slot& slot) const {
  const Configuration& configuration = context_.metadata.configuration;
  const Member* replica = find_member(configuration.replicas, slot.replica);
  if (!replica || !are_colocated(*replica, configuration.primary)) return false;
  // Without a replica outside the primary's failure domain, one on another machine is the best.
  return are_on_same_machine(replica->address, configuration.primary.address) ||
         !std::ranges::all_of(configuration.replicas, [&](const Member& other) {
           return are_colocated(other, configuration.primary);
         });
}

bool SlotTracker::is_removal_prepared(const Slot& slot) const {
  return std::ranges::count(context_.metadata.prepared_removals, slot.replica) > 0;
}

bool SlotTracker::is_dependable(const Slot& slot) const {
  return is_retained(slot) && !is_removal_prepared(slot) && slot.state == SlotState::kActive;
}

bool SlotTracker::can_take_over(const Slot& slot) const {
  return is_dependable(slot) && !context_.log.find_gap({slot.flush_lsn, context_.get_commit_lsn()});
}

bool SlotTracker::is_awaited_source(const std::string& replica) const {
  const Slot* source = slot_table_.find_slot(replica);
  return !source || is_connected(*source) || !can_take_over(*source) || is_colocated(*source) ||
         std::ranges::none_of(slot_table_.slots, [this](const Slot& slot) {
           return is_connected(slot) && is_dependable(slot) && !can_take_over(slot);
         });
}

Lsn SlotTracker::get_needed_lsn(const Slot& slot) const {
  const LogCursor* reader = forwarder_.find_reader(slot.replica);
  return std::min(context_.adapter.get_retained_lsn(slot.flush_lsn),
                  reader ? reader->get_next_lsn() : kMaxLsn);
}

Lsn SlotTracker::get_floor_lsn() const {
  Lsn floor_lsn = context_.get_commit_lsn();
  for (const Slot& slot : slot_table_.slots) {
    if (is_retained(slot)) floor_lsn = std::min(floor_lsn, get_needed_lsn(slot));
  }
  return floor_lsn;
}

/// Connected replicas come first, and then those that need the least. A reader can be far above its
/// slot, which advances only after the reader has received log, so its own position is listed too.
std::vector<Lsn> SlotTracker::list_needed_lsns() const {
  if (!context_.log.find_gap({get_floor_lsn(), context_.get_commit_lsn()})) return {};
  std::vector<Lsn> needed_lsns;
  for (const bool is_connected_group : {true, false}) {
    const size_t group_start = needed_lsns.size();
    for (const Slot& slot : slot_table_.slots) {
      if (!is_retained(slot) || is_connected(slot) != is_connected_group) continue;
      needed_lsns.push_back(get_needed_lsn(slot));
      if (const LogCursor* reader = forwarder_.find_reader(slot.replica)) {
        needed_lsns.push_back(reader->get_next_lsn());
      }
    }
    std::sort(needed_lsns.begin() + group_start, needed_lsns.end(), std::greater());
  }
  return needed_lsns;
}

ReadPriority SlotTracker::get_read_priority(const LogCursor& reader, uint64_t cap_bytes) const {
  const bool has_better_replica = std::ranges::any_of(slot_table_.slots, [&](const Slot& slot) {
    const LogCursor* other = forwarder_.find_reader(slot.replica);
    return other && other != &reader && can_take_over(slot) &&
           other->get_next_lsn() >= forwarder_.get_tail().get_start_lsn();
  });
  if (has_better_replica || reader.get_replica().empty()) return ReadPriority::kBackground;
  // Commits are about to wait for this replica.
  const bool is_near_cap = context_.get_commit_lsn() - reader.get_next_lsn() >= cap_bytes / 2;
  return is_near_cap ? ReadPriority::kForeground : ReadPriority::kGuaranteed;
}

ReadPriority SlotTracker::get_copy_priority(Lsn lsn, uint64_t cap_bytes) const {
  bool is_awaited = false;
  for (const Slot& slot : slot_table_.slots) {
    if (!is_dependable(slot)) continue;
    if (slot.flush_lsn > lsn) return ReadPriority::kBackground;
    is_awaited = true;
  }
  if (!is_awaited) return ReadPriority::kBackground;
  // The replicas, and soon the commits, wait only for a gap of the owner.
  const bool is_near_cap = context_.is_mirror() && context_.get_commit_lsn() - lsn >= cap_bytes / 2;
  return is_near_cap ? ReadPriority::kForeground : ReadPriority::kGuaranteed;
}

/// Compares the positions with their saved values. Without slots, commit_lsn alone frees log.
bool SlotTracker::has_slot_advanced(uint64_t min_bytes) const {
  const std::vector<Slot>& durable = context_.store.get_durable_slots();
  const std::vector<Slot>& slots = slot_table_.slots;
  bool has_pinning_slot = false;
  for (size_t index = 0; index < std::min(slots.size(), durable.size()); ++index) {
    if (slots[index].flush_lsn - durable[index].flush_lsn >= min_bytes) return true;
    has_pinning_slot |= is_retained(slots[index]);
  }
  return !has_pinning_slot &&
         context_.metadata.commit_lsn - context_.store.get_durable_commit_lsn() >= min_bytes;
}

void SlotTracker::break_slot(Slot& slot, std::string_view cause) {
  if (context_.is_mirror()) {
    released_slots_.set(&slot - slot_table_.slots.data());
    return;
  }
  log_warning("stream {}: slot {} at flush_lsn={} is broken: {}", context_.get_name(), slot.replica,
              slot.flush_lsn, cause);
  slot.state = SlotState::kBroken;
  context_.store.save();
}

void SlotTracker::break_slots_below(Lsn lsn, const Error& error) {
  if (context_.is_mirror()) return;
  for (Slot& slot : slot_table_.slots) {
    if (slot.state != SlotState::kBroken && get_needed_lsn(slot) <= lsn) {
      break_slot(slot, error.message);
    }
  }
}

}  // namespace walwitness
