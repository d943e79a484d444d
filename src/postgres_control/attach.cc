#include <set>

#include "base/check.h"
#include "io/socket_address.h"
#include "postgres/naming.h"
#include "postgres_control/node_checks.h"
#include "postgres_control/patroni.h"
#include "postgres_control/statements.h"
#include "protocol/asynchronous_primary.h"

namespace walwitness::postgres {
namespace {

/// PostgreSQL's default of 5 s would delay a standby after each refused connection.
constexpr std::string_view kRetryInterval = "200ms";

/// The value of a list setting cannot be assigned as one literal.
std::string make_preload_statement(const PqResult& libraries, const std::string& module) {
  std::string values;
  for (size_t row_index = 0; row_index < libraries.rows.size(); ++row_index) {
    const std::string library = libraries.get_text(row_index, 0);
    if (library != module) values += quote_literal(library) + ", ";
  }
  return "ALTER SYSTEM SET session_preload_libraries = " + values + quote_literal(module);
}

/// The steps follow an order in which commits never wait for a witness that cannot acknowledge,
/// and no standby can be promoted before every commit is on the witness.
class Attachment {
 public:
  Attachment(ClusterClient& client, std::string stream, const AttachOptions& options)
      : client_(client), stream_(std::move(stream)), options_(options) {}

  Status protect_commits(const std::vector<Member>& standbys) {
    RETURN_IF_ERROR(retry_step(&Attachment::check_witness_streaming));
    RETURN_IF_ERROR(widen_synchronous_standbys());
    for (const Member& standby : standbys) RETURN_IF_ERROR(move_standby(standby));
    RETURN_IF_ERROR(retry_step(&Attachment::require_witness));
    client_.report_progress("a probe commit waited for log host " + active_.witness.name);
    return {};
  }

  Status move_standby(const Member& standby) {
    client_.report_progress("repointing " + standby.name + " to the witness");
    return retry_step(&Attachment::repoint_standby, standby);
  }

  /// Makes the standbys candidates for promotion, and loads the module.
  Status finish_nodes(const std::vector<Member>& nodes) {
    for (const Member& node : nodes) {
      RETURN_IF_ERROR(retry_step(&Attachment::finish_node, node));
    }
    for (const std::string& slot : former_slots_) RETURN_IF_ERROR(drop_former_slot(slot));
    return {};
  }

  Status permit_promotions() { return retry_step(&Attachment::remove_asynchronous_mark); }
  Status wait_for_protection() { return retry_step(&Attachment::check_protection); }

  void restore_settings() {
    for (const auto& [name, statements] : restorations_) {
      const Status status = client_.change_node(
          active_, statements.first, [&](const NodeState&) { return statements.second; });
      if (!status) client_.report_progress("cannot restore " + status.error().message);
    }
  }

 private:
  /// Runs `step` against the stream's current configuration until it succeeds.
  template <typename Step, typename... Arguments>
  Status retry_step(Step step, const Arguments&... arguments) {
    return client_.wait_until(options_.timeout, [&]() -> Status {
      ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream(stream_));
      active_ = record.active;
      return (this->*step)(arguments...);
    });
  }

  void remember_settings(const Member& node, const std::map<std::string, std::string>& settings) {
    Statements statements;
    for (const auto& [name, value] : settings) {
      statements.push_back(make_set_statement(name, value));
    }
    statements.emplace_back(kReloadStatement);
    restorations_.try_emplace(node.name, node, std::move(statements));
  }

  Status check_witness_streaming() {
    ASSIGN_OR_RETURN(const PqResult result,
                     client_.run_query(active_, active_.primary,
                                       "SELECT FROM pg_stat_replication WHERE state = 'streaming' "
                                       "AND application_name = " +
                                           quote_literal(get_witness_name(active_.term))));
    if (!result.rows.empty()) return {};
    return make_error(ErrorCode::kTimeout,
                      "log host {} has not caught up with {}; its log has the cause. pg_hba.conf "
                      "must admit role {} from it, for replication and for database {}",
                      active_.witness.name, active_.primary.name,
                      get_setting(active_, kReplicationUserSetting),
                      get_setting(active_, kDatabaseSetting));
  }

