/// Decides whether a standby's copies of the primary's logical slots have survived a promotion.
///
/// A promoted node does not know which catalog rows a standby needs until that has reconnected, and
/// can remove them meanwhile. The standby notices that only when it replays the removal, and never
/// on PostgreSQL 15. So once after each promotion, each copy must pass the position that its
/// original had when the primary retained the copy's rows again. Performs no I/O.
#pragma once

#include <string>
#include <vector>

#include "postgres_control/readiness/setting_checks.h"
#include "walwitness/types.h"

namespace walwitness::postgres {

/// On a standby: the timeline of the last promotion, and the copies that have yet to pass. It
/// outlasts the primary and the controller.
inline constexpr char kSlotCopiesSetting[] = "walwitness_node.slot_copies";

/// Returns rows for NodeSettings: `logical_slots` and `slot_copy_record`.
std::string get_slot_copy_query();
/// For the primary. Returns one text, which is null on a standby.
std::string get_original_slot_query();

struct SlotCopyFindings {
  std::vector<std::string> problems;
  /// The new value of kSlotCopiesSetting, or an empty string if that is to stay.
  std::string record;
};

/// `settings` are the standby's, and were read after it had replayed up to `replay_lsn`.
/// `originals` is the result of get_original_slot_query, or empty if the primary did not answer.
/// `timeline` is that of the stream's last promotion, or 0.
SlotCopyFindings check_slot_copies(NodeSettings settings, Lsn replay_lsn,
                                   const std::string& originals, uint32_t timeline);

}  // namespace walwitness::postgres
