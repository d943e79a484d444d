#include "postgres_control/readiness/readiness_check.h"

#include "base/units.h"
#include "controller/database/database_driver.h"
#include "postgres/naming.h"
#include "postgres_control/commands/attachment.h"
#include "postgres_control/node/process_work.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/patroni/patroni_slots.h"
#include "postgres_control/promotion/timeline_plan.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "postgres_control/readiness/failover_slots.h"
#include "postgres_control/readiness/readiness_queries.h"
#include "postgres_control/readiness/setting_checks.h"
#include "postgres_control/readiness/slot_copies.h"
#include "postgres_control/readiness/tablespace_marker.h"

namespace walwitness::postgres {
namespace {

using std::chrono::milliseconds;

/// How long a check waits for the primary's list of slots.
constexpr Duration kSlotListTimeout = std::chrono::seconds(1);
/// The share of a failover's time that replay may take.
constexpr Duration kReplayTimeout = std::chrono::seconds(2);
constexpr Duration kPollInterval = milliseconds(50);
constexpr Duration kPostmasterSampleInterval = milliseconds(100);
/// A promotion ends the readers that block replay, and this much then replays in time.
constexpr uint64_t kMaxBlockedBytes = 32 * kMiB;

constexpr std::string_view kReplayQuery = R"(
SELECT pg_last_wal_replay_lsn(), coalesce(pg_last_wal_receive_lsn(), '0/0'),
  EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
    AND (starts_with(wait_event, 'RecoveryConflict') OR wait_event_type IN ('Lock', 'BufferPin'))))";

constexpr std::string_view kMissingSlotFormat = R"(
SELECT format('after its promotion, logical decoding would wait for the slot %s, which it lacks; '
  'create that, or replace it by {} in synchronized_standby_slots', name), false
FROM ({}) AS missing)";

constexpr std::string_view kPatroniSessionQuery =
    "SELECT pid FROM pg_stat_activity WHERE starts_with(application_name, 'Patroni')";

std::vector<std::string> list_setting_problems(const Configuration& configuration,
                                               const NodeSettings& settings) {
  std::vector<std::string> problems;
  if (!settings.contains("walwitness.version") &&
      get_setting(configuration, kRequireModuleSetting) != "off") {
    problems.emplace_back(
        "it does not load the walwitness module; unless 'walwitness postgres attach' is still "
        "running, repeat it");
  }
  if (const auto entry = settings.find("recovery_end_command");
      entry != settings.end() && !entry->second.empty() && entry->second != kRecoveryEndCommand) {
    problems.emplace_back("recovery_end_command is set, and a promotion waits for it; reset it");
  }
  return problems;
}

}  // namespace

ReadinessCheck::ReadinessCheck(EventLoop& loop, Registry& registry, SessionPool& shared_sessions,
                               bool is_inspection, Configuration configuration, Member node,
                               std::vector<NodeRecord> hosts, Duration timeout,
                               Callback<NodeReadiness> on_done)
    : loop_(loop),
      registry_(registry),
      configuration_(std::move(configuration)),
      node_(std::move(node)),
      hosts_(std::move(hosts)),
      timeout_(timeout),
      on_done_(std::move(on_done)),
      is_inspection_(is_inspection),
      own_sessions_(loop),
      sessions_(is_inspection_ ? shared_sessions : own_sessions_) {
  own_sessions_.copy_replay_timeline(shared_sessions, node_.address);
  open_session();
  if (is_inspection_) {
    session_->read_state([this](const NodeState& state) { handle_state(state); });
    return;
  }
  session_->lock_and_read_state([this](const NodeState& state) {
    // A failover must not wait for the lock, so the steps use a new session on the same connection.
    session_->finish<NodeState>(
        [this](const Result<NodeState>& result) {
          open_session();
          handle_state(*result);
        },
        state);
  });
}

void ReadinessCheck::open_session() {
  session_ = &sessions_.open_session(make_admin_options(configuration_, node_.address), timeout_,
                                     [this](const Error& error) { handle_failure(error); });
}

