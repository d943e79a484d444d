#include "postgres_control/node/node_plans.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "controller/database/database_driver.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_reservation.h"

namespace walwitness::postgres {
namespace {

/// An immediate shutdown kills a running archive_command, which can leave a truncated file in the
/// archive. After SIGTERM, the archiver finishes that command and starts no other.
constexpr std::string_view kStopArchiverStatement = R"(DO $$ BEGIN
  COPY (SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver')
    TO PROGRAM 'xargs -r kill; :';
  FOR attempt IN 1..100 LOOP
    PERFORM pg_stat_clear_snapshot();
    EXIT WHEN NOT EXISTS (SELECT FROM pg_stat_activity
      WHERE backend_type = 'archiver' AND wait_event IS DISTINCT FROM 'ArchiverMain');
    PERFORM pg_sleep(0.01);
  END LOOP;
END $$)";

/// Joins statements into one query, to save round trips.
Statements join_statements(const Statements& statements) {
  if (statements.empty()) return {};
  return {fmt::format("{}", fmt::join(statements, "; "))};
}

bool has_same_server(const std::string& left_conninfo, const std::string& right_conninfo) {
  ConnectionParameters left = parse_conninfo(left_conninfo);
  ConnectionParameters right = parse_conninfo(right_conninfo);
  return left["host"] == right["host"] && left["port"] == right["port"];
}

/// Returns the valid slot that keeps the most WAL, or an empty string.
std::string find_oldest_slot(const NodeState& state) {
  std::string oldest_name;
  for (const auto& [name, lsn] : state.slots) {
    if (lsn != Lsn{} && (oldest_name.empty() || lsn < state.slots.at(oldest_name))) {
      oldest_name = name;
    }
  }
  return oldest_name;
}

/// The position of a primary slot proves that a witness has the log below it. So a new one copies
/// `source` only if that is not above such a position, and otherwise gets its first position from
/// its witness. Before the attachment, no commit rests on a slot.
std::string plan_slot_creation(const std::string& slot, const std::string& source,
                               const NodeState& state) {
  const std::string newest = find_newest_slot(state);
  const bool is_proven = !newest.empty() && state.slots.at(source) <= state.slots.at(newest);
  return is_proven || state.promised_term == Term{} ? make_create_slot_statement(slot, source)
                                                    : make_create_unreserved_slot_statement(slot);
}

/// Leaves `slots` as the node's only primary slots.
Statements replace_primary_slots(const std::vector<std::string>& slots, const NodeState& state) {
  Statements statements;
  for (const std::string& name : list_primary_slots(state)) {
    if (std::ranges::count(slots, name) == 0) statements.push_back(make_drop_slot_statement(name));
  }
  // A slot without a position can be waiting for the first report of a connected witness. It is
  // replaced only to take over the position of a slot that is dropped.
  const std::string newest = find_newest_slot(state);
  const bool drops_position = !newest.empty() && std::ranges::count(slots, newest) == 0;
  for (const std::string& slot : slots) {
    const auto existing = state.slots.find(slot);
    const bool is_valid = existing != state.slots.end() && !state.invalidated_slots.contains(slot);
    if (is_valid && (existing->second != Lsn{} || !drops_position)) continue;
    const auto retention = state.slots.find(std::string(kRetentionSlotName));
    if (state.free_slot_count == 0 && existing == state.slots.end() &&
        retention != state.slots.end() && retention->second != Lsn{}) {
      // Clients have taken every other slot. The retention slot keeps the WAL meanwhile.
      statements.push_back(plan_slot_creation(slot, retention->first, state));
      continue;
    }
    // An added witness resumes where its copy of the owner's log ended, some time ago.
    const bool is_added = decode_witness_name(slot).revision > 0;
    statements.insert(statements.begin(),
                      plan_slot_creation(slot, is_added ? find_oldest_slot(state) : newest, state));
    if (existing != state.slots.end()) {
      statements.insert(statements.begin(), make_drop_slot_statement(slot));
    }
  }
  return statements;
}

}  // namespace

WalSource make_witness_source(const Configuration& configuration, const std::string& client_address,
                              const std::string& replica) {
  const bool has_slot = find_member(configuration.replicas, replica) != nullptr;
  return {client_address, get_standby_user(configuration), has_slot ? get_slot_name(replica) : ""};
}

WalSource make_database_source(const Configuration& configuration, const Member& node) {
  return {node.address, get_setting(configuration, kReplicationUserSetting), ""};
}

Status check_system_id(const Configuration& configuration, const NodeState& state) {
  if (state.metadata.system_id == configuration.system_id) return {};
  return make_error(ErrorCode::kWrongSystemId, "the node has system_identifier={}, expected {}",
                    state.metadata.system_id, configuration.system_id);
}

Status check_claim(const Configuration& configuration, Term term, const NodeState& state) {
  RETURN_IF_ERROR(check_system_id(configuration, state));
  Term known_term = state.promised_term;
  // A primary that is still being attached records its term only in its slot.
  for (const auto& [name, lsn] : state.slots) {
    known_term = std::max(known_term, Term{decode_witness_name(name).term});
  }
  if (known_term <= term) return {};
  return make_error(ErrorCode::kStaleTerm, "term={} is over: the node has promised term={}", term,
                    known_term);
}

Statements plan_promise(Term term, const NodeState& state) {
  if (state.required_term == term) return {};
  return {make_set_statement("synchronous_standby_names", get_witness_name(term)),
          std::string(kReloadStatement)};
}

Statements plan_handover(const NodeState& state, bool is_primary) {
  // A backup that is recovered without the stream's settings promotes itself. Without a slot, it
  // would pass for a detached node afterwards, and no witness could connect.
  const bool is_recovered_copy = is_primary && state.promised_term == Term{};
  if (state.is_in_recovery && list_primary_slots(state).empty() && !is_recovered_copy) return {};
  return join_statements(replace_primary_slots({std::string(kHandoverSlotName)}, state));
}

Statements plan_primary_slots(const WitnessList& witnesses, const NodeState& state) {
  Statements statements = replace_primary_slots(witnesses.names, state);
  // Once the term's slot exists, the witness may be creating the retention slot.
  if (list_term_slots(state, witnesses.term).empty() &&
      !state.slots.contains(std::string(kRetentionSlotName)) && state.free_slot_count > 1) {
    statements.insert(statements.begin(), make_create_slot_statement(kRetentionSlotName));
  }
  return join_statements(statements);
}

Statements plan_sender_eviction(const NodeState& state) {
  const uint64_t reserved_count =
      kWitnessSenderCount * std::max<uint64_t>(state.required_list.names.size(), 1);
  if (!state.is_attached() || state.available_sender_count >= reserved_count) return {};
  return {fmt::format(R"(SELECT pg_terminate_backend(pid) FROM (
      SELECT pid FROM pg_stat_replication WHERE NOT starts_with(application_name, {})
      ORDER BY backend_start DESC LIMIT {}) AS newest)",
                      quote_literal(kNamePrefix), reserved_count - state.available_sender_count)};
}

