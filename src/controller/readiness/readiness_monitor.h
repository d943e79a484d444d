#pragma once

#include "controller/controller.h"
#include "controller/readiness/host_checks.h"
#include "controller/readiness/readiness.h"

namespace walwitness {

/// Repeats the CandidateCheck of every replica, the HostChecks and a write to the registry, and
/// reports the findings to the log hosts. Exists only while the controller is the leader.
class ReadinessMonitor {
 public:
  /// Their sum bounds the time until a problem is reported.
  static constexpr Duration kCheckInterval = std::chrono::seconds(5);
  static constexpr Duration kCheckTimeout = std::chrono::seconds(4);

  ReadinessMonitor(const ControlContext& context, const ClusterState& cluster,
                   const ControllerOptions& options);

  /// Call it after each change to the stream's record.
  void follow_record(const std::string& stream);
  /// Checks a replica that has just connected to its witness without waiting for its turn.
  void record_host_status(const HostStatus& status);

 private:
  struct Replica {
    /// nullopt until the first check has ended.
    std::optional<ReplicaReadiness> finding;
    TimePoint due_time;
    /// The delay until the next check if this one fails.
    Duration retry_delay{};
    bool is_connected = false;
    /// Log hosts that failed with this replica a short while ago, and when each is tried again.
    std::map<std::string, TimePoint> refusals;
    std::unique_ptr<CandidateCheck> check;

    bool is_ready() const { return finding && finding->problem.empty(); }
    void expedite_check();
  };
  struct Stream {
    Term term;
    std::map<std::string, Replica> replicas;
    /// The listed witnesses whose last report showed that they cannot be sealed.
    std::set<std::string> stale_witnesses;
    /// Those whose last report had is_primary_asynchronous.
    std::set<std::string> flagging_witnesses;
    /// Since when the record has had a claim, during which no check runs.
    std::optional<TimePoint> claim_time;
  };
  /// One run of a replica's check.
  struct Run {
    std::string stream;
    std::string replica;
    TimePoint start_time;
    /// The log host that a failover would choose, or why there is none.
    Result<std::string> host;
    bool is_repeated = false;
  };

  void handle_tick();
  void handle_host_failure(const std::string& host);
  void start_due_checks();
  Result<std::string> choose_failover_host(const Configuration& active, const std::string& name,
                                           Replica& replica) const;
  void start_check(const Run& run);
  void finish_check(Run run, const CandidateReadiness& result);
  void store_finding(const std::string& stream, Replica& replica, ReplicaReadiness finding);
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
  /// Checks that hang must not hold up the connections of polls and reconfigurations.
  NodeClient check_nodes_;
  HostChecks host_checks_;
  std::map<std::string, Stream> streams_;
  /// Log hosts with findings that were not sent yet.
  std::set<std::string> outdated_hosts_;
  TimePoint report_due_time_;
  std::string registry_problem_;
  TimePoint registry_due_time_;
  std::unique_ptr<Timer> tick_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
