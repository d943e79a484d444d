#include "postgres_control/commands/attachment.h"

#include "base/check.h"
#include "postgres/naming.h"
#include "postgres_control/commands/preload_lists.h"
#include "postgres_control/node/standby_file.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/node/witness_plans.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/readiness/node_checks.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

/// PostgreSQL's default of 5 s would delay a standby after each refused connection.
constexpr std::string_view kRetryInterval = "200ms";
/// Each read of the stream takes six requests to etcd. A step with an outdated term fails.
constexpr Duration kReadInterval = std::chrono::seconds(1);

constexpr std::string_view kListedSlotQuery = R"(SELECT name
  FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots', true)), '[ ,"]+')
    AS name WHERE name <> '')";

}  // namespace

Status check_replay(ClusterClient& client, const Configuration& configuration,
                    const Member& standby, Lsn lsn) {
  ASSIGN_OR_RETURN(const NodeState state, client.read_state(configuration, standby));
  if (state.end_lsn >= lsn) return {};
  return make_error(ErrorCode::kTimeout, "{} must stream from the primary until {}, and is at {}",
                    standby.name, format_lsn(lsn), format_lsn(state.end_lsn));
}

std::string make_missing_slot_query() {
  return fmt::format(
      "{} AND name <> '{}' AND name NOT IN (SELECT slot_name FROM pg_replication_slots)",
      kListedSlotQuery, kConfirmedSlotName);
}

Status replace_synchronized_slot(ClusterClient& client, const Configuration& configuration,
                                 const Member& node, std::string_view slot,
                                 std::string_view replacement) {
  constexpr std::string_view kQuery = R"(
    SELECT string_agg(DISTINCT CASE WHEN name = {0} THEN nullif({1}, '') ELSE name END, ', ')
    FROM ({2}) AS listed HAVING bool_or(name = {0}))";
  ASSIGN_OR_RETURN(const PqResult names,
                   client.run_query(configuration, node,
                                    fmt::format(kQuery, quote_literal(slot),
                                                quote_literal(replacement), kListedSlotQuery)));
  if (names.rows.empty()) return {};
  client.report_progress(fmt::format("setting synchronized_standby_slots of {} to '{}'", node.name,
                                     names.get_text(0, 0)));
  return client.change_node(configuration, node, [&](const NodeState&) {
    return Statements{make_set_statement("synchronized_standby_slots", names.get_text(0, 0)),
                      std::string(kReloadStatement)};
  });
}

Status Attachment::protect_commits(const std::vector<Member>& standbys, bool require_replica) {
  RETURN_IF_ERROR(retry_step(&Attachment::check_witness_streaming));
  RETURN_IF_ERROR(widen_synchronous_standbys());
  RETURN_IF_ERROR(move_standbys(standbys));
  if (require_replica) {
    RETURN_IF_ERROR(client_.wait_until(options_.timeout, [&] {
      return client_.edit_configuration(stream_, [](Configuration& active) {
        return !std::exchange(active.require_replica, true);
      });
    }));
    next_read_time_ = {};
  }
  RETURN_IF_ERROR(retry_step(&Attachment::require_witness));
  client_.report_progress("a probe commit waited for log host " + active_.witness.name);
  return {};
}

Status Attachment::move_standbys(const std::vector<Member>& standbys) {
  for (const Member& standby : standbys) {
    client_.report_progress("repointing " + standby.name + " to the witness");
  }
  std::vector<Member> remaining_standbys = standbys;
  return retry_step(&Attachment::repoint_standbys, &remaining_standbys);
}

Status Attachment::finish_nodes(const std::vector<Member>& nodes) {
  for (const Member& node : nodes) {
    RETURN_IF_ERROR(retry_step(&Attachment::finish_node, node));
  }
  for (const std::string& slot : former_slots_) RETURN_IF_ERROR(drop_former_slot(slot));
  for (const Member& node : nodes) {
    RETURN_IF_ERROR(retry_step(&Attachment::replace_missing_slots, node));
  }
  return {};
}

Status Attachment::permit_promotions() {
  next_read_time_ = {};
  return retry_step(&Attachment::remove_asynchronous_mark);
}

Status Attachment::wait_for_protection() {
  return retry_step(&Attachment::check_protection);
}

Status Attachment::wait_for_mirrors() {
  return retry_step(&Attachment::check_witness_count);
}

