#include "tools/bench/commands.h"
#include "walwitness/configuration.h"

namespace walwitness::bench {

void add_load_options(CLI::App& command, LoadOptions& options) {
  Group& group = options.group;
  Timing& timing = options.workload.timing;
  command.option_defaults()->always_capture_default();
  command.add_option("--streams", group.stream_count, "Number of streams");
  command.add_option("--rate", group.rate, "Commits per second, over all streams");
  command
      .add_option_function<std::string>(
          "--record-size",
          [&group](const std::string& text) {
            const Result<std::vector<SizeClass>> sizes = parse_size_mixture(text);
            if (!sizes) throw CLI::ValidationError("--record-size", sizes.error().message);
            group.sizes = *sizes;
          },
          "A size, or a mixture of SIZE:WEIGHT such as 100:50,1500:49.99,4MB:0.01")
      ->default_str("1500");
  add_choice_option<PayloadKind>(
      command, "--payload", [&group](PayloadKind kind) { group.payload = kind; }, kPayloadNames,
      "Incompressible bytes (the default), or ledger postings");
  command.add_option("--stream-skew", group.stream_skew, "Zipf exponent of the streams' rates");
  add_choice_option<Arrival>(
      command, "--arrival", [&group](Arrival arrival) { group.arrival = arrival; }, kArrivalNames,
      "Arrival process (default: poisson); closed ignores --rate");
  command.add_option("--burst-factor", group.burst_factor, "Rate in a burst, over the mean rate");
  add_duration_option(command, "--burst-period", group.burst_period, "Time between bursts");
  command.add_option("--concurrency", group.concurrency, "Outstanding commits per closed loop");
  add_duration_option(command, "--duration", timing.duration, "Measured time");
  add_duration_option(command, "--warmup", timing.warmup, "Time under load before the measurement");
  add_duration_option(command, "--window", timing.window, "Length of a reported time window");
  add_duration_option(command, "--commit-timeout", timing.commit_timeout,
                      "A slower commit counts as failed");
  command.add_option("--seed", options.workload.seed, "Seed of arrivals and payloads");
  command.add_option("--threads", options.thread_count, "Load threads (0: a quarter of the cores)")
      ->check(CLI::Range(0, 1024));
  command.add_option("--replicas", options.replica_count, "Replicas per stream")
      ->check(CLI::Range(size_t{0}, kMaxReplicaCount));
  command
      .add_option("--replica-threads", options.replica_thread_count, "0: a quarter of the cores")
      ->check(CLI::Range(0, 1024));
  add_duration_option(command, "--max-replica-lag", options.max_replica_lag,
                      "The run is invalid if the p99 lag exceeds the commits' p99.9 by more");
  command.add_flag("--search", options.search.is_enabled,
                   "Find the highest rate that meets --target-p99, starting from --rate");
  add_duration_option(command, "--target-p99", options.search.target_p99,
                      "Limit of the worst stream's p99 in a search");
  command.add_option("--trials", options.search.trial_count, "Runs per rate; the majority decides")
      ->check(CLI::Range(1, 99));
  command.add_flag("--json", options.is_json, "Print the report as JSON");
}

}  // namespace walwitness::bench
