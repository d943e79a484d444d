#pragma once

#include "controller/reconfiguration/seal_rules.h"

/// Lets `promote --allow-data-loss` use a former primary whose log has left the stream's history.
/// The next term starts at its DatabaseStatus::fork_lsn, and the rest of its log becomes that
/// term's. Performs no I/O.
namespace walwitness {

/// Makes `node` usable up to its fork_lsn in `snapshot`, unless a usable node can get that far.
/// Returns true if it did. The node cannot copy further log.
bool admit_last_copy(const Configuration& base, const std::string& node, StatusSnapshot& snapshot);

/// Corrects the response of a `node` that admit_last_copy has admitted, which disowns its log.
void amend_last_copy_response(const StatusSnapshot& snapshot, const std::string& node,
                              SealResponses& responses);

}  // namespace walwitness