Statements plan_slot_removal(const NodeState& state) {
  Statements statements;
  for (const auto& [name, lsn] : state.slots) statements.push_back(make_drop_slot_statement(name));
  return join_statements(statements);
}

Result<std::map<std::string, std::string>> make_standby_settings(
    const Configuration& configuration, const std::string& name, const WalSource& source,
    const std::string& current_conninfo) {
  ASSIGN_OR_RETURN(const ConnectionParameters login,
                   make_login(configuration, source.address, source.user));
  ConnectionParameters parameters = replace_login(parse_conninfo(current_conninfo), login);
  parameters["application_name"] = name;
  // Patroni's password file matches only the server that Patroni chose.
  if (has_external_leader(configuration)) parameters.erase("passfile");
  if (!source.password_file.empty()) parameters["passfile"] = source.password_file;
  return std::map<std::string, std::string>{{"primary_conninfo", format_conninfo(parameters)},
                                            {"primary_slot_name", source.slot_name}};
}

Result<Statements> plan_repoint(const Configuration& configuration, const std::string& name,
                                const WalSource& source, const NodeState& state) {
  ASSIGN_OR_RETURN(const auto settings,
                   make_standby_settings(configuration, name, source, state.primary_conninfo));
  Statements statements;
  const bool lacks_password =
      !source.password_file.empty() && !parse_conninfo(state.primary_conninfo).contains("passfile");
  if (has_external_leader(configuration) && !lacks_password &&
      has_same_server(settings.at("primary_conninfo"), state.primary_conninfo)) {
    return statements;
  }
  // A node that ignores reloads can have the settings of a handover only in its file.
  const bool ends_handover = state.has_unverified_log && name != kHandoverApplicationName;
  for (const auto& [setting, current_value] :
       {std::pair{"primary_conninfo", state.primary_conninfo},
        std::pair{"primary_slot_name", state.primary_slot_name}}) {
    if (settings.at(setting) == current_value && !ends_handover) continue;
    statements.push_back(make_set_statement(setting, settings.at(setting)));
  }
  if (!statements.empty()) statements.emplace_back(kReloadStatement);
  return statements;
}