void ReadinessCheck::handle_state(const NodeState& state) {
  findings_.replay_lsn = state.replay_lsn;
  const bool is_attached = configuration_.term != Term{};
  if (is_attached) {
    const Status identity = check_system_id(configuration_, state);
    const std::string reason =
        identity ? make_database_status(configuration_, node_.name, state).unusable_reason
                 : identity.error().message + "; correct its address, or rejoin it";
    if (!reason.empty()) {
      findings_.problems.push_back(reason);
      if (!identity || state.missing_tablespace.empty()) {
        return session_->finish(on_done_, findings_);
      }
      plan_tablespace_markers();
      return run_next_step();
    }
  }
  if (is_attached && state.is_in_recovery) standby_state_ = state;
  replay_deadline_ = loop_.get_time() + kReplayTimeout;
  plan_steps(state);
  // The witness reports the primary's settings, and they do not hinder a change of witness.
  if (!is_attached || !state.is_in_recovery) return run_next_step();
  is_inspection_ ? read_fingerprint(state) : read_settings();
}

void ReadinessCheck::read_fingerprint(const NodeState& state) {
  const std::string query =
      make_fingerprint_query(configuration_, state, hosts_.empty() ? "" : hosts_[0].client_address);
  session_->run_query(query, [this](const PqResult& result) {
    findings_.fingerprint = std::hash<std::string>{}(result.get_text(0, 0));
    // The slot synchronization worker has ended. The postmaster starts it again only when an event
    // wakes it, such as the end of a session, and otherwise sleeps for a minute.
    if (result.get_text(0, 3) == "t") session_->close_at_end();
    check_postmaster(parse_process_sample(result.get_text(0, 4).c_str()), [this, result] {
      // Whether a promotion keeps the logical slots depends on more than the fingerprint covers.
      if (result.get_text(0, 1) == "logical") return read_settings();
      if (result.get_text(0, 2) == "t") refresh_failover_slots(/*should_update_copies=*/false);
      slot_list_deadline_ = {};
      run_next_step();
    });
  });
}

/// An open session does not need the postmaster, but a promotion and the witness's login do. One
/// that neither sleeps in its loop nor starts processes may hang, which the full check's login then
/// decides.
void ReadinessCheck::check_postmaster(const ProcessSample& first, const Task& on_done) {
  if (first.is_idle || first.work_count == 0) return on_done();
  session_->run_after(kPostmasterSampleInterval, [=, this] {
    const std::string query =
        fmt::format("{}SELECT {}", make_postmaster_sample_statement(), kSampleExpression);
    session_->run_query(query, [=, this](const PqResult& result) {
      const ProcessSample second = parse_process_sample(result.get_text(0, 0).c_str());
      if (!second.is_idle && second.fault_count == first.fault_count) {
        findings_.fingerprint += 1 + second.fault_count;
      }
      on_done();
    });
  });
}

void ReadinessCheck::read_settings() {
  session_->run_query(get_node_settings_query(), [this](const PqResult& rows) {
    NodeSettings settings = parse_node_settings(rows);
    // An inspection's session can predate the module.
    if (!settings.contains("walwitness.version")) session_->close_at_end();
    SettingFindings setting_findings = check_settings(settings);
    findings_.problems = std::move(setting_findings.problems);
    findings_.restart.reason = std::move(setting_findings.restart_reason);
    restart_problem_ = std::move(setting_findings.restart_problem);
    std::ranges::move(list_setting_problems(configuration_, settings),
                      std::back_inserter(findings_.problems));
    const bool is_logical = settings["wal_level"] == "logical";
    const bool has_synchronization = settings.contains("sync_replication_slots");
    if (!settings["logical_slots"].empty()) slot_copy_settings_ = settings;
    if (has_synchronization || slot_copy_settings_) {
      refresh_failover_slots(/*should_update_copies=*/is_logical && has_synchronization &&
                             has_external_leader(configuration_));
    }
    // A silent primary must not delay the failover of a cluster that has no logical slots.
    if (!is_logical) slot_list_deadline_ = {};
    run_next_step();
  });
}

void ReadinessCheck::plan_steps(const NodeState& state) {
  steps_ = {{"read its settings", "check its configuration files and its load",
             make_inspection_query(configuration_)}};
  if (!is_inspection_) {
    steps_.insert(
        steps_.end(),
        {{"write its configuration", "check postgresql.auto.conf, its directory and the disk",
          make_configuration_write_query()},
         {"create a replication slot", "check max_replication_slots, pg_replslot and the disk",
          make_slot_query()},
         {"run a shell command", "check the server's process and file limits",
          make_file_query(state.metadata.segment_bytes)}});
  }
  if (configuration_.term != Term{} && state.has_unmarked_tablespace) plan_tablespace_markers();
  // A cluster manager chooses the credentials of its standbys when it repoints them.
  if (is_inspection_ || !state.is_in_recovery || has_external_leader(configuration_)) return;
  for (const NodeRecord& host : hosts_) plan_login(state, host);
}

