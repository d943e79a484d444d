/// What walwitness.so and `rejoin` agree on. Depends on neither's other headers.
#pragma once

namespace walwitness::postgres {

/// Relative to the data directory. Holds an LSN as text, at or above the end of the node's last
/// commit under `walwitness.enforce = allow_data_loss`. The server ignores files in that directory,
/// and neither a base backup nor pg_rewind copies or keeps them.
inline constexpr char kOverrideRecordPath[] = "pg_replslot/walwitness.override";

}  // namespace walwitness::postgres
