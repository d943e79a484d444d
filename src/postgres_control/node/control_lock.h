#pragma once

#include <string_view>

/// The lock that keeps controllers and commands from changing one node at the same time.
namespace walwitness::postgres {

/// Waits for the lock. Ends with a semicolon, so that a query can follow.
std::string_view get_lock_statements();
std::string_view get_unlock_statements();

}  // namespace walwitness::postgres
