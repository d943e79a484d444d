#pragma once

#include "controller/cluster_state.h"
#include "protocol/rpc_client.h"

namespace walwitness {

/// Repeatedly connects to each log host afresh, and has it store its marks as a new term would. A
/// host can answer polls on an old connection while it can do neither.
class HostChecks {
 public:
  /// `on_failure` runs when a host that had no problem fails its check.
  HostChecks(EventLoop& loop, const ClusterState& cluster, Duration interval, Duration timeout,
             std::function<void(const std::string& host)> on_failure);

  /// Starts the checks that are due.
  void handle_tick();
  /// Returns why a registered host cannot take part in a new term, or an empty string.
  std::string describe_problem(const std::string& host) const;
  /// Returns the hosts that failed their last check.
  const std::map<std::string, std::string>& get_problems() const { return problems_; }

 private:
  struct Check {
    TimePoint due_time;
    std::optional<RpcClient> client;
  };

  void finish_check(const std::string& host, const Result<NodeReadiness>& answer);

  EventLoop& loop_;
  const ClusterState& cluster_;
  const Duration interval_;
  const Duration timeout_;
  std::function<void(const std::string& host)> on_failure_;
  /// Both by host.
  std::map<std::string, Check> checks_;
  std::map<std::string, std::string> problems_;
};

}  // namespace walwitness
