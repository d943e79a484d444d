#pragma once

#include <optional>
#include <string>

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

/// A command of the physical replication protocol.
struct ReplicationCommand {
  enum class Kind : uint8_t {
    kEmpty,
    kIdentifySystem,
    kShow,
    kTimelineHistory,
    kCreateSlot,
    kReadSlot,
    kDropSlot,
    kStartReplication,
  };
  Kind kind = Kind::kEmpty;
  /// The setting of SHOW, or the slot. Empty in START_REPLICATION without a slot.
  std::string name;
  bool is_temporary = false;
  Lsn start_lsn;
  std::optional<TimelineId> timeline;
};

/// Fails with kInvalidArgument on a syntax error, and with kUnsupportedVersion on SQL, BASE_BACKUP
/// and logical replication.
Result<ReplicationCommand> parse_replication_command(std::string_view text);

}  // namespace walwitness::postgres
