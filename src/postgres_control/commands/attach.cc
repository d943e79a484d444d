#include <algorithm>

#include "base/check.h"
#include "io/socket_address.h"
#include "operator/command.h"
#include "postgres/naming.h"
#include "postgres_control/commands/attachment.h"
#include "postgres_control/node/conninfo.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/readiness/failover_checks.h"
#include "postgres_control/readiness/node_checks.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

constexpr Setting kSettings[] = {kAdminUserSetting,        kDatabaseSetting,
                                 kPrimaryRetentionSetting, kReplicationUserSetting,
                                 kSslModeSetting,          kStandbyUserSetting};

Status check_name_is_free(const ClusterState& cluster, const std::string& stream,
                          const std::string& name) {
  const NodeRecord* record = cluster.find_node(name);
  if (!record || (record->kind == NodeKind::kDatabase &&
                  (record->stream == stream || !cluster.find_stream(record->stream)))) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists, "node name {} belongs to {}", name,
                    record->stream.empty() ? "a log host" : "stream " + record->stream);
}

Status register_node(ClusterClient& client, const std::string& stream,
                     const NodeSpecification& node) {
  const Member& member = node.member;
  NodeRecord record{member.name,    NodeKind::kDatabase, node.zone,
                    member.address, member.address,      stream};
  record.failure_domain = node.failure_domain;
  return client.write_registry({kNodeKeyPrefix + member.name, encode_record(record)});
}

/// Lets a repeated attach name the failure domains of an existing stream's nodes.
Status update_failure_domains(ClusterClient& client, const std::vector<NodeSpecification>& nodes) {
  for (const NodeSpecification& node : nodes) {
    if (node.failure_domain.empty()) continue;
    RETURN_IF_ERROR(client.edit_node_record(node.member.name, [&](NodeRecord& record) {
      const bool is_changed =
          record.zone != node.zone || record.failure_domain != node.failure_domain;
      record.zone = node.zone;
      record.failure_domain = node.failure_domain;
      return is_changed;
    }));
  }
  return {};
}

/// Returns true if `requested` has a stricter sslmode, which `active` then takes.
bool raise_ssl_mode(Configuration& active, const Configuration& requested) {
  const auto mode = requested.settings.find(std::string(kSslModeSetting.key));
  if (mode == requested.settings.end() ||
      !is_stricter_ssl_mode(mode->second, get_setting(active, kSslModeSetting))) {
    return false;
  }
  active.settings[mode->first] = mode->second;
  return true;
}

/// A repeated run must not appear to have applied any other setting.
Status check_same_settings(const Configuration& active, const Configuration& requested) {
  for (const auto& [key, value] : requested.settings) {
    const auto known = std::ranges::find(kSettings, key, &Setting::key);
    const std::string active_value =
        get_setting(active, known == std::end(kSettings) ? Setting{key, ""} : *known);
    if (active_value == value) continue;
    return make_error(
        ErrorCode::kAlreadyExists,
        "stream {} has {}='{}', not '{}'; to change that, delete the stream and attach again",
        active.stream, key, active_value, value);
  }
  return {};
}

