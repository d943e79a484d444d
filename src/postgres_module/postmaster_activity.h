#pragma once

namespace walwitness::postgres_module {

/// Returns the value of walwitness.postmaster_activity: a number that each fork or exit of a server
/// process changes, and "idle" or "busy". Empty if /proc does not show the postmaster.
const char* show_postmaster_activity();

}  // namespace walwitness::postgres_module
