#pragma once

#include <map>
#include <string>
#include <vector>

#include "walwitness/configuration.h"

namespace walwitness {

/// The slots of one stream. Performs no I/O.
struct SlotTable {
  std::vector<Slot> slots;
  /// Resync attempts of each replica since it last caught up. Has no zero values.
  std::map<std::string, uint32_t> resync_counts;
  WALWITNESS_FIELDS(slots, resync_counts)

  /// Both return nullptr if `replica` has no slot.
  Slot* find_slot(std::string_view replica);
  const Slot* find_slot(std::string_view replica) const;
  uint32_t get_resync_count(const std::string& replica) const;

  /// Keeps exactly one slot per member of `replicas`. A new slot is resyncing at `commit_lsn`.
  void match_replicas(const std::vector<Member>& replicas, Lsn commit_lsn);
  /// Replaces the slots by those of a new term that starts at `start_lsn`. A slot of this table is
  /// newer than its copy in `transferred`, unless the controller has made that copy unusable, or
  /// both are active and the copy is further.
  void take_over(std::vector<Slot> transferred, Lsn start_lsn);
  /// Prepares a mirror's copy for use by the owner. A replica whose slot it shows as broken may
  /// have resynced since and replaced the others, so that slot becomes resyncing, and pins the log
  /// from the most advanced active slot, or from `commit_lsn` without one.
  void reopen_broken_slots(Lsn commit_lsn);
  /// Makes `slot` resyncing, whatever its state, and pins the log from `commit_lsn`.
  void begin_resync(Slot& slot, Lsn commit_lsn);
};

/// Returns nullptr if `replica` has no slot.
const Slot* find_slot(const std::vector<Slot>& slots, std::string_view replica);
bool has_active_slot(const std::vector<Slot>& slots);
Error make_broken_slot_error(std::string_view stream, const Slot& slot);
/// Checks slots from the network.
Status validate_slots(const std::vector<Slot>& slots);

}  // namespace walwitness
