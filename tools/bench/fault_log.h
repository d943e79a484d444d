#pragma once

#include <set>

#include "tools/bench/fault_effect.h"
#include "tools/checker/stream_history.h"

/// Faults that another program applied to an existing cluster. See docs/benchmarking.md.
namespace walwitness::bench {

inline constexpr uint64_t kMaxFaultLogBytes = 16 * kMiB;

struct LoggedFault {
  std::string action;
  std::set<std::string> nodes;
  /// Both count from the Unix epoch.
  TimePoint begin_time;
  TimePoint end_time;
  /// Throughout the interval, no node of `nodes` could take part in a commit.
  bool is_outage = false;
};

/// `source_name` appears in error messages.
Result<std::vector<LoggedFault>> parse_fault_log(std::string_view text,
                                                 const std::string& source_name);

/// Relates logged faults to the histories of a run.
class FaultLogAnalysis {
 public:
  explicit FaultLogAnalysis(std::vector<LoggedFault> faults);

  /// Measures each fault's effect on the stream, and adds the proven outages to `history`.
  void add_history(checker::StreamHistory& history);
  /// Returns one row per fault.
  Json build_report() const;

 private:
  struct Totals {
    FaultEffect effect;
    /// Sum over the streams.
    Duration checked_outage{};
  };

  std::vector<LoggedFault> faults_;
  /// Indexed as faults_.
  std::vector<Totals> totals_;
};

}  // namespace walwitness::bench