void Attachment::restore_settings() {
  for (const auto& [name, statements] : restorations_) {
    const Status status = client_.change_node(active_, statements.first,
                                              [&](const NodeState&) { return statements.second; });
    if (!status) client_.report_progress("cannot restore " + status.error().message);
  }
}

/// Runs `step` against the stream's current configuration until it succeeds.
template <typename Step, typename... Arguments>
Status Attachment::retry_step(Step step, const Arguments&... arguments) {
  return client_.wait_until(options_.timeout, [&]() -> Status {
    if (client_.get_loop().get_time() >= next_read_time_) {
      ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream(stream_));
      active_ = record.active;
      next_read_time_ = client_.get_loop().get_time() + kReadInterval;
    }
    return (this->*step)(arguments...);
  });
}

void Attachment::remember_settings(const Member& node,
                                   const std::map<std::string, std::string>& settings) {
  Statements statements;
  for (const auto& [name, value] : settings) {
    statements.push_back(make_set_statement(name, value));
  }
  statements.emplace_back(kReloadStatement);
  restorations_.try_emplace(node.name, node, std::move(statements));
}

Status Attachment::check_witness_streaming() {
  const std::string name = get_witness_name(active_.term, active_.witness.added_revision);
  ASSIGN_OR_RETURN(const PqResult result,
                   client_.run_query(active_, active_.primary,
                                     "SELECT FROM pg_stat_replication WHERE state = 'streaming' "
                                     "AND application_name = " +
                                         quote_literal(name)));
  if (!result.rows.empty()) return {};
  const Result<StreamStatus> status = client_.get_stream_status(active_);
  return make_error(ErrorCode::kTimeout,
                    "log host {} has not caught up with {}: {}. It logs in as role {}, for "
                    "replication and for database {}",
                    active_.witness.name, active_.primary.name,
                    status ? status->unprotected_reason : status.error().message,
                    get_setting(active_, kReplicationUserSetting),
                    get_setting(active_, kDatabaseSetting));
}

/// Synchronous standbys are about to leave the primary, so the witness may stand in for them.
Status Attachment::widen_synchronous_standbys() {
  ASSIGN_OR_RETURN(const PqResult result,
                   client_.run_query(active_, active_.primary, "SHOW synchronous_standby_names"));
  const std::string names = result.get_text(0, 0);
  return client_.change_node(active_, active_.primary, [&](const NodeState& state) -> Statements {
    if (state.promised_term != Term{}) return {};
    remember_settings(active_.primary, {{"synchronous_standby_names", names}});
    if (names.empty()) return {};
    return {make_set_statement("synchronous_standby_names", "*"), std::string(kReloadStatement)};
  });
}

Status Attachment::repoint_standbys(std::vector<Member>* standbys) {
  Status first_failure;
  std::erase_if(*standbys, [&](const Member& standby) {
    const Status status = repoint_standby(standby);
    if (first_failure) first_failure = status;
    return status.has_value();
  });
  return first_failure;
}

Status Attachment::repoint_standby(const Member& standby) {
  ASSIGN_OR_RETURN(const SlotStatus slot, client_.get_slot_status(active_, standby.name));
  if (has_external_leader(active_)) former_slots_.insert(get_slot_name(standby.name));
  if (slot.is_connected && slot.slot.state == SlotState::kActive) return {};
  ASSIGN_OR_RETURN(const std::string address, client_.read_witness_address(active_));
  if (has_external_leader(active_)) return publish_witness(standby, address, slot.slot.flush_lsn);
  const WalSource source = make_witness_source(active_, address, standby.name);
  auto plan_change = [&](const NodeState& state) -> Result<Statements> {
    const bool is_first_change = !restorations_.contains(standby.name);
    if (is_first_change && state.primary_slot_name != source.slot_name &&
        state.end_lsn < slot.slot.flush_lsn) {
      return make_error(ErrorCode::kTimeout,
                        "it has replayed up to {}, and must stream from the primary until {}",
                        format_lsn(state.end_lsn), format_lsn(slot.slot.flush_lsn));
    }
    if (is_first_change) former_slots_.insert(state.primary_slot_name);
    remember_settings(standby, {{"primary_conninfo", state.primary_conninfo},
                                {"primary_slot_name", state.primary_slot_name}});
    ASSIGN_OR_RETURN(Statements statements, plan_repoint(active_, standby.name, source, state));
    if (statements.empty()) return statements;
    statements.insert(statements.begin(),
                      make_set_statement("wal_retrieve_retry_interval", kRetryInterval));
    return statements;
  };
  RETURN_IF_ERROR(client_.change_node(active_, standby, plan_change));
  return make_error(ErrorCode::kTimeout,
                    "{} does not stream from {} as user {}; its server log has the cause",
                    standby.name, address, source.user);
}

