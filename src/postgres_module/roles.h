/// What the module needs to know about roles where it cannot read the catalogs, as in a commit.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Call before each commit, the first of which ends the login. Reads the catalogs only then, and
/// after a change of `postgres::kWitnessRoleSetting` or of any role.
void load_roles();

/// Whether `role` may act as a witness: the configured role, or the bootstrap superuser. Any role
/// may while none is configured, as in a stream that 0.2.0 attached.
bool is_witness_role(Oid role);

bool is_superuser_login();

}  // namespace walwitness::postgres_module
