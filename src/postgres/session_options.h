#pragma once

#include <string>
#include <string_view>

namespace walwitness::postgres {

/// Overrides each default of the server, the role and the database on which this system's
/// statements depend. Any role may set these, on every supported version. Closing a connection
/// cancels no statement unless the server checks for that.
inline constexpr std::string_view kCommonSessionOptions =
    "-c role=none -c search_path=pg_catalog -c standard_conforming_strings=on -c bytea_output=hex "
    "-c default_transaction_isolation=read\\ committed -c default_transaction_read_only=off "
    "-c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 -c exit_on_error=off "
    "-c idle_in_transaction_session_timeout=0 -c jit=off -c max_parallel_workers_per_gather=0 "
    "-c client_connection_check_interval=1s";

/// Returns libpq's `options` for a connection to a database node. `own_options` take precedence.
inline std::string make_session_options(std::string_view own_options = "") {
  return std::string(kCommonSessionOptions).append(" ").append(own_options);
}

}  // namespace walwitness::postgres
