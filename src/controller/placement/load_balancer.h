#pragma once

#include <optional>

#include "controller/cluster_state.h"

namespace walwitness {

/// Moves streams off log hosts that stay above their max_write_rate, one at a time. A target stays
/// well below its own limit, so that no move causes another. Performs no I/O.
class LoadBalancer {
 public:
  /// A host must be overloaded for `interval` before each move.
  explicit LoadBalancer(Duration interval) : interval_(interval) {}

  /// Call it after each report of the stream's witness `host`. Returns the host that should replace
  /// it now, once.
  std::optional<std::string> choose_target_host(const ClusterState& cluster,
                                                const Configuration& active,
                                                const std::string& host, TimePoint now);

 private:
  struct Overload {
    TimePoint due_time;
    /// The planned move, if `stream` is not empty.
    std::string stream;
    std::string target;
    /// A stream whose move has failed must not keep the others from theirs.
    std::set<std::string> tried_streams;
  };

  static void plan_move(const ClusterState& cluster, const HostState& source, Overload& overload);

  const Duration interval_;
  /// By host.
  std::map<std::string, Overload> overloads_;
};

}  // namespace walwitness
