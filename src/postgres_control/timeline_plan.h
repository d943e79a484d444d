#pragma once

#include "postgres_control/node_plans.h"

namespace walwitness::postgres {

/// Makes the promotion of a standby take the timeline ID that `configuration` has reserved.
/// PostgreSQL takes the first ID without a history file in pg_wal, so each ID to skip gets one:
/// that of an empty timeline, which leaves the node able to restart.
Statements plan_timeline_skip(const Configuration& configuration, const NodeState& state);

/// Gives a standby the history files up to the timeline of `stream`, before it fetches them from a
/// database node. If that fetch were interrupted among skipped IDs, the standby would target one of
/// them, and then refuse the node's file of the real timeline, which does not list it.
Statements plan_history_copy(const ClusterMetadata& stream, const NodeState& state);

/// Returns a shell command for pg_wal/archive_status that creates a history file, unless it exists.
std::string make_history_file_command(TimelineId timeline, const std::string& content);

}  // namespace walwitness::postgres
