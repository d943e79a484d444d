#pragma once

#include <cinttypes>
#include <cstdio>
#include <cstring>

/// Tells a slow process of a PostgreSQL server from a hung one, by its files in /proc. The module
/// includes this header, so it needs no C++ runtime.
namespace walwitness::postgres {

/// The files below /proc/PID whose concatenation parse_process_sample takes.
inline constexpr const char* kProcessSampleFiles[] = {"stat", "status", "wchan"};

struct ProcessSample {
  /// Page faults of the process and its ended children. Each fork causes some, and a signal none.
  uint64_t fault_count = 0;
  /// Grows with CPU time, with each completed wait for a disk, and with each ended child.
  uint64_t work_count = 0;
  /// The process sleeps in its event loop, or waits for a child. A loop that retries something
  /// raises work_count too, but is idle in almost every sample.
  bool is_idle = false;

  bool shows_work_since(const ProcessSample& previous) const {
    return !is_idle && !previous.is_idle && work_count != previous.work_count;
  }
};

/// Returns a sample with work_count=0 unless `text` is valid.
inline ProcessSample parse_process_sample(const char* text) {
  constexpr char kSwitchLabel[] = "\nvoluntary_ctxt_switches:";
  const char* fields = std::strstr(text, ") ");
  const char* switches = std::strstr(text, kSwitchLabel);
  char state = 0;
  uint64_t own_faults = 0;
  uint64_t child_faults = 0;
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  uint64_t switch_count = 0;
  // NOLINTBEGIN(cert-err34-c): the kernel writes these numbers.
  if (!fields || !switches ||
      std::sscanf(fields,
                  ") %c %*s %*s %*s %*s %*s %*s %" SCNu64 " %" SCNu64 " %*s %*s %" SCNu64
                  " %" SCNu64,
                  &state, &own_faults, &child_faults, &user_ticks, &system_ticks) != 5 ||
      std::sscanf(switches + sizeof(kSwitchLabel) - 1, "%" SCNu64, &switch_count) != 1) {
    return {};
  }
  // NOLINTEND(cert-err34-c)
  // The name of a kernel function, or "0" if the kernel hides it.
  const char* channel = std::strrchr(text, '\n') + 1;
  const bool is_awaiting_event = std::strstr(channel, "poll") || std::strstr(channel, "select") ||
                                 std::strcmp(channel, "do_wait") == 0 ||
                                 std::strcmp(channel, "0") == 0;
  return {.fault_count = own_faults + child_faults,
          .work_count = child_faults + user_ticks + system_ticks + switch_count,
          .is_idle = state == 'S' && is_awaiting_event};
}

}  // namespace walwitness::postgres
