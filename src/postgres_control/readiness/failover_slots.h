/// Logical slots with `failover = true`, which PostgreSQL 17 and later copy to the standbys.
#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"

namespace walwitness::postgres {

/// The primary's failover slots, separated by commas, as a readiness check last stored them on a
/// standby. That outlasts both the primary and the controller.
inline constexpr char kFailoverSlotsSetting[] = "walwitness_node.failover_slots";

/// Returns the name of each failover slot that is usable on a primary, or would be after a
/// standby's promotion. Runs on every version.
std::string_view get_usable_slot_query();

/// Returns a query for a standby, with one row if its promotion would lose any of `names`, which
/// has the form of kFailoverSlotsSetting. The row has the problem and
/// NodeReadiness::needs_slot_copies.
std::string make_lost_slot_query(const Configuration& configuration, const std::string& names);

/// Returns a query for the primary's confirmed positions of those of `names` that are worth the
/// restart of a standby. It gives null if there are none.
std::string make_slot_position_query(const std::string& names);

/// Ends a standby's slot synchronization worker if it is waiting for its source. It has no timeout,
/// and meanwhile notices neither a new primary_conninfo nor, in PostgreSQL 18.1, a promotion.
Statements plan_slot_worker_restart(const NodeState& state);

/// pg_rewind and a base backup leave a node without slots, and PostgreSQL discards a new copy at a
/// promotion until the slot's consumer has advanced. So this gives the stopped node a usable copy
/// of each slot that it lacks, if its configuration synchronizes them. The node's data must be
/// older than the call. A failure leaves only complete copies. Under Patroni, no slot of the node
/// stays marked as synchronized, so that update_slot_copies can change it.
Status copy_failover_slots(ClusterClient& client, const Configuration& active,
                           const ClusterMetadata& metadata, const DataDirectory& directory);

/// Marks the failover slots of a stopped, demoted primary as synchronized copies, if its
/// configuration synchronizes them. A controller would otherwise drop them. Needs no primary.
Status convert_failover_slots(const DataDirectory& directory);

}  // namespace walwitness::postgres
