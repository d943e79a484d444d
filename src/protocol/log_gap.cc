#include "protocol/log_gap.h"

#include <algorithm>
#include "protocol/safety_fields.h"

namespace walwitness {

bool is_log_gap_closed(const Configuration& configuration, const StreamStatus& status) {
  const std::optional<Lsn> end_lsn = kLogGapEndField.get_value(configuration);
  if (!end_lsn || status.term != configuration.term) return false;
  return std::ranges::any_of(status.slots, [&](const SlotStatus& entry) {
    return entry.slot.state == SlotState::kActive && entry.slot.flush_lsn > *end_lsn;
  });
}

}  // namespace walwitness
