#pragma once

#include <sys/types.h>

#include <string>

#include "walwitness/types.h"

namespace walwitness::bench {

/// Counters of one or more processes, from /proc.
struct ProcessUsage {
  Duration cpu_time{};
  /// Bytes sent to a block device, which excludes tmpfs.
  uint64_t written_bytes = 0;
  uint64_t peak_resident_bytes = 0;
  /// Bytes fetched from a block device.
  uint64_t read_bytes = 0;

  /// Adds the counters, and keeps the larger peak.
  void merge(const ProcessUsage& other);
  /// Returns the usage since `earlier`, with this sample's peak.
  ProcessUsage subtract(const ProcessUsage& earlier) const;
};

/// Returns zeros if the process does not exist.
ProcessUsage read_process_usage(pid_t pid);

/// Returns 0 if the thread has ended.
Duration read_cpu_time(pthread_t thread);

/// The machine's CPU time, in clock ticks.
struct MachineUsage {
  uint64_t total_ticks = 0;
  uint64_t steal_ticks = 0;
};

MachineUsage read_machine_usage();

/// Returns the share of CPU time since `earlier` that the hypervisor gave to other guests.
double compute_steal_percent(const MachineUsage& earlier, const MachineUsage& later);

bool is_on_tmpfs(const std::string& path);

}  // namespace walwitness::bench
