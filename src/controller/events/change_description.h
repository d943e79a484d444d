#pragma once

#include <optional>

#include "registry/schema.h"

namespace walwitness {

/// Why a stream record is changed. The strings become those of the StreamEvent.
struct ChangeOrigin {
  std::string cause = "edit";
  std::string override_flag;
  /// The new term may lack acknowledged commits.
  bool may_lose_commits = false;
};

/// Returns the event for a change from `before` to `after`, without its time and actor. Returns
/// nullopt if the change neither starts a term, edits the configuration nor deletes the stream.
std::optional<StreamEvent> describe_change(const StreamRecord& before, const StreamRecord& after,
                                           const ChangeOrigin& origin);

/// Returns the line for the log.
std::string format_event(const StreamEvent& event);

}  // namespace walwitness
