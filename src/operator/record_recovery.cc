#include "operator/record_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/maintenance/witness_rules.h"
#include "controller/reconfiguration/status_snapshot.h"
#include "protocol/database_traits.h"
#include "protocol/override_term.h"

namespace walwitness {

RecordRecovery::RecordRecovery(const ControlContext& context, const ClusterState& cluster,
                               std::string stream, StreamEvidence evidence,
                               std::set<std::string> ignored_nodes, Callback<std::string> on_done)
    : context_(context),
      cluster_(cluster),
      name_(std::move(stream)),
      ignored_nodes_(std::move(ignored_nodes)),
      on_done_(std::move(on_done)),
      mark_(std::move(evidence.mark)),
      host_statuses_(std::move(evidence.statuses)) {
  if (cluster.get_streams().contains(name_)) stored_ = cluster.get_streams().at(name_);
  newest_ = stored_.record.active;
  promised_term_ = stored_.record.claimed_term;
  if (stored_.record.is_deleted) deleted_term_ = promised_term_;
  // Such a mark is that of a tombstone, or of a creation that can still have activated its claim.
  if (mark_.term == Term{} && mark_.claimed_term != Term{}) {
    deleted_term_ = std::max(deleted_term_, Term{mark_.claimed_term.value - 1});
  }
  context_.loop.defer(lifetime_.guard([this] { query_nodes(); }));
}

/// Runs again after each round of answers, because a newer configuration can name further nodes.
void RecordRecovery::query_nodes() {
  // Within a term the members' versions decide, because commits rest on them.
  if (observed_.term > newest_.term) {
    newest_ = observed_;
    is_newest_reported_ = false;
  }
  std::vector<Member> hosts;
  std::vector<Member> databases;
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (host.node) hosts.push_back({name, host.node->address});
  }
  if (newest_.term > deleted_term_) {
    const Configuration addressed = resolve_addresses();
    std::ranges::copy(list_witnesses(addressed), std::back_inserter(hosts));
    databases = list_database_nodes(addressed);
  }
  for (const Member& host : hosts) {
    if (queried_nodes_.insert(host.name).second) query_configuration(host, /*is_required=*/true);
  }
  // The log hosts can know other database nodes, or other addresses of them.
  if (outstanding_count_ > 0) return;
  for (const Member& database : databases) {
    if (queried_nodes_.insert(database.name).second) query_database(database);
  }
  if (outstanding_count_ == 0) query_registered_databases();
  if (outstanding_count_ == 0) write_node_records();
}

/// A node record outlives its node's membership, so these nodes need not answer.
void RecordRecovery::query_registered_databases() {
  const bool is_term_missing = mark_.term > newest_.term || newest_.stream.empty();
  if (!is_term_missing || std::exchange(has_queried_registered_databases_, true)) return;
  for (const auto& [name, node] : cluster_.get_nodes()) {
    // Only a native node has a port for this protocol beside the one for its clients.
    if (node.kind == NodeKind::kDatabase && node.stream == name_ &&
        node.address != node.client_address && !queried_nodes_.contains(name)) {
      query_configuration({name, node.address}, /*is_required=*/false);
    }
  }
}

/// Log hosts and native nodes register again. For another node the restored node record is
/// outdated, if the registry has lost a change of its address in the stream's record.
Configuration RecordRecovery::resolve_addresses() const {
  Configuration addressed = newest_;
  cluster_.refresh_addresses(addressed);
  if (get_database_traits(newest_).embeds_client_library) return addressed;
  const std::vector<Member> stored_nodes = list_database_nodes(stored_.record.active);
  const auto keep_changed_address = [&](Member& target, const Member& newest) {
    const Member* stored = find_member(stored_nodes, newest.name);
    if (!stored || stored->address != newest.address) target.address = newest.address;
  };
  keep_changed_address(addressed.primary, newest_.primary);
  for (size_t index = 0; index < newest_.replicas.size(); ++index) {
    keep_changed_address(addressed.replicas[index], newest_.replicas[index]);
  }
  return addressed;
}

