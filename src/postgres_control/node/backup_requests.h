/// Lets a primary's base backups end while no witness answers. See kBackupRequestPrefix.
#pragma once

#include "postgres_control/node/node_plans.h"
#include "registry/schema.h"

namespace walwitness::postgres {

/// Returns the statement that answers state.backup_requests, if the server is the stream's primary
/// and no promotion has begun. `record` must have been read after `state`.
Statements plan_backup_answer(const StreamRecord& record, const NodeState& state);

}  // namespace walwitness::postgres
