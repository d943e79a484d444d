#pragma once

#include "tools/bench/host_fault.h"
#include "tools/bench/postgres_nodes.h"
#include "tools/bench/report.h"
#include "walwitness/log_writer.h"

namespace walwitness::bench {

struct WitnessBenchmarkOptions {
  Workload workload;
  std::string stream_prefix;
  uint64_t replica_count = 0;
  Compression compression = LogWriterOptions().compression;
  /// If set, the nodes speak PostgreSQL's protocol.
  std::optional<PostgresNodeOptions> postgres;
  /// The first offline_replica_count replicas of this many streams follow offline_plan. These
  /// streams come first in the workload.
  uint64_t offline_stream_count = 0;
  uint64_t offline_replica_count = 1;
  OfflinePlan offline_plan;
  /// Time after the warm-up at which the witness is killed and restarted. 0 is never.
  Duration restart_offset{};
  HostFault fault;
  /// How far the replicas' p99 lag may exceed the commits' p99.9 in a valid run.
  Duration max_replica_lag{};
  /// How long replicas may take, after the load, to receive the rest of the log.
  Duration catch_up_timeout = std::chrono::seconds(60);
  /// The harness's worker loops are these, then one per isolated group, and then the replicas'.
  size_t primary_thread_count = 0;
  /// The primaries of each such group have a thread to themselves, so that only the log host lets
  /// them delay other groups, or be delayed.
  std::vector<std::string> isolated_group_names;
  /// Adds the tables `phases` and `threads`. Requires a traced log host.
  bool reports_phases = false;
  std::vector<std::string> labels;

  size_t count_primary_loops() const { return primary_thread_count + isolated_group_names.size(); }
};

/// Creates new streams on `hosts`, of which the first is their owner, runs the workload on them and
/// returns the report.
Result<Json> run_witness_benchmark(Harness& harness,
                                   std::span<const std::unique_ptr<LogHost>> hosts,
                                   const WitnessBenchmarkOptions& options);

}  // namespace walwitness::bench
