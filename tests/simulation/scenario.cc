#include "tests/simulation/scenario.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

WitnessOptions draw_witness_options(Random& random) {
  WitnessOptions options;
  options.data_directories = {"/data/0"};
  if (random.draw_bool(0.15)) options.data_directories.emplace_back("/data/1");
  if (random.draw_bool(0.9)) options.runtime_directory = "/run/walwitness";

  JournalOptions& journal = options.journal;
  journal.segment_bytes = random.draw_element({64 * kKiB, 128 * kKiB, 256 * kKiB});
  journal.capacity_bytes = journal.segment_bytes * random.draw_element({16, 24, 64});
  journal.spare_bytes = journal.segment_bytes * random.draw_between(1, 3);
  journal.max_batch_bytes = random.draw_element({8 * kKiB, 16 * kKiB, 2 * kMiB});
  journal.scrub_bytes_per_second = random.draw_element({uint64_t{0}, 64 * kKiB, 256 * kKiB});

  StreamOptions& stream = options.stream;
  stream.min_window_bytes = random.draw_element({kKiB, 8 * kKiB});
  stream.max_window_bytes = stream.min_window_bytes * random.draw_element({1, 4, 16});
  stream.read_bytes = random.draw_element({kKiB, 16 * kKiB, kMiB});
  stream.slot_save_bytes = random.draw_element({2 * kKiB, 16 * kKiB, 8 * kMiB});
  stream.slot_save_interval = random.draw_element({100ms, 500ms});
  stream.throttle_horizon = random.draw_element({200ms, 2000ms});
  stream.retired_grace_period = random.draw_element({2s, 30s});
  stream.forward_interval = random.draw_element({0ms, 5ms, 50ms});
  return options;
}

kv::ServerOptions draw_database_options(Random& random) {
  kv::ServerOptions options;
  options.partition_count = 8;
  options.commit_timeout = random.draw_element({500ms, 5000ms});
  DatabaseNodeOptions& node = options.node;
  node.data_directory = "/data";
  node.log_capacity_bytes = random.draw_element({2 * kMiB, 4 * kMiB});
  node.log_spare_bytes = random.draw_element({256 * kKiB, 512 * kKiB});
  node.snapshot_part_bytes = random.draw_element({4 * kKiB, 256 * kKiB});
  node.checkpoint_interval_bytes = random.draw_element({8 * kKiB, 32 * kKiB, 256 * kKiB});
  node.writer.compression =
      random.draw_element({Compression::kNone, Compression::kNone, Compression::kAuto,
                           Compression::kLz4, Compression::kZstd});
  node.writer.max_uncommitted_bytes = random.draw_element({4 * kKiB, 64 * kKiB});
  node.writer.max_lag_bytes = random.draw_element({2 * kKiB, 32 * kKiB, 32 * kMiB});
  node.stall_timeout = random.draw_element({300ms, 5000ms});
  return options;
}

ControllerOptions draw_controller_options(Random& random) {
  ControllerOptions options;
  options.is_auto_failover_enabled = random.draw_bool(0.95);
  options.failure_timeout = random.draw_element({400ms, 1000ms});
  options.reconfiguration.max_blocking_copy_bytes = random.draw_element({4 * kKiB, 16 * kMiB});
  if (random.draw_bool()) {
    options.reconfiguration.probe_timeout = 400ms;
    options.reconfiguration.request_timeout = 1s;
    options.reconfiguration.copy_stall_timeout = 2s;
    options.reconfiguration.heartbeat_interval = 200ms;
    options.reconfiguration.pending_timeout = 700ms;
  }
  if (random.draw_bool())
    options.reconfiguration.history_limits = {2, random.draw_element<size_t>({2, 4, 1000})};
  return options;
}

}  // namespace

Scenario draw_scenario(Random& random, bool uses_two_witnesses, bool has_short_history,
                       bool reuses_hosts) {
  Scenario scenario;
  scenario.zone_count = random.draw_between(1, 3);
  scenario.host_count = random.draw_element({1, 1, 2});
  scenario.controller_count = random.draw_between(1, 3);
  scenario.stream_count = random.draw_element({1, 1, 1, 2, 2, 3});
  scenario.two_witness_probability = uses_two_witnesses ? 1 : random.draw_element({0.0, 0.5, 1.0});
  // A second witness needs a host, and so does its replacement.
  if (random.draw_bool(scenario.two_witness_probability / 2)) scenario.host_count = 2;
  scenario.shard_count = random.draw_between(1, 2);
  scenario.is_witness_loop_shared = random.draw_bool(0.2);
  scenario.cross_zone_latency =
      random.draw_element<DurationRange>({{200us, 1ms}, {1ms, 8ms}, {14ms, 16ms}});
  scenario.disk_latency =
      random.draw_element<DurationRange>({{20us, 100us}, {100us, 2ms}, {100us, 15ms}});
  scenario.fabric.socket_buffer_bytes = random.draw_element({8 * kKiB, 64 * kKiB, kMiB});
  scenario.fabric.split_probability = random.draw_element({0.0, 0.1, 0.4});

  scenario.witness = draw_witness_options(random);
  scenario.database = draw_database_options(random);
  scenario.controller = draw_controller_options(random);

  scenario.request_interval = random.draw_element({10ms, 25ms, 60ms}) * scenario.stream_count;
  scenario.max_burst_size = random.draw_element({1, 3, 8});
  scenario.max_value_bytes = random.draw_element({100, 1500, 6000});
  scenario.key_count = random.draw_element({1, 8, 40});

  scenario.fault_phase_duration = random.draw_duration({3s, 14s});
  scenario.fault_interval = random.draw_element({200ms, 600ms, 1500ms});
  scenario.triggered_fault_probability = random.draw_element({0.0, 0.03, 0.15});
  scenario.edit_fault_probability = random.draw_element({0.0, 0.15, 0.5});
  if (reuses_hosts) {
    scenario.zone_count = 1;
    scenario.host_count = 1;
    scenario.stream_count = 1;
    scenario.two_witness_probability = 0;
    scenario.disk_latency = {100us, 15ms};
    scenario.request_interval = 10ms;
    scenario.witness.stream.retired_grace_period = 30s;
    scenario.controller.failure_timeout = 400ms;
    scenario.fault_interval = 600ms;
    scenario.fault_phase_duration = 20s;
  }
  if (!has_short_history) return scenario;
  scenario.controller.reconfiguration.history_limits = {2, 2};
  scenario.controller.failure_timeout = 400ms;
  scenario.stream_count = 1;
  scenario.fault_phase_duration = 20s;
  return scenario;
}

Scenario add_failure_domains(Scenario scenario) {
  scenario.failure_domain_count = scenario.controller_count = 3;
  scenario.host_count = 2;
  scenario.controller.is_auto_failover_enabled = true;
  return scenario;
}

uint64_t draw_retention_cap(Random& random) {
  return random.draw_element({uint64_t{0}, 32 * kKiB, 64 * kKiB, 256 * kKiB});
}

}  // namespace walwitness::simulation
