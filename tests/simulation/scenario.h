#pragma once

#include <vector>

#include "controller/controller.h"
#include "kv/server.h"
#include "tests/environment/fabric.h"
#include "witness/witness.h"

namespace walwitness::simulation {

/// The parameters that a seed draws before the cluster starts.
struct Scenario {
  /// Zone 0 holds the first primaries.
  size_t zone_count = 0;
  /// Per zone. Zone 0 has one more.
  size_t host_count = 0;
  /// Per zone. With 0, no node names one.
  size_t failure_domain_count = 0;
  size_t controller_count = 0;
  size_t stream_count = 0;
  /// Probability that a stream is created with two witnesses.
  double two_witness_probability = 0;
  size_t shard_count = 0;
  /// If true, one loop fills every role of a witness.
  bool is_witness_loop_shared = false;
  DurationRange cross_zone_latency;
  DurationRange disk_latency;
  FabricOptions fabric;

  /// Templates, without names and addresses.
  WitnessOptions witness;
  kv::ServerOptions database;
  ControllerOptions controller;

  /// Mean time between a stream's bursts of requests.
  Duration request_interval{};
  size_t max_burst_size = 0;
  size_t max_value_bytes = 0;
  uint32_t key_count = 0;

  Duration fault_phase_duration{};
  /// Mean time between faults.
  Duration fault_interval{};
  /// Probability that a step of a reconfiguration or resync triggers a further fault.
  double triggered_fault_probability = 0;
  /// The same for an edit that adds or removes a witness.
  double edit_fault_probability = 0;
};

/// With `has_short_history`, nodes often return after every term that they know has been pruned.
/// With `reuses_hosts`, a stream often returns to a log host that still has its abandoned log.
Scenario draw_scenario(Random& random, bool uses_two_witnesses, bool has_short_history,
                       bool reuses_hosts);

/// Returns `scenario` with enough log hosts and controllers to survive the loss of any domain.
Scenario add_failure_domains(Scenario scenario);

/// Returns a stream's retention cap. 0 leaves it to the host.
uint64_t draw_retention_cap(Random& random);

}  // namespace walwitness::simulation
