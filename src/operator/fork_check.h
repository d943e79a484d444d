#pragma once

#include <map>
#include <optional>

#include "walwitness/configuration.h"

namespace walwitness {

/// What one node reports about its part in a stream.
struct NodeReport {
  std::optional<Configuration> configuration;
  /// End of the log that the node knows to be committed.
  LogPosition commit_position;
};

/// Fails with kDataLoss if a term had two primaries, or a node has commits that `newest` lacks. A
/// rollback of the registry that no log host has noticed can cause both. `reports` is by node name.
Status check_no_fork(const Configuration& newest, const std::map<std::string, NodeReport>& reports);

}  // namespace walwitness
