#pragma once

#include "tools/bench/cluster.h"
#include "tools/bench/report.h"

namespace walwitness::bench {

/// Runs `workload` on the walkv streams of `cluster`, checks their histories and returns the
/// report. Saves the histories in `output_directory`, unless it is empty.
Result<Json> run_cluster_benchmark(Harness& harness, const Cluster& cluster,
                                   const Workload& workload, const std::string& output_directory);

}  // namespace walwitness::bench
