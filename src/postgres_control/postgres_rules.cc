#include "postgres_control/postgres_rules.h"

#include "controller/archive_handover.h"
#include "controller/database_driver.h"
#include "controller/handover.h"
#include "postgres_control/demotion_plans.h"
#include "postgres_control/node_state.h"
#include "postgres_control/timeline_reservation.h"
#include "protocol/asynchronous_primary.h"

namespace walwitness::postgres {

void PostgresRules::amend_configuration(Configuration& next, const SealedLog& log) const {
  // A disk that only --trust-disk has declared current can be old, and a silent node ahead of it.
  const bool is_end_unproven =
      log.base.term != Term{} && !decide_log_end(log.base, log.responses, log.snapshot, {});
  if (is_end_unproven || !log.outcome.data_loss.empty()) {
    next.settings[kPreviousDataLossSetting] = std::to_string(get_data_loss_lsn(log.base).value);
    next.settings[kDataLossSetting] = std::to_string(log.outcome.end_lsn.value);
  }
  choose_demotion(next, log);
  reserve_timeline(next, log.base, log.responses, log.snapshot);
  record_archived_lsn(next, log);
  if (next.primary.name != log.base.primary.name) {
    next.settings.erase(kAsynchronousSetting);
  } else if (is_primary_asynchronous(log.base, log.responses, log.snapshot)) {
    next.settings.try_emplace(kAsynchronousSetting, kAsynchronousObserved);
  }
}

}  // namespace walwitness::postgres
