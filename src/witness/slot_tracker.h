#pragma once

#include "witness/log_forwarder.h"

namespace walwitness {

/// Relates a stream's slots to their readers and to the stored log.
class SlotTracker {
 public:
  SlotTracker(StreamContext context, const LogForwarder& forwarder)
      : context_(context), slot_table_(context.metadata.slot_table), forwarder_(forwarder) {}

  bool is_connected(const Slot& slot) const;
  bool is_removal_prepared(const Slot& slot) const;
  /// Returns true if the slot is active, its removal is not prepared, and all committed log after
  /// it is stored here.
  bool can_take_over(const Slot& slot) const;
  /// Returns the first position that any slot needs, which is at most commit_lsn.
  Lsn get_floor_lsn() const;
  /// Returns the first position that each slot needs, unless none of them meets a gap.
  std::vector<Lsn> list_needed_lsns() const;
  ReadPriority get_read_priority(const LogCursor& reader, uint64_t cap_bytes) const;
  bool has_slot_advanced(uint64_t min_bytes) const;

  void break_slot(Slot& slot, std::string_view cause);
  void break_slots_below(Lsn lsn, const Error& error);

 private:
  Lsn get_needed_lsn(const Slot& slot) const;

  StreamContext context_;
  SlotTable& slot_table_;
  const LogForwarder& forwarder_;
};

}  // namespace walwitness
