#include "tests/simulation/batch.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"

namespace walwitness::simulation {
namespace {

struct Child {
  uint64_t seed;
  /// An anonymous file with the child's standard error, or its encoded result.
  int output_descriptor;
};

[[noreturn]] void run_child(const Child& child, const BatchOptions& options,
                            const std::function<SeedResult(uint64_t)>& run_seed) {
  const rlimit cpu_limit{options.cpu_limit_seconds, options.cpu_limit_seconds + 1};
  const rlimit core_limit{};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  dup2(child.output_descriptor, STDERR_FILENO);
  const std::string encoded = encode_struct(run_seed(child.seed));
  _exit(write(STDERR_FILENO, encoded.data(), encoded.size()) == std::ssize(encoded) ? 0 : 1);
}

SeedResult read_result(const Child& child, int exit_status) {
  std::string output(lseek(child.output_descriptor, 0, SEEK_END), '\0');
  CHECK(pread(child.output_descriptor, output.data(), output.size(), 0) == std::ssize(output),
        "cannot read the output of seed={}: {}", child.seed, std::strerror(errno));
  close(child.output_descriptor);
  if (WIFSIGNALED(exit_status) && WTERMSIG(exit_status) == SIGXCPU) {
    return {.violation = "hang: the CPU limit was exceeded"};
  }
  Result<SeedResult> result = decode_struct<SeedResult>(output);
  if (exit_status == 0 && result) return *result;
  return {.violation = fmt::format("crash: wait_status={} {}", exit_status,
                                   output.substr(0, output.find_last_not_of('\n') + 1))};
}

double get_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

BatchResult run_batch(const BatchOptions& options,
                      const std::function<SeedResult(uint64_t seed)>& run_seed) {
  BatchResult batch;
  std::map<pid_t, Child> children;
  for (uint64_t next_seed = options.first_seed;;) {
    while (children.size() < options.job_count && next_seed <= options.last_seed &&
           batch.failures.size() < options.max_failure_count) {
      const Child child{next_seed++, memfd_create("seed-output", 0)};
      std::fflush(stdout);
      const pid_t process_id = child.output_descriptor < 0 ? -1 : fork();
      CHECK(process_id >= 0, "cannot start seed={}: {}", child.seed, std::strerror(errno));
      if (process_id == 0) run_child(child, options, run_seed);
      children.emplace(process_id, child);
    }
    if (children.empty()) return batch;

    int exit_status = 0;
    rusage usage{};
    const auto entry = children.extract(wait4(-1, &exit_status, 0, &usage));
    if (!entry) continue;
    const SeedResult result = read_result(entry.mapped(), exit_status);
    ++batch.seed_count;
    batch.cpu_seconds += get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime);
    for (const auto& [name, count] : result.counters) {
      batch.counters[name].sum += count;
      ++batch.counters[name].seed_count;
    }
    if (result.violation.empty()) continue;
    fmt::print("seed {} failed: {}\n", entry.mapped().seed, result.violation);
    batch.failures[entry.mapped().seed] = result.violation;
  }
}

}  // namespace walwitness::simulation
