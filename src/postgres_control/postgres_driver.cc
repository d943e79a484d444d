#include "postgres_control/postgres_driver.h"

#include "postgres/login_file_monitor.h"
#include "postgres_control/archive/archive_keeper.h"
#include "postgres_control/node/backup_requests.h"
#include "postgres_control/node/node_operations.h"
#include "postgres_control/node/process_work.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/node/witness_plans.h"
#include "postgres_control/node/witness_silence.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/patroni/patroni_supervisor.h"
#include "postgres_control/postgres_rules.h"
#include "postgres_control/readiness/failover_slots.h"
#include "postgres_control/readiness/readiness_check.h"
#include "postgres_control/readiness/tablespace_marker.h"
#include "registry/schema.h"

namespace walwitness::postgres {
namespace {

class PostgresDriver final : public DatabaseDriver {
 public:
  PostgresDriver(EventLoop& loop, Registry& registry)
      : loop_(loop), registry_(registry), witnesses_(loop, {}), sessions_(loop) {}

  const DatabaseRules& get_rules() const override { return rules_; }

  bool authorize_primary(const Configuration& configuration, const std::string& node,
                         bool is_forced, const Callback<void>& on_done) override {
    check_patroni_leader(registry_, configuration, node, is_forced, lifetime_.guard(on_done));
    return true;
  }

  bool supervise_cluster_manager(const Configuration& configuration,
                                 const Callback<void>& on_done) override {
    patroni_supervisor_.start_round(configuration, on_done);
    return true;
  }

  void choose_origin(const Configuration& configuration, Duration timeout,
                     Callback<StreamOrigin> on_done) override {
    run_choose_origin(open_session(configuration, configuration.primary, timeout, on_done),
                      configuration, on_done);
  }

  void get_status(const Configuration& configuration, const Member& node, Duration timeout,
                  Callback<DatabaseStatus> on_done) override {
    NodeSession& session = open_session(configuration, node, timeout, on_done).session;
    session.read_state([=, this, &session](const NodeState& state) {
      DatabaseStatus status = make_database_status(configuration, node.name, state);
      status.newest_timeline = state.newest_metadata.timeline;
      status.has_archive = state.has_archive;
      if (state.has_unmarked_tablespace && configuration.term != Term{} &&
          check_system_id(configuration, state)) {
        mark_tablespaces(configuration, node, timeout);
      }
      if (!state.backup_requests.empty()) answer_backups(configuration, node, state);
      if (state.has_archive) archive_keeper_.add_archiving_stream(configuration.stream);
      if (state.is_in_recovery && node.name != configuration.primary.name &&
          !state.failover_slots.empty()) {
        return session.run_query(make_lost_slot_query(configuration, state.failover_slots),
                                 [=, &session](const PqResult& result) mutable {
                                   if (!result.rows.empty())
                                     status.promotion_loss = result.get_text(0, 0);
                                   session.finish(on_done, std::move(status));
                                 });
      }
      if (state.is_in_recovery && node.name == configuration.primary.name) {
        return session.run_query(make_recovery_work_query(configuration, state),
                                 [=, &session](const PqResult& result) mutable {
                                   status.recovery_work_count = parse_work_count(result);
                                   session.finish(on_done, std::move(status));
                                 });
      }
      if (!status.is_serving_primary) return session.finish(on_done, std::move(status));
      status.witness_silence = witness_silences_[configuration.stream].measure_silence(
          loop_.get_time(), state.witness_reply_time);
      session.run_query(
          std::string(get_module_query()), [=, &session](const PqResult& result) mutable {
            const bool has_module = result.get_text(0, 0) == "t";
            status.mirror_problem = describe_mirror_problem(configuration, state, has_module);
            status.supports_mirrors = status.mirror_problem.empty();
            session.finish(on_done, std::move(status));
          });
    });
  }

  void keep_connection(const Configuration& configuration, const Member& node,
                       Duration timeout) override {
    const Callback<void> on_done = [](const Status&) {};
    NodeSession& session = open_session(configuration, node, timeout, on_done).session;
    // The state shows a smart shutdown, which waits for this connection.
    session.read_state([on_done, &session](const NodeState&) { session.finish(on_done, {}); });
  }

  void seal(const Member& node, const Seal& request, Duration timeout,
            Callback<SealResponse> on_done) override {
    on_done = archive_keeper_.add_state_to_seal(request.base, node, timeout, std::move(on_done));
    run_seal(open_session(request.base, node, timeout, on_done), request, on_done);
  }

  void synchronize(const Member& node, const Synchronize& request, Duration timeout,
                   Callback<SynchronizeResponse> on_done) override {
    run_synchronize(open_session(request.base, node, timeout, on_done), request, on_done);
  }

  void apply_configuration(const Member& node, const Configuration& configuration, Duration timeout,
                           Callback<void> on_done) override {
    run_apply_configuration(open_session(configuration, node, timeout, on_done), configuration,
                            on_done);
  }

  void fence_witnesses(const Configuration& configuration, Duration timeout,
                       Callback<FenceWitnessesResponse> on_done) override {
    run_fence_witnesses(open_session(configuration, configuration.primary, timeout, on_done),
                        configuration, on_done);
  }

  void request_resync(const Member& node, const Configuration& configuration, bool, Duration,
                      Callback<void> on_done) override {
    const Status refusal = make_error(
        ErrorCode::kInvalidArgument,
        "a PostgreSQL standby is resynced on its own machine: run 'walwitness postgres rejoin {} "
        "{} --data-directory DIR --base-backup'",
        configuration.stream, node.name);
    loop_.defer(lifetime_.guard([refusal, on_done] { on_done(refusal); }));
  }

