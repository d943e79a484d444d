#pragma once

#include <string>

#include "postgres_control/node/statements.h"

/// The queries of the readiness check. Each returns one row for each problem, with its fix.
namespace walwitness::postgres {

/// Finds what would make a reload, a promotion, or the witness's and clients' connections fail.
std::string make_inspection_query(const Configuration& configuration);
/// Rewrites postgresql.auto.conf with the same settings.
std::string make_configuration_write_query();
/// Creates a temporary replication slot, and drops it.
std::string make_slot_query();
/// Checks the permissions and the free space that a new timeline needs.
std::string make_file_query(uint64_t segment_bytes);
/// Logs in to a log host from the node's machine, with the environment and the files that its
/// walreceiver has. If `absent_stream` is not empty, a refusal that names that stream is a success,
/// because it follows the authentication.
std::string make_login_query(ConnectionParameters parameters, const std::string& absent_stream);

}  // namespace walwitness::postgres
