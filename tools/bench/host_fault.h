#pragma once

#include "tools/bench/log_host.h"
#include "tools/bench/report.h"

namespace walwitness::bench {

enum class HostFaultKind : uint8_t {
  kNone,
  kKill,    ///< The process is killed, and started again at the end.
  kFreeze,  ///< The process is stopped, so its peers see only silence.
  kSlow,    ///< The process runs for 5 of every 50 ms.
};

/// One temporary failure of one log host.
struct HostFault {
  HostFaultKind kind = HostFaultKind::kNone;
  /// 0 is the owner of every stream, and 1 its mirror.
  size_t host_index = 0;
  /// Time after the warm-up.
  Duration start_offset = std::chrono::seconds(2);
  Duration duration = std::chrono::milliseconds(1500);
};

/// Sleeps until `fault` has ended.
Status apply_host_fault(const HostFault& fault, LogHost& host, const Schedule& schedule);

/// Adds the p99 of the time window in which `fault` starts, also if its kind is kNone.
void add_host_fault_figures(const HostFault& fault, const Measurement& measurement, Json& report);

}  // namespace walwitness::bench
