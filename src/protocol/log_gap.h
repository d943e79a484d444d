#pragma once

#include "protocol/status_messages.h"

/// A primary that writes without a term can remove log before any witness has it. The next witness
/// then starts above that gap, and the commits in it have one copy until a replica has resynced.
namespace walwitness {

/// Returns true if `configuration` has a gap, and a replica in the owner's `status` has passed it.
bool is_log_gap_closed(const Configuration& configuration, const StreamStatus& status);

}  // namespace walwitness
