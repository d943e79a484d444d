#pragma once

#include "witness/forwarding/log_forwarder.h"
#include "witness/retention/retention_policy.h"
#include "witness/retention/slot_follower.h"

namespace walwitness {

/// Relates a stream's slots to their readers and to the stored log.
class SlotTracker {
 public:
  SlotTracker(StreamContext context, const LogForwarder& forwarder, const SlotFollower& follower)
      : context_(context),
        slot_table_(context.metadata.slot_table),
        forwarder_(forwarder),
        follower_(follower) {}

  /// Returns true if the replica is connected to the owner.
  bool is_connected(const Slot& slot) const;
  /// Returns true unless the slot is broken, or this witness is a mirror that has given up its log.
  bool is_retained(const Slot& slot) const;
  /// Returns true if the replica is on the primary's machine.
  bool is_colocated(const Slot& slot) const;
  bool is_removal_prepared(const Slot& slot) const;
  /// Returns true if the slot is active and retained, and its removal is not prepared.
  bool is_dependable(const Slot& slot) const;
  /// Returns true if the slot is dependable, and all committed log after it is stored here.
  bool can_take_over(const Slot& slot) const;
  /// Returns false for a disconnected replica that can take over, while a connected one waits at a
  /// gap. That one should resync: if the first returns it is not needed, and otherwise it is
  /// useless.
  bool is_awaited_source(const std::string& replica) const;
  /// Returns the first position that any slot needs, which is at most commit_lsn.
  Lsn get_floor_lsn() const;
  /// Returns the first position that each slot and its reader need, unless none meets a gap.
  std::vector<Lsn> list_needed_lsns() const;
  ReadPriority get_read_priority(const LogCursor& reader, uint64_t cap_bytes) const;
  /// For another witness's copy of the log at `lsn`.
  ReadPriority get_copy_priority(Lsn lsn, uint64_t cap_bytes) const;
  bool has_slot_advanced(uint64_t min_bytes) const;

  /// Returns the first position that a slot can need whose pin has not reached this mirror yet.
  Lsn get_unreported_lsn(uint64_t cap_bytes) const;

  /// A mirror leaves the state to the owner, and only stops retaining the slot's log.
  void break_slot(Slot& slot, std::string_view cause);
  /// Does nothing on a mirror.
  void break_slots_below(Lsn lsn, const Error& error);
  /// Retains the log of every slot again, except those of `dispensable_slots`.
  void retain_slots_except(SlotSet dispensable_slots) { released_slots_ &= dispensable_slots; }

 private:
  Lsn get_needed_lsn(const Slot& slot) const;

  StreamContext context_;
  SlotTable& slot_table_;
  const LogForwarder& forwarder_;
  const SlotFollower& follower_;
  SlotSet released_slots_;
};

}  // namespace walwitness
