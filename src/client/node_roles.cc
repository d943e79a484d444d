#include "base/check.h"
#include "base/logging.h"
#include "client/node.h"

namespace walwitness {
namespace {

constexpr Duration kReplicaRetryDelay = std::chrono::seconds(1);

std::string_view get_role_name(NodeRole role) {
  if (role == NodeRole::kLoading) return "loading";
  if (role == NodeRole::kReplica) return "replica";
  return role == NodeRole::kPrimary ? "primary" : "sealed";
}

}  // namespace

void Node::receive_registry_entries(const std::vector<RegistryEntry>& entries) {
  for (const RegistryEntry& entry : entries) {
    if (entry.revision == 0 || failure_) continue;
    if (const auto record = decode_record<StreamRecord>(entry.value)) {
      receive_stream_record(*record);
    } else {
      log_error("node {}: ignoring registry key {}: {}", options_.name, entry.key, record.error());
    }
  }
  reconcile();
}

void Node::receive_stream_record(const StreamRecord& record) {
  const NodeMetadata& metadata = log_->get_metadata();
  if (record.is_deleted) {
    if (record.active.system_id != metadata.system_id || is_deleted_) return;
    log_warning("node {}: stream {} was deleted; data_directory={} is kept", options_.name,
                options_.stream, options_.data_directory);
    is_deleted_ = true;
    return raise_promised_term(record.claimed_term);
  }
  const Status status = check_configuration(record.active, record.claimed_term);
  if (status) {
    if (record_verifier_) record_verifier_->request_record();
    return adopt_configuration(record.active);
  }
  // The watch can lag behind a request that announced a new database of the same name.
  const bool is_outdated = configuration_ && record.claimed_term < metadata.promised_term;
  if (status.error().code != ErrorCode::kWrongSystemId) {
    log_error("node {}: ignoring the registry's configuration: {}", options_.name, status.error());
  } else if (!is_outdated) {
    fail(status.error());
  }
}

/// If `record` is newer than configuration_, the watch will deliver it and request another read.
void Node::receive_verified_record(const StreamRecord& record) {
  if (!configuration_ || configuration_->system_id != record.active.system_id ||
      is_newer(record.active, *configuration_)) {
    return;
  }
  record_verifier_.reset();
  reconcile();
}

Status Node::adopt_system_id(const Configuration& configuration, Term term) {
  const NodeMetadata& metadata = log_->get_metadata();
  if (configuration.system_id == metadata.system_id) return {};
  const bool is_empty = log_->get_positions().write_lsn == Lsn{} && appended_lsn_ == Lsn{} &&
                        state_->get_invalid_reason().empty();
  if (!is_empty || term < metadata.promised_term) {
    return make_error(ErrorCode::kWrongSystemId,
                      "data_directory={} of node {} holds the database with system_id={}, but "
                      "stream {} has system_id={}; start the node with an empty directory",
                      options_.data_directory, options_.name, metadata.system_id, options_.stream,
                      configuration.system_id);
  }
  stop_appenders({ErrorCode::kWrongSystemId, "the stream was created again"});
  resync_.reset();
  configuration_.reset();
  slot_report_ = {};
  is_deleted_ = is_readable_ = false;
  state_->adopt_history({});
  log_->set_metadata(&NodeMetadata::system_id, configuration.system_id);
  return {};
}

void Node::adopt_configuration(const Configuration& configuration) {
  if (configuration.term < log_->get_active_term()) return;
  if (configuration_ && !is_newer(configuration, *configuration_)) return;
  configuration_ = configuration;
  if (configuration.term == log_->get_active_term()) {
    if (writer_) writer_->set_witness_address(configuration.witness.address);
    if (receiver_) receiver_->set_witness_address(configuration.witness.address);
    return;
  }
  stop_appenders({ErrorCode::kStaleTerm, fmt::format("term={} is active", configuration.term)});
  read_floor_lsn_.reset();
  replica_retry_timer_->cancel();
  const bool was_valid = state_->get_invalid_reason().empty();
  const Lsn divergence_lsn = state_->adopt_history(configuration.history);
  // A resync must not wait for a snapshot at a position of the abandoned branch.
  if (was_valid && !state_->get_invalid_reason().empty()) resync_.reset();
  if (divergence_lsn < appended_lsn_) {
    appended_lsn_ = divergence_lsn;
    state_machine_.abandon_records(divergence_lsn);
  }
}

void Node::raise_promised_term(Term term) {
  if (term <= log_->get_metadata().promised_term) return;
  stop_appenders({ErrorCode::kStaleTerm, fmt::format("term={} was promised", term)});
  log_->set_metadata(&NodeMetadata::promised_term, term);
}

void Node::stop_appenders(const Error& cause) {
  writer_.reset();
  receiver_.reset();
  if (synchronization_) synchronization_->cancel(cause);
  synchronization_.reset();
}

bool Node::is_configured_primary() const {
  return configuration_ && configuration_->primary.name == options_.name &&
         configuration_->primary.incarnation == incarnation_;
}

bool Node::is_configured_replica() const {
  return configuration_ && find_member(configuration_->replicas, options_.name) != nullptr;
}

bool Node::is_term_current() const {
  return !is_stopped() && configuration_ && configuration_->term > Term{} &&
         configuration_->term == log_->get_metadata().promised_term;
}

std::string Node::get_resync_reason() const {
  if (!state_->get_invalid_reason().empty()) return state_->get_invalid_reason();
  return log_->get_metadata().is_resync_requested ? "a resync was requested" : witness_refusal_;
}

std::string Node::get_unusable_reason() const {
  if (is_deleted_) return "the stream was deleted";
  if (std::string reason = get_resync_reason(); !reason.empty()) return reason;
  if (is_term_current() && is_configured_primary() && !writer_) {
    return fmt::format("the node cannot serve term={} from its log", configuration_->term);
  }
  return state_->get_log_damage();
}

void Node::reconcile() {
  if (is_stopped()) stop_appenders({ErrorCode::kUnavailable, get_unusable_reason()});
  if (state_->has_unreadable_record()) {
    stop_appenders({ErrorCode::kCorruption, state_->get_log_damage()});
    // A primary keeps the log behind the damage, because the witness's copy can be lost too.
    if (is_term_current() && is_configured_replica()) state_->discard_unreadable_log();
  }
  // Pending confirmations of the previous writer fail before the next one exists.
  update_role();
  reconcile_primary();
  update_busy_reporter();
  reconcile_replica();
  if (is_stopped() || !get_resync_reason().empty()) {
    snapshot_server_->close_snapshots({ErrorCode::kUnavailable, get_unusable_reason()});
  }
  update_role();
  schedule_maintenance();
}

void Node::reconcile_primary() {
  if (!is_term_current() || !is_configured_primary()) return writer_.reset();
  if (writer_term_ >= configuration_->term) return;
  writer_term_ = configuration_->term;
  const Lsn start_lsn = configuration_->history.back().start_lsn;
  const LogPositions& positions = log_->get_positions();
  if (positions.record_end_lsn != start_lsn || positions.write_lsn != start_lsn ||
      !get_resync_reason().empty() || state_->has_unreadable_record()) {
    return log_error("node {}: cannot serve term={} with start_lsn={} and flush_lsn={}: {}",
                     options_.name, writer_term_, start_lsn, positions.record_end_lsn,
                     get_unusable_reason());
  }
  is_writer_fenced_ = false;
  writer_ = create_log_writer(
      loop_, *configuration_, log_->get_store(), options_.writer,
      {.on_commit = [this](Lsn lsn) { state_->get_applier().advance_commit_lsn(lsn); },
       .on_fenced =
           [this](const Error& error) {
             log_info("node {}: the witness refuses term={}: {}", options_.name, writer_term_,
                      error);
             is_writer_fenced_ = true;
             update_role();
           },
       .on_slots = std::bind_front(&Node::receive_slots, this),
       .on_below_cap = [this] { report_available_space(); }});
}

void Node::update_busy_reporter() {
  if (!busy_reporter_) return;
  if (!writer_) return busy_reporter_->set_target(std::nullopt);
  busy_reporter_->set_target(
      {{configuration_->witness.address,
        {options_.stream, configuration_->system_id, writer_term_, options_.name, incarnation_}}});
}

void Node::reconcile_replica() {
  const bool is_replica = !is_stopped() && is_configured_replica();
  const std::string resync_reason = get_resync_reason();
  if (!is_replica || !resync_reason.empty()) {
    receiver_.reset();
    read_floor_lsn_.reset();
  }
  if (!resync_reason.empty() || (!is_replica && !is_configured_primary())) is_readable_ = false;
  if (!is_replica || resync_reason.empty()) resync_.reset();

  const bool is_log_busy = state_->is_installing() || resync_permission_client_ ||
                           (synchronization_ && synchronization_->is_copying());
  if (!is_replica || !is_term_current() || record_verifier_ || is_log_busy ||
      replica_retry_timer_->is_started() || receiver_ || resync_) {
    return;
  }
  if (resync_reason.empty()) return start_receiver();
  log_warning("node {}: resyncing, because {}", options_.name, resync_reason);
  stop_appenders({ErrorCode::kResyncRequired, resync_reason});
  const Lsn min_lsn = state_->get_invalid_reason().empty() ? state_->get_applied_lsn() : Lsn{};
  resync_.emplace(loop_, state_->get_checkpoint_directory(), *configuration_, options_.name,
                  incarnation_, min_lsn, std::bind_front(&Node::install_snapshot, this));
}

void Node::start_receiver() {
  const auto on_connected = [this](Lsn witness_flush_lsn) {
    log_->set_metadata(&NodeMetadata::is_log_intact, true);
    if (!read_floor_lsn_) read_floor_lsn_ = witness_flush_lsn;
    loop_.defer(lifetime_.guard([this] { update_role(); }));
  };
  receiver_.emplace(
      loop_, *configuration_, options_.name, incarnation_, log_->get_store(), state_->get_applier(),
      LogReceiver::Handlers{.on_connected = on_connected,
                            .on_slots = std::bind_front(&Node::receive_slots, this),
                            .on_stopped = std::bind_front(&Node::handle_receiver_stop, this)});
}

void Node::handle_receiver_stop(const Error& error) {
  receiver_.reset();
  if (error.code == ErrorCode::kResyncRequired || error.code == ErrorCode::kHistoryDiverged) {
    witness_refusal_ = fmt::format("the witness answered {}", error);
  } else {
    log_info("node {}: the witness refuses term={}: {}", options_.name, configuration_->term,
             error);
    replica_retry_timer_->start(kReplicaRetryDelay);
  }
  reconcile();
}

void Node::install_snapshot(DownloadedSnapshot snapshot) {
  resync_.reset();
  stop_appenders({ErrorCode::kResyncRequired, get_resync_reason()});
  state_->install_snapshot(
      std::move(snapshot.file), snapshot.applied_lsn, [this](const Status& status) {
        if (status) {
          appended_lsn_ = {};
          witness_refusal_.clear();
          log_->set_metadata(&NodeMetadata::is_resync_requested, false);
        } else {
          log_error("node {}: cannot install the snapshot: {}", options_.name, status.error());
          replica_retry_timer_->start(kReplicaRetryDelay);
        }
        reconcile();
      });
}

NodeRole Node::select_role() const {
  if (is_stopped() || !get_resync_reason().empty()) return NodeRole::kLoading;
  if (!is_configured_primary()) {
    return is_readable_ && is_configured_replica() ? NodeRole::kReplica : NodeRole::kLoading;
  }
  if (writer_ && !is_writer_fenced_ &&
      state_->get_applied_lsn() >= configuration_->history.back().start_lsn) {
    return NodeRole::kPrimary;
  }
  if (role_ == NodeRole::kPrimary || role_ == NodeRole::kSealed) return NodeRole::kSealed;
  return is_readable_ ? NodeRole::kReplica : NodeRole::kLoading;
}

void Node::update_role() {
  if (read_floor_lsn_ && state_->get_applied_lsn() >= *read_floor_lsn_) is_readable_ = true;
  if (const NodeRole role = select_role(); role != role_) {
    log_info("node {}: role={} in term={} at applied_lsn={}", options_.name, get_role_name(role),
             log_->get_active_term(), state_->get_applied_lsn());
    role_ = role;
    // A primary has applied every commit of earlier terms, which is a read floor too.
    is_readable_ |= role == NodeRole::kPrimary;
    auto confirmations = std::exchange(confirmations_, {});
    confirmed_lsns_.clear();
    state_machine_.handle_role_change(role);
    for (const auto& on_done : confirmations) {
      on_done(make_error(ErrorCode::kNotPrimary, "node {} is not the primary", options_.name));
    }
  }
  if (writer_ && !is_writer_fenced_ && role_ != NodeRole::kPrimary) return;
  for (const auto& reply : std::exchange(configuration_replies_, {})) reply(EmptyResponse{});
}

}  // namespace walwitness
