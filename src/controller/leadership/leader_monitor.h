#pragma once

#include "controller/detection/failure_detector.h"
#include "protocol/status_messages.h"
#include "registry/mark_rules.h"

namespace walwitness {

/// Tells a standby from the log hosts' answers that the leader has stopped polling them. The lease
/// shows that later, and etcd renews every lease when it elects a leader itself. Performs no I/O.
class LeaderMonitor {
 public:
  explicit LeaderMonitor(const DetectionTimes& times) : times_(times) {}

  void record_status(TimePoint now, const HostStatus& status);
  /// Returns true if hosts with at least half of the votes have missed the holder of `leadership`
  /// for the failure timeout, and no host that answers still hears it.
  bool is_leader_lost(uint64_t leadership, const std::vector<Voter>& voters, TimePoint now) const;

 private:
  struct Report {
    /// Since when the host has answered without interruption.
    TimePoint contact_time;
    TimePoint time;
    uint64_t leadership = 0;
    Duration leader_silence{};
  };

  DetectionTimes times_;
  /// By host.
  std::map<std::string, Report> reports_;
};

}  // namespace walwitness