  /// Synchronous standbys are about to leave the primary, so the witness may stand in for them.
  Status widen_synchronous_standbys() {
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

  Status repoint_standby(const Member& standby) {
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
  Status publish_witness(const Member& standby, const std::string& address, Lsn start_lsn) {
    const bool is_first_attachment = restorations_.contains(active_.primary.name);
    if (is_first_attachment) {
      for (const Member& node : active_.replicas) RETURN_IF_ERROR(check_replay(node, start_lsn));
    }
    RETURN_IF_ERROR(client_.wait_for_result<void>([&](auto on_done) {
      publish_witness_member(client_.get_registry(), active_, address, std::move(on_done));
    }));
    return make_error(
        ErrorCode::kTimeout,
        "{} does not stream from {}; it needs the Patroni tag 'replicatefrom: {}', and "
        "the log host must map Patroni's replication user to stream {}",
        standby.name, address, kWitnessMemberName, stream_);
  }

  Status check_replay(const Member& standby, Lsn lsn) {
    ASSIGN_OR_RETURN(const NodeState state, client_.read_state(active_, standby));
    if (state.end_lsn >= lsn) return {};
    return make_error(ErrorCode::kTimeout, "{} must stream from the primary until {}, and is at {}",
                      standby.name, format_lsn(lsn), format_lsn(state.end_lsn));
  }

  Status require_witness() {
    RETURN_IF_ERROR(check_witness_streaming());
    RETURN_IF_ERROR(client_.change_node(
        active_, active_.primary, [&](const NodeState& state) -> Result<Statements> {
          RETURN_IF_ERROR(check_claim(active_, active_.term, state));
          return plan_promise(active_.term, state);
        }));
    return probe_commit(client_, active_);
  }

  Status finish_node(const Member& node) {
    ASSIGN_OR_RETURN(const PqResult libraries,
                     client_.run_query(active_, node,
                                       R"(SELECT btrim(entry[1], ' "') FROM regexp_matches(
        current_setting('session_preload_libraries'), '("[^"]*"|[^, ][^,]*)', 'g') AS entry)"));
    ASSIGN_OR_RETURN(const PqResult module,
                     client_.run_query(active_, node,
                                       R"(SELECT current_setting('shared_preload_libraries') ~
        '(^|[ ,"/])walwitness([.]so)?($|[ ,"])',
        EXISTS (SELECT FROM pg_file_settings WHERE name = 'walwitness.enforce'))"));
    const bool is_preloaded = module.get_text(0, 0) == "t";
    if (!is_preloaded && !options_.module.empty()) {
      client_.report_progress(fmt::format(
          "{} loads the module in new sessions; reconnect the clients that are connected now",
          node.name));
    }
    return client_.change_node(active_, node, [&](const NodeState& state) -> Result<Statements> {
      RETURN_IF_ERROR(check_claim(active_, active_.term, state));
      Statements statements = plan_promise(active_.term, state);
      statements.push_back(make_set_statement("wal_retrieve_retry_interval", kRetryInterval));
      if (!is_preloaded && !options_.module.empty()) {
        statements.push_back("LOAD " + quote_literal(options_.module));
        statements.push_back(make_preload_statement(libraries, options_.module));
      }
      if (module.get_text(0, 1) == "t" && (is_preloaded || !options_.module.empty())) {
        statements.push_back(make_set_statement("walwitness.enforce", "on"));
      }
      statements.emplace_back(kReloadStatement);
      return statements;
    });
  }

  /// The slot through which a standby streamed from the primary would keep WAL forever.
  Status drop_former_slot(const std::string& slot) {
    ASSIGN_OR_RETURN(const PqResult result,
                     client_.run_query(active_, active_.primary,
                                       "SELECT pg_drop_replication_slot(slot_name) FROM "
                                       "pg_replication_slots WHERE NOT active AND slot_type = "
                                       "'physical' AND slot_name = " +
                                           quote_literal(slot)));
    if (!result.rows.empty()) client_.report_progress("dropped the primary's unused slot " + slot);
    return {};
  }

  Status remove_asynchronous_mark() {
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
      return active.settings.erase(kAsynchronousSetting) > 0;
    });
  }

  Status check_protection() {
    ASSIGN_OR_RETURN(const StreamStatus status, client_.get_stream_status(active_));
    if (status.unprotected_reason.empty()) return {};
    return make_error(ErrorCode::kUnavailable, "stream {} is attached but not protected: {}",
                      stream_, status.unprotected_reason);
  }

  ClusterClient& client_;
  const std::string stream_;
  const AttachOptions& options_;
  Configuration active_;
  /// By node name: what undoes this command's changes.
  std::map<std::string, std::pair<Member, Statements>> restorations_;
  std::set<std::string> former_slots_;
};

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
  const NodeRecord record{member.name,    NodeKind::kDatabase, node.zone,
                          member.address, member.address,      stream};
  return client.write_registry({kNodeKeyPrefix + member.name, encode_record(record)});
}

/// Returns the stream's configuration if an earlier run created it, and otherwise one of term 0.
Result<Configuration> build_configuration(const ClusterState& cluster,
                                          const AttachRequest& request) {
  Configuration configuration{.stream = request.stream.stream,
                              .database = DatabaseKind::kPostgres,
                              .primary = request.primary.member,
                              .settings = request.stream.settings};
  for (const auto& standby : request.standbys) configuration.replicas.push_back(standby.member);
  RETURN_IF_ERROR(validate_configuration(configuration));
  RETURN_IF_ERROR(validate_postgres_configuration(configuration));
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
  const Configuration& active = stored->record.active;
  if (active.database == DatabaseKind::kPostgres &&
      active.primary.name == configuration.primary.name &&
      list_addresses(active) == list_addresses(configuration)) {
    return active;
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "stream {} already exists with other nodes; its primary is {}", active.stream,
                    active.primary.name);
}

Status create_stream(ClusterClient& client, const ClusterState& cluster,
                     const AttachRequest& request) {
  CreateStreamRequest creation = request.stream;
  creation.database = DatabaseKind::kPostgres;
  creation.primary = request.primary.member.name;
  creation.settings[kAsynchronousSetting] = kAsynchronousObserved;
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
  const std::string zone = cluster.get_zone(active.witness.name);
  if (zone != request.primary.zone) {
    client.report_progress(
        fmt::format("warning: {} is in zone {}, but its log host {} is in zone {}; every commit "
                    "waits for that round trip",
                    creation.primary, request.primary.zone, active.witness.name, zone));
  }
  return {};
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

void undo_attachment(ClusterClient& client, const Configuration& configuration,
                     Attachment& attachment) {
  client.report_progress("undoing the changes");
  Status status = client.read_stream(configuration.stream)
                      ? delete_stream(client, configuration.stream, /*force=*/true)
                      : client.change_node(configuration, configuration.primary, plan_slot_removal);
  attachment.restore_settings();
  if (!status) client.report_progress("cannot undo them: " + status.error().message);
}

}  // namespace

Result<NodeSpecification> parse_node_specification(std::string_view text) {
  const size_t name_end = text.find('=');
  if (name_end == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "node '{}' must be NAME=HOST:PORT[@ZONE]", text);
  }
  const std::string_view location = text.substr(name_end + 1);
  const size_t address_end = location.find('@');
  NodeSpecification node{
      {std::string(text.substr(0, name_end)), std::string(location.substr(0, address_end))},
      std::string(address_end == location.npos ? "default" : location.substr(address_end + 1))};
  RETURN_IF_ERROR(validate_name("node", node.member.name));
  RETURN_IF_ERROR(validate_name("zone", node.zone));
  RETURN_IF_ERROR(parse_address(node.member.address));
  return node;
}

