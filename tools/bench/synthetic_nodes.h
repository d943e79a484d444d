#pragma once

#include "tools/bench/harness.h"
#include "tools/bench/report.h"
#include "tools/bench/synthetic_primary.h"
#include "tools/bench/synthetic_replica.h"

namespace walwitness::bench {

/// The nodes of one run, as the coordinator thread sees them. Replica i belongs to stream
/// i / (replicas per stream).
struct SyntheticNodes {
  /// Starts the load. `get_plan` returns a replica's outage, if it has one.
  void start_load(const Measurement& measurement,
                  const std::function<std::optional<OfflinePlan>(size_t)>& get_plan) const;
  /// Waits for the outstanding commits and then for the replicas, and adds the nodes' errors and
  /// lags to `facts`. `is_native` means that replicas get only the log that their
  /// primary has announced as committed, instead of all durable log.
  Status finish_load(Duration commit_timeout, Duration catch_up_timeout, bool is_native,
                     RunFacts& facts) const;

  std::optional<LoopObjects<SyntheticReplica>> replicas;
  std::optional<LoopObjects<SyntheticPrimary>> primaries;
};

}  // namespace walwitness::bench
