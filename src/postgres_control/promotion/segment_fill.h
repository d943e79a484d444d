#pragma once

#include "controller/database/node_client.h"

namespace walwitness::postgres {

/// The standby that a Synchronize makes catch up from the sealed witnesses.
struct CatchUpPosition {
  Member standby;
  Lsn end_lsn;
  /// Where its stream starts: at the start of the segment that contains end_lsn.
  Lsn segment_lsn;
};

/// A sealed witness backfills nothing, so the one with the longest log can lack the start of the
/// standby's segment for ever. If `source` cannot advance the standby, this makes `longest` copy
/// that log. It reports no result, because each Synchronize of the standby repeats it.
void start_segment_fill(NodeClient& nodes, const Synchronize& request,
                        const CatchUpPosition& position, const Member& source,
                        const Member& longest, Duration timeout);

}  // namespace walwitness::postgres
