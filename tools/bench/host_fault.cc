#include "tools/bench/host_fault.h"

#include "base/check.h"

namespace walwitness::bench {
namespace {

constexpr Duration kSlowPeriod = std::chrono::milliseconds(50);
constexpr Duration kSlowRunDuration = std::chrono::milliseconds(5);

Status freeze_until(LogHost& host, TimePoint end_time) {
  host.set_frozen(true);
  const Status status = sleep_until(end_time);
  host.set_frozen(false);
  return status;
}

}  // namespace

Status apply_host_fault(const HostFault& fault, LogHost& host, const Schedule& schedule) {
  if (fault.kind == HostFaultKind::kNone) return {};
  const TimePoint start_time = schedule.measure_time + fault.start_offset;
  const TimePoint end_time = start_time + fault.duration;
  RETURN_IF_ERROR(sleep_until(start_time));
  if (fault.kind == HostFaultKind::kKill) return host.restart_process(end_time);
  if (fault.kind == HostFaultKind::kFreeze) return freeze_until(host, end_time);
  for (TimePoint time = start_time + kSlowPeriod; time <= end_time; time += kSlowPeriod) {
    RETURN_IF_ERROR(freeze_until(host, time - kSlowRunDuration));
    RETURN_IF_ERROR(sleep_until(time));
  }
  return {};
}

void add_host_fault_figures(const HostFault& fault, const Measurement& measurement, Json& report) {
  const Workload& workload = measurement.get_workload();
  if (fault.start_offset >= workload.timing.duration) return;
  CommitStatistics window;
  for (size_t index = 0; index < workload.groups.size(); ++index) {
    window.merge(measurement.merge_windows(index)[fault.start_offset / workload.timing.window]);
  }
  report["fault_window_p99_us"] = convert_to_microseconds(window.get_latency(0.99));
}

}  // namespace walwitness::bench
