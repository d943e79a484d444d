#pragma once

#include <thread>

#include "tools/bench/fault_targets.h"
#include "tools/bench/measurement.h"
#include "tools/checker/stream_history.h"

namespace walwitness::bench {

struct FaultRecord {
  Fault fault;
  FaultTargets targets;
  TimePoint begin_time;
  /// When the fault had been undone, or its operator command had returned.
  TimePoint end_time;
  /// By stream index.
  std::map<size_t, checker::WitnessOutage> outages;
  Status status;
};

/// Applies a workload's faults, each on a thread of its own, and undoes them by the end of the
/// load.
class FaultInjector {
 public:
  FaultInjector(const Cluster& cluster, const Measurement& measurement);
  /// Ends the faults early.
  ~FaultInjector();

  /// Waits until every fault is undone, and returns them in order of their start.
  std::vector<FaultRecord> finish();

 private:
  Status sleep_within_run(TimePoint deadline) const;
  void run_random_faults();
  /// Returns false if the fault failed.
  bool run_fault(const Fault& fault, Random& random);
  Status apply_operator_action(const FaultRecord& record);
  Status apply_lab_action(FaultRecord& record);
  Status restore_old_disks(FaultRecord& record);
  /// Waits for the fault's duration. Meanwhile it proves for how long a witness that is down
  /// remained in the active configuration.
  Status hold_fault(FaultRecord& record) const;

  const Cluster& cluster_;
  const Measurement& measurement_;
  const Schedule& schedule_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;
  /// Targets of faults in progress, and drained hosts.
  std::set<std::string> busy_names_;
  std::vector<FaultRecord> records_;
  std::vector<std::jthread> threads_;
};

}  // namespace walwitness::bench
