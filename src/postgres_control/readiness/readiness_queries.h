#pragma once

#include <string>

#include "postgres_control/node/node_state.h"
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
/// Returns one row, and no problem: a hash of the node's state on which the queries above and the
/// logins to it depend, its wal_level, whether it can synchronize slots, whether the worker for
/// that has ended, and a sample of its postmaster. The hash also changes if the node does not reach
/// the log host at `host_address`, unless that is empty.
std::string make_fingerprint_query(const Configuration& configuration, const NodeState& state,
                                   const std::string& host_address);

}  // namespace walwitness::postgres