/// Returns the stream's configuration, with a stricter sslmode of `request`, if an earlier run
/// created it, and otherwise one of term 0.
Result<Configuration> build_configuration(const ClusterState& cluster,
                                          const AttachRequest& request) {
  Configuration configuration{.stream = request.stream.stream,
                              .database = DatabaseKind::kPostgres,
                              .primary = request.primary.member,
                              .settings = request.stream.settings,
                              .has_parallel_flush = request.stream.has_parallel_flush};
  for (const auto& standby : request.standbys) configuration.replicas.push_back(standby.member);
  RETURN_IF_ERROR(validate_configuration(configuration));
  RETURN_IF_ERROR(validate_postgres_configuration(configuration));
  RETURN_IF_ERROR(check_parallel_flush(cluster, configuration));
  if (configuration.has_parallel_flush && request.options.module.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--parallel-flush needs the module; omit --no-module");
  }
  if (request.stream.require_replica && request.standbys.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "commits would wait for a standby; pass --standby or --no-require-replica");
  }
  const auto list_addresses = [](const Configuration& members) {
    std::map<std::string, std::string> addresses;
    for (const Member& node : list_database_nodes(members)) addresses[node.name] = node.address;
    return addresses;
  };
  for (const Member& node : list_database_nodes(configuration)) {
    RETURN_IF_ERROR(check_name_is_free(cluster, configuration.stream, node.name));
  }
  const StoredStream* stored = cluster.find_stream(configuration.stream);
  if (!stored) return configuration;
  Configuration active = stored->record.active;
  if (active.database == DatabaseKind::kPostgres &&
      active.primary.name == configuration.primary.name &&
      list_addresses(active) == list_addresses(configuration)) {
    raise_ssl_mode(active, configuration);
    RETURN_IF_ERROR(check_same_settings(active, configuration));
    if (request.stream.witness_count > active.witness_count) {
      return make_error(ErrorCode::kAlreadyExists,
                        "stream {0} has witness_count={1}; run 'walwitness stream set {0} "
                        "--witnesses {2}'",
                        active.stream, active.witness_count, request.stream.witness_count);
    }
    if (configuration.has_parallel_flush && !active.has_parallel_flush) {
      return make_error(ErrorCode::kAlreadyExists,
                        "stream {0} exists; run 'walwitness stream set {0} --parallel-flush'",
                        active.stream);
    }
    return active;
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "stream {} already exists with other nodes; its primary is {}", active.stream,
                    active.primary.name);
}

Status create_stream(ClusterClient& client, const AttachRequest& request) {
  CreateStreamRequest creation = request.stream;
  creation.database = DatabaseKind::kPostgres;
  creation.primary = request.primary.member.name;
  // The witness stands in for a synchronous standby that has left the primary but not reached it.
  creation.require_replica = false;
  creation.settings.insert(kAsynchronyField.encode_value(Asynchrony::kObserved));
  if (request.options.module.empty()) creation.settings.emplace(kRequireModuleSetting.key, "warn");
  RETURN_IF_ERROR(register_node(client, creation.stream, request.primary));
  for (const NodeSpecification& standby : request.standbys) {
    RETURN_IF_ERROR(register_node(client, creation.stream, standby));
    creation.replicas.push_back(standby.member.name);
  }
  ASSIGN_OR_RETURN(const Configuration active,
                   client.wait_for_result<Configuration>([&](auto on_done) {
                     client.get_operator().create_stream(creation, std::move(on_done));
                   }));
  const Result<ClusterState> cluster = client.read_cluster({}, {active.witness});
  if (!cluster) return {};
  const std::string zone = cluster->get_zone(active.witness.name);
  if (zone != request.primary.zone) {
    client.report_progress(
        fmt::format("warning: {} is in zone {}, but its log host {} is in zone {}; every commit "
                    "waits for that round trip",
                    creation.primary, request.primary.zone, active.witness.name, zone));
  }
  return {};
}

/// Most keys of a large fleet belong to other streams' nodes, and matter only to a feature level.
Result<ClusterState> read_affected_records(ClusterClient& client, const AttachRequest& request) {
  if (request.stream.has_parallel_flush) return client.read_cluster();
  std::vector nodes = {request.primary.member};
  for (const NodeSpecification& standby : request.standbys) nodes.push_back(standby.member);
  return client.read_cluster({kStreamKeyPrefix}, nodes);
}

/// Two streams of one primary would drop each other's slots.
Status check_primary_is_free(const ClusterState& cluster, const Configuration& configuration) {
  for (const auto& [name, stream] : cluster.get_streams()) {
    const Configuration& other = stream.record.active;
    if (stream.record.is_deleted || name == configuration.stream ||
        other.system_id != configuration.system_id ||
        other.primary.incarnation != configuration.primary.incarnation) {
      continue;
    }
    return make_error(ErrorCode::kAlreadyExists, "{} is the primary of stream {}",
                      configuration.primary.name, name);
  }
  return {};
}

