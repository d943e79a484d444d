#pragma once

#include "controller/controller.h"
#include "controller/readiness/replica_monitor.h"

namespace walwitness {

/// Runs the ReplicaMonitor of every replica, the HostChecks and a write to the registry, and
/// reports the findings to the log hosts. Exists only while the controller is the leader.
class ReadinessMonitor {
 public:
  ReadinessMonitor(const ControlContext& context, const ClusterState& cluster,
                   const ControllerOptions& options, Scheduler& scheduler);

  /// Call it after each change to the stream's record.
  void follow_record(const std::string& stream);
  /// Checks a replica that has just connected to its witness without waiting for its turn.
  void record_host_status(const HostStatus& status);
  /// Leaves the connections to the stream's replicas to a failover for a short while.
  void defer_inspections(const Configuration& active);

 private:
  struct Stream {
    Term term;
    bool needs_login = false;
    std::map<std::string, ReplicaMonitor> replicas;
    /// The listed witnesses whose last report showed that they cannot be sealed.
    std::set<std::string> stale_witnesses;
    /// Those whose last report had is_primary_asynchronous.
    std::set<std::string> flagging_witnesses;
    /// Since when the record has had a claim, during which no check runs.
    std::optional<TimePoint> claim_time;
    /// No round starts before this time.
    TimePoint resume_time;
  };

  void handle_tick();
  void handle_host_change(const std::string& host);
  void handle_finding_change(const std::string& stream);
  void start_due_rounds();
  void check_registry();
  /// Returns why no stream could fail over, or an empty string.
  std::string describe_common_problem() const;
  /// Returns why the stream could not fail over after the loss of its primary's machine, whichever
  /// replica is chosen, or an empty string. `host` receives the report.
  std::string describe_stream_problem(const StreamRecord& record, const std::string& host) const;
  /// Returns an empty string if the usable log hosts outside `lost_hosts` have enough votes.
  std::string describe_vote_problem(const std::set<std::string>& lost_hosts) const;
  /// Returns why a listed witness other than `host` would block a promotion, or an empty string.
  std::string describe_witness_problem(const Configuration& active, const std::string& host) const;
  void send_report(const std::string& host, const std::string& problem);
  TimePoint get_time() const { return context_.loop.get_time(); }

  ControlContext context_;
  const ClusterState& cluster_;
  const ControllerOptions& options_;
  NodeClient check_nodes_;
  HostChecks host_checks_;
  const ReplicaEnvironment replica_environment_;
  std::map<std::string, Stream> streams_;
  /// Log hosts with findings that were not sent yet.
  std::set<std::string> outdated_hosts_;
  TimePoint report_due_time_;
  /// Until then, the findings that the log hosts hold are those of the previous leader.
  TimePoint adoption_deadline_;
  std::string registry_problem_;
  TimePoint registry_due_time_;
  std::unique_ptr<Timer> tick_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
