/// The module's part in a primary's archive barrier (postgres_control/archive/archive_barrier.h).
#pragma once

namespace walwitness::postgres_module {

/// Call in the postmaster, before its first recovery. A crashed primary that has sent WAL before
/// its flush can write other WAL below the end of the stream's log, on the same timeline. So it
/// gets a barrier that does not expire, which a controller removes once a term has it as the
/// primary.
void create_recovery_barrier();

/// Call before each commit. Removes the barrier once the module is disabled for the server, or no
/// controller has renewed the barrier for 5 minutes, because the primary would keep all of its WAL.
/// Raises no error.
void remove_expired_barrier();

}  // namespace walwitness::postgres_module
