#pragma once

#include <string>

#include "protocol/status_messages.h"

/// A primary that writes without a term can remove log before any witness has it. The next witness
/// then starts above that gap, and the commits in it have one copy until a replica has resynced.
namespace walwitness {

/// A key of Configuration::settings: the position at which the gap ends. While it is set, a witness
/// acknowledges nothing without an active replica, whatever require_replica says.
inline const std::string kLogGapSetting = "log_gap_end_lsn";

/// Returns true if `configuration` has a gap, and a replica in the owner's `status` has passed it.
bool is_log_gap_closed(const Configuration& configuration, const StreamStatus& status);

}  // namespace walwitness
