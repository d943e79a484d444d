#include "witness/offload/object_history.h"

#include <algorithm>

#include "protocol/data_loss_list.h"

namespace walwitness {

History get_object_history(const Configuration& configuration) {
  History history = configuration.history;
  for (const DataLoss& loss : list_data_losses(configuration)) {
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

}  // namespace walwitness