/// No witness connects to a copy that has replaced the primary without all of the stream's log.
Status check_primary_continues_stream(ClusterClient& client, const Configuration& configuration) {
  if (configuration.term == Term{}) return {};
  ASSIGN_OR_RETURN(const NodeState state, client.read_state(configuration, configuration.primary));
  const std::string& name = configuration.primary.name;
  const Status system = check_system_id(configuration, state);
  const std::string cause = system
                                ? make_database_status(configuration, name, state).unusable_reason
                                : system.error().message;
  if (cause.empty()) return {};
  return make_error(ErrorCode::kHistoryDiverged,
                    "{0} cannot continue stream {1}: {2}. To replace the stream with this server, "
                    "run 'walwitness stream delete {1} --force' first",
                    name, configuration.stream, cause);
}

/// A standby that streams is repointed only when its witness changes.
Status raise_standby_ssl_modes(ClusterClient& client, const Configuration& configuration) {
  const std::string mode = get_setting(configuration, kSslModeSetting);
  const auto plan_change = [&](const NodeState& state) -> Statements {
    ConnectionParameters parameters = parse_conninfo(state.primary_conninfo);
    if (parameters.empty() || !is_stricter_ssl_mode(mode, get_ssl_mode(parameters))) return {};
    parameters["sslmode"] = mode;
    return {make_set_statement("primary_conninfo", format_conninfo(parameters)),
            std::string(kReloadStatement)};
  };
  for (const Member& standby : configuration.replicas) {
    RETURN_IF_ERROR(client.change_node(configuration, standby, plan_change));
  }
  return {};
}

void undo_attachment(ClusterClient& client, const Configuration& configuration,
                     Attachment& attachment) {
  client.report_progress("undoing the changes");
  // Otherwise the deletion would give the standbys a login that they did not have.
  attachment.restore_settings();
  const Result<StreamRecord> record = client.read_stream(configuration.stream);
  const bool is_absent = !record && record.error().code == ErrorCode::kNotFound;
  const Status status =
      is_absent ? client.change_node(configuration, configuration.primary, plan_slot_removal)
                : delete_stream(client, configuration.stream, /*force=*/true);
  attachment.restore_settings();
  if (status) return;
  client.report_progress(fmt::format("cannot undo them: {}; run 'walwitness stream delete {}'",
                                     status.error().message, configuration.stream));
}

Status share_patroni_keys(ClusterClient& client, const Configuration& configuration) {
  for (const auto& grant : {std::pair{get_patroni_prefix(configuration), false},
                            {get_witness_member_key(configuration), true},
                            {get_failover_key(configuration), true}}) {
    RETURN_IF_ERROR(client.wait_for_result<void>([&](const auto& on_done) {
      client.get_registry().share_with_controllers(grant.first, grant.second, on_done);
    }));
  }
  return {};
}

}  // namespace

Result<NodeSpecification> parse_node_specification(std::string_view text) {
  const size_t name_end = text.find('=');
  if (name_end == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node '{}' must be NAME=HOST:PORT[@ZONE[/DOMAIN]]", text);
  }
  const std::string_view location = text.substr(name_end + 1);
  const size_t address_end = location.find('@');
  NodeSpecification node{
      {std::string(text.substr(0, name_end)), std::string(location.substr(0, address_end))},
      std::string(address_end == location.npos ? "default" : location.substr(address_end + 1))};
  RETURN_IF_ERROR(validate_name("node", node.member.name));
  if (const size_t zone_end = node.zone.find('/'); zone_end != std::string::npos) {
    RETURN_IF_ERROR(validate_failure_domain(node.zone));
    node.failure_domain = node.zone.substr(zone_end + 1);
    node.zone.resize(zone_end);
  }
  RETURN_IF_ERROR(validate_name("zone", node.zone));
  RETURN_IF_ERROR(parse_address(node.member.address));
  return node;
}

