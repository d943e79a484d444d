#pragma once

#include "postgres_control/node/node_operations.h"

/// The two sides of a demotion; see demotion_plans.h. They run concurrently, each under the control
/// lock of its node, and derive their progress from the nodes, so that any controller can repeat
/// them. An error goes to the failure handler of context.session.
namespace walwitness::postgres {

/// For configuration.primary, before its promotion: streams from the node that is being demoted,
/// until that has stopped or failed. Passes the standby's state afterwards to `on_done`.
void receive_final_log(const OperationContext& context, const Configuration& configuration,
                       const NodeState& state,
                       const std::function<void(const NodeState&)>& on_done);

/// For a node that is_awaiting_demotion: waits until its successor streams from it or has failed.
/// Passes false to `on_done` if the successor has been promoted, so that the logs have forked.
void wait_for_successor(const OperationContext& context, const Configuration& configuration,
                        const std::function<void(bool may_demote)>& on_done);

}  // namespace walwitness::postgres
