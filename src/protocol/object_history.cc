#include "protocol/object_history.h"

#include <algorithm>

#include "protocol/data_loss_list.h"

namespace walwitness {
namespace {

constexpr char kUnverifiedLogsSetting[] = "unverified_logs";

}  // namespace

History get_object_history(const Configuration& configuration) {
  History history = configuration.history;
  for (const DataLoss& loss : list_data_losses(configuration, kUnverifiedLogsSetting)) {
    const auto timeline = std::ranges::lower_bound(history, loss.term, {}, &Timeline::term);
    const Lsn start_lsn = loss.get_replaced_start();
    if (timeline == history.end() || timeline->start_lsn <= start_lsn) continue;
    timeline->start_lsn = start_lsn;
    history.erase(
        std::ranges::lower_bound(history.begin(), timeline, start_lsn, {}, &Timeline::start_lsn),
        timeline);
  }
  return history;
}

void record_unverified_log(Configuration& next, Lsn verified_lsn, Lsn floor_lsn) {
  const Lsn start_lsn = next.history.back().start_lsn;
  if (verified_lsn >= start_lsn) return;
  std::vector<DataLoss> ranges = list_data_losses(next, kUnverifiedLogsSetting);
  // No object counts below the floor. A merge would disown the objects between the two ranges.
  if (ranges.size() >= kMaxDataLossCount && ranges.front().end_lsn <= floor_lsn)
    ranges.erase(ranges.begin());
  ranges.push_back({next.term, verified_lsn, start_lsn});
  set_data_losses(next, std::move(ranges), kUnverifiedLogsSetting);
}

}  // namespace walwitness
