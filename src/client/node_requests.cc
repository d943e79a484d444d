#include "base/check.h"
#include "client/node.h"

namespace walwitness {

template <typename Request>
void Node::add_request_handler() {
  server_.add_request_handler<Request>(
      [this](const Identity& peer, Request request, Callback<typename Request::Response> reply) {
        const Status status = answer(peer, std::move(request), reply);
        if (!status) reply(make_error(status.error()));
      });
}

void Node::add_request_handlers() {
  add_request_handler<GetDatabaseStatus>();
  add_request_handler<CheckReadiness>();
  add_request_handler<Seal>();
  add_request_handler<Synchronize>();
  add_request_handler<ApplyConfiguration>();
  add_request_handler<GetConfiguration>();
  add_request_handler<RequestResync>();
  add_request_handler<ReadLog>();
  add_request_handler<OpenSnapshot>();
  add_request_handler<ReadSnapshot>();
}

Status Node::check_stream(std::string_view stream) const {
  if (stream == options_.stream) return {};
  RETURN_IF_ERROR(validate_name("stream", stream));
  return make_error(ErrorCode::kNotFound, "node {} does not belong to stream {}", options_.name,
                    stream);
}

Status Node::check_system_id(std::string_view stream, SystemId system_id) const {
  RETURN_IF_ERROR(check_stream(stream));
  if (failure_) return make_error(*failure_);
  if (system_id == log_->get_metadata().system_id) return {};
  return make_error(ErrorCode::kWrongSystemId, "node {} has system_id={}, not {}", options_.name,
                    log_->get_metadata().system_id, system_id);
}

Status Node::check_configuration(const Configuration& configuration, Term term) {
  RETURN_IF_ERROR(check_stream(configuration.stream));
  RETURN_IF_ERROR(validate_configuration(configuration));
  if (failure_) return make_error(*failure_);
  if (configuration.database != DatabaseKind::kNative) {
    return make_error(ErrorCode::kInvalidArgument, "stream {} is not a native stream",
                      options_.stream);
  }
  if (configuration.history.size() > NodeMetadata::kMaxTimelineCount) {
    return make_error(ErrorCode::kLimitExceeded, "the history has {} timelines; the limit is {}",
                      configuration.history.size(), NodeMetadata::kMaxTimelineCount);
  }
  RETURN_IF_ERROR(adopt_system_id(configuration, term));
  if (is_deleted_)
    return make_error(ErrorCode::kStaleTerm, "stream {} was deleted", options_.stream);
  return {};
}

Status Node::check_claim(const Configuration& base, Term term) const {
  const Term promised_term = log_->get_metadata().promised_term;
  if (term <= base.term) {
    return make_error(ErrorCode::kInvalidArgument, "term={} is not above the base's term={}", term,
                      base.term);
  }
  if (term < promised_term || base.term < log_->get_active_term()) {
    return make_error(ErrorCode::kStaleTerm,
                      "node {} has promised_term={} and active term={}; received term={} with a "
                      "base of term={}",
                      options_.name, promised_term, log_->get_active_term(), term, base.term);
  }
  return {};
}

Lsn Node::get_commit_lsn() const {
  const LogPositions& positions = log_->get_positions();
  // An invalid state can have applied a branch that the log no longer follows.
  if (!state_->get_invalid_reason().empty()) return positions.commit_lsn;
  return std::min(state_->get_commit_lsn(), positions.record_end_lsn);
}

Status Node::answer(const Identity& peer, GetDatabaseStatus request,
                    Callback<DatabaseStatus> reply) {
  RETURN_IF_ERROR(authorize_read(peer, options_.stream));
  RETURN_IF_ERROR(check_stream(request.stream));
  const NodeMetadata& metadata = log_->get_metadata();
  const LogPositions& positions = log_->get_positions();
  reply(DatabaseStatus{
      .name = options_.name,
      .system_id = metadata.system_id,
      .incarnation = incarnation_,
      .term = log_->get_active_term(),
      .revision = configuration_ ? configuration_->revision : 0,
      .promised_term = metadata.promised_term,
      .is_serving_primary = writer_ != nullptr,
      .witness_silence = writer_ ? writer_->get_witness_silence() : Duration{},
      .unusable_reason = get_unusable_reason() + (resync_ ? resync_->describe_progress() : ""),
      .start_lsn = positions.start_lsn,
      .flush_position = get_log_position(metadata.history, positions.record_end_lsn),
      .commit_position = get_log_position(metadata.history, get_commit_lsn()),
      .disk_problem = stall_detector_.get_disk_problem(),
      .replay_lsn = state_->get_applier().get_applied_lsn()});
  return {};
}

Status Node::answer(const Identity& peer, CheckReadiness request, Callback<NodeReadiness> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_system_id(request.configuration.stream, request.configuration.system_id));
  if (request.primary.name != options_.name) {
    return make_error(ErrorCode::kNotFound, "node {} answers at {}", options_.name,
                      request.primary.address);
  }
  NodeReadiness findings{.problems = {get_unusable_reason(), state_->get_log_damage()},
                         .replay_lsn = state_->get_applied_lsn()};
  std::erase(findings.problems, "");
  if (const std::string& problem = stall_detector_.get_disk_problem(); !problem.empty()) {
    findings.problems.push_back(problem + "; check its disk");
  }
  // A new term begins with this write.
  const auto write_metadata = [this](const Callback<void>& on_done) {
    log_->put_metadata();
    log_->get_store().flush(on_done);
    return nullptr;
  };
  readiness_responder_.answer_request(request, std::move(findings), "write to its disk",
                                      write_metadata, std::move(reply));
  return {};
}

