#pragma once

#include "walwitness/configuration.h"

/// A primary that writes without a term and restarts on an old disk writes other log below the end
/// at which it is sealed. Objects of the lost branch must not pass for that log. So all log that no
/// other node has verified counts as the next term's in objects' keys, and a key has one content.
namespace walwitness {

/// Returns the history that assigns log to the terms in objects' keys.
History get_object_history(const Configuration& configuration);

/// Records that the last term of `next` takes over the log from `verified_lsn` on, if it starts
/// above that. `floor_lsn` is the recorded floor of the previous term, or 0.
void record_unverified_log(Configuration& next, Lsn verified_lsn, Lsn floor_lsn);

}  // namespace walwitness
