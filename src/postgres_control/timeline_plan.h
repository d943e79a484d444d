#pragma once

#include "postgres_control/node_plans.h"

namespace walwitness::postgres {

/// The recovery_end_command of a promotion that skips IDs. The server can adopt a skipped ID as its
/// recovery target, and then lists it as an empty ancestor in the new history file. A WAL sender
/// cannot pass that fork (WalSndSegmentOpen), so this removes the line before any process reads it.
inline constexpr std::string_view kRecoveryEndCommand =
    "cd pg_wal && file=$(ls *.history | tail -n 1) && "
    "if tail -n 3 $file | cut -sf 2 | uniq -d | grep -q .; then "
    "head -n -2 $file > xlogtemp.walwitness && sync xlogtemp.walwitness && "
    "mv xlogtemp.walwitness $file && sync .; fi";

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