Statements plan_standby_reset(const NodeState& state) {
  if (state.primary_slot_name.empty()) return {};
  Statements statements;
  if (state.primary_slot_name == kDivergedSlotName) {
    statements.push_back(make_reset_statement("default_transaction_read_only"));
  }
  statements.push_back(make_set_statement("primary_slot_name", ""));
  statements.emplace_back(kReloadStatement);
  return statements;
}

Statements plan_old_disk_marker() {
  return {make_set_statement("primary_slot_name", kOldDiskSlotName), std::string(kReloadStatement)};
}

// Before PostgreSQL 17, ALTER SYSTEM accepts only a name that the session knows.
Statements plan_log_marker(bool has_unverified_log) {
  return {fmt::format("SELECT set_config('{}', 'on', true)", kUnverifiedLogSetting),
          make_set_statement(kUnverifiedLogSetting, has_unverified_log ? "on" : "off"),
          std::string(kReloadStatement)};
}

Statements plan_handover_end(const NodeState& state) {
  if (!is_in_handover(state) || !state.primary_slot_name.empty()) return {};
  return {make_set_statement("primary_slot_name", kUnverifiedSlotName),
          std::string(kReloadStatement)};
}

// PostgreSQL does not tell which query holds a buffer pin or an old snapshot, so every open
// transaction is ended. A client that retried would block the next record, so the marker makes the
// module refuse reads until the node is promoted or a controller has verified it.
Statements plan_replay_unblock(const NodeState& state) {
  if (!state.is_in_recovery || !state.is_replay_blocked) return {};
  Statements statements;
  if (!state.is_replay_delayed && !state.has_unverified_log) {
    statements = plan_log_marker(/*has_unverified_log=*/true);
  }
  statements.push_back(fmt::format(R"(SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()
      AND pg_is_wal_replay_paused() AND NOT EXISTS ({});
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE pg_is_in_recovery() AND backend_type IN ('client backend', 'walsender')
      AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'virtualxid' AND granted)
      AND (usename, application_name) <> (session_user, current_setting('application_name')))",
                                   get_insufficient_setting_query()));
  return statements;
}

// The settings apply if something restarts the node. The first makes clients that ask for
// target_session_attrs=read-write skip it. The program runs in the data directory.
Statements plan_shutdown(const Configuration& configuration, const NodeState& state) {
  const std::string signal_statement = fmt::format(
      R"sql(COPY (SELECT WHERE false) TO PROGRAM 'kill -{} "$(head -n 1 postmaster.pid)"')sql",
      state.is_in_recovery ? "INT" : "QUIT");
  // Patroni starts it only as a standby, and need not rewind it, which would remove the settings.
  if (has_external_leader(configuration)) return {signal_statement};
  Statements statements{make_set_statement("default_transaction_read_only", "on"),
                        make_set_statement("primary_slot_name", kDivergedSlotName)};
  if (state.has_archive && !state.is_in_recovery) statements.emplace_back(kStopArchiverStatement);
  statements.push_back(signal_statement);
  return statements;
}

Result<bool> has_complete_log(const Synchronize& request, const NodeState& state) {
  bool has_timeline = true;
  if (!request.adapter_metadata.empty()) {
    ASSIGN_OR_RETURN(const ClusterMetadata stream, decode_metadata(request.adapter_metadata));
    const Lsn divergence_lsn = find_timeline_divergence(state.metadata, stream);
    // The node can be on a later timeline, if no witness has connected since its promotion.
    const std::optional<TimelineRange> range = find_timeline(state.metadata, stream.timeline);
    has_timeline = range && divergence_lsn >= std::max(range->end_lsn, request.end_lsn);
    if (!has_timeline && (!state.is_in_recovery || state.end_lsn > divergence_lsn)) {
      return make_error(ErrorCode::kHistoryDiverged,
                        "its timeline {} leaves the history of the stream's timeline {} at {}",
                        state.metadata.timeline, stream.timeline, format_lsn(divergence_lsn));
    }
    // A witness stores a new timeline before its first log, and serves none that is empty. The next
    // promotion cannot reuse an ID that was reserved.
    has_timeline |= find_timeline(stream, stream.timeline)->begin_lsn >= request.end_lsn &&
                    divergence_lsn >= request.end_lsn &&
                    get_reserved_timeline(request.base) >= stream.timeline;
  }
  if (has_timeline && has_replayed(state, request.end_lsn)) return true;
  if (state.is_in_recovery && !state.has_apply_delay) return false;
  return make_error(
      ErrorCode::kLogGap, "it has applied the log up to {}, below {}, and {}",
      format_lsn(state.replay_lsn), format_lsn(request.end_lsn),
      state.is_in_recovery ? "it has recovery_min_apply_delay" : "it is not a standby");
}

}  // namespace walwitness::postgres
