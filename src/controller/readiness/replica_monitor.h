#pragma once

#include "controller/readiness/host_checks.h"
#include "controller/readiness/readiness.h"
#include "controller/scheduler.h"

namespace walwitness {

/// What the monitors of all replicas share. The referents outlive them.
struct ReplicaEnvironment {
  /// Its connections are the ones that a failover uses.
  ControlContext context;
  /// Full checks that hang must not hold up the connections of polls and reconfigurations.
  NodeClient& check_nodes;
  const ClusterState& cluster;
  const HostChecks& host_checks;
  Scheduler& scheduler;
  /// Called when a replica of the stream has become promotable, or has ceased to be.
  std::function<void(const std::string& stream)> on_changed;
};

/// Keeps the finding about one replica in one term current, in rounds. A round inspects the replica
/// over an open connection. The full CandidateCheck follows only if a fingerprint or the choice of
/// the log host has changed, or after kFullCheckInterval. Without an inspection in the replica's
/// driver, each round is a full check.
class ReplicaMonitor {
 public:
  /// Their sum bounds the time until a problem is reported.
  static constexpr Duration kCheckInterval = std::chrono::seconds(5);
  static constexpr Duration kCheckTimeout = std::chrono::seconds(4);
  /// Shorter, because a full check can follow.
  static constexpr Duration kInspectionInterval = std::chrono::seconds(4);
  /// Bounds the time until a problem is reported that no fingerprint shows.
  static constexpr Duration kFullCheckInterval = std::chrono::seconds(120);

  ReplicaMonitor(const ReplicaEnvironment& environment, std::string stream, std::string name);

  /// nullopt until the first round has ended.
  const std::optional<ReplicaReadiness>& get_finding() const { return finding_; }
  bool is_ready() const { return finding_ && finding_->problem.empty(); }
  /// Returns the log host of the last full check, or an empty string.
  const std::string& get_checked_host() const { return checked_host_; }
  /// Returns when the next round is due, or TimePoint::max() while one runs.
  TimePoint get_due_time() const;
  bool has_started() const { return round_time_ != TimePoint{}; }
  void start_round();
  /// Makes the next round due.
  void expedite_round() { due_time_ = {}; }
  /// Makes a full check due if the last one has failed.
  void expedite_retry();
  /// Reports a previous leader's `finding` until the first round has ended, if it has no problem.
  void adopt_finding(const ReplicaReadiness& finding);
  /// Calls expedite_retry if the replica has just connected to its witness.
  void record_connection(bool is_connected);

 private:
  /// One run of the full check.
  struct Run {
    TimePoint start_time;
    /// The log host that a failover would choose, or why there is none.
    Result<std::string> host;
    bool is_repeated = false;
  };

  /// Returns nullopt unless the replica is still a member.
  std::optional<Configuration> find_configuration() const;
  void start_inspection(bool is_repeated);
  void finish_inspection(bool is_repeated, const Result<NodeReadiness>& answer);
  bool is_full_check_due(const Configuration& active);
  uint64_t compute_fingerprint(const Configuration& active, const std::string& host) const;
  Result<std::string> choose_failover_host(const Configuration& active);
  void start_full_check();
  void run_full_check(const Run& run);
  void finish_full_check(Run run, const CandidateReadiness& result);
  void store_finding(ReplicaReadiness finding);
  TimePoint get_time() const { return environment_.context.loop.get_time(); }

  const ReplicaEnvironment& environment_;
  const std::string stream_;
  const std::string name_;
  std::optional<ReplicaReadiness> finding_;
  bool is_connected_ = false;
  TimePoint round_time_;
  TimePoint due_time_;
  /// The delay until the next round if this one's inspection fails.
  Duration inspection_retry_delay_{};
  bool is_inspecting_ = false;
  /// Of the last inspection that has passed. nullopt if there was none.
  std::optional<uint64_t> node_fingerprint_;

  /// The last full check: its finding, and the log host and the state that it applies to.
  std::optional<ReplicaReadiness> checked_finding_;
  std::string checked_host_;
  uint64_t checked_fingerprint_ = 0;
  /// The HostChecks::get_placement_version with which checked_host_ was last chosen.
  uint64_t placement_version_ = 0;
  TimePoint full_check_time_;
  /// The delay until the next full check if this one fails.
  Duration retry_delay_{};
  /// Log hosts that failed with this replica a short while ago, and when each is tried again.
  std::map<std::string, TimePoint> refusals_;
  std::unique_ptr<Scheduler::Ticket> ticket_;
  std::unique_ptr<CandidateCheck> check_;
  Lifetime lifetime_;
};

}  // namespace walwitness
