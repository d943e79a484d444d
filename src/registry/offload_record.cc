#include "registry/offload_record.h"

#include "protocol/object_history.h"

namespace walwitness {

OffloadRecord clip_record(OffloadRecord record, const Configuration& configuration) {
  const History history = get_object_history(configuration);
  const auto next = std::ranges::upper_bound(history, record.term, {}, &Timeline::term);
  Lsn end_lsn = next == history.end() ? kMaxLsn : next->start_lsn;
  std::vector<OffloadedRun>& runs = record.offload.runs;
  for (const OffloadedRun& run : runs) {
    // A recovery of the registry can drop a term without starting a later one below it.
    if (run.term >= get_pruned_term(history) &&
        std::ranges::count(history, run.term, &Timeline::term) == 0) {
      end_lsn = std::min(end_lsn, run.begin_lsn);
    }
  }
  std::erase_if(runs, [&](const OffloadedRun& run) { return run.begin_lsn >= end_lsn; });
  if (!runs.empty()) runs.back().end_lsn = std::min(runs.back().end_lsn, end_lsn);
  std::erase_if(record.slots, [&](const Slot& slot) { return slot.flush_lsn > end_lsn; });
  record.floor_lsn = get_recorded_floor(record, configuration);
  return record;
}

}  // namespace walwitness
