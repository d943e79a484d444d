#pragma once

#include "controller/cluster_state.h"

/// Decides which log hosts can take over a stream's offloaded log. Performs no I/O.
namespace walwitness {

/// Returns the stream's OffloadRecord if that has runs, and otherwise nullptr.
const OffloadRecord* find_offloaded_log(const ClusterState& cluster, const std::string& stream);

/// Returns false if `host` could serve the stream only by breaking the slots that need the runs of
/// `record`, which may be nullptr.
bool can_read_offloaded_log(const HostState& host, const OffloadRecord* record);

/// Returns an empty string unless every active replica needs offloaded log, and no other host could
/// read it. After the loss of the witness, commits would then wait for a resync.
std::string describe_store_problem(const ClusterState& cluster, const Configuration& active);

}  // namespace walwitness
