#pragma once

#include <map>

#include "tests/simulation/cluster.h"

namespace walwitness::simulation {

struct DurableLog {
  /// Returns how far the ranges continue from `begin_lsn` without a gap.
  Lsn find_reachable_end(Lsn begin_lsn) const;
  void merge(DurableLog other);

  Lsn end_lsn;
  /// The end of each stored range, by its start.
  std::multimap<Lsn, Lsn> ranges;
};

/// Returns the log of `stream_name` that would remain if `node` lost power now and no unsynced
/// write survived. Recovers a copy of the disk in a separate world.
DurableLog recover_durable_log(const Scenario& scenario, const Node& node,
                               const std::string& stream_name);

}  // namespace walwitness::simulation