void RecordRecovery::query_configuration(const Member& node, bool is_required) {
  ++outstanding_count_;
  auto on_response = [this, is_required,
                      name = node.name](const Result<GetConfigurationResponse>& response) {
    if (response) adopt_response(name, *response);
    if (!response && is_required) record_failure(name, response.error());
    count_answer();
  };
  context_.nodes.call(node, GetConfiguration{name_}, context_.options.request_timeout,
                      lifetime_.guard(on_response));
}

void RecordRecovery::query_database(const Member& node) {
  if (!context_.nodes.has_driver(newest_.database)) {
    return record_failure(node.name, {ErrorCode::kInvalidArgument, "no driver for its database"});
  }
  const bool stores_configuration = get_database_traits(newest_).embeds_client_library;
  if (stores_configuration) query_configuration(node, /*is_required=*/true);
  ++outstanding_count_;
  auto on_status = [this, node, stores_configuration](const Result<DatabaseStatus>& status) {
    const std::string& name = node.name;
    if (status) {
      if (stores_configuration && status->system_id == newest_.system_id &&
          status->unusable_reason.empty() && !ignored_nodes_.contains(name)) {
        reports_[name].commit_position = status->commit_position;
      }
      if (!stores_configuration && status->promised_term > newest_.term) {
        query_promised_term(node, status->promised_term);
      }
      database_terms_[name] = status->term;
      promised_term_ = std::max(promised_term_, status->promised_term);
    } else {
      record_failure(name, status.error());
    }
    count_answer();
  };
  context_.nodes.get_database_status(newest_, node, context_.options.request_timeout,
                                     lifetime_.guard(on_status));
}

/// A node that stores no configuration tells only whether it is the primary of the term that it is
/// asked about. A candidate is that before the activation, so the answer alone proves no commit.
void RecordRecovery::query_promised_term(const Member& node, Term term) {
  if (term > mark_.term && ignored_nodes_.empty()) return;
  Configuration promised = newest_;
  promised.term = term;
  ++outstanding_count_;
  auto on_status = [this, name = node.name](const Result<DatabaseStatus>& status) {
    if (status) database_terms_[name] = status->term;
    if (!status) record_failure(name, status.error());
    count_answer();
  };
  context_.nodes.get_database_status(promised, node, context_.options.request_timeout,
                                     lifetime_.guard(on_status));
}

void RecordRecovery::adopt_response(const std::string& node,
                                    const GetConfigurationResponse& response) {
  promised_term_ = std::max(promised_term_, response.promised_term);
  deleted_term_ = std::max(deleted_term_, response.deleted_term);
  if (const std::optional<Configuration>& observed = response.observed_configuration;
      observed && observed->stream == name_ && validate_configuration(*observed) &&
      is_newer(*observed, observed_)) {
    observed_ = *observed;
  }
  if (!response.configuration) return;
  const Configuration& reported = *response.configuration;
  if (const Status status = validate_configuration(reported); !status) {
    return record_failure(node, status.error());
  }
  if (reported.stream != name_) return;
  // A delayed edit can give a restored record the revision of a lost one. The owner's slots follow
  // its own version, so it decides.
  const bool is_owner_tied =
      node == newest_.witness.name && node == reported.witness.name && !is_newer(newest_, reported);
  const bool is_unreported_fork = !is_newest_reported_ && reported.term == newest_.term &&
                                  reported.primary.name != newest_.primary.name;
  if (is_owner_tied || is_unreported_fork || is_newer(reported, newest_)) newest_ = reported;
  is_newest_reported_ |= reported.term == newest_.term;
  if (ignored_nodes_.contains(node)) return;
  reports_[node].configuration = reported;
  const auto status = host_statuses_.find(node);
  if (status != host_statuses_.end() && status->second.term == reported.term &&
      find_witness(reported, node)) {
    reports_[node].commit_position = get_log_position(reported.history, status->second.commit_lsn);
  }
}

void RecordRecovery::record_failure(const std::string& node, const Error& error) {
  if (!ignored_nodes_.contains(node)) failures_[node] = error.message;
}

void RecordRecovery::count_answer() {
  if (--outstanding_count_ == 0) query_nodes();
}

