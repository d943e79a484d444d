#pragma once

#include "controller/seal_rules.h"

namespace walwitness {

/// A key of Configuration::settings: the timeline ID of the last promotion.
inline const std::string kTimelineSetting = "timeline";

/// Returns 0 without a valid kTimelineSetting.
uint32_t get_reserved_timeline(const Configuration& configuration);

/// Sets kTimelineSetting in `next`, if it promotes a node of a database that numbers its own
/// timelines. The ID exceeds that of every earlier promotion, even of one that left no trace on a
/// reachable node. Performs no I/O.
void reserve_timeline(Configuration& next, const Configuration& base,
                      const SealResponses& responses, const StatusSnapshot& snapshot);

}  // namespace walwitness
