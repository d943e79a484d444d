#pragma once

#include "postgres_control/node/node_operations.h"

namespace walwitness::postgres {

/// Tells configuration.primary how far `former_primary`, the node of context.session, has archived
/// since its seal, so that no file is offered twice. Requires that its archiver has stopped.
/// Continues even if the primary does not answer.
void pass_on_archive_position(const OperationContext& context, const Configuration& configuration,
                              const NodeState& former_primary, const Task& on_done);

}  // namespace walwitness::postgres