Result<StreamRecord> RecordRecovery::build_record() const {
  if (!failures_.empty()) {
    const auto& [node, message] = *failures_.begin();
    return make_error(ErrorCode::kUnavailable,
                      "{} may know a newer term, but does not answer ({}); start it, or stop it "
                      "and pass --ignore {}",
                      node, message, node);
  }
  // The log hosts report a rollback for as long as their marks supersede the record.
  const Term next_term{std::max({promised_term_, newest_.term, mark_.claimed_term}).value +
                       kSkippedTermCount};
  const bool is_deleted = deleted_term_ != Term{} && newest_.term <= deleted_term_ &&
                          stored_.record.claimed_term <= deleted_term_;
  if (is_deleted || newest_.stream.empty()) {
    if (stored_.record.is_deleted && mark_.claimed_term <= stored_.record.claimed_term)
      return stored_.record;
    if (mark_.term > deleted_term_ && !ignored_nodes_.contains(name_)) {
      return make_error(
          ErrorCode::kUnavailable,
          "term={} was active, but no node has its configuration; restart the "
          "stream's log host, so that it registers, or delete the stream with --ignore {}",
          mark_.term, name_);
    }
    StreamRecord tombstone{.active = newest_, .claimed_term = next_term, .is_deleted = true};
    if (newest_.stream.empty()) tombstone.active = {.stream = name_, .primary = {"unknown"}};
    return tombstone;
  }
  if (const Status status = check_newest_term(); !status) {
    if (status.error().code != ErrorCode::kUnavailable || !ignored_nodes_.contains(name_)) {
      return make_error(status.error());
    }
    return StreamRecord{.active = newest_, .claimed_term = next_term, .is_deleted = true};
  }
  StreamRecord record = stored_.record;
  record.claimed_term = next_term;
  record.claim_id = 0;
  // A creation that has activated no term is left to the controllers.
  if (newest_.term <= deleted_term_) return record;
  if (newest_.term != record.active.term || newest_.witness.name != record.active.witness.name) {
    record.is_placement_temporary =
        cluster_.get_zone(newest_.witness.name) != cluster_.get_zone(newest_.primary.name);
    record.activation_summary = "recovered from the nodes";
  }
  record.active = newest_;
  // A node can hold other witnesses in the same revision, or can still receive a lost revision.
  record.active.revision += kSkippedTermCount * kWitnessRevisionStep;
  // An ignored log host can hold the commits of a later term, which the next one replaces.
  if (!ignored_nodes_.empty()) set_override_term(record.active, next_term);
  record.pending.reset();
  record.superseded_claims.clear();
  record.is_deleted = false;
  return record;
}

/// Fails with kUnavailable if a later term than that of newest_ can have commits.
Status RecordRecovery::check_newest_term() const {
  for (const auto& [node, term] : database_terms_) {
    if (term <= newest_.term) continue;
    return make_error(
        ErrorCode::kUnavailable,
        "{} has term={}, but no node has a configuration above term={}; start or "
        "restart the log host of that term, so that it registers; if it is lost, {}",
        node, term, newest_.term,
        get_database_traits(newest_).embeds_client_library
            ? fmt::format(
                  "save the data of {0}, stop it, empty its data directory and pass --ignore {0}",
                  node)
            : fmt::format("delete the stream with --ignore {}, and attach {} again", name_, node));
  }
  const bool is_node_ignored = std::ranges::any_of(
      list_database_nodes(newest_),
      [this](const Member& node) { return ignored_nodes_.contains(node.name); });
  if (mark_.term > newest_.term && !is_node_ignored) {
    return make_error(ErrorCode::kUnavailable,
                      "term={} was active, but no node has a configuration above term={}; start or "
                      "restart the members of that term, so that they register; to discard its "
                      "commits, pass --ignore {}, or delete the stream with --ignore {}",
                      mark_.term, newest_.term, newest_.primary.name, name_);
  }
  std::map<std::string, NodeReport> reports = reports_;
  std::erase_if(reports, [this](const auto& entry) {
    const std::optional<Configuration>& configuration = entry.second.configuration;
    return configuration &&
           (configuration->term <= deleted_term_ || configuration->system_id != newest_.system_id);
  });
  return newest_.term <= deleted_term_ ? Status{} : check_no_fork(newest_, reports);
}

