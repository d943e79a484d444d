#include "postgres_control/node/backup_requests.h"

#include "postgres_control/node/statements.h"

namespace walwitness::postgres {

Statements plan_backup_answer(const StreamRecord& record, const NodeState& state) {
  const Member& primary = record.active.primary;
  if (state.backup_requests.empty() || record.is_deleted || state.is_in_recovery ||
      state.incarnation != primary.incarnation ||
      (record.pending && record.pending->primary != primary.name)) {
    return {};
  }
  return {"COPY (SELECT WHERE false) TO PROGRAM " +
          quote_literal("rm -f " + state.backup_requests)};
}

}  // namespace walwitness::postgres
