/// Decides whether a statement may run before the term is confirmed. Its replies are then held
/// until a confirmation, or a write's commit, proves the term.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Whether `plan` uses only sequences and ordinary tables without triggers or foreign keys.
bool uses_only_plain_relations(const PlannedStmt* plan);

/// `plan` is an INSERT, UPDATE, DELETE or MERGE without RETURNING, on a primary.
bool can_defer_confirmation(const PlannedStmt* plan);

/// The same in a transaction block, where the reply precedes the commit.
bool can_overlap_write(const PlannedStmt* plan);

/// Whether `plan`, on a primary, is a client's SELECT that only its functions can give an effect.
bool can_overlap_read(const PlannedStmt* plan);

}  // namespace walwitness::postgres_module
