#include "postgres_control/postgres_rules.h"

#include "controller/database/database_driver.h"
#include "controller/reconfiguration/archive_handover.h"
#include "controller/reconfiguration/handover.h"
#include "postgres/cluster_metadata.h"
#include "postgres_control/promotion/data_losses.h"
#include "postgres_control/promotion/demotion_plans.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {

/// The store has no history files, and any later term can have started a timeline.
Lsn PostgresRules::get_load_limit(const Configuration& base, const SealResponse& replica) const {
  const Result<ClusterMetadata> metadata = decode_metadata(replica.adapter_metadata);
  if (!metadata) return {};
  if (metadata->timeline >= get_reserved_timeline(base)) return kMaxLsn;
  const auto next =
      std::ranges::lower_bound(base.history, replica.flush_lsn, {}, &Timeline::start_lsn);
  return next == base.history.end() ? Lsn{} : next->start_lsn;
}

void PostgresRules::amend_configuration(Configuration& next, const SealedLog& log) const {
  record_data_loss(next, log);
  choose_demotion(next, log);
  reserve_timeline(next, log.base, log.responses, log.snapshot);
  record_archived_lsn(next, log);
  if (next.primary.name != log.base.primary.name) {
    kAsynchronyField.clear_value(next);
  } else if (is_primary_asynchronous(log.base, log.responses, log.snapshot)) {
    mark_asynchronous(next);
  }
}

}  // namespace walwitness::postgres
