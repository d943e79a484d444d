#include <list>

#include "controller/database/node_client.h"

namespace walwitness {
namespace {

class NativeDriver final : public DatabaseDriver {
 public:
  NativeDriver(EventLoop& loop, NodeClient& nodes) : loop_(loop), nodes_(nodes) {}

  void choose_origin(const Configuration& configuration, Duration timeout,
                     Callback<StreamOrigin> on_done) override {
    auto on_status = [this, configuration, on_done](const Result<DatabaseStatus>& status) {
      if (!status) return on_done(make_error(status.error()));
      on_done(derive_origin(configuration, *status));
    };
    nodes_.get_database_status(configuration, configuration.primary, timeout, std::move(on_status));
  }

  void get_status(const Configuration& configuration, const Member& node, Duration timeout,
                  Callback<DatabaseStatus> on_done) override {
    nodes_.call(node, GetDatabaseStatus{configuration.stream}, timeout, std::move(on_done));
  }

  void seal(const Member& node, const Seal& request, Duration timeout,
            Callback<SealResponse> on_done) override {
    nodes_.call(node, request, timeout, std::move(on_done));
  }

  void synchronize(const Member& node, const Synchronize& request, Duration timeout,
                   Callback<SynchronizeResponse> on_done) override {
    nodes_.call(node, request, timeout, std::move(on_done));
  }

  void apply_configuration(const Member& node, const Configuration& configuration, Duration timeout,
                           Callback<void> on_done) override {
    nodes_.call(node, ApplyConfiguration{configuration}, timeout,
                discard_value<EmptyResponse>(std::move(on_done)));
  }

  void fence_witnesses(const Configuration& configuration, Duration timeout,
                       Callback<FenceWitnessesResponse> on_done) override {
    nodes_.call(configuration.primary, FenceWitnesses{configuration}, timeout, std::move(on_done));
  }

  void request_resync(const Member& node, const Configuration& configuration,
                      bool requires_substitute, Duration timeout, Callback<void> on_done) override {
    nodes_.call(node, RequestResync{configuration.stream, configuration.term, requires_substitute},
                timeout, discard_value<EmptyResponse>(std::move(on_done)));
  }

  void check_readiness(const Configuration& configuration, const Member& node,
                       const std::vector<NodeRecord>& hosts, Duration timeout,
                       Callback<NodeReadiness> on_done) override {
    CheckReadiness request{configuration, node, {}, get_remote_timeout(timeout)};
    for (const NodeRecord& host : hosts) request.hosts.push_back({host.name, host.address});
    const auto client = check_clients_.emplace(check_clients_.end(), loop_, node.address);
    auto on_answer = [this, client, on_done](Result<NodeReadiness> answer) {
      const Callback<NodeReadiness> on_finished = on_done;
      check_clients_.erase(client);
      on_finished(std::move(answer));
    };
    client->call(request, timeout, std::move(on_answer));
  }

 private:
  /// A new stream has an empty history, against which the node would discard any log that it has.
  Result<StreamOrigin> derive_origin(const Configuration& configuration,
                                     const DatabaseStatus& primary) {
    if (primary.flush_position.lsn != Lsn{}) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} already holds log of system_id={} up to flush_lsn={}; a new "
                        "stream needs a primary with an empty data directory",
                        primary.name, primary.system_id, primary.flush_position.lsn);
    }
    if (configuration.system_id != SystemId{}) return StreamOrigin{configuration.system_id};
    return StreamOrigin{SystemId{loop_.generate_random() | 1}};
  }

  EventLoop& loop_;
  NodeClient& nodes_;
  std::list<RpcClient> check_clients_;
};

}  // namespace

std::unique_ptr<DatabaseDriver> create_native_driver(EventLoop& loop, NodeClient& nodes) {
  return std::make_unique<NativeDriver>(loop, nodes);
}

}  // namespace walwitness
