#include "postgres_control/promotion/data_losses.h"

#include <algorithm>

#include "controller/database/database_driver.h"
#include "controller/reconfiguration/handover.h"
#include "postgres/cluster_metadata.h"
#include "protocol/data_loss_list.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {

void record_data_loss(Configuration& next, const SealedLog& log) {
  // A disk that only --trust-disk has declared current can be old, and a silent node ahead of it.
  const bool is_end_unproven =
      log.base.term != Term{} && !decide_log_end(log.base, log.responses, log.snapshot, {});
  if (!is_end_unproven && log.outcome.data_loss.empty()) return;
  std::vector<DataLoss> losses = list_data_losses(log.base);
  const Lsn previous_lsn = get_data_loss_lsn(log.base);
  if (previous_lsn != (losses.empty() ? Lsn{} : losses.back().end_lsn)) {
    losses.push_back({Term{}, previous_lsn, previous_lsn});
  }
  const Lsn end_lsn = log.outcome.end_lsn;
  const std::optional<Lsn> verified_lsn = find_verified_lsn(log.base, log.responses, log.snapshot);
  losses.push_back({next.term, std::min(verified_lsn.value_or(end_lsn), end_lsn), end_lsn});
  set_data_losses(next, std::move(losses));
  kDataLossLsnField.set_value(next, end_lsn);
}

Lsn get_data_loss_lsn(const Configuration& configuration) {
  return kDataLossLsnField.get_value(configuration).value_or(Lsn{});
}

Lsn get_previous_data_loss_lsn(const Configuration& configuration) {
  const std::vector<DataLoss> losses = list_data_losses(configuration);
  const Lsn loss_lsn = get_data_loss_lsn(configuration);
  if (losses.empty() || losses.back().end_lsn != loss_lsn) return loss_lsn;
  return losses.size() == 1 ? Lsn{} : losses[losses.size() - 2].end_lsn;
}

}  // namespace walwitness::postgres