void ReadinessCheck::plan_tablespace_markers() {
  steps_.push_back({"mark its tablespaces", "check their directories, pg_replslot and the disks",
                    make_tablespace_marker_statement(configuration_)});
}

void ReadinessCheck::plan_login(const NodeState& state, const NodeRecord& host) {
  if (host.client_address.empty()) {
    findings_.host_problems[host.name] =
        fmt::format("log host {} accepts no standbys; start it with --postgres-listen", host.name);
    return;
  }
  const WalSource source = make_witness_source(configuration_, host.client_address, node_.name);
  const auto settings =
      make_standby_settings(configuration_, node_.name, source, state.primary_conninfo);
  if (!settings) {
    findings_.host_problems[host.name] = settings.error().message;
    return;
  }
  const bool has_stream = configuration_.term != Term{} && host.name == configuration_.witness.name;
  steps_.push_back({fmt::format("log in to log host {} as {}", host.name, source.user),
                    "check the host's --postgres-users, and the standby's password file and root "
                    "certificate",
                    make_login_query(parse_conninfo(settings->at("primary_conninfo")),
                                     has_stream ? "" : configuration_.stream),
                    host.name});
}

void ReadinessCheck::run_next_step() {
  session_->run_query(steps_.front().query, [this](const PqResult& result) {
    for (size_t row_index = 0; row_index < result.rows.size(); ++row_index) {
      const std::string text = result.get_text(row_index, 0);
      steps_.front().host.empty() ? findings_.problems.push_back(text) : add_problem(text);
    }
    steps_.pop_front();
    if (!steps_.empty()) return run_next_step();
    if (!standby_state_) return session_->finish(on_done_, findings_);
    steps_.push_back({"report its slots and its replay", "check its load"});
    check_failover_slots();
  });
}

/// A member's key outlasts its Patroni by `ttl`, whereas its session ends at once.
void ReadinessCheck::check_patroni() {
  const auto add_and_continue = [this](std::string problem) {
    if (!problem.empty()) findings_.problems.push_back(std::move(problem));
    wait_for_replay();
  };
  auto on_read = [=, this](const Result<PatroniCluster>& cluster) {
    if (!cluster) return add_and_continue(cluster.error().message);
    if (cluster->leader == node_.name) return add_and_continue("");
    session_->run_query(std::string(kPatroniSessionQuery), [=, this](const PqResult& sessions) {
      add_and_continue(sessions.rows.empty() ? "its Patroni has no session on it; start Patroni"
                                             : describe_election_problem(*cluster, node_.name));
    });
  };
  read_patroni_cluster(registry_, configuration_, session_->guard(on_read));
}

void ReadinessCheck::refresh_failover_slots(bool should_update_copies) {
  slot_list_deadline_ = loop_.get_time() + kSlotListTimeout;
  // These sessions can outlast an inspection.
  const Callback<void> end_wait =
      lifetime_.guard([this](const Status&) { slot_list_deadline_ = {}; });
  const Callback<void> on_listed = [=, this](const Status& status) {
    if (!should_update_copies) return end_wait(status);
    update_slot_copies(sessions_, configuration_, node_, timeout_, [=] { end_wait(status); });
  };
  NodeSession& session =
      sessions_.open_session(make_admin_options(configuration_, configuration_.primary.address),
                             timeout_, [end_wait](const Error&) { end_wait({}); });
  const std::string query =
      fmt::format("SELECT array_to_string(ARRAY({}), ','), ({})", get_usable_slot_query(),
                  slot_copy_settings_ ? get_original_slot_query() : "NULL");
  session.run_query(query,
                    [=, this, &session, token = lifetime_.get_token()](const PqResult& result) {
                      if (token.expired()) return session.finish(end_wait, {});
                      failover_slots_ = result.get_text(0, 0);
                      original_slots_ = result.get_text(0, 1);
                      session.finish(on_listed, {});
                    });
}

