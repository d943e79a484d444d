#pragma once

#include "tools/bench/report.h"
#include "tools/checker/checker.h"

namespace walwitness::bench {

/// The checker's results over many streams.
class Verification {
 public:
  /// Checks `history`.
  void add_history(const checker::StreamHistory& history);

  uint64_t get_violation_count() const;
  /// Describes the first violations.
  const std::vector<std::string>& get_messages() const { return messages_; }
  /// Adds the operation counts and the violations by kind.
  void add_figures(Json& report) const;

 private:
  std::map<checker::WriteOutcome, uint64_t> write_counts_;
  uint64_t read_count_ = 0;
  uint64_t final_state_count_ = 0;
  uint64_t outage_count_ = 0;
  std::map<checker::ViolationKind, uint64_t> violation_counts_;
  std::vector<std::string> messages_;
};

/// Records, for each replica read in the measured interval, how long ago the primary had
/// acknowledged the first write that the read did not show.
void record_replica_lags(const checker::StreamHistory& history, const Schedule& schedule,
                         Histogram& lags_ns);

}  // namespace walwitness::bench