/// Patroni repoints all standbys at once, so each must have reached the witness's log.
Status Attachment::publish_witness(const Member& standby, const std::string& address,
                                   Lsn start_lsn) {
  const bool is_first_attachment = restorations_.contains(active_.primary.name);
  if (is_first_attachment) {
    for (const Member& node : active_.replicas) {
      RETURN_IF_ERROR(check_replay(client_, active_, node, start_lsn));
    }
  }
  RETURN_IF_ERROR(client_.wait_for_result<void>([&](auto on_done) {
    publish_witness_member(client_.get_registry(), active_, address, std::move(on_done));
  }));
  return make_error(ErrorCode::kTimeout,
                    "{} does not stream from {}; it needs the Patroni tag 'replicatefrom: {}', and "
                    "the log host must map Patroni's replication user to stream {}",
                    standby.name, address, kWitnessMemberName, stream_);
}

Status Attachment::require_witness() {
  RETURN_IF_ERROR(check_witness_streaming());
  RETURN_IF_ERROR(client_.change_node(
      active_, active_.primary, [&](const NodeState& state) -> Result<Statements> {
        RETURN_IF_ERROR(check_claim(active_, active_.term, state));
        if (state.required_term == active_.term || has_superseding_witnesses(active_, state))
          return Statements{};
        return plan_witness_list(active_, state);
      }));
  return probe_commit(client_, active_);
}