Status Node::answer(const Identity& peer, Seal request, Callback<SealResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_configuration(request.base, request.term));
  RETURN_IF_ERROR(check_claim(request.base, request.term));
  raise_promised_term(request.term);
  adopt_configuration(request.base);
  reconcile();
  log_->get_store().flush([this, request, reply](Status status) {
    if (status) status = check_claim(request.base, request.term);
    if (!status) return reply(make_error(status.error()));
    const LogPositions& positions = log_->get_positions();
    // Damaged log that the witness never received would make the end of the log unreachable.
    const bool is_readable = state_->get_log_damage().empty();
    reply(SealResponse{
        .incarnation = incarnation_,
        .is_log_intact = log_->get_metadata().is_log_intact && is_readable,
        .start_lsn = positions.start_lsn,
        .flush_lsn = is_readable ? positions.record_end_lsn : state_->get_applied_lsn(),
        .commit_lsn = get_commit_lsn(),
        .slots = slot_report_.slots});
  });
  return {};
}

Status Node::answer(const Identity& peer, Synchronize request,
                    Callback<SynchronizeResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_configuration(request.base, request.term));
  if (request.term != request.base.term) {
    RETURN_IF_ERROR(check_claim(request.base, request.term));
    raise_promised_term(request.term);
  }
  adopt_configuration(request.base);
  reconcile();
  RETURN_IF_ERROR(check_synchronize(request));
  const Synchronize* running = synchronization_ ? &synchronization_->get_request() : nullptr;
  if (running != nullptr && running->term > request.term) {
    return make_error(ErrorCode::kConflict, "node {} is synchronizing for term={}", options_.name,
                      running->term);
  }
  if (running == nullptr || running->term != request.term || running->end_lsn != request.end_lsn) {
    start_synchronization(std::move(request));
  }
  synchronization_->add_reply(std::move(reply));
  return {};
}

Status Node::check_synchronize(const Synchronize& request) {
  const bool is_claimed = request.term != request.base.term;
  if (request.base.term < log_->get_active_term()) {
    return make_error(ErrorCode::kStaleTerm, "node {} has active term={}; the base has term={}",
                      options_.name, log_->get_active_term(), request.base.term);
  }
  if (const std::string damage = state_->get_log_damage(); !damage.empty()) {
    return make_error(ErrorCode::kCorruption, "node {} is unusable: {}", options_.name, damage);
  }
  // A consistent state that awaits a resync can be the last copy of the database. A claim may use
  // it, and succeeds only if the sources still have the missing log.
  const std::string reason = is_claimed ? state_->get_invalid_reason() : get_resync_reason();
  if (!reason.empty()) {
    return make_error(ErrorCode::kResyncRequired, "node {} is unusable: {}", options_.name, reason);
  }
  if (is_claimed && request.end_lsn < get_commit_lsn()) {
    return make_error(ErrorCode::kDataLoss, "node {} has commit_lsn={}, above end_lsn={}",
                      options_.name, get_commit_lsn(), request.end_lsn);
  }
  return {};
}

void Node::start_synchronization(Synchronize request) {
  using Appender = Synchronization::Appender;
  const bool is_claimed = request.term != request.base.term;
  if (synchronization_) {
    synchronization_->cancel({ErrorCode::kConflict, "a newer Synchronize replaced the request"});
  }
  resync_.reset();
  if (!writer_) {
    state_->get_applier().advance_commit_lsn(
        is_claimed ? std::min(request.commit_lsn, request.end_lsn) : request.end_lsn);
  }
  std::erase_if(request.database_sources,
                [this](const Member& source) { return source.name == options_.name; });
  const auto on_done = [this, is_claimed](bool is_complete) {
    synchronization_.reset();
    if (is_complete && is_claimed) {
      witness_refusal_.clear();
      log_->set_metadata(&NodeMetadata::is_resync_requested, false);
      log_->set_metadata(&NodeMetadata::is_log_intact, true);
    }
    reconcile();
  };
  const Appender appender = writer_     ? Appender::kWriter
                            : receiver_ ? Appender::kReceiver
                                        : Appender::kNone;
  synchronization_.emplace(loop_, log_->get_store(), std::move(request), incarnation_, appender,
                           Synchronization::Handlers{[this] { receiver_.reset(); }, on_done});
}