  void check_readiness(const Configuration& configuration, const Member& node,
                       const std::vector<NodeRecord>& hosts, Duration timeout,
                       Callback<NodeReadiness> on_done) override {
    start_check(/*is_inspection=*/false, configuration, node, hosts, timeout, on_done);
  }

  bool inspect_node(const Configuration& configuration, const Member& node, const NodeRecord* host,
                    Duration timeout, const Callback<NodeReadiness>& on_done) override {
    if (!login_files_) login_files_.emplace(loop_, "");
    start_check(/*is_inspection=*/true, configuration, node,
                host ? std::vector{*host} : std::vector<NodeRecord>{}, timeout,
                [this, on_done](Result<NodeReadiness> readiness) {
                  if (readiness) readiness->fingerprint ^= login_files_->get_fingerprint();
                  on_done(std::move(readiness));
                });
    return true;
  }

  bool maintain_archive(const Configuration& configuration, const StreamStatus& witness,
                        const Callback<std::optional<Duration>>& on_done) override {
    archive_keeper_.start_round(configuration, witness, on_done);
    return true;
  }

 private:
  template <typename T>
  OperationContext open_session(const Configuration& configuration, const Member& node,
                                Duration timeout, const Callback<T>& on_done) {
    NodeSession& session =
        sessions_.open_session(make_admin_options(configuration, node.address), timeout,
                               [on_done](Error error) { on_done(make_error(std::move(error))); });
    return {session, sessions_, registry_, witnesses_, node, timeout};
  }

  void start_check(bool is_inspection, const Configuration& configuration, const Member& node,
                   const std::vector<NodeRecord>& hosts, Duration timeout,
                   const Callback<NodeReadiness>& on_done) {
    const auto check = checks_.emplace(checks_.end());
    check->emplace(loop_, registry_, sessions_, is_inspection, configuration, node, hosts, timeout,
                   [=, this](Result<NodeReadiness> readiness) {
                     // A controller resends nothing to a standby that it never saw disconnected.
                     if ((*check)->has_unverified_log()) {
                       apply_configuration(node, configuration, timeout, [](const Status&) {});
                     }
                     checks_.erase(check);
                     on_done(std::move(readiness));
                   });
  }

  /// Uses its own session, because a failure must not fail a probe. The next probe repeats it.
  void mark_tablespaces(const Configuration& configuration, const Member& node, Duration timeout) {
    const Callback<void> on_done = [](const Status&) {};
    NodeSession& session = open_session(configuration, node, timeout, on_done).session;
    session.run_statements({make_tablespace_marker_statement(configuration)},
                           [on_done, &session] { session.finish(on_done, Status{}); });
  }

  /// Uses its own session, like mark_tablespaces. The probe that has read `state` can be the first
  /// step of a promotion, so this reads the record only once that would have made its claim.
  void answer_backups(const Configuration& configuration, const Member& node,
                      const NodeState& state) {
    constexpr Duration kClaimDelay = std::chrono::seconds(5);
    const Callback<void> on_done = [](const Status&) {};
    NodeSession& session = open_session(configuration, node, 2 * kClaimDelay, on_done).session;
    auto on_read = [=, &session](const Result<std::vector<RegistryEntry>>& entries) {
      if (!entries || entries->empty()) return session.finish(on_done, Status{});
      const Result<StreamRecord> record = decode_record<StreamRecord>(entries->front().value);
      session.run_statements(record ? plan_backup_answer(*record, state) : Statements{},
                             [on_done, &session] { session.finish(on_done, Status{}); });
    };
    session.run_after(kClaimDelay, [=, this, &session] {
      registry_.read(kStreamKeyPrefix + configuration.stream, Registry::Match::kKey,
                     session.guard(on_read));
    });
  }

  EventLoop& loop_;
  Registry& registry_;
  const PostgresRules rules_;
  NodeClient witnesses_;
  SessionPool sessions_;
  ArchiveKeeper archive_keeper_{loop_, sessions_, witnesses_};
  PatroniSupervisor patroni_supervisor_{loop_, registry_, *this};
  std::list<std::optional<ReadinessCheck>> checks_;
  std::optional<LoginFileMonitor> login_files_;
  /// By stream.
  std::map<std::string, WitnessSilence> witness_silences_;
  Lifetime lifetime_;
};

Result<std::string> find_client_address(const std::string& host,
                                        const std::vector<RegistryEntry>& entries) {
  if (entries.empty()) {
    return make_error(ErrorCode::kNotFound, "log host {} is not registered", host);
  }
  const Result<NodeRecord> record = decode_record<NodeRecord>(entries.front().value);
  if (!record) return make_error(record.error());
  if (!record->client_address.empty()) return record->client_address;
  return make_error(ErrorCode::kInvalidArgument,
                    "log host {} accepts no standbys; start it with --postgres-listen", host);
}

}  // namespace

std::unique_ptr<DatabaseDriver> create_postgres_driver(EventLoop& loop, Registry& registry) {
  return std::make_unique<PostgresDriver>(loop, registry);
}

void read_client_address(Registry& registry, const std::string& host,
                         Callback<std::string> on_done) {
  registry.read(kNodeKeyPrefix + host, Registry::Match::kKey,
                [host, on_done = std::move(on_done)](const auto& entries) {
                  if (!entries) return on_done(make_error(entries.error()));
                  on_done(find_client_address(host, *entries));
                });
}

}  // namespace walwitness::postgres
