#pragma once

#include "protocol/messages.h"

namespace walwitness {

/// Changes the witness's ArchiveState, and is answered once that is durable. Fails unless the
/// witness serves `term`.
struct UpdateArchive {
  static constexpr MessageType kType = MessageType::kUpdateArchive;
  using Response = EmptyResponse;
  /// The numeric values are part of the wire format.
  enum class Action : uint8_t {
    kReportProgress = 0,  ///< Takes the primary's findings from `state`, and adds its gap.
    kReportTimeline = 1,  ///< Raises foreign_timeline to that of `state`.
    kReset = 2,  ///< Forgets the gap, refused files, and the backlog of a disabled archiver.
  };
  std::string stream;
  SystemId system_id;
  Term term;
  Action action = Action::kReportProgress;
  ArchiveState state;
  WALWITNESS_FIELDS(stream, system_id, term, action, state)
};

}  // namespace walwitness