void ReadinessCheck::check_failover_slots() {
  if (loop_.get_time() < slot_list_deadline_) {
    return session_->run_after(kPollInterval, [this] { check_failover_slots(); });
  }
  std::string& names = standby_state_->failover_slots;
  if (failover_slots_ && *failover_slots_ != names) {
    names = *failover_slots_;
    return session_->run_statements({make_set_statement(kFailoverSlotsSetting, names)},
                                    [this] { check_failover_slots(); });
  }
  if (slot_copy_settings_) {
    SlotCopyFindings copies =
        check_slot_copies(*std::exchange(slot_copy_settings_, {}), standby_state_->replay_lsn,
                          original_slots_, get_reserved_timeline(configuration_));
    std::ranges::move(copies.problems, std::back_inserter(findings_.problems));
    if (!copies.record.empty()) {
      // Before PostgreSQL 17, ALTER SYSTEM accepts only a name that the session knows.
      return session_->run_statements(
          {fmt::format("SELECT set_config('{}', '', true)", kSlotCopiesSetting),
           make_set_statement(kSlotCopiesSetting, copies.record)},
          [this] { check_failover_slots(); });
    }
  }
  const auto check_rest = [this] {
    if (!restart_problem_.empty()) {
      findings_.restart.resolves_problems = findings_.problems.empty();
      findings_.problems.push_back(restart_problem_);
    }
    if (!findings_.problems.empty()) return session_->finish(on_done_, findings_);
    has_external_leader(configuration_) ? check_patroni() : wait_for_replay();
  };
  if (names.empty()) return check_rest();
  std::string query =
      fmt::format(kMissingSlotFormat, kConfirmedSlotName, make_missing_slot_query()) +
      " UNION ALL " + make_lost_slot_query(configuration_, names);
  if (has_external_leader(configuration_)) query += " UNION ALL " + make_stale_copy_query();
  session_->run_query(query, [this, check_rest](const PqResult& result) {
    for (const PqResult::Row& row : result.rows) {
      findings_.problems.push_back(*row.at(0));
      findings_.needs_slot_copies |= row.at(1) == "t";
    }
    check_rest();
  });
}

/// Polls, because a statement that waited would hold a snapshot, which can itself block replay.
void ReadinessCheck::wait_for_replay() {
  if (is_inspection_ && has_replayed(*standby_state_, standby_state_->end_lsn)) {
    return session_->finish(on_done_, findings_);
  }
  session_->run_query(std::string(kReplayQuery), [this](const PqResult& result) {
    findings_.replay_lsn = parse_lsn(result.get_text(0, 0)).value_or(Lsn{});
    const uint64_t lag_bytes =
        parse_lsn(result.get_text(0, 1)).value_or(Lsn{}) - findings_.replay_lsn;
    const bool is_blocked_by_reader = result.get_text(0, 2) == "t";
    standby_state_->replay_lsn = findings_.replay_lsn;
    if (!has_replayed(*standby_state_, standby_state_->end_lsn) &&
        (!is_blocked_by_reader || lag_bytes > kMaxBlockedBytes)) {
      if (loop_.get_time() < replay_deadline_) {
        return session_->run_after(kPollInterval, [this] { wait_for_replay(); });
      }
      findings_.problems.push_back(
          fmt::format("its replay is {} and more than {} behind the log that it has received; {}",
                      format_size(lag_bytes), format_duration(kReplayTimeout),
                      is_blocked_by_reader ? "end the queries that conflict with recovery"
                                           : "check its startup process, its disk and its load"));
    }
    session_->finish(on_done_, findings_);
  });
}

/// Records that the running step has failed with `problem`.
void ReadinessCheck::add_problem(std::string problem) {
  const Step& step = steps_.front();
  problem = fmt::format("it cannot {}: {}; {}", step.action, problem, step.fix);
  if (step.host.empty()) return findings_.problems.push_back(std::move(problem));
  findings_.host_problems[step.host] = std::move(problem);
}

void ReadinessCheck::handle_failure(const Error& error) {
  if (steps_.empty()) return std::exchange(on_done_, {})(make_error(error));
  add_problem(error.message);
  std::exchange(on_done_, {})(std::move(findings_));
}

}  // namespace walwitness::postgres
