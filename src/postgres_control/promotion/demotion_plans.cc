#include "postgres_control/promotion/demotion_plans.h"

#include <algorithm>

#include "base/check.h"
#include "controller/database/database_driver.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres_control/node/statements.h"
#include "protocol/colocation.h"
#include "protocol/failover_policy.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

// One row: the PIDs of the successor's WAL sender, the checkpointer and the archiver, and those to
// terminate. A WAL sender delays the shutdown until its client has confirmed all log, and a logical
// one is sent no unconfirmed log. The postmaster can end this session before one that waits for the
// node's lock. After SIGTERM, the archiver finishes its command, and does not delay the shutdown
// with its backlog.
constexpr std::string_view kShutdownQuery = R"(SELECT
  coalesce(min(pid) FILTER (WHERE application_name = {0}), 0),
  coalesce(min(pid) FILTER (WHERE backend_type = 'checkpointer' AND {1}), 0),
  coalesce(min(pid) FILTER (WHERE backend_type = 'archiver'), 0),
  coalesce(string_agg(pid::text, ' ') FILTER (WHERE (backend_type = 'archiver' AND {1})
    OR (backend_type = 'walsender' AND application_name <> {0})
    OR (application_name = current_setting('application_name') AND pid <> pg_backend_pid())), '')
  FROM pg_stat_activity)";

// The postmaster also signals the process group of this shell. The session keeps the node's lock
// until then, for up to 2 s: a controller that got it would mark the node as a deposed primary.
//
// The subshell ends a shutdown checkpoint that runs for over 3 s with an immediate shutdown. No log
// is written while that checkpoint flushes buffers, so the timelines still fork at the end of the
// node's log if pg_waldump finds no record beyond the sender's position. A checkpointer that is
// stopped would not take the signal, and a running archive_command gets 10 s.
constexpr std::string_view kShutdownProgram = R"sh(trap '' INT TERM
read -r sender checkpointer archiver pids; server=$(head -n 1 postmaster.pid); wal=$PWD/pg_wal
(cd /; for tick in $(seq 1200); do
  sleep 0.1; [ -d /proc/$sender ] && [ -d /proc/$checkpointer ] || break
  [ $((tick % 5)) = 0 ] || continue
  previous=$lsn; lsn=$(grep -aoE 'streaming [0-9A-F]+/[0-9A-F]+' /proc/$sender/cmdline)
  [ $tick -ge 30 ] && [ "$lsn" ] && [ "$lsn" = "$previous" ] || continue
  grep -q '^State:.[RSD]' /proc/$checkpointer/status || continue
  [ $tick -ge 100 ] || [ -z "$(cat /proc/$archiver/task/$archiver/children)" ] || continue
  "$(dirname "$(readlink /proc/$server/exe)")/pg_waldump" -p "$wal" -t {} -s ${{lsn#* }} -n 1
  [ $? = 1 ] && kill -QUIT $server && break
done) >/dev/null 2>&1 &
trap 'is_ended=1' TERM; kill -INT $server; [ -z "$pids" ] || kill $pids
for _ in $(seq 200); do [ "$is_ended" ] && break; sleep 0.01; done; :)sh";

/// Returns true unless the primary is being replaced because of a fault, after which it may be
/// unable to send its log.
bool is_primary_healthy(const SealedLog& log) {
  const DatabaseStatus* primary = log.snapshot.find_database(log.base.primary.name);
  const StreamStatus* witness = log.snapshot.find_witness(log.base.witness.name);
  const bool is_suspected = witness && witness->role == WitnessRole::kServing &&
                            (!witness->is_primary_connected || witness->is_primary_stalled);
  return primary && primary->incarnation == log.base.primary.incarnation &&
         primary->unusable_reason.empty() && primary->disk_problem.empty() && !is_suspected;
}

/// Returns true if a replica of both configurations would take over from next.primary.
bool has_other_candidate(const Configuration& next, const SealedLog& log) {
  const StreamStatus* witness = log.snapshot.find_witness(log.base.witness.name);
  return std::ranges::any_of(log.base.replicas, [&](const Member& replica) {
    const DatabaseStatus* status = log.snapshot.find_database(replica.name);
    const auto is_inactive = [&](const SlotStatus& entry) {
      return entry.slot.replica == replica.name && entry.slot.state != SlotState::kActive;
    };
    return replica.name != next.primary.name && status && get_usable_end(log.base, *status) &&
           get_priority(next, replica.name) > 0 && !are_colocated(replica, next.primary) &&
           !(witness && std::ranges::any_of(witness->slots, is_inactive));
  });
}

}  // namespace

