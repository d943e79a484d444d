#pragma once

#include "tools/bench/fault_injector.h"
#include "tools/bench/report.h"

namespace walwitness::bench {

/// Returns one row per fault. Requires a measurement that keeps samples and has finished.
Json build_fault_report(const Cluster& cluster, const Measurement& measurement,
                        const std::vector<FaultRecord>& records);

}  // namespace walwitness::bench
