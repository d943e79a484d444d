#include "postgres_control/readiness/node_checks.h"

#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "postgres/naming.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/promotion/wal_sample.h"
#include "postgres_control/readiness/setting_checks.h"

namespace walwitness::postgres {
namespace {

/// The slots of the term, the handover and the retention.
constexpr int kOwnSlotCount = 3;

class NodeChecker {
 public:
  NodeChecker(ClusterClient& client, const Configuration& configuration,
              const AttachOptions& options)
      : client_(client), configuration_(configuration), options_(options) {}

  /// Fails if the node cannot be checked.
  Status check_node(const Member& node, const NodeState& primary) {
    RETURN_IF_ERROR(check_privileges(node));
    ASSIGN_OR_RETURN(const NodeState state, client_.read_state(configuration_, node));
    ASSIGN_OR_RETURN(const std::string server_id, read_server_id(node));
    const size_t problem_count = problems_.size();
    check_role(node, server_id, state, primary);
    if (state.is_in_recovery && !primary.is_in_recovery && problems_.size() == problem_count) {
      RETURN_IF_ERROR(check_standby_log(node, state));
    }
    check_second_name(node, state);
    check_ssl_mode(node, state);
    ASSIGN_OR_RETURN(const PqResult result,
                     client_.run_query(configuration_, node, get_node_settings_query()));
    NodeSettings settings = parse_node_settings(result);
    // Attaching sets this one.
    settings.erase("walwitness.enforce");
    const SettingFindings findings = check_settings(settings);
    for (const std::string& problem : findings.problems) add_problem(node, problem);
    for (const std::string& warning : findings.warnings) {
      client_.report_progress(fmt::format("warning: {}: {}", node.name, warning));
    }
    if (!settings.contains("walwitness.version")) check_module(node);
    return {};
  }

  /// Lets check_node detect a second name for `standby`.
  void record_standby(const Member& standby) {
    const Result<std::string> server_id = read_server_id(standby);
    if (!server_id) return unreachable_standbys_.push_back(standby.name);
    server_ids_.insert(*server_id);
  }

  void add_problem(const Member& node, std::string_view problem) {
    problems_.push_back(fmt::format("{}: {}", node.name, problem));
  }
  std::vector<std::string>& get_problems() { return problems_; }

 private:
  /// Two servers can start in the same microsecond, so the ID includes the postmaster's PID.
  Result<std::string> read_server_id(const Member& node) {
    const std::string query =
        "SELECT extract(epoch FROM pg_postmaster_start_time()) || ' ' || "
        "split_part(pg_read_file('postmaster.pid'), chr(10), 1)";
    ASSIGN_OR_RETURN(const PqResult result, client_.run_query(configuration_, node, query));
    return std::string(result.get_text(0, 0));
  }

  Status check_privileges(const Member& node) {
    const std::string user = get_setting(configuration_, kReplicationUserSetting);
    const std::string query = fmt::format(
        "SELECT (SELECT rolcanlogin AND (rolreplication OR rolsuper) FROM pg_roles WHERE rolname = "
        "{0}), quote_ident({0}), current_setting('max_replication_slots')::int - count(*) >= {1} "
        "FROM pg_replication_slots WHERE NOT starts_with(slot_name, {2})",
        quote_literal(user), kOwnSlotCount, quote_literal(kNamePrefix));
    ASSIGN_OR_RETURN(const PqResult result, client_.run_query(configuration_, node, query));
    if (node.name == configuration_.primary.name && result.get_text(0, 0) != "t") {
      add_problem(node, fmt::format("the witness cannot log in; run {} ROLE {} LOGIN REPLICATION",
                                    result.get_text(0, 0).empty() ? "CREATE" : "ALTER",
                                    result.get_text(0, 1)));
    }
    if (result.get_text(0, 2) != "t") {
      add_problem(node, fmt::format("fewer than {} replication slots are free; drop unused slots, "
                                    "or raise max_replication_slots and restart",
                                    kOwnSlotCount));
    }
    return {};
  }