/// Controllers copy each node record's address into the stream's record, so these come first.
void RecordRecovery::write_node_records() {
  const Result<StreamRecord> record = build_record();
  if (!record) return finish(make_error(record.error()));
  if (record->is_deleted || get_database_traits(newest_).embeds_client_library)
    return write_record(*record);
  for (const Member& member : list_database_nodes(resolve_addresses())) {
    const NodeRecord* stored = cluster_.find_node(member.name);
    if (!stored || stored->kind != NodeKind::kDatabase ||
        (stored->address == member.address && stored->stream == name_) ||
        !rewritten_nodes_.insert(member.name).second) {
      continue;
    }
    NodeRecord node = *stored;
    node.address = node.client_address = member.address;
    node.stream = name_;
    return context_.registry.write({kNodeKeyPrefix + node.name, encode_record(node)},
                                   lifetime_.guard([this](const Result<int64_t>& revision) {
                                     revision ? write_node_records()
                                              : finish(make_error(revision.error()));
                                   }));
  }
  write_record(*record);
}

void RecordRecovery::write_record(const StreamRecord& record) {
  auto replace_record = [this, record](StoredStream& stream) -> Result<bool> {
    // The write adds an event.
    StreamRecord expected = record;
    expected.recent_events = stream.record.recent_events;
    if (encode_record(stream.record) == encode_record(expected)) return false;
    if (stream.revision != stored_.revision) {
      return make_error(ErrorCode::kConflict, "the record changed during its recovery");
    }
    stream.record = record;
    return true;
  };
  update_ = std::make_unique<StreamUpdate>(
      context_, name_, stored_, replace_record,
      [this](const Result<StoredStream>& stream) {
        stream ? write_offload_record(*stream) : finish(make_error(stream.error()));
      },
      ChangeOrigin{"recover", ignored_nodes_.empty() ? "" : "ignore"});
}

/// The restored record lacks the backlog's slots, which nothing else would know if the witness were
/// destroyed before a controller's next write.
void RecordRecovery::write_offload_record(const StoredStream& stream) {
  const Configuration& active = stream.record.active;
  const std::string description = describe_record(stream.record);
  const OffloadRecord* stored = cluster_.find_offload_record(name_);
  if (stored && !is_record_of_stream(*stored, active)) stored = nullptr;
  for (const Member& witness : list_witnesses(active)) {
    const auto entry = host_statuses_.find(witness.name);
    if (stream.record.is_deleted || entry == host_statuses_.end() ||
        ignored_nodes_.contains(witness.name)) {
      continue;
    }
    const StreamStatus& status = entry->second;
    if (status.term != active.term || status.role == WitnessRole::kStale ||
        status.offload.runs.empty() || !validate_offload_state(status.offload)) {
      continue;
    }
    OffloadRecord record{active.system_id, active.term,
                         stored ? get_recorded_floor(*stored, active) : Lsn{}, status.offload};
    for (const SlotStatus& slot : status.slots) record.slots.push_back(slot.slot);
    return context_.registry.write(
        {.key = kOffloadKeyPrefix + name_,
         .value = encode_record(record),
         .expected_revision = stream.revision,
         .compared_key = kStreamKeyPrefix + name_},
        lifetime_.guard([this, description](const Result<int64_t>& revision) {
          revision ? finish(description) : finish(make_error(revision.error()));
        }));
  }
  finish(description);
}

std::string RecordRecovery::describe_record(const StreamRecord& record) const {
  if (record.is_deleted) return "is deleted";
  const Configuration& active = record.active;
  const Configuration& previous = stored_.record.active;
  return fmt::format("term={} revision={} primary={} log_host={} (was term={} revision={})",
                     active.term, active.revision, active.primary.name, active.witness.name,
                     previous.term, previous.revision);
}

void RecordRecovery::finish(Result<std::string> result) {
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace walwitness
