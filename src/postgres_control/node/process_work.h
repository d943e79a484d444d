#pragma once

#include "postgres_control/node/node_state.h"

/// A promotion, the replay of one record or a checkpoint can take any time without advancing a
/// position. Only the server's process itself shows its progress.
namespace walwitness::postgres {

/// The text for parse_process_sample, later in the query that has taken the sample.
inline constexpr std::string_view kSampleExpression =
    "current_setting('walwitness_node.process_sample', true)";

/// Takes a sample of the postmaster. It ends with a semicolon.
std::string make_postmaster_sample_statement();
/// For the startup process of a node in recovery, unless that waits for something other than a
/// disk.
std::string make_recovery_work_query(const Configuration& configuration, const NodeState& state);
/// For the checkpointer.
std::string make_checkpoint_work_query();
/// For the process that a base backup awaits before it sends data.
std::string make_backup_work_query();

/// Returns the ProcessSample::work_count of a query's process, or 0 without one.
uint64_t parse_work_count(const PqResult& result);

}  // namespace walwitness::postgres
