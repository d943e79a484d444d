#pragma once

#include <optional>

#include "controller/placement/member_choice.h"

namespace walwitness {

/// Returns the members that a controller may choose for `cause`, or nullopt if the choice is left
/// to the operator.
std::optional<ReconfigurationRequest> make_recovery_request(const StreamRecord& record, Cause cause,
                                                            bool is_auto_failover_enabled);

/// Returns a request that keeps the active members.
ReconfigurationRequest make_in_place_request(const StreamRecord& record, Cause cause);

}  // namespace walwitness
