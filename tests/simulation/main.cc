#include <regex>

#include "base/check.h"
#include "program/command_line.h"
#include "tests/simulation/batch.h"
#include "tests/simulation/postgres/fleet.h"
#include "tests/simulation/postgres/simulation.h"

namespace walwitness::simulation {
namespace {

struct ProgramOptions {
  uint64_t seed = 0;
  std::string seed_range;
  BatchOptions batch;
  SimulationOptions simulation;
  FleetOptions fleet;
  size_t evacuation_concurrency = 0;
  bool prints_coverage = false;
  bool uses_postgres = false;
};

SeedResult run_seed(const ProgramOptions& options, uint64_t seed) {
  return (options.uses_postgres ? run_postgres_simulation : run_simulation)(seed,
                                                                            options.simulation);
}

Status run_one_seed(const ProgramOptions& options) {
  const SeedResult result = run_seed(options, options.seed);
  if (options.prints_coverage) {
    for (const auto& [name, count] : result.counters) fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("seed {} has trace_hash={:016x}\n", options.seed, result.trace_hash);
  if (result.violation.empty()) return {};
  return make_error(ErrorCode::kDataLoss, "seed {} failed: {}", options.seed, result.violation);
}

Status run_seed_range(ProgramOptions options) {
  std::smatch bounds;
  if (!std::regex_match(options.seed_range, bounds, std::regex(R"((\d{1,18})\.\.(\d{1,18}))")) ||
      std::stoull(bounds[1]) > std::stoull(bounds[2])) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--seeds {} is not FIRST..LAST with FIRST <= LAST", options.seed_range);
  }
  options.batch.first_seed = std::stoull(bounds[1]);
  options.batch.last_seed = std::stoull(bounds[2]);
  const BatchResult result =
      run_batch(options.batch, [&](uint64_t seed) { return run_seed(options, seed); });
  fmt::print("{:>12} {:>8}\n", "count", "seeds");
  for (const auto& [name, total] : result.counters) {
    if (!options.prints_coverage && !name.starts_with("total: ")) continue;
    fmt::print("{:>12} {:>8} {}\n", total.sum, total.seed_count, name);
  }
  fmt::print("{} seeds, {} failed, {:.3f} CPU seconds per seed\n", result.seed_count,
             result.failures.size(), result.cpu_seconds / static_cast<double>(result.seed_count));
  if (result.failures.empty()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "replay the first failure with --seed {} --trace{}{}{}{}{}{}{}{}{}",
                    result.failures.begin()->first, options.uses_postgres ? " --postgres" : "",
                    options.simulation.uses_two_witnesses ? " --two-witnesses" : "",
                    options.simulation.has_separate_markers ? " --separate-markers" : "",
                    options.simulation.has_short_history ? " --short-history" : "",
                    options.simulation.uses_object_store ? " --object-store" : "",
                    options.simulation.reuses_hosts ? " --reuse-hosts" : "",
                    options.simulation.has_returning_witnesses ? " --returning-witnesses" : "",
                    options.simulation.has_parallel_flush ? " --parallel-flush" : "",
                    options.simulation.uses_failure_domains ? " --failure-domains" : "");
}

void add_options(CLI::App& program) {
  auto options = std::make_shared<ProgramOptions>();
  CLI::App* selection = program.add_option_group("Seeds")->require_option(1);
  CLI::Option* seed = selection->add_option("--seed", options->seed, "Runs one seed");
  CLI::Option* seeds = selection->add_option("--seeds", options->seed_range,
                                             "Runs FIRST..LAST, each seed in its own process");
  CLI::Option* fleet =
      selection
          ->add_option("--fleet", options->fleet.stream_count,
                       "Measures the control plane with this many streams of PostgreSQL")
          ->check(CLI::Range(1, 99999));
  const CLI::Option* evacuate =
      program
          .add_option(
              "--evacuate", options->evacuation_concurrency,
              "Time 'walwitness evacuate' with this --concurrency instead; 0 is its default")
          ->needs(fleet);
  program.add_option("--controller-cores", options->fleet.controller_core_count)
      ->check(CLI::Range(1, 1024))
      ->needs(fleet);
  program.add_option("--jobs", options->batch.job_count, "Seeds that run at once")
      ->check(CLI::Range(1, 512))
      ->needs(seeds);
  program
      .add_option("--max-failures", options->batch.max_failure_count,
                  "Starts no further seed after this many failures")
      ->check(CLI::PositiveNumber)
      ->needs(seeds);
  program.add_flag("--two-witnesses", options->simulation.uses_two_witnesses,
                   "Creates every stream with two witnesses. Otherwise the seed decides");
  program
      .add_flag("--trace", options->simulation.is_tracing,
                "Prints every fault, frame and log message")
      ->needs(seed);
  program.add_flag("--postgres", options->uses_postgres,
                   "Runs a stream of PostgreSQL, with a model of its server");
  program
      .add_flag("--returning-witnesses", options->simulation.has_returning_witnesses,
                "Lets witnesses that are lost with the primary return after the override")
      ->needs("--postgres");
  program
      .add_flag("--parallel-flush", options->simulation.has_parallel_flush,
                "Makes the primary send WAL before its flush, and crashes its backends too")
      ->needs("--postgres");
  program
      .add_flag("--separate-markers", options->simulation.has_separate_markers,
                "Flushes empty WAL records alone, so that a standby cannot replay the last one")
      ->needs("--postgres");
  program
      .add_flag("--short-history", options->simulation.has_short_history,
                "Prunes the history to two terms, and injects many faults into one stream")
      ->excludes("--postgres");
  program
      .add_flag("--reuse-hosts", options->simulation.reuses_hosts,
                "Moves one stream with slow disks between the few log hosts of one zone")
      ->excludes("--postgres")
      ->excludes("--two-witnesses");
  program.add_flag("--object-store", options->simulation.uses_object_store,
                   "Offloads lagging log to a store that is slow, fails and loses objects");
  program
      .add_flag(
          "--failure-domains", options->simulation.uses_failure_domains,
          "Spreads each zone over three failure domains, evacuates some, and destroys whole ones")
      ->excludes("--postgres")
      ->excludes("--reuse-hosts");
  program.add_flag("--coverage", options->prints_coverage,
                   "Prints how often each fault, error and log statement occurred");
  set_action(program, [options, seed, fleet, evacuate] {
    if (evacuate->count() > 0)
      return report_evacuation(options->fleet, options->evacuation_concurrency);
    if (fleet->count() > 0) return report_fleet(options->fleet);
    return seed->count() > 0 ? run_one_seed(*options) : run_seed_range(*options);
  });
}

}  // namespace
}  // namespace walwitness::simulation

int main(int argument_count, char** arguments) {
  return walwitness::run_program(
      argument_count, arguments, "walwitness-simulator",
      "Runs the whole system under seeded faults and checks its promises",
      walwitness::simulation::add_options);
}
