/// The settings that record the terms which may have dropped commits.
#pragma once

#include "walwitness/configuration.h"

namespace walwitness {
struct SealedLog;
}

namespace walwitness::postgres {

/// Records `next` if its seal needed an override. Performs no I/O.
void record_data_loss(Configuration& next, const SealedLog& log);

/// Returns the end of the log at the last promotion that may have lost commits, or 0.
Lsn get_data_loss_lsn(const Configuration& configuration);
/// The same for the promotion before that. Equals the above if the record does not tell.
Lsn get_previous_data_loss_lsn(const Configuration& configuration);

}  // namespace walwitness::postgres
