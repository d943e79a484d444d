#pragma once

#include "tools/bench/lab.h"
#include "tools/bench/topology.h"

namespace walwitness::bench {

/// The cluster under test.
struct Cluster {
  /// Runs `walwitness` with `arguments` against this cluster.
  Status run_operator_command(Arguments arguments) const;
  /// Waits until every stream's primary and replicas serve requests.
  Status wait_until_serving() const;

  EventLoop& loop;
  Topology& topology;
  /// nullptr for a cluster that the benchmark did not start.
  const Lab* lab = nullptr;
  std::vector<LabNode> lab_nodes;
  /// The registry and TLS flags of operator commands.
  Arguments operator_flags;
  /// Indexed as Measurement::get_streams.
  std::vector<std::string> streams;
  Duration recovery_timeout{};
};

}  // namespace walwitness::bench