Status Node::answer(const Identity& peer, ApplyConfiguration request,
                    Callback<EmptyResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_configuration(request.configuration, request.configuration.term));
  adopt_configuration(request.configuration);
  reconcile();
  configuration_replies_.push_back(std::move(reply));
  update_role();
  return {};
}

Status Node::answer(const Identity& peer, GetConfiguration request,
                    Callback<GetConfigurationResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_stream(request.stream));
  const Term promised_term = log_->get_metadata().promised_term;
  reply(GetConfigurationResponse{configuration_, promised_term,
                                 is_deleted_ ? promised_term : Term{}});
  return {};
}

Status Node::answer(const Identity& peer, RequestResync request, Callback<EmptyResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(check_stream(request.stream));
  return accept_resync(request, std::move(reply));
}

/// The witness checks for a substitute and gives up the slot in one step. The receiver stops first,
/// because its next connection would make the slot active again.
void Node::request_resync_permission(const RequestResync& request, Callback<EmptyResponse> reply) {
  receiver_.reset();
  resync_permission_client_.emplace(loop_, configuration_->witness.address);
  resync_permission_client_->call(
      BeginResync{request.stream, configuration_->system_id, request.term, options_.name,
                  /*requires_substitute=*/true, incarnation_},
      Resync::kPinTimeout,
      [this, request, reply = std::move(reply)](const Result<BeginResyncResponse>& response) {
        resync_permission_client_.reset();
        const Status status = response ? accept_resync({request.stream, request.term}, reply)
                                       : make_error(ErrorCode::kUnavailable,
                                                    "the log host does not permit the resync: {}",
                                                    response.error().message);
        if (status) return;
        reconcile();
        reply(make_error(status.error()));
      });
}

Status Node::accept_resync(const RequestResync& request, Callback<EmptyResponse> reply) {
  const Term promised_term = log_->get_metadata().promised_term;
  if (!is_term_current() || request.term != promised_term) {
    return make_error(
        request.term < promised_term ? ErrorCode::kStaleTerm : ErrorCode::kUnavailable,
        "node {} has promised_term={} and does not serve term={}", options_.name, promised_term,
        request.term);
  }
  if (!is_configured_replica()) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is not a replica of stream {}",
                      options_.name, options_.stream);
  }
  if (request.requires_substitute && get_resync_reason().empty()) {
    if (synchronization_ || resync_permission_client_) {
      return make_error(ErrorCode::kUnavailable, "node {} is busy with another command",
                        options_.name);
    }
    request_resync_permission(request, std::move(reply));
    return {};
  }
  if (synchronization_) stop_appenders({ErrorCode::kResyncRequired, "a resync was requested"});
  log_->set_metadata(&NodeMetadata::is_resync_requested, true);
  reconcile();
  log_->get_store().flush([reply](const Status& status) {
    status ? reply(EmptyResponse{}) : reply(make_error(status.error()));
  });
  return {};
}

Status Node::answer(const Identity& peer, ReadLog request, Callback<ReadLogResponse> reply) {
  RETURN_IF_ERROR(authorize_read(peer, options_.stream));
  RETURN_IF_ERROR(check_system_id(request.stream, request.system_id));
  serve_read_log(
      std::move(request), [this]() -> const History& { return log_->get_metadata().history; },
      std::bind_front(&LogStore::read, &log_->get_store()), std::move(reply));
  return {};
}

Status Node::answer(const Identity& peer, OpenSnapshot request,
                    Callback<OpenSnapshotResponse> reply) {
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  RETURN_IF_ERROR(authorize_session(peer, options_.stream, request.replica));
  RETURN_IF_ERROR(check_system_id(request.stream, request.system_id));
  if (is_stopped() || !get_resync_reason().empty()) {
    return make_error(ErrorCode::kUnavailable, "node {} is unusable: {}", options_.name,
                      get_unusable_reason());
  }
  snapshot_server_->open_snapshot(request, std::move(reply));
  return {};
}

Status Node::answer(const Identity& peer, ReadSnapshot request,
                    Callback<ReadSnapshotResponse> reply) {
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  RETURN_IF_ERROR(authorize_session(peer, options_.stream, request.replica));
  snapshot_server_->read_snapshot(request, std::move(reply));
  return {};
}

}  // namespace walwitness