Status attach_cluster(ClusterClient& client, const AttachRequest& request) {
  ASSIGN_OR_RETURN(const ClusterState cluster, read_affected_records(client, request));
  ASSIGN_OR_RETURN(Configuration configuration, build_configuration(cluster, request));
  const std::vector<Member> nodes = list_database_nodes(configuration);
  client.open_connections(configuration, nodes);
  RETURN_IF_ERROR(check_primary_continues_stream(client, configuration));
  RETURN_IF_ERROR(check_nodes(client, configuration, nodes, request.options));
  ASSIGN_OR_RETURN(const NodeState primary,
                   client.read_state(configuration, configuration.primary));
  configuration.system_id = primary.metadata.system_id;
  configuration.primary.incarnation = primary.incarnation;
  RETURN_IF_ERROR(check_primary_is_free(cluster, configuration));
  std::vector<NodeSpecification> specifications = request.standbys;
  specifications.insert(specifications.begin(), request.primary);
  if (request.options.is_dry_run) {
    if (configuration.term == Term{}) configuration.witness.name = request.stream.log_host;
    return check_failover(client, configuration, specifications);
  }
  const StoredStream* stored = cluster.find_stream(configuration.stream);
  if (stored && get_setting(stored->record.active, kSslModeSetting) !=
                    get_setting(configuration, kSslModeSetting)) {
    // Commits would stop at the next connection of a log host that cannot verify its server.
    RETURN_IF_ERROR(check_failover(client, configuration, specifications));
    RETURN_IF_ERROR(client.edit_configuration(configuration.stream, [&](Configuration& active) {
      return raise_ssl_mode(active, configuration);
    }));
  }

  if (stored) RETURN_IF_ERROR(update_failure_domains(client, specifications));

  Attachment attachment(client, configuration.stream, request.options);
  const bool is_new = !stored;
  Status status = is_new ? create_stream(client, request) : Status{};
  if (!status && status.error().code == ErrorCode::kAlreadyExists) return status;
  if (status && has_external_leader(configuration)) {
    status = share_patroni_keys(client, configuration);
  }
  if (status)
    status = attachment.protect_commits(configuration.replicas, request.stream.require_replica);
  if (!status && is_new) undo_attachment(client, configuration, attachment);
  RETURN_IF_ERROR(status);
  if (!has_external_leader(configuration)) {
    RETURN_IF_ERROR(raise_standby_ssl_modes(client, configuration));
  }
  RETURN_IF_ERROR(attachment.finish_nodes(nodes));
  RETURN_IF_ERROR(attachment.permit_promotions());
  if (request.stream.witness_count > 1) RETURN_IF_ERROR(attachment.wait_for_mirrors());
  const bool can_be_protected = !request.options.module.empty() && !request.standbys.empty();
  return can_be_protected ? attachment.wait_for_protection() : Status{};
}

Status add_standby(ClusterClient& client, const std::string& stream,
                   const NodeSpecification& standby, const AttachOptions& options) {
  ASSIGN_OR_RETURN(const ClusterState cluster, client.read_cluster());
  ASSIGN_OR_RETURN(StreamRecord record, client.read_stream(stream));
  Configuration& configuration = record.active;
  const Member& node = standby.member;
  const Member* existing = find_member(configuration.replicas, node.name);
  if (!existing || existing->address != node.address) configuration.replicas.push_back(node);
  RETURN_IF_ERROR(validate_configuration(configuration));
  RETURN_IF_ERROR(validate_postgres_configuration(configuration));
  RETURN_IF_ERROR(check_name_is_free(cluster, stream, node.name));
  RETURN_IF_ERROR(check_nodes(client, configuration, {node}, options));
  if (options.is_dry_run) return check_failover(client, configuration, {standby});

  // A copy of an attached node is repointed as soon as it is a member, so it catches up first.
  // While commits wait, the primary sends it nothing. Its slot will keep the witness's last
  // segment.
  ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(configuration));
  ASSIGN_OR_RETURN(const NodeState state, client.read_state(configuration, node));
  const Lsn needed_lsn = witness.throttle_reason.empty()
                             ? witness.commit_lsn
                             : get_segment_start(witness.commit_lsn, state.metadata.segment_bytes);
  RETURN_IF_ERROR(client.wait_until(
      options.timeout, [&] { return check_replay(client, configuration, node, needed_lsn); }));
  RETURN_IF_ERROR(register_node(client, stream, standby));
  RETURN_IF_ERROR(client.wait_for_result<Configuration>([&](auto on_done) {
    client.get_operator().add_replica({stream, node.name}, std::move(on_done));
  }));
  Attachment attachment(client, stream, options);
  RETURN_IF_ERROR(attachment.move_standbys({node}));
  return attachment.finish_nodes({node});
}

}  // namespace walwitness::postgres
