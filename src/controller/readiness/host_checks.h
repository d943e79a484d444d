#pragma once

#include "controller/cluster_state.h"
#include "protocol/rpc_client.h"

namespace walwitness {

/// Repeatedly connects to each log host afresh, and has it store its marks as a new term would. A
/// host can answer polls on an old connection while it can do neither.
class HostChecks {
 public:
  /// `on_change` runs when a host that had no problem fails its check, or has a new fingerprint.
  HostChecks(EventLoop& loop, const ClusterState& cluster, Duration interval, Duration timeout,
             std::function<void(const std::string& host)> on_change);

  /// Starts the checks that are due.
  void handle_tick();
  /// Returns why a registered host cannot take part in a new term, or an empty string.
  std::string describe_problem(const std::string& host) const;
  /// Returns the hosts that failed their last check.
  const std::map<std::string, std::string>& get_problems() const { return problems_; }
  /// Changes with the host's addresses and credentials. 0 for an unknown host.
  uint64_t get_fingerprint(const std::string& host) const;
  /// Changes with everything but load that decides which host a failover chooses.
  uint64_t get_placement_version() const { return placement_version_; }

 private:
  struct Check {
    TimePoint due_time;
    std::optional<RpcClient> client;
    uint64_t fingerprint = 0;
  };

  void update_placement_version();
  void finish_check(const std::string& host, const Result<NodeReadiness>& answer);

  EventLoop& loop_;
  const ClusterState& cluster_;
  const Duration interval_;
  const Duration timeout_;
  std::function<void(const std::string& host)> on_change_;
  /// Both by host.
  std::map<std::string, Check> checks_;
  std::map<std::string, std::string> problems_;
  uint64_t placement_version_ = 0;
};

}  // namespace walwitness
