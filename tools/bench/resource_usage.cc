#include "tools/bench/resource_usage.h"

#include <linux/magic.h>
#include <pthread.h>
#include <sys/vfs.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace walwitness::bench {
namespace {

/// Returns the number that follows `label` in a file of /proc/PID, or 0.
uint64_t read_counter(pid_t pid, std::string_view file_name, std::string_view label) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  uint64_t value = 0;
  for (std::string word; file >> word;) {
    if (word == label) file >> value;
  }
  return value;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void ProcessUsage::merge(const ProcessUsage& other) {
  cpu_time += other.cpu_time;
  written_bytes += other.written_bytes;
  read_bytes += other.read_bytes;
  peak_resident_bytes = std::max(peak_resident_bytes, other.peak_resident_bytes);
}

ProcessUsage ProcessUsage::subtract(const ProcessUsage& earlier) const {
  return {cpu_time - std::min(cpu_time, earlier.cpu_time),
          written_bytes - std::min(written_bytes, earlier.written_bytes), peak_resident_bytes,
          read_bytes - std::min(read_bytes, earlier.read_bytes)};
}

ProcessUsage read_process_usage(pid_t pid) {
  clockid_t clock = 0;
  if (clock_getcpuclockid(pid, &clock) != 0) return {};
  return {read_clock(clock), read_counter(pid, "io", "write_bytes:"),
          read_counter(pid, "status", "VmHWM:") * kKiB, read_counter(pid, "io", "read_bytes:")};
}

Duration read_cpu_time(pthread_t thread) {
  clockid_t clock = 0;
  return pthread_getcpuclockid(thread, &clock) == 0 ? read_clock(clock) : Duration{};
}

MachineUsage read_machine_usage() {
  constexpr int kStealColumn = 7;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  MachineUsage usage;
  for (int column = 0; column <= kStealColumn; ++column) {
    uint64_t ticks = 0;
    file >> ticks;
    usage.total_ticks += ticks;
    if (column == kStealColumn) usage.steal_ticks = ticks;
  }
  return usage;
}

double compute_steal_percent(const MachineUsage& earlier, const MachineUsage& later) {
  if (later.total_ticks <= earlier.total_ticks) return 0;
  return 100 * static_cast<double>(later.steal_ticks - earlier.steal_ticks) /
         static_cast<double>(later.total_ticks - earlier.total_ticks);
}

bool is_on_tmpfs(const std::string& path) {
  struct statfs file_system{};
  return statfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
}

}  // namespace walwitness::bench