/// `walwitness-setup node` preloads the module with walwitness.enforce = detached. With that
/// setting, a former primary counts as one that has committed without its witness.
Result<Statements> Attachment::plan_disabled_module_removal(const Member& node,
                                                            const PreloadList& shared_list) {
  // The setting must stay while sessions load the module.
  ASSIGN_OR_RETURN(const PqResult overrides,
                   client_.run_query(active_, node, R"(SELECT FROM pg_file_settings
        WHERE name = 'walwitness.enforce' AND setting = 'detached'
          AND current_setting('walwitness.version', true) IS NULL)"));
  Statements statements = plan_module_removal(shared_list);
  if (overrides.rows.empty() || statements.empty()) return Statements{};
  // Before PostgreSQL 17, ALTER SYSTEM accepts only a name that the session knows.
  statements.emplace_back("SELECT set_config('walwitness.enforce', '', true)");
  statements.push_back(make_reset_statement("walwitness.enforce"));
  return statements;
}

Result<Statements> Attachment::plan_module_loading(const Member& node) {
  ASSIGN_OR_RETURN(const PreloadList shared_list,
                   read_preload_list(client_, active_, node, kSharedPreloadSetting));
  const std::string loaded_module = find_module(shared_list.loaded);
  const std::string module = loaded_module.empty() ? options_.module : loaded_module;
  if (module.empty()) return plan_disabled_module_removal(node, shared_list);
  Statements statements = plan_module_addition(shared_list, module);
  if (loaded_module.empty()) {
    // With a library that cannot be loaded in either list, the node would admit no client.
    statements.insert(statements.begin(), "LOAD " + quote_literal(module));
    ASSIGN_OR_RETURN(const PreloadList session_list,
                     read_preload_list(client_, active_, node, kSessionPreloadSetting));
    std::ranges::copy(plan_module_addition(session_list, module), std::back_inserter(statements));
    client_.report_progress(fmt::format(
        "{} loads the module in new sessions; reconnect the clients that are connected now. {}",
        node.name,
        shared_list.is_on_command_line
            ? "Add it to shared_preload_libraries on the server's command line, and restart that"
            : "Its other processes load it after a restart"));
  }
  ASSIGN_OR_RETURN(
      const PqResult overrides,
      client_.run_query(active_, node,
                        "SELECT FROM pg_file_settings WHERE name = 'walwitness.enforce'"));
  if (!overrides.rows.empty()) statements.push_back(make_set_statement("walwitness.enforce", "on"));
  return statements;
}

Status Attachment::finish_node(const Member& node) {
  ASSIGN_OR_RETURN(const Statements module_statements, plan_module_loading(node));
  return client_.change_node(active_, node, [&](const NodeState& state) -> Result<Statements> {
    RETURN_IF_ERROR(check_claim(active_, active_.term, state));
    Statements statements = plan_promise(active_.term, state);
    statements.push_back(make_set_statement("wal_retrieve_retry_interval", kRetryInterval));
    // Before PostgreSQL 17, ALTER SYSTEM accepts only a name that the session knows.
    statements.push_back(fmt::format("SELECT set_config('{}', '', true)", kStreamSetting));
    statements.push_back(make_set_statement(kStreamSetting, active_.stream));
    statements.push_back(fmt::format("SELECT set_config('{}', '', true)", kWitnessRoleSetting));
    statements.push_back(
        make_set_statement(kWitnessRoleSetting, get_setting(active_, kReplicationUserSetting)));
    std::ranges::copy(module_statements, std::back_inserter(statements));
    statements.emplace_back(kReloadStatement);
    return statements;
  });
}

/// The slot through which a standby streamed from another node would keep WAL forever.
Status Attachment::drop_former_slot(const std::string& slot) {
  if (slot.empty()) return {};
  const auto drop_slot = [&](const Member& node) -> Result<PqResult> {
    RETURN_IF_ERROR(replace_synchronized_slot(client_, active_, node, slot, kConfirmedSlotName));
    return client_.run_query(active_, node,
                             "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
                             "WHERE NOT active AND slot_type = 'physical' AND slot_name = " +
                                 quote_literal(slot));
  };
  for (const Member& node : list_database_nodes(active_)) {
    const Result<PqResult> result = drop_slot(node);
    // A standby that is down does not hinder the addition of another.
    if (!result && node.name == active_.primary.name) return make_error(result.error());
    if (!result || result->rows.empty()) continue;
    client_.report_progress(fmt::format("dropped the unused slot {} of {}", slot, node.name));
  }
  return {};
}

/// A standby can list the slot through which the primary would stream from it. A slot that the
/// primary has belongs to a client outside the stream, and stays in the list.
Status Attachment::replace_missing_slots(const Member& node) {
  ASSIGN_OR_RETURN(const PqResult names,
                   client_.run_query(active_, node, make_missing_slot_query()));
  for (const PqResult::Row& row : names.rows) {
    const std::string& slot = *row.at(0);
    ASSIGN_OR_RETURN(const PqResult primary_slots,
                     client_.run_query(active_, active_.primary,
                                       "SELECT FROM pg_replication_slots WHERE slot_name = " +
                                           quote_literal(slot)));
    if (!primary_slots.rows.empty()) continue;
    const Status status =
        replace_synchronized_slot(client_, active_, node, slot, kConfirmedSlotName);
    if (!status && node.name != active_.primary.name) {
      // Some releases list only existing slots. The standby's readiness check keeps reporting it.
      client_.report_progress(fmt::format("cannot replace {} in synchronized_standby_slots: {}",
                                          slot, status.error().message));
      return {};
    }
    RETURN_IF_ERROR(status);
    // A reload is asynchronous, so the step repeats until the node shows the result.
    return make_error(ErrorCode::kTimeout, "{} still has {} in synchronized_standby_slots",
                      node.name, slot);
  }
  return {};
}

Status Attachment::remove_asynchronous_mark() {
  ASSIGN_OR_RETURN(const StreamStatus status, client_.get_stream_status(active_));
  if (!has_confirmed_synchronous(active_, status)) {
    return make_error(ErrorCode::kUnavailable, "stream {} is attached, but {}; {}", stream_,
                      describe_asynchronous_primary(active_), status.unprotected_reason);
  }
  return client_.edit_configuration(stream_, [&](Configuration& active) -> Result<bool> {
    if (!is_marked_asynchronous(active)) return false;
    if (is_newer(active, active_)) {
      return make_error(ErrorCode::kConflict, "stream {} has changed to term={} revision={}",
                        stream_, active.term, active.revision);
    }
    return kAsynchronyField.clear_value(active);
  });
}

Status Attachment::check_witness_count() {
  const size_t count = list_counted_witnesses(active_).size();
  if (count >= active_.witness_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "stream {} is attached, but has {} of witness_count={} witnesses; 'walwitness "
                    "status' shows the cause",
                    stream_, count, active_.witness_count);
}

Status Attachment::check_protection() {
  ASSIGN_OR_RETURN(const StreamStatus status, client_.get_stream_status(active_));
  if (status.unprotected_reason.empty()) return {};
  // No retry helps, since the fix is a restart.
  if (status.primary_restart.resolves_problems) return {};
  return make_error(ErrorCode::kUnavailable, "stream {} is attached but not protected: {}", stream_,
                    status.unprotected_reason);
}

}  // namespace walwitness::postgres