  void check_role(const Member& node, const std::string& server_id, const NodeState& state,
                  const NodeState& primary) {
    if (node.name == configuration_.primary.name) {
      if (state.is_in_recovery) add_problem(node, "it is a standby; pass the primary as --primary");
    } else if (state.metadata.system_id != primary.metadata.system_id) {
      add_problem(node, fmt::format("it has system_identifier={}, but the primary has {}; create "
                                    "it with pg_basebackup",
                                    state.metadata.system_id, primary.metadata.system_id));
    } else if (!state.is_in_recovery) {
      add_problem(node, "it is not a standby; create it with pg_basebackup --write-recovery-conf");
    } else if (state.end_lsn > find_timeline_divergence(state.metadata, primary.metadata)) {
      add_problem(node, "its history has left the primary's; run pg_rewind or pg_basebackup");
    } else if (!server_ids_.insert(server_id).second) {
      add_problem(node, "its address leads to the same server as another standby's");
    }
    if (configuration_.term == Term{} && state.promised_term != Term{}) {
      add_problem(node, fmt::format("synchronous_standby_names is {}, from another stream; run "
                                    "'walwitness stream delete' for that stream",
                                    get_witness_name(state.promised_term)));
    } else if (state.promised_term > std::max(configuration_.term, primary.promised_term)) {
      add_problem(node, fmt::format("synchronous_standby_names is {}, from another stream; run "
                                    "ALTER SYSTEM RESET synchronous_standby_names and reload",
                                    get_witness_name(state.promised_term)));
    }
  }

  /// A copy that has run as a primary has log of its own under the same timeline ID.
  Status check_standby_log(const Member& node, const NodeState& state) {
    const Member& source = configuration_.primary;
    ASSIGN_OR_RETURN(const NodeState primary, client_.read_state(configuration_, source));
    ASSIGN_OR_RETURN(const PqResult end,
                     client_.run_query(configuration_, node,
                                       make_sample_end_query(state.metadata, state.replay_lsn)));
    ASSIGN_OR_RETURN(const Lsn end_lsn, parse_lsn(end.get_text(0, 0)));
    std::set<std::string> hashes;
    for (const auto& [member, metadata] :
         {std::pair{node, state.metadata}, std::pair{source, primary.metadata}}) {
      const WalSample sample = locate_wal_sample(configuration_, metadata, end_lsn);
      ASSIGN_OR_RETURN(const PqResult hash,
                       client_.run_query(configuration_, member, make_sample_hash_query(sample)));
      if (!hash.get_text(0, 0).empty()) hashes.emplace(hash.get_text(0, 0));
    }
    if (hashes.size() > 1 || state.end_lsn > primary.end_lsn) {
      add_problem(node, fmt::format("its WAL below {} is not the primary's; create it again with "
                                    "pg_basebackup --write-recovery-conf",
                                    format_lsn(state.end_lsn)));
    }
    return {};
  }

  /// Only its settings can show that the node is a standby whose registered address is unreachable.
  void check_second_name(const Member& node, const NodeState& state) {
    for (const std::string& standby : unreachable_standbys_) {
      if (state.primary_slot_name != get_slot_name(standby) &&
          parse_conninfo(state.primary_conninfo)["application_name"] != standby) {
        continue;
      }
      add_problem(node,
                  fmt::format("it streams as {0}, which is unreachable, so it may be the same "
                              "server; start {0}, or if this is a copy, clear its "
                              "primary_slot_name and its application_name",
                              standby));
    }
  }

  /// The stream's other connections carry the same WAL, so a weaker default must not apply
  /// silently.
  void check_ssl_mode(const Member& node, const NodeState& state) {
    const bool is_chosen = configuration_.settings.contains(std::string(kSslModeSetting.key));
    if (is_chosen || !state.is_in_recovery) return;
    const std::string mode = parse_conninfo(state.primary_conninfo)["sslmode"];
    if (mode != "require" && !mode.starts_with("verify-")) return;
    const std::string_view remedy =
        configuration_.term == Term{}
            ? "pass that as --sslmode, or pass the default to accept it"
            : "repeat the attach with that --sslmode, or remove sslmode to accept it";
    add_problem(
        node,
        fmt::format(
            "its primary_conninfo has sslmode={}, but the stream would use the default {}; {}",
            mode, kSslModeSetting.default_value, remedy));
  }

