#include "postgres_control/postgres_rules.h"

#include "controller/archive_handover.h"
#include "controller/database_driver.h"
#include "controller/handover.h"
#include "postgres_control/data_losses.h"
#include "postgres_control/demotion_plans.h"
#include "postgres_control/timeline_reservation.h"
#include "protocol/asynchronous_primary.h"

namespace walwitness::postgres {

void PostgresRules::amend_configuration(Configuration& next, const SealedLog& log) const {
  record_data_loss(next, log);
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
