#include "postgres_control/commands/cluster_client.h"

#include "base/check.h"
#include "controller/readiness/replica_monitor.h"
#include "controller/stream_update.h"
#include "operator/cluster_status.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/postgres_driver.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(250);

Result<StreamRecord> find_postgres_stream(const ClusterState& cluster, const std::string& stream) {
  const StoredStream* stored = cluster.find_stream(stream);
  if (stored && stored->record.active.database == DatabaseKind::kPostgres) return stored->record;
  return make_error(ErrorCode::kNotFound, "there is no PostgreSQL stream {}", stream);
}

}  // namespace

ClusterClient::ClusterClient(SystemLoop& loop, Registry& registry, const OperatorOptions& options)
    : loop_(loop),
      registry_(registry),
      options_(options),
      operator_(create_operator(loop, registry, options)),
      witnesses_(loop, {}),
      sessions_(loop) {}

Status ClusterClient::wait_until(Duration timeout, const std::function<Status()>& check) {
  const TimePoint start_time = loop_.get_time();
  const TimePoint deadline = start_time + timeout;
  for (;;) {
    if (Status status = check(); status || loop_.get_time() >= deadline) return status;
    // The delay grows with the wait, or many commands' polls would saturate their machine.
    sleep_for(std::clamp((loop_.get_time() - start_time) / 4, kPollInterval, kMaxPollInterval));
  }
}

void ClusterClient::sleep_for(Duration duration) {
  const std::unique_ptr<Timer> timer = loop_.create_timer([this] { loop_.stop(); });
  timer->start(duration);
  loop_.run();
}

Result<ClusterState> ClusterClient::read_cluster(const std::vector<std::string>& prefixes,
                                                 const std::vector<Member>& nodes) {
  ClusterState cluster;
  size_t outstanding_count = prefixes.size() + nodes.size();
  const Lifetime lifetime;
  RETURN_IF_ERROR(wait_for_result<void>([&](const Callback<void>& on_done) {
    const auto on_read = [&, on_done](const Result<std::vector<RegistryEntry>>& entries) {
      if (outstanding_count == 0) return;
      outstanding_count = entries ? outstanding_count - 1 : 0;
      if (!entries) return on_done(make_error(entries.error()));
      for (const RegistryEntry& entry : *entries) {
        const Status status = cluster.apply_entry(entry);
        if (!status) report_progress("ignoring " + status.error().message);
      }
      if (outstanding_count == 0) on_done({});
    };
    for (const std::string& prefix : prefixes) {
      registry_.read(prefix, Registry::Match::kPrefix, lifetime.guard(on_read));
    }
    for (const Member& node : nodes) {
      registry_.read(kNodeKeyPrefix + node.name, Registry::Match::kKey, lifetime.guard(on_read));
    }
  }));
  return cluster;
}

Result<StreamRecord> ClusterClient::read_stream(const std::string& stream) {
  ASSIGN_OR_RETURN(StreamRecord record, read_stream_record(stream));
  std::vector<Member> members = list_database_nodes(record.active);
  std::ranges::copy(list_log_hosts(record.active), std::back_inserter(members));
  // Commands poll this, so it must not read the records of the whole fleet.
  ASSIGN_OR_RETURN(const ClusterState cluster, read_cluster({}, members));
  cluster.refresh_addresses(record.active);
  return record;
}

Result<StreamRecord> ClusterClient::read_stream_record(const std::string& stream) {
  ASSIGN_OR_RETURN(const auto entries,
                   read_registry(kStreamKeyPrefix + stream, Registry::Match::kKey));
  ClusterState cluster;
  for (const RegistryEntry& entry : entries) RETURN_IF_ERROR(cluster.apply_entry(entry));
  return find_postgres_stream(cluster, stream);
}

Result<std::vector<RegistryEntry>> ClusterClient::read_registry(const std::string& key,
                                                                Registry::Match match) {
  return wait_for_result<std::vector<RegistryEntry>>(
      [&](auto on_done) { registry_.read(key, match, std::move(on_done)); });
}

Status ClusterClient::write_registry(const RegistryWrite& request) {
  return wait_for_result<void>(
      [&](auto on_done) { registry_.write(request, discard_value<int64_t>(std::move(on_done))); });
}

Status ClusterClient::edit_node_record(const std::string& node,
                                       const std::function<bool(NodeRecord&)>& change) {
  const std::string key = kNodeKeyPrefix + node;
  ASSIGN_OR_RETURN(const auto entries, read_registry(key, Registry::Match::kKey));
  if (entries.empty()) return make_error(ErrorCode::kNotFound, "{} is not registered", node);
  ASSIGN_OR_RETURN(NodeRecord record, decode_record<NodeRecord>(entries.front().value));
  if (!change(record)) return {};
  return write_registry({key, encode_record(record), entries.front().revision});
}

