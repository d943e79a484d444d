#pragma once

#include "postgres_control/node/node_operations.h"

namespace walwitness::postgres {

struct StandbyComparison {
  /// A standby with committed log that the primary lacks, or an empty string.
  std::string contradicting_standby;
  /// Those that did not answer, or have not found the end of their log yet.
  std::vector<std::string> uncompared_standbys;
};

/// Compares the end of each standby's committed log with the log of base.primary, whose session is
/// context.session. Lengths alone cannot show an old disk, because it writes log without a term.
void compare_with_standbys(const OperationContext& context, const Configuration& base,
                           const NodeState& primary,
                           std::function<void(const StandbyComparison&)> on_done);

}  // namespace walwitness::postgres
