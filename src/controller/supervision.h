#pragma once

#include "controller/cluster_state.h"
#include "controller/concurrency_limit.h"
#include "controller/control_context.h"
#include "controller/controller.h"
#include "controller/detection/disk_monitor.h"
#include "controller/detection/failure_detector.h"
#include "controller/detection/term_starts.h"
#include "controller/detection/witness_monitor.h"
#include "controller/placement/load_balancer.h"
#include "controller/scheduler.h"

namespace walwitness {

/// What a controller shares with the objects that look after one stream each.
struct Supervision {
  ControlContext context;
  const ControllerOptions& options;
  DetectionTimes times;
  ClusterState cluster;
  ControllerStatistics statistics;
  Scheduler scheduler;
  ConcurrencyLimit probe_limit;
  ConcurrencyLimit edit_limit;
  ConcurrencyLimit notification_limit;
  WitnessMonitor::ContactSource get_contact;
  /// Called when a stream begins to look as if it needed a reconfiguration.
  std::function<void(const Configuration& active)> on_suspected;
  LoadBalancer load_balancer{5 * times.failure_timeout};
  DiskMonitor disk_monitor{times, cluster};
  TermStarts term_starts{times.setup_timeout};
  /// By machine: the last FailureDetector::get_late_answer_time of its primaries.
  std::map<std::string, TimePoint> late_answer_times;
  /// The primaries that got their first routine probe in this tick.
  size_t first_contact_count = 0;
  /// A standby observes like the leader, and changes nothing.
  bool may_act = false;
  /// Reconfigurations that were refused or failed, by stream.
  std::map<std::string, uint64_t> failure_counts;
};

}  // namespace walwitness
