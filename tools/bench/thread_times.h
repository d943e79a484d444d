#pragma once

#include "tools/bench/commit_phases.h"

namespace walwitness::bench {

struct ThreadTime {
  /// Without its number.
  std::string name;
  Duration cpu_time{};
  Duration run_queue_time{};
};

/// By thread ID.
using ThreadTimes = std::map<pid_t, ThreadTime>;

ThreadTimes read_thread_times(pid_t pid);

/// Returns a row for each kind of thread that used a CPU during the measured time of `schedule`.
/// `start_times` and `end_times` are from the ends of that time.
Json build_thread_table(const ThreadTimes& start_times, const ThreadTimes& end_times,
                        const ThreadTraces& traces, const Schedule& schedule);

}  // namespace walwitness::bench
