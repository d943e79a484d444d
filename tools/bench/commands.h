#pragma once

#include "program/command_line.h"
#include "tools/bench/rate_search.h"
#include "tools/bench/workload.h"

namespace walwitness::bench {

void add_run_command(CLI::App& program);
void add_check_command(CLI::App& program);
void add_witness_command(CLI::App& program);
void add_probe_command(CLI::App& program);

/// The options that `witness` and `probe` share.
struct LoadOptions {
  Group group{.stream_count = 40, .rate = 100000};
  Workload workload{.timing = {.duration = std::chrono::seconds(5)}};
  SearchOptions search;
  size_t thread_count = 0;
  uint64_t replica_count = 2;
  size_t replica_thread_count = 0;
  Duration max_replica_lag = std::chrono::milliseconds(250);
  bool is_json = false;
};

void add_load_options(CLI::App& command, LoadOptions& options);

}  // namespace walwitness::bench