  void check_module(const Member& node) {
    if (options_.module.empty()) return;
    const Result<PqResult> result =
        client_.run_query(configuration_, node, "LOAD " + quote_literal(options_.module));
    if (result) return;
    add_problem(node, fmt::format("without the module, a commit that its client cancels succeeds "
                                  "with one durable copy; copy walwitness.so into the directory "
                                  "that 'pg_config --pkglibdir' prints, or pass --module PATH ({})",
                                  result.error().message));
  }

  ClusterClient& client_;
  const Configuration& configuration_;
  const AttachOptions& options_;
  std::set<std::string> server_ids_;
  std::vector<std::string> unreachable_standbys_;
  std::vector<std::string> problems_;
};

/// A transaction waits only if it has a transaction ID and writes WAL.
constexpr std::string_view kProbeStatement =
    "SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'walwitness_probe', '')";

std::string make_observer_statement(uint64_t process_id) {
  return fmt::format(R"(DO $$ BEGIN
      WHILE clock_timestamp() < now() + interval '2s' LOOP
        IF EXISTS (SELECT FROM pg_stat_get_activity({}) WHERE wait_event = 'SyncRep') THEN
          RETURN;
        END IF;
      END LOOP;
      RAISE 'no probe commit waited for the witness';
    END $$)",
                     process_id);
}

}  // namespace

Status check_nodes(ClusterClient& client, const Configuration& configuration,
                   const std::vector<Member>& nodes, const AttachOptions& options) {
  const Result<NodeState> primary = client.read_state(configuration, configuration.primary);
  if (!primary) {
    return make_error(primary.error().code,
                      "{}; --admin-user must name a superuser that can log in",
                      primary.error().message);
  }
  NodeChecker checker(client, configuration, options);
  std::vector<std::string>& problems = checker.get_problems();
  for (const Member& standby : configuration.replicas) {
    if (!find_member(nodes, standby.name)) checker.record_standby(standby);
  }
  for (const Member& node : nodes) {
    if (const Status status = checker.check_node(node, *primary); !status) {
      problems.push_back(status.error().message);
    }
  }
  if (has_external_leader(configuration)) {
    ASSIGN_OR_RETURN(const auto keys, client.read_registry(get_patroni_prefix(configuration)));
    std::ranges::move(check_patroni_keys(configuration, primary->metadata.system_id, keys),
                      std::back_inserter(problems));
  }
  if (problems.empty()) return {};
  for (const std::string& problem : problems) client.report_progress("problem: " + problem);
  return make_error(ErrorCode::kInvalidArgument,
                    "problem_count={}; nothing was changed, so fix them and run the command again",
                    problems.size());
}

Status probe_commit(ClusterClient& client, const Configuration& configuration) {
  const PqOptions options = make_admin_options(configuration, configuration.primary.address);
  PqConnection prober(client.get_loop(), options);
  PqConnection observer(client.get_loop(), options);
  std::unique_ptr<Timer> timer;
  std::function<void()> commit_probe;
  bool has_waited = false;
  return client.wait_for_result<void>([&](const Callback<void>& on_done) {
    timer = client.get_loop().create_timer([on_done] {
      on_done(make_error(ErrorCode::kTimeout, "the witness did not acknowledge a probe commit"));
    });
    timer->start(ClusterClient::kRequestTimeout);
    commit_probe = [&, on_done] {
      prober.execute(std::string(kProbeStatement), [&, on_done](const Result<PqResult>& result) {
        if (!result) return on_done(make_error(result.error()));
        has_waited ? on_done({}) : commit_probe();
      });
    };
    prober.execute("SELECT pg_backend_pid()", [&, on_done](const Result<PqResult>& result) {
      if (!result) return on_done(make_error(result.error()));
      const uint64_t process_id = parse_unsigned("pid", result->get_text(0, 0)).value_or(0);
      observer.execute(make_observer_statement(process_id), [&, on_done](const auto& observation) {
        has_waited = observation.has_value();
        if (!has_waited) on_done(make_error(observation.error()));
      });
      commit_probe();
    });
  });
}

}  // namespace walwitness::postgres
