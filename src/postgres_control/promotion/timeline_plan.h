#pragma once

#include "postgres_control/node/node_plans.h"

namespace walwitness::postgres {

/// The recovery_end_command of a promotion that skips IDs. The server lists its recovery target as
/// the parent in the new history file, even if that is a skipped ID or a timeline that the replay
/// has not reached. A WAL sender cannot pass such a fork (WalSndSegmentOpen). So before any process
/// reads the file, this ends it with the timeline that follows the last line below the fork.
inline constexpr std::string_view kRecoveryEndCommand =
    "cd pg_wal && file=$(ls *.history | tail -n 1) && temporary=xlogtemp.walwitness && if awk '"
    R"(function key(lsn) { split(lsn, h, "/"); return length(h[1]) h[1] ":" length(h[2]) h[2] } )"
    "NR == FNR { if (NF > 1) { ends[++last] = key($2); fork = $2 } next } "
    "FNR == 1 { while (last > 1 && ends[last - 1] >= key(fork)) last-- } "
    "NF > 1 && ++line == last { sub($2, fork); print; exit } 1"
    "' $file $file > $temporary && ! cmp -s $temporary $file; "
    "then sync $temporary && mv $temporary $file && sync .; else rm -f $temporary; fi";

/// Makes the promotion of a standby take the timeline ID that `configuration` has reserved.
/// PostgreSQL takes the first ID without a history file in pg_wal, so each ID to skip gets one:
/// that of an empty timeline, which leaves the node able to restart. The archiver then waits at an
/// archive barrier until ArchiveKeeper has seen the inherited files archived.
Statements plan_timeline_skip(const Configuration& configuration, const NodeState& state);

/// Gives a standby the history files up to the timeline of `stream`, before it fetches them from a
/// database node. If that fetch were interrupted among skipped IDs, the standby would target one of
/// them, and then refuse the node's file of the real timeline, which does not list it.
Statements plan_history_copy(const ClusterMetadata& stream, const NodeState& state);

/// Returns a shell command for pg_wal/archive_status that creates a history file, unless it exists.
std::string make_history_file_command(TimelineId timeline, const std::string& content);

}  // namespace walwitness::postgres
