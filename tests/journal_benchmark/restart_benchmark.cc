#include <jemalloc/jemalloc.h>

#include <ctime>
#include <fstream>

#include "base/check.h"
#include "base/units.h"
#include "tests/journal_benchmark/benchmarks.h"
#include "tests/journal_benchmark/retaining_witness.h"

// Sanitized builds do not link jemalloc.
#pragma weak mallctl

namespace walwitness::journal {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

struct RestartOptions {
  RetentionScenario scenario;
  uint64_t read_count = 4000;
  Duration disk_latency = std::chrono::microseconds(200);
  uint64_t disk_bytes_per_second = 2'000'000'000;
};

/// Returns free memory to the kernel, so that a restart faults in its pages as a new process does.
void reset_peak_memory() {
  const std::string purge_all = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  if (mallctl != nullptr) mallctl(purge_all.c_str(), nullptr, nullptr, nullptr, 0);
  std::ofstream("/proc/self/clear_refs") << "5";
}

uint64_t get_peak_memory_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  uint64_t size_kib = 0;
  status >> size_kib;
  return size_kib * kKiB;
}

/// Blocking I/O takes no simulated time, so the disk's time is computed from its counters. No part
/// of the restart is assumed to overlap another.
void measure_restart(RetainingWitness& witness, const RestartOptions& options) {
  simulation::DiskCounters& counters = witness.get_disk().counters;
  counters = {};
  const TimePoint start_time = witness.get_time();
  const std::clock_t start_clock = std::clock();
  witness.restart();
  const Milliseconds cpu_time(1000.0 * static_cast<double>(std::clock() - start_clock) /
                              CLOCKS_PER_SEC);
  const Milliseconds wait_time = witness.get_time() - start_time;
  const Milliseconds disk_time =
      options.disk_latency * (counters.read_count + counters.write_count + counters.sync_count) +
      Milliseconds(1000.0 * static_cast<double>(counters.read_bytes + counters.written_bytes) /
                   static_cast<double>(options.disk_bytes_per_second));
  fmt::print("restart: total_ms={:.0f} cpu_ms={:.0f} disk_ms={:.0f} wait_ms={:.0f}\n",
             (cpu_time + disk_time + wait_time).count(), cpu_time.count(), disk_time.count(),
             wait_time.count());
  fmt::print("restart: reads={} read={} writes={} written={} syncs={}\n", counters.read_count,
             format_size(counters.read_bytes), counters.write_count,
             format_size(counters.written_bytes), counters.sync_count);
}

Status run_benchmark(const RestartOptions& options) {
  RetainingWitness witness(options.scenario);
  reset_peak_memory();
  const uint64_t base_bytes = get_peak_memory_bytes();
  measure_restart(witness, options);
  const uint64_t restart_bytes = get_peak_memory_bytes();

  RETURN_IF_ERROR(witness.sweep_log(options.read_count));
  const GeneratedLog& log = witness.get_generated_log();
  fmt::print("sweep: verified={} index_reads={} payload_read={}\n",
             format_size(options.read_count * RetainingWitness::kSweepReadBytes),
             log.index_read_count, format_size(log.payload_read_bytes));
  fmt::print("peak memory: restart={} sweep={}, above {} for the simulated disk\n",
             format_size(restart_bytes - base_bytes),
             format_size(get_peak_memory_bytes() - base_bytes), format_size(base_bytes));
  fmt::print("simulated disk: retained_bytes={} closed_segments={}\n",
             witness.collect_metrics().status.live_bytes, log.get_segment_count());
  return {};
}

}  // namespace

void add_restart_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "restart", "Restart time and memory of a witness with 40 streams, on a simulated disk");
  auto options = std::make_shared<RestartOptions>();
  add_size_option(command, "--retained", options->scenario.retained_bytes, "Retained log, in all");
  command.add_flag("--compacted", options->scenario.is_compacted,
                   "One stream retains all log, in the segments that compaction writes");
  command.add_option("--reads", options->read_count, "Reads that then sweep the retained log")
      ->check(CLI::Range(0, 1'000'000));
  add_duration_option(command, "--disk-latency", options->disk_latency, "Time per operation");
  add_size_option(command, "--disk-bandwidth", options->disk_bytes_per_second, "Bytes per second");
  set_action(command, [options]() -> Status {
    const uint64_t retained_bytes = options->scenario.retained_bytes;
    if (retained_bytes < kGiB || retained_bytes > 64 * kKiB * kGiB) {
      return make_error(ErrorCode::kInvalidArgument, "--retained={} must be from 1GiB to 64TiB",
                        format_size(retained_bytes));
    }
    return run_benchmark(*options);
  });
}

}  // namespace walwitness::journal
