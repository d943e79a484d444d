#pragma once

#include "controller/reconfiguration/handover.h"
#include "postgres_control/node/node_plans.h"

/// A demotion turns the former primary of a switchover into a standby without a rewind. It shuts
/// down cleanly after the activation, and its successor is promoted only once it has received the
/// shutdown checkpoint, or once a long one is interrupted. The timelines then fork at the end of
/// the former primary's log. Performs no I/O.
namespace walwitness::postgres {

/// Records in `next` whether log.base.primary is demoted. It is unless another replica could take
/// over from next.primary, because commits wait for its shutdown checkpoint.
void choose_demotion(Configuration& next, const SealedLog& log);

/// Returns nullptr if the configuration demotes no node.
const Member* find_demoted_node(const Configuration& configuration);
/// Returns true if `state` is that of the demoted node's server, which still runs as a primary.
bool is_awaiting_demotion(const Configuration& configuration, const std::string& node,
                          const NodeState& state);

/// Makes the node start as a standby of `source` that refuses reads until its log is verified, and
/// begins its fast shutdown. The last statement can lose its connection. With `must_archive`,
/// the shutdown lasts until the node has archived all its log.
Result<Statements> plan_demotion(const Configuration& configuration, const std::string& node,
                                 const WalSource& source, NodeState state, bool must_archive);

/// Drops the slots that a demoted standby has kept from its time as a primary, except those of
/// plan_slot_removal, which must follow.
Statements plan_client_slot_removal(const NodeState& state);

}  // namespace walwitness::postgres
