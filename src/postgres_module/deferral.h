/// Decides whether a write may run before the term is confirmed. Its replies are then held until
/// its commit's wait for the witness, or else an ordinary confirmation, proves the term.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// `plan` is an INSERT, UPDATE, DELETE or MERGE without RETURNING, on a primary.
bool can_defer_confirmation(const PlannedStmt* plan);

}  // namespace walwitness::postgres_module
