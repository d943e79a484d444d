#pragma once

#include "protocol/status_messages.h"

/// Decides when an agent may restart a standby that has no defect. Performs no I/O.
namespace walwitness::postgres {

/// Returns true if a controller has found that `standby` needs a restart, and the stream is no
/// less protected while it is down.
bool may_restart_standby(const StreamStatus& witness, const std::string& standby);

/// Returns true if a controller has found `standby` promotable and without a pending restart.
bool has_finished_restart(const StreamStatus& witness, const std::string& standby);

}  // namespace walwitness::postgres
