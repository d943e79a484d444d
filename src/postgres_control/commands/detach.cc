#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "io/socket_address.h"
#include "postgres/naming.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/archive/archive_check.h"
#include "postgres_control/commands/attachment.h"
#include "postgres_control/commands/commands.h"
#include "postgres_control/commands/preload_lists.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/patroni/patroni_slots.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

/// Patroni repoints a standby within its loop_wait, which is 10 s by default.
constexpr Duration kStreamingTimeout = std::chrono::seconds(30);

/// Releasing a deposed primary would report its waiting commits as successful.
Status check_not_deposed(const Configuration& configuration, const Member& node,
                         const NodeState& state) {
  if (node.name == configuration.primary.name || state.is_in_recovery ||
      state.promised_term == Term{}) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "it runs as a second primary; stop it");
}

Status disable_module(ClusterClient& client, const Configuration& configuration,
                      const Member& node) {
  ASSIGN_OR_RETURN(const PqResult module,
                   client.run_query(configuration, node,
                                    "SELECT FROM pg_settings WHERE name = 'walwitness.enforce' AND "
                                    "setting = 'on'"));
  return client.change_node(configuration, node, [&](const NodeState& state) -> Result<Statements> {
    RETURN_IF_ERROR(check_not_deposed(configuration, node, state));
    if (module.rows.empty()) return Statements{};
    return Statements{make_set_statement("walwitness.enforce", "detached"),
                      std::string(kReloadStatement)};
  });
}

/// Lets commits on `node` return without a witness.
Status release_commits(ClusterClient& client, const Configuration& configuration,
                       const Member& node) {
  RETURN_IF_ERROR(disable_module(client, configuration, node));
  return client.change_node(configuration, node, [&](const NodeState& state) -> Result<Statements> {
    RETURN_IF_ERROR(check_not_deposed(configuration, node, state));
    // A base backup would inherit that marker, and ask for a slot of its name.
    Statements statements =
        state.primary_slot_name == kOldDiskSlotName ? plan_standby_reset(state) : Statements{};
    if (state.promised_term == Term{}) return statements;
    statements.push_back(make_set_statement("synchronous_standby_names", ""));
    statements.emplace_back(kReloadStatement);
    return statements;
  });
}

/// The server would otherwise not start once the module is uninstalled.
Status remove_shared_module(ClusterClient& client, const Configuration& configuration,
                            const Member& node) {
  ASSIGN_OR_RETURN(const PreloadList list,
                   read_preload_list(client, configuration, node, kSharedPreloadSetting));
  return client.change_node(configuration, node, [&](const NodeState& state) -> Result<Statements> {
    RETURN_IF_ERROR(check_not_deposed(configuration, node, state));
    Statements statements = plan_module_removal(list);
    if (!statements.empty()) statements.emplace_back(kReloadStatement);
    return statements;
  });
}

/// An attach repoints a standby before it gives it a term.
bool follows_log_host(const ClusterState& cluster, const NodeState& state) {
  ConnectionParameters source = parse_conninfo(state.primary_conninfo);
  return std::ranges::any_of(cluster.get_hosts(), [&](const auto& entry) {
    if (!entry.second.node) return false;
    const Result<HostAndPort> address = parse_address(entry.second.node->client_address);
    return address && address->host == source["host"] &&
           std::to_string(address->port) == source["port"];
  });
}

Status detach_standby(ClusterClient& client, const ClusterState& cluster,
                      const Configuration& configuration, const Member& standby) {
  bool was_attached = false;
  WalSource source = make_database_source(configuration, configuration.primary);
  // Without primary_slot_name, the copies of failover slots would stop advancing and retain WAL.
  ASSIGN_OR_RETURN(
      const PqResult synchronization,
      client.run_query(configuration, standby,
                       "SELECT WHERE current_setting('sync_replication_slots', true) = 'on'"));
  if (!synchronization.rows.empty() && !has_external_leader(configuration)) {
    source.slot_name = get_slot_name(standby.name);
  }
  RETURN_IF_ERROR(
      client.change_node(configuration, standby, [&](const NodeState& state) -> Result<Statements> {
        Statements statements = plan_slot_removal(state);
        was_attached = state.is_in_recovery &&
                       (state.promised_term != Term{} || follows_log_host(cluster, state));
        if (!state.is_in_recovery || has_external_leader(configuration)) return statements;
        ASSIGN_OR_RETURN(const Statements repoint,
                         plan_repoint(configuration, standby.name, source, state));
        // An earlier run can have repointed it.
        was_attached |= repoint.empty();
        if (!was_attached) return statements;
        statements.insert(statements.end(), repoint.begin(), repoint.end());
        return statements;
      }));
  RETURN_IF_ERROR(release_commits(client, configuration, standby));
  if (!was_attached) return {};
  if (!source.slot_name.empty()) {
    RETURN_IF_ERROR(client.run_query(
        configuration, configuration.primary,
        fmt::format("{} WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {})",
                    make_create_unreserved_slot_statement(source.slot_name),
                    quote_literal(source.slot_name))));
  }
  return client.wait_until(kStreamingTimeout, [&]() -> Status {
    ASSIGN_OR_RETURN(
        const PqResult result,
        client.run_query(configuration, configuration.primary,
                         "SELECT FROM pg_stat_replication WHERE state = 'streaming' AND "
                         "application_name = " +
                             quote_literal(standby.name)));
    if (!result.rows.empty()) return {};
    return make_error(ErrorCode::kTimeout,
                      "{} does not stream from {} as user {}; its server log has the cause",
                      standby.name, source.address, source.user);
  });
}

