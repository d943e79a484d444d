#include "operator/record_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/status_snapshot.h"
#include "controller/witness_rules.h"

namespace walwitness {

RecordRecovery::RecordRecovery(const ControlContext& context, const ClusterState& cluster,
                               std::string stream, RegistryMark mark,
                               std::set<std::string> ignored_nodes, Callback<std::string> on_done)
    : context_(context),
      cluster_(cluster),
      name_(std::move(stream)),
      ignored_nodes_(std::move(ignored_nodes)),
      on_done_(std::move(on_done)),
      mark_(std::move(mark)) {
  if (cluster.get_streams().contains(name_)) stored_ = cluster.get_streams().at(name_);
  newest_ = stored_.record.active;
  promised_term_ = stored_.record.claimed_term;
  if (stored_.record.is_deleted) deleted_term_ = promised_term_;
  context_.loop.defer(lifetime_.guard([this] { query_nodes(); }));
}

/// Runs again after each round of answers, because a newer configuration can name further nodes.
void RecordRecovery::query_nodes() {
  std::vector<Member> hosts;
  std::vector<Member> databases;
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (host.node) hosts.push_back({name, host.node->address});
  }
  if (newest_.term > deleted_term_) {
    Configuration addressed = newest_;
    cluster_.refresh_addresses(addressed);
    std::ranges::copy(list_witnesses(addressed), std::back_inserter(hosts));
    databases = list_database_nodes(addressed);
  }
  for (const Member& host : hosts) {
    if (queried_nodes_.insert(host.name).second) query_configuration(host);
  }
  for (const Member& database : databases) {
    if (queried_nodes_.insert(database.name).second) query_database(database);
  }
  if (outstanding_count_ == 0) write_record();
}

void RecordRecovery::query_configuration(const Member& node) {
  ++outstanding_count_;
  auto on_response = [this, name = node.name](const Result<GetConfigurationResponse>& response) {
    response ? adopt_response(name, *response) : record_failure(name, response.error());
    count_answer();
  };
  context_.nodes.call(node, GetConfiguration{name_}, context_.options.request_timeout,
                      lifetime_.guard(on_response));
}

void RecordRecovery::query_database(const Member& node) {
  if (!context_.nodes.has_driver(newest_.database)) {
    return record_failure(node.name, {ErrorCode::kInvalidArgument, "no driver for its database"});
  }
  if (newest_.database == DatabaseKind::kNative) query_configuration(node);
  ++outstanding_count_;
  auto on_status = [this, name = node.name](const Result<DatabaseStatus>& status) {
    if (status) {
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

void RecordRecovery::adopt_response(const std::string& node,
                                    const GetConfigurationResponse& response) {
  promised_term_ = std::max(promised_term_, response.promised_term);
  deleted_term_ = std::max(deleted_term_, response.deleted_term);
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
  if (is_owner_tied || is_newer(reported, newest_)) newest_ = reported;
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
  for (const auto& [node, term] : database_terms_) {
    if (term <= newest_.term) continue;
    return make_error(ErrorCode::kUnavailable,
                      "{} has term={}, but no node has a configuration above term={}; start or "
                      "restart the log host of that term, so that it registers; if all log hosts "
                      "answer, stop {}, empty its data directory and pass --ignore {}",
                      node, term, newest_.term, node, node);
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
  record.pending.reset();
  record.superseded_claims.clear();
  record.is_deleted = false;
  return record;
}

void RecordRecovery::write_record() {
  const Result<StreamRecord> record = build_record();
  if (!record) return finish(make_error(record.error()));
  auto replace_record = [this, record = *record](StoredStream& stream) -> Result<bool> {
    if (encode_record(stream.record) == encode_record(record)) return false;
    if (stream.revision != stored_.revision) {
      return make_error(ErrorCode::kConflict, "the record changed during its recovery");
    }
    stream.record = record;
    return true;
  };
  update_ = std::make_unique<StreamUpdate>(
      context_, name_, stored_, replace_record, [this](const Result<StoredStream>& stream) {
        stream ? finish(describe_record(stream->record)) : finish(make_error(stream.error()));
      });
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
