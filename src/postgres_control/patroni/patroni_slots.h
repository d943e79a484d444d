/// Keeps the copies of failover slots current under Patroni, whose standbys have no
/// primary_slot_name. PostgreSQL synchronizes no slot without that.
#pragma once

#include "postgres_control/node/node_session.h"

namespace walwitness::postgres {

/// Ends the problem of a Patroni standby whose settings are right.
inline constexpr std::string_view kPatroniCopyFix =
    "stop its Patroni, rejoin it, and start Patroni";

/// Drops a standby's copies, and returns their names. Without a controller that advances them, they
/// would retain WAL and stop the primary's vacuum. Releases before 17 lack the two columns.
inline constexpr std::string_view kDropCopiesQuery = R"(
SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots AS slot
WHERE pg_is_in_recovery() AND to_jsonb(slot) @> '{"failover": true, "synced": false}')";

/// Advances each of `standby`'s failover slots to the primary's position. Drops one that is
/// invalidated, or that the primary no longer has. Calls `on_done` after a failure too.
void update_slot_copies(SessionPool& sessions, const Configuration& configuration,
                        const Member& standby, Duration timeout, const Task& on_done);

/// Returns a query for a standby, with a problem for each copy that PostgreSQL has made. That can
/// be neither advanced nor dropped, and retains WAL forever.
std::string make_stale_copy_query();

}  // namespace walwitness::postgres
