/// Recognizes the writes whose reply tells the client nothing but that they succeeded. Such a reply
/// may precede the commit that proves the term, because the write has no effect without it.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Whether `plan` is a write without RETURNING whose row count is either fixed by its own values or
/// at most 1. The caller must still confirm a count of 0, which does describe other rows.
bool reports_only_success(const PlannedStmt* plan);

}  // namespace walwitness::postgres_module
