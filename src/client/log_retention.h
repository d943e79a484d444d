#pragma once

#include <string_view>
#include <vector>

#include "walwitness/configuration.h"

namespace walwitness {

/// The slots that the witness of `term` reported.
struct ReportedSlots {
  Term term;
  std::vector<Slot> slots;
};

struct RetentionInput {
  std::string_view node_name;
  bool is_primary = false;
  /// The active term. Its slots are unknown while `report` has another one.
  Term term;
  const ReportedSlots& report;
  Lsn checkpoint_lsn;
  Lsn write_lsn;
  uint64_t usable_bytes = 0;
  bool require_replica = true;
};

/// Returns the position from which a database node must keep its log. It keeps the log
/// - from its checkpoint;
/// - from the lowest other slot that is not broken, up to half of its space;
/// - from the most advanced other active slot, or all of it while the slots are unknown. A replica
///   does so up to three quarters of its space, because an offline peer must not stop it;
/// - on a primary with require_replica and no active slot, from the lowest resyncing slot. Its
///   replica may be intact, and commits wait in that state, so the retained log is bounded.
Lsn get_retention_lsn(const RetentionInput& input);

}  // namespace walwitness
