/// Decides whether a statement may run before the term is confirmed. Its replies are then held
/// until a confirmation, or a write's commit, proves the term.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Whether `plan` uses only sequences and ordinary tables, and changes none that has triggers other
/// than those of constraints.
bool uses_only_plain_relations(const PlannedStmt* plan);

/// Whether the client has already sent a further statement without asking for the replies so far.
bool is_followed_by_statement();

/// Whether the replies of `plan`, a write on a primary, can wait for its commit or for a later
/// statement, so that it needs no round trip of its own.
bool can_defer_confirmation(const PlannedStmt* plan);

/// Whether such a write in a transaction block can run during its round trip.
bool can_overlap_write(const PlannedStmt* plan);

/// Whether `plan`, on a primary, is a client's SELECT that only its functions and its row locks can
/// give an effect.
bool can_overlap_read(const PlannedStmt* plan);

}  // namespace walwitness::postgres_module
