#include "postgres_control/promotion/data_losses.h"

#include <algorithm>

#include "controller/database/database_driver.h"
#include "controller/reconfiguration/handover.h"
#include "postgres/cluster_metadata.h"
#include "protocol/data_loss_list.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kMaxDataLossCount = 8;

/// The seal has compared a restarted primary with each witness, and with each standby that it does
/// not list. Its own commit_lsn is a position that a witness reported before the restart.
Lsn find_kept_lsn(const SealedLog& log) {
  const auto primary = log.responses.find(log.base.primary.name);
  if (primary == log.responses.end() || !primary->second.is_log_intact ||
      primary->second.incarnation == log.base.primary.incarnation) {
    return log.outcome.end_lsn;
  }
  Lsn lsn = primary->second.commit_lsn;
  for (const auto& [name, response] : log.responses) {
    if (find_witness(log.base, name) && response.is_log_intact) {
      lsn = std::max(lsn, response.flush_lsn);
    }
  }
  for (const Member& replica : log.base.replicas) {
    const DatabaseStatus* status = log.snapshot.find_database(replica.name);
    if (status && status->system_id == log.base.system_id &&
        std::ranges::count(primary->second.uncompared_replicas, replica.name) == 0) {
      lsn = std::max(lsn, status->commit_position.lsn);
    }
  }
  return std::min(lsn, log.outcome.end_lsn);
}

}  // namespace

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
  losses.push_back({next.term, find_kept_lsn(log), log.outcome.end_lsn});
  for (; losses.size() > kMaxDataLossCount; losses.erase(losses.begin())) {
    losses[1].term = std::max(losses[0].term, losses[1].term);
    losses[1].kept_lsn = std::min(losses[0].get_replaced_start(), losses[1].kept_lsn);
  }
  set_data_losses(next, losses);
  kDataLossLsnField.set_value(next, log.outcome.end_lsn);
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
