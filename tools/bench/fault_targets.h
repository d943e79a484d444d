#pragma once

#include <set>

#include "tools/bench/cluster.h"
#include "tools/bench/distributions.h"

namespace walwitness::bench {

struct FaultTargets {
  /// Nodes, or streams for promote and move.
  std::vector<std::string> names;
  /// Views of the streams that a target belongs to, by stream index.
  std::map<size_t, StreamView> affected_streams;
};

/// Chooses the targets of `fault` in the current topology, except `busy_names`. Fails if there is
/// no candidate.
Result<FaultTargets> select_targets(const Cluster& cluster, const std::vector<StreamLoad>& loads,
                                    const Fault& fault, const std::set<std::string>& busy_names,
                                    Random& random);

/// Returns another registered log host for `view`: one in the primary's zone if there is any.
Result<std::string> select_move_destination(const Cluster& cluster, const StreamView& view,
                                            const std::set<std::string>& busy_names);

/// Draws one of the random faults. It has no start_offset.
Fault draw_fault(const RandomFaults& faults, Random& random);

/// Returns true if the operator's command `walwitness` applies the action, and not the lab.
bool is_operator_action(FaultAction action);

}  // namespace walwitness::bench