void choose_demotion(Configuration& next, const SealedLog& log) {
  const Member& primary = log.base.primary;
  // A term that keeps its primary can precede that node's promotion.
  if (next.primary.name == primary.name) return;
  kDemotedPrimaryField.clear_value(next);
  if (has_external_leader(next) || !log.outcome.data_loss.empty() || !is_primary_healthy(log) ||
      has_other_candidate(next, log)) {
    return;
  }
  kDemotedPrimaryField.set_value(next, DemotedPrimary{primary.name, primary.incarnation});
}

const Member* find_demoted_node(const Configuration& configuration) {
  const std::optional<DemotedPrimary> demoted = kDemotedPrimaryField.get_value(configuration);
  return demoted ? find_member(configuration.replicas, demoted->name) : nullptr;
}

bool is_awaiting_demotion(const Configuration& configuration, const std::string& node,
                          const NodeState& state) {
  return !state.is_in_recovery && state.metadata.system_id == configuration.system_id &&
         kDemotedPrimaryField.get_value(configuration) == DemotedPrimary{node, state.incarnation};
}

Result<Statements> plan_demotion(const Configuration& configuration, const std::string& node,
                                 const WalSource& source, NodeState state, bool must_archive) {
  // Slot synchronization needs a database, and the node may have had no primary_conninfo.
  ConnectionParameters parameters = parse_conninfo(state.primary_conninfo);
  parameters.try_emplace("dbname", get_setting(configuration, kDatabaseSetting));
  state.primary_conninfo = format_conninfo(parameters);
  ASSIGN_OR_RETURN(Statements statements, plan_repoint(configuration, node, source, state));
  const auto append = [&](const Statements& more) {
    statements.insert(statements.end(), more.begin(), more.end());
  };
  append(plan_promise(configuration.term, state));
  // If the shutdown is not clean, the node can have log that its successor lacks.
  append(plan_log_marker(/*has_unverified_log=*/true));
  statements.emplace_back("COPY (SELECT WHERE false) TO PROGRAM 'touch standby.signal && sync .'");
  // The shutdown checkpoint must remove no WAL that the successor or a rewind still needs.
  const std::string newest_slot = find_newest_slot(state);
  if (!state.slots.contains(std::string(kRetentionSlotName)) && state.free_slot_count > 0) {
    statements.push_back(make_create_slot_statement(kRetentionSlotName, newest_slot));
  }
  for (const std::string& slot : list_primary_slots(state)) {
    statements.push_back(make_drop_slot_statement(slot));
  }
  statements.push_back(fmt::format(
      "COPY ({}) TO PROGRAM {}",
      fmt::format(kShutdownQuery, quote_literal(kHandoverApplicationName), !must_archive),
      quote_literal(fmt::format(kShutdownProgram, state.metadata.timeline))));
  return statements;
}

// Such a slot retains WAL forever, and keeps slot synchronization from creating one of its name.
// Only PostgreSQL 17 and later have the column `synced`.
Statements plan_client_slot_removal(const NodeState& state) {
  if (!state.has_unverified_log || !state.slots.contains(std::string(kRetentionSlotName)))
    return {};
  return {
      fmt::format(R"(SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots AS slot
      WHERE NOT starts_with(slot_name, {}) AND NOT active
        AND to_jsonb(slot)->>'synced' IS DISTINCT FROM 'true')",
                  quote_literal(kNamePrefix))};
}

}  // namespace walwitness::postgres
