/// What `rejoin` and walwitness.so agree on. Depends on neither's other headers.
#pragma once

namespace walwitness::postgres {

/// The number of the first WAL segment that a pg_rewind session needs.
inline constexpr char kRewindSegmentSetting[] = "walwitness_rewind.first_segment";
/// "TIMELINE:LSN": where pg_rewind must assume that the source left that timeline.
inline constexpr char kRewindForkSetting[] = "walwitness_rewind.fork";

/// Relative to the data directory. Exists once the node has sent WAL before its flush. The server
/// ignores files in that directory, and neither a base backup nor pg_rewind copies or keeps them.
inline constexpr char kEarlySenderMarkerPath[] = "pg_replslot/walwitness.early_sender";

}  // namespace walwitness::postgres
