#include "client/log_retention.h"

#include <algorithm>
#include <optional>

namespace walwitness {

Lsn get_retention_lsn(const RetentionInput& input) {
  const auto apply_cap = [&](Lsn lsn, uint64_t cap_bytes) {
    return std::max(lsn, Lsn{input.write_lsn - Lsn{cap_bytes}});
  };
  Lsn lowest_lsn = kMaxLsn;
  std::optional<Lsn> protected_lsn;
  if (input.report.term != input.term) {
    protected_lsn = Lsn{};
  } else {
    for (const Slot& slot : input.report.slots) {
      if (slot.replica == input.node_name || slot.state == SlotState::kBroken) continue;
      lowest_lsn = std::min(lowest_lsn, slot.flush_lsn);
      if (slot.state == SlotState::kActive) {
        protected_lsn = std::max(protected_lsn.value_or(Lsn{}), slot.flush_lsn);
      }
    }
    if (!protected_lsn && input.is_primary && input.require_replica) protected_lsn = lowest_lsn;
  }
  if (protected_lsn && !input.is_primary) {
    protected_lsn = apply_cap(*protected_lsn, input.usable_bytes / 4 * 3);
  }
  return std::min({input.checkpoint_lsn, apply_cap(lowest_lsn, input.usable_bytes / 2),
                   protected_lsn.value_or(kMaxLsn)});
}

}  // namespace walwitness
