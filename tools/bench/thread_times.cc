#include "tools/bench/thread_times.h"

#include <cmath>
#include <filesystem>
#include <fstream>

namespace walwitness::bench {
namespace {

/// A thread that used less of a CPU counts as idle.
constexpr int kMinBusyPermille = 5;

struct ThreadKind {
  size_t thread_count = 0;
  Duration work_time{};
  Duration polling_time{};
  Duration run_queue_time{};
  Duration max_work_time{};
};

Duration sum_polling_time(const ThreadTraces& traces, pid_t thread_id, const Schedule& schedule) {
  Duration sum{};
  const auto trace = traces.find(thread_id);
  if (trace == traces.end()) return sum;
  for (const TraceRecord& record : trace->second) {
    if (record.event == TraceEvent::kPolled && schedule.is_measured(record.time)) {
      sum += Duration(record.value);
    }
  }
  return sum;
}

}  // namespace

ThreadTimes read_thread_times(pid_t pid) {
  ThreadTimes times;
  std::error_code error;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    std::string name;
    int64_t cpu_ns = 0;
    int64_t run_queue_ns = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> cpu_ns >> run_queue_ns;
    name.erase(name.find_last_not_of("-0123456789") + 1);
    times[std::stoi(task.path().filename())] = {name, Duration(cpu_ns), Duration(run_queue_ns)};
  }
  return times;
}

Json build_thread_table(const ThreadTimes& start_times, const ThreadTimes& end_times,
                        const ThreadTraces& traces, const Schedule& schedule) {
  const Duration duration = schedule.timing.duration;
  std::map<std::string, ThreadKind> kinds;
  for (const auto& [thread_id, end] : end_times) {
    const ThreadTime start =
        start_times.contains(thread_id) ? start_times.at(thread_id) : ThreadTime{};
    const Duration cpu_time = end.cpu_time - start.cpu_time;
    if (cpu_time < duration * kMinBusyPermille / 1000) continue;
    // The polling time includes any time in the run queue after a yield.
    const Duration polling_time = std::min(cpu_time, sum_polling_time(traces, thread_id, schedule));
    ThreadKind& kind = kinds[end.name];
    ++kind.thread_count;
    kind.work_time += cpu_time - polling_time;
    kind.polling_time += polling_time;
    kind.run_queue_time += end.run_queue_time - start.run_queue_time;
    kind.max_work_time = std::max(kind.max_work_time, cpu_time - polling_time);
  }
  Json rows = Json::array();
  for (const auto& [name, kind] : kinds) {
    const auto compute_percent = [&](Duration time, size_t thread_count) {
      return std::round(1000 * convert_to_seconds(time) / convert_to_seconds(duration) /
                        static_cast<double>(thread_count)) /
             10;
    };
    rows.push_back({{"thread", name},
                    {"count", kind.thread_count},
                    {"work_percent", compute_percent(kind.work_time, kind.thread_count)},
                    {"polling_percent", compute_percent(kind.polling_time, kind.thread_count)},
                    {"run_queue_percent", compute_percent(kind.run_queue_time, kind.thread_count)},
                    {"max_work_percent", compute_percent(kind.max_work_time, 1)}});
  }
  return rows;
}

}  // namespace walwitness::bench
