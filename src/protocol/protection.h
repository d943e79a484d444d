#pragma once

#include "protocol/status_messages.h"

/// The one definition of "protected", for the status, the metrics and the commands. Performs no
/// I/O.
namespace walwitness {

/// Returns nullptr if the status has no finding for `replica`.
const ReplicaReadiness* find_replica_readiness(const StreamStatus& status,
                                               std::string_view replica);

/// Returns why `replica` could not take over now, or an empty string.
std::string describe_unpromotable(const StreamStatus& status, const std::string& replica);

/// Returns true if describe_unprotected repeats why each replica could not take over.
bool is_unprotected_by_replicas(const StreamStatus& status);

/// Returns why a promotion would not finish with nothing lost if the primary were lost now, or an
/// empty string.
std::string describe_unprotected(const StreamStatus& status);

/// Returns why a stream is unprotected while it lists the witness `host`, which cannot be sealed.
std::string describe_lost_witness(const std::string& host, const std::string& cause);

}  // namespace walwitness