Status attach_cluster(ClusterClient& client, const AttachRequest& request) {
  ASSIGN_OR_RETURN(const ClusterState cluster, client.read_cluster());
  ASSIGN_OR_RETURN(Configuration configuration, build_configuration(cluster, request));
  const std::vector<Member> nodes = list_database_nodes(configuration);
  RETURN_IF_ERROR(check_nodes(client, configuration, nodes, request.options));
  ASSIGN_OR_RETURN(const NodeState primary,
                   client.read_state(configuration, configuration.primary));
  configuration.system_id = primary.metadata.system_id;
  configuration.primary.incarnation = primary.incarnation;
  RETURN_IF_ERROR(check_primary_is_free(cluster, configuration));
  if (request.options.is_dry_run) return {};

  Attachment attachment(client, configuration.stream, request.options);
  const bool is_new = !cluster.find_stream(configuration.stream);
  Status status = is_new ? create_stream(client, cluster, request) : Status{};
  if (!status && status.error().code == ErrorCode::kAlreadyExists) return status;
  if (status) status = attachment.protect_commits(configuration.replicas);
  if (!status && is_new) undo_attachment(client, configuration, attachment);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(attachment.finish_nodes(nodes));
  RETURN_IF_ERROR(attachment.permit_promotions());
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
  if (options.is_dry_run) return {};

  // A copy of an attached node is repointed as soon as it is a member, so it catches up first.
  ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(configuration));
  RETURN_IF_ERROR(client.wait_until(options.timeout, [&]() -> Status {
    ASSIGN_OR_RETURN(const NodeState state, client.read_state(configuration, node));
    if (state.end_lsn >= witness.commit_lsn) return {};
    return make_error(ErrorCode::kTimeout, "{} must stream from the primary until {}, and is at {}",
                      node.name, format_lsn(witness.commit_lsn), format_lsn(state.end_lsn));
  }));
  RETURN_IF_ERROR(register_node(client, stream, standby));
  RETURN_IF_ERROR(client.wait_for_result<Configuration>([&](auto on_done) {
    client.get_operator().add_replica({stream, node.name}, std::move(on_done));
  }));
  Attachment attachment(client, stream, options);
  RETURN_IF_ERROR(attachment.move_standby(node));
  return attachment.finish_nodes({node});
}

}  // namespace walwitness::postgres