Status drop_slot_copies(ClusterClient& client, const Configuration& configuration,
                        const Member& standby) {
  ASSIGN_OR_RETURN(const PqResult copies,
                   client.run_query(configuration, standby, std::string(kDropCopiesQuery)));
  for (const PqResult::Row& row : copies.rows) {
    client.report_progress(
        fmt::format("dropped {}'s copy of the failover slot {}", standby.name, *row.at(0)));
  }
  return {};
}

Status detach_nodes(ClusterClient& client, const ClusterState& cluster,
                    const Configuration& configuration, bool force) {
  std::vector<std::string> failures;
  const auto record_failure = [&](const Status& status) {
    if (!status) failures.push_back(status.error().message);
  };
  const Status released = release_commits(client, configuration, configuration.primary);
  record_failure(released);
  if (has_external_leader(configuration)) {
    record_failure(client.write_registry({get_witness_member_key(configuration), std::nullopt}));
  }
  for (const Member& standby : configuration.replicas) {
    record_failure(detach_standby(client, cluster, configuration, standby));
    // If the primary does not answer, a copy can be all that remains of a slot.
    if (released && has_external_leader(configuration)) {
      record_failure(drop_slot_copies(client, configuration, standby));
    }
  }
  for (const Member& node : list_database_nodes(configuration)) {
    record_failure(replace_synchronized_slot(client, configuration, node, kConfirmedSlotName, ""));
    record_failure(remove_shared_module(client, configuration, node));
    record_failure(client.change_node(configuration, node, [](const NodeState& state) {
      return state.has_archive ? Statements{make_remove_barriers_statement()} : Statements{};
    }));
  }
  // Last, because the slots keep the WAL that the standbys have not received.
  if (released && !failures.empty() && !force) {
    failures.emplace_back("until then the primary keeps all WAL, unless you pass --force");
  } else if (released) {
    record_failure(client.change_node(configuration, configuration.primary, plan_slot_removal));
  }
  if (failures.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "stream {} is deleted, but not every node is detached; fix this and run the "
                    "command again: {}",
                    configuration.stream, fmt::join(failures, "; "));
}

/// Returns each node's address, and its start time, which also identifies it at another address.
std::set<std::string> list_server_identities(ClusterClient& client,
                                             const Configuration& configuration) {
  std::set<std::string> identities;
  for (const Member& node : list_database_nodes(configuration)) {
    identities.insert(node.address);
    const Result<NodeState> state = client.read_state(configuration, node);
    if (state) identities.insert(std::to_string(state->incarnation.value));
  }
  return identities;
}

/// The nodes of a deleted stream can belong to a newer one by now. A restored backup has the same
/// system_id, but other nodes.
bool has_successor(ClusterClient& client, const ClusterState& cluster,
                   const Configuration& deleted) {
  return std::ranges::any_of(cluster.get_streams(), [&](const auto& entry) {
    const StreamRecord& record = entry.second.record;
    if (record.is_deleted || record.active.system_id != deleted.system_id) return false;
    const std::set<std::string> identities = list_server_identities(client, deleted);
    return std::ranges::any_of(list_server_identities(client, record.active),
                               [&](const auto& identity) { return identities.contains(identity); });
  });
}

/// The witness's log is about to be discarded, so the primary must hold all of it.
Status check_primary(ClusterClient& client, const StreamRecord& record) {
  const Configuration& active = record.active;
  const Result<NodeState> state = client.read_state(active, active.primary);
  std::string cause;
  if (!state) {
    cause = state.error().message;
  } else if (record.pending || state->is_in_recovery ||
             state->incarnation != active.primary.incarnation) {
    cause = "the stream is being reconfigured, or its primary has just restarted";
  } else {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the witness may hold the only copy of some commits ({}); wait for the "
                    "failover, or pass --force",
                    cause);
}

/// No standby may be promoted once the primary has changed, even if the command is interrupted.
Status mark_detaching(ClusterClient& client, const Configuration& checked) {
  return client.edit_configuration(checked.stream, [&](Configuration& active) -> Result<bool> {
    if (active.term != checked.term) {
      return make_error(ErrorCode::kConflict,
                        "stream {} has changed to term={}; run the command again", active.stream,
                        active.term);
    }
    return kAsynchronyField.set_value(active, Asynchrony::kDetaching);
  });
}

}  // namespace

Status delete_stream(ClusterClient& client, const std::string& stream, bool force) {
  ASSIGN_OR_RETURN(ClusterState cluster, client.read_cluster());
  const auto entry = cluster.get_streams().find(stream);
  const StreamRecord record =
      entry == cluster.get_streams().end() ? StreamRecord{} : entry->second.record;
  const bool is_postgres = record.active.database == DatabaseKind::kPostgres;
  if (is_postgres && record.is_deleted && !has_successor(client, cluster, record.active)) {
    return detach_nodes(client, cluster, record.active, force);
  }
  if (is_postgres && !record.is_deleted && !force) {
    RETURN_IF_ERROR(check_primary(client, record));
    RETURN_IF_ERROR(wait_for_inherited_files(client, record.active));
    RETURN_IF_ERROR(mark_detaching(client, record.active));
    // The module would close the connections of the commits that wait when the witness leaves.
    RETURN_IF_ERROR(disable_module(client, record.active, record.active.primary));
  }
  RETURN_IF_ERROR(client.wait_for_result<void>(
      [&](auto on_done) { client.get_operator().delete_stream(stream, std::move(on_done)); }));
  if (!is_postgres) return {};
  // A failover can have preceded the deletion.
  ASSIGN_OR_RETURN(cluster, client.read_cluster());
  const auto deleted = cluster.get_streams().find(stream);
  if (deleted == cluster.get_streams().end() || !deleted->second.record.is_deleted) return {};
  return detach_nodes(client, cluster, deleted->second.record.active, force);
}

}  // namespace walwitness::postgres
