/// Removes a primary's archive barrier (postgres_control/archive/archive_barrier.h) that no
/// controller is going to remove. The primary would otherwise keep all of its WAL.
#pragma once

namespace walwitness::postgres_module {

/// Call before each commit. Removes the barrier once the module is disabled for the server, or no
/// controller has renewed the barrier for 5 minutes. Raises no error.
void remove_expired_barrier();

}  // namespace walwitness::postgres_module