Status ClusterClient::edit_configuration(const std::string& stream,
                                         std::function<Result<bool>(Configuration&)> change) {
  std::optional<StreamUpdate> update;
  return wait_for_result<void>([&](auto on_done) {
    update.emplace(ControlContext{loop_, registry_, witnesses_, options_.reconfiguration}, stream,
                   std::nullopt, make_configuration_edit(stream, std::move(change)),
                   discard_value<StoredStream>(std::move(on_done)));
  });
}

Result<std::string> ClusterClient::read_witness_address(const Configuration& configuration) {
  // A database node may not read the host's record.
  const Result<HostStatus> host = call_witness(configuration, GetHostStatus{configuration.stream});
  if (host && !host->client_address.empty()) return host->client_address;
  return wait_for_result<std::string>([&](auto on_done) {
    read_client_address(registry_, configuration.witness.name, std::move(on_done));
  });
}

Result<StreamStatus> ClusterClient::get_stream_status(const Configuration& configuration) {
  const Result<HostStatus> host = call_witness(configuration, GetHostStatus{configuration.stream});
  RETURN_IF_ERROR(host);
  const StreamStatus* status = find_stream_report(configuration, &host);
  if (status && status->role == WitnessRole::kServing && status->term == configuration.term) {
    return *status;
  }
  return make_error(ErrorCode::kUnavailable, "log host {} does not serve term={} of stream {}",
                    configuration.witness.name, configuration.term, configuration.stream);
}

Result<std::string> ClusterClient::wait_for_readiness(const Configuration& configuration) {
  Result<std::string> reason;
  const Duration timeout = ReplicaMonitor::kCheckInterval + ReplicaMonitor::kCheckTimeout;
  std::ignore = wait_until(timeout, [&]() -> Status {
    const Result<StreamStatus> status = get_stream_status(configuration);
    if (!status) {
      reason = make_error(status.error());
      return {};
    }
    const Result<HostStatus> host = HostStatus{.streams = {*status}};
    reason = summarize_stream({configuration}, {{configuration.witness.name, host}}, {})
                 .status.unprotected_reason;
    const bool is_final = reason->empty() || !status->unprotected_reason.empty();
    return is_final ? Status{} : make_error(ErrorCode::kUnavailable, "{}", *reason);
  });
  return reason;
}

Result<SlotStatus> ClusterClient::get_slot_status(const Configuration& configuration,
                                                  const std::string& replica) {
  ASSIGN_OR_RETURN(const StreamStatus status, get_stream_status(configuration));
  for (const SlotStatus& slot : status.slots) {
    if (slot.slot.replica == replica) return slot;
  }
  return make_error(ErrorCode::kUnavailable, "log host {} has no slot for {}",
                    configuration.witness.name, replica);
}

template <typename T>
Result<T> ClusterClient::run_session(
    const Configuration& configuration, const Member& node, Duration timeout,
    const std::function<void(NodeSession&, const Callback<T>&)>& start) {
  Result<T> result = wait_for_result<T>([&](const Callback<T>& on_done) {
    start(sessions_.open_session(make_admin_options(configuration, node.address), timeout,
                                 [on_done](Error error) { on_done(make_error(std::move(error))); }),
          on_done);
  });
  if (!result) result.error().message = node.name + ": " + result.error().message;
  return result;
}

void ClusterClient::open_connections(const Configuration& configuration,
                                     const std::vector<Member>& nodes) {
  for (const Member& node : nodes) {
    // The first use of the node reports a failure.
    NodeSession& session = sessions_.open_session(make_admin_options(configuration, node.address),
                                                  kRequestTimeout, [](const Error&) {});
    session.run_query("SELECT", [&session](const PqResult&) {
      session.finish(Callback<void>([](const Status&) {}), Status{});
    });
  }
}

Result<PqResult> ClusterClient::run_query(const Configuration& configuration, const Member& node,
                                          std::string text, Duration timeout) {
  return run_session<PqResult>(configuration, node, timeout, [&](auto& session, auto on_done) {
    session.run_query(std::move(text), [&session, on_done](const PqResult& result) {
      session.finish(on_done, result);
    });
  });
}

Result<NodeState> ClusterClient::read_state(const Configuration& configuration,
                                            const Member& node) {
  return run_session<NodeState>(configuration, node, kRequestTimeout, [](auto& session, auto done) {
    session.read_state([&session, done](const NodeState& state) { session.finish(done, state); });
  });
}

Status ClusterClient::change_node(const Configuration& configuration, const Member& node,
                                  const std::function<Result<Statements>(const NodeState&)>& plan) {
  return run_session<void>(configuration, node, kRequestTimeout, [&](auto& session, auto on_done) {
    session.lock_and_read_state([&, on_done](const NodeState& state) {
      const Status identity = check_system_id(configuration, state);
      const Result<Statements> statements = identity ? plan(state) : make_error(identity.error());
      if (!statements) return session.fail(statements.error());
      session.run_statements(*statements, [&session, on_done] { session.finish(on_done, {}); });
    });
  });
}

}  // namespace walwitness::postgres
