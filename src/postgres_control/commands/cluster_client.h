#pragma once

#include "controller/cluster_state.h"
#include "controller/database/node_client.h"
#include "operator/operations.h"
#include "postgres_control/node/node_session.h"

namespace walwitness::postgres {

/// Blocking access to the registry, the witnesses and the database nodes, for commands that are a
/// sequence of steps. Each call runs the loop until it has a result.
class ClusterClient {
 public:
  ClusterClient(SystemLoop& loop, Registry& registry, const OperatorOptions& options);

  /// Calls `start` with a callback, and returns what that callback receives.
  template <typename T>
  Result<T> wait_for_result(const std::function<void(Callback<T>)>& start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) {
      result.emplace(std::move(value));
      loop_.stop();
    });
    while (!result) loop_.run();
    return std::move(*result);
  }
  /// Repeats `check` until it succeeds, and returns its last error after `timeout`.
  Status wait_until(Duration timeout, const std::function<Status()>& check);
  void sleep_for(Duration duration);

  Result<ClusterState> read_cluster() { return read_cluster({kRootKeyPrefix}, {}); }
  /// Reads only the keys with one of `prefixes`, and the records of `nodes`.
  Result<ClusterState> read_cluster(const std::vector<std::string>& prefixes,
                                    const std::vector<Member>& nodes);
  /// Returns the record of a PostgreSQL stream, with the addresses that its members registered.
  Result<StreamRecord> read_stream(const std::string& stream);
  /// The same with the stored addresses, for a caller that may read no other stream's keys.
  Result<StreamRecord> read_stream_record(const std::string& stream);
  Result<std::vector<RegistryEntry>> read_registry(
      const std::string& key, Registry::Match match = Registry::Match::kPrefix);
  Status write_registry(const RegistryWrite& request);
  /// Writes the node's record by compare-and-swap, if `change` returns true.
  Status edit_node_record(const std::string& node, const std::function<bool(NodeRecord&)>& change);
  /// See make_configuration_edit.
  Status edit_configuration(const std::string& stream,
                            std::function<Result<bool>(Configuration&)> change);
  /// Returns the address at which standbys reach the witness.
  Result<std::string> read_witness_address(const Configuration& configuration);

  template <typename Request>
  Result<typename Request::Response> call_witness(const Configuration& configuration,
                                                  const Request& request) {
    return wait_for_result<typename Request::Response>([&](auto on_done) {
      witnesses_.call(configuration.witness, request, kRequestTimeout, std::move(on_done));
    });
  }
  /// Fails unless the witness serves configuration.term.
  Result<StreamStatus> get_stream_status(const Configuration& configuration);
  /// Gives the controller the time to check the stream's replicas after a change. Returns why the
  /// stream is unprotected, or an empty string.
  Result<std::string> wait_for_readiness(const Configuration& configuration);
  Result<SlotStatus> get_slot_status(const Configuration& configuration,
                                     const std::string& replica);

  /// Starts the logins to `nodes` and returns, so that they overlap each other and later calls.
  void open_connections(const Configuration& configuration, const std::vector<Member>& nodes);
  Result<PqResult> run_query(const Configuration& configuration, const Member& node,
                             std::string text, Duration timeout = kRequestTimeout);
  Result<NodeState> read_state(const Configuration& configuration, const Member& node);
  /// Runs the statements that `plan` derives, under the node's control lock. Fails with
  /// kWrongSystemId for a node of another database.
  Status change_node(const Configuration& configuration, const Member& node,
                     const std::function<Result<Statements>(const NodeState&)>& plan);

  EventLoop& get_loop() { return loop_; }
  Registry& get_registry() { return registry_; }
  Operator& get_operator() { return *operator_; }
  Duration get_retry_timeout() const { return options_.retry_timeout; }
  void report_progress(const std::string& message) const { options_.on_progress(message); }

  static constexpr Duration kRequestTimeout = std::chrono::seconds(10);

 private:
  template <typename T>
  Result<T> run_session(const Configuration& configuration, const Member& node, Duration timeout,
                        const std::function<void(NodeSession&, const Callback<T>&)>& start);

  SystemLoop& loop_;
  Registry& registry_;
  const OperatorOptions options_;
  std::unique_ptr<Operator> operator_;
  NodeClient witnesses_;
  SessionPool sessions_;
};

}  // namespace walwitness::postgres
