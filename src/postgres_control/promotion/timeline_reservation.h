#pragma once

#include "controller/reconfiguration/seal_rules.h"

namespace walwitness {

/// A server that is restored from the archive takes the lowest free timeline ID, and can write it
/// there unnoticed. So a promotion of a stream with an archive leaves this many IDs to such
/// servers.
inline constexpr uint32_t kSkippedTimelineCount = 7;

/// Returns 0 without a valid kTimelineField.
uint32_t get_reserved_timeline(const Configuration& configuration);

/// Sets kTimelineField in `next`, if it promotes a node of a database that numbers its own
/// timelines. The ID exceeds that of every earlier promotion, even of one that left no trace on a
/// reachable node. Performs no I/O.
void reserve_timeline(Configuration& next, const Configuration& base,
                      const SealResponses& responses, const StatusSnapshot& snapshot);

}  // namespace walwitness
