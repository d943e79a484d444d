#pragma once

#include "postgres_control/promotion/segment_fill.h"

namespace walwitness::postgres {

/// A standby streams from the owner, which can lack the last commits of the mirror. A new source
/// would cost the standby a login and its whole segment, so this makes the sealed owner copy those
/// commits instead. Reports true if the standby now gets the whole log on its open connection.
/// `longest` is the sealed witness with the longest log, and not the owner.
void fill_owner_log(NodeClient& nodes, const Synchronize& request, const CatchUpPosition& position,
                    const Member& longest, Duration timeout,
                    const std::function<void(bool is_filled)>& on_done);

}  // namespace walwitness::postgres
