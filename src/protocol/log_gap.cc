#include "protocol/log_gap.h"

#include <algorithm>
#include <cstdlib>

namespace walwitness {

bool is_log_gap_closed(const Configuration& configuration, const StreamStatus& status) {
  const auto setting = configuration.settings.find(kLogGapSetting);
  if (setting == configuration.settings.end() || status.term != configuration.term) return false;
  const Lsn end_lsn{std::strtoull(setting->second.c_str(), nullptr, 10)};
  return std::ranges::any_of(status.slots, [&](const SlotStatus& entry) {
    return entry.slot.state == SlotState::kActive && entry.slot.flush_lsn > end_lsn;
  });
}

}  // namespace walwitness
