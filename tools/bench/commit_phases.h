#pragma once

#include <map>
#include <span>

#include "base/trace.h"
#include "tools/bench/report.h"

namespace walwitness::bench {

/// One commit, as its primary saw it.
struct TracedCommit {
  SystemId system_id;
  Lsn end_lsn;
  TimePoint scheduled_time;
  TimePoint send_time;
  TimePoint completion_time;
};

/// By thread ID.
using ThreadTraces = std::map<pid_t, std::vector<TraceRecord>>;

Result<ThreadTraces> load_traces(const std::string& directory);

/// Follows each commit through the trace of a log host with one device, on the same clock. Returns
/// a row per phase and one for the total, with the median, the p99, and the mean over the slowest
/// 1% of commits. Leaves out the commits that the trace does not cover.
Json build_phase_table(std::span<const TracedCommit> commits, const ThreadTraces& traces);

}  // namespace walwitness::bench
