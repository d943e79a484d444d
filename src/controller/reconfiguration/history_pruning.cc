#include "controller/reconfiguration/history_pruning.h"

#include <algorithm>

#include "base/codec.h"

namespace walwitness {
namespace {

/// Counts the timeline that wrote the byte before `lsn`, and the later ones.
size_t count_timelines_from(const History& history, Lsn lsn) {
  return history.end() - std::ranges::lower_bound(history, lsn, {}, &Timeline::start_lsn) + 1;
}

}  // namespace

History plan_history(const Configuration& next, const std::vector<Slot>& slots,
                     const HistoryLimits& limits) {
  const History& history = next.history;
  const size_t size = encode_struct(next).size();
  size_t kept_count = limits.min_timeline_count;
  std::optional<Lsn> advanced_lsn;
  std::optional<Lsn> lowest_lsn;
  for (const Slot& slot : slots) {
    if (slot.state == SlotState::kBroken) continue;
    kept_count = std::max(kept_count, std::min(count_timelines_from(history, slot.flush_lsn),
                                               limits.max_timeline_count));
    lowest_lsn = std::min(lowest_lsn.value_or(kMaxLsn), slot.flush_lsn);
    if (slot.state == SlotState::kActive) advanced_lsn = std::max(advanced_lsn, {slot.flush_lsn});
  }
  // The slot of a silent replica is resyncing if no sealed member knew its position.
  if (!advanced_lsn) advanced_lsn = lowest_lsn;
  if (advanced_lsn) kept_count = std::max(kept_count, count_timelines_from(history, *advanced_lsn));

  const size_t timeline_bytes = encode_struct(Timeline{}).size();
  const size_t other_bytes = size - history.size() * timeline_bytes;
  const size_t fitting_count =
      (kMaxPrunedConfigurationBytes - std::min(other_bytes, kMaxPrunedConfigurationBytes)) /
      timeline_bytes;
  if (history.size() <= std::min(kept_count, fitting_count)) return history;
  // The mark of a pruned history takes one entry.
  return prune_history(history, std::min(kept_count, std::max<size_t>(fitting_count, 3) - 1));
}

}  // namespace walwitness
