#pragma once

#include "tools/bench/report.h"
#include "tools/bench/synthetic_replica.h"

namespace walwitness::bench {

/// The outage and the catch-up of all offline replicas together.
struct CatchUpFacts {
  TimePoint offline_time;
  CatchUp total;
  /// The part of total.received_bytes that arrived before the end of the load.
  uint64_t loaded_received_bytes = 0;
  /// What the witness read from its devices during the measured interval, if known.
  std::optional<uint64_t> disk_read_bytes;
  /// The group whose latency is reported for the outage and for the catch-up.
  size_t observed_group_index = 0;
};

/// Adds the `offline_*` and `catch_up_*` fields of docs/benchmarking.md.
void add_catch_up_figures(const Measurement& measurement, const CatchUpFacts& facts, Json& report);

}  // namespace walwitness::bench
