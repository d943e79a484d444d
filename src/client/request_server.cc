#include "client/request_server.h"

#include "base/check.h"

namespace walwitness {
namespace {

/// Below the timeout of a Seal: without the answer, the next term would ignore this node's log.
constexpr Duration kSealFetchTimeout = std::chrono::milliseconds(2200);

}  // namespace

template <typename Request>
void RequestServer::add_request_handler() {
  server_.add_request_handler<Request>(
      [this](const Identity& peer, Request request, Callback<typename Request::Response> reply) {
        const Status status = handle_request(peer, std::move(request), reply);
        if (!status) reply(make_error(status.error()));
      });
}

RequestServer::RequestServer(NodeContext context, RoleCoordinator& roles)
    : loop_(context.loop),
      options_(context.options),
      log_(context.log),
      state_(context.state),
      membership_(context.membership),
      roles_(roles),
      readiness_responder_(context.loop),
      server_(context.loop) {
  add_request_handler<GetDatabaseStatus>();
  add_request_handler<CheckReadiness>();
  add_request_handler<Seal>();
  add_request_handler<Synchronize>();
  add_request_handler<ApplyConfiguration>();
  add_request_handler<FenceWitnesses>();
  add_request_handler<GetConfiguration>();
  add_request_handler<RequestResync>();
  add_request_handler<ReadLog>();
  add_request_handler<OpenSnapshot>();
  add_request_handler<ReadSnapshot>();
}

Lsn RequestServer::get_commit_lsn() const {
  const LogPositions& positions = log_.get_positions();
  // An invalid state can have applied a branch that the log no longer follows.
  if (!state_.get_invalid_reason().empty()) return positions.commit_lsn;
  return std::min(state_.get_commit_lsn(), positions.record_end_lsn);
}

Status RequestServer::handle_request(const Identity& peer, GetDatabaseStatus request,
                                     Callback<DatabaseStatus> reply) {
  RETURN_IF_ERROR(authorize_read(peer, options_.stream));
  RETURN_IF_ERROR(membership_.check_stream(request.stream));
  const NodeMetadata& metadata = log_.get_metadata();
  LogWriter* writer = roles_.get_primary().find_writer();
  // The witness of an idle stream sends little, so the next probe would overstate its silence.
  if (writer && writer->get_witness_silence() > kKeepaliveInterval / 2) {
    writer->confirm_term([](const Status&) {});
  }
  const LogPositions& positions = log_.get_positions();
  const Lsn end_lsn = roles_.has_unrepairable_record() || state_.has_damage_above_commit()
                          ? state_.get_applied_lsn()
                          : positions.record_end_lsn;
  reply(DatabaseStatus{
      .name = options_.name,
      .system_id = metadata.system_id,
      .incarnation = membership_.get_incarnation(),
      .term = log_.get_active_term(),
      .revision = membership_.configuration ? membership_.configuration->revision : 0,
      .promised_term = metadata.promised_term,
      .is_serving_primary = roles_.get_primary().is_serving(),
      .witness_silence = writer ? writer->get_witness_silence() : Duration{},
      .unusable_reason = roles_.get_unusable_reason() + roles_.get_replica().describe_resync(),
      .start_lsn = positions.start_lsn,
      .flush_position = get_log_position(metadata.history, end_lsn),
      .commit_position = get_log_position(metadata.history, get_commit_lsn()),
      .disk_problem = roles_.get_storage().get_disk_problem(),
      .replay_lsn = state_.get_applier().get_applied_lsn(),
      .supports_mirrors = true,
      .is_replaying = roles_.get_primary().is_replaying(),
      .max_record_bytes = log_.get_max_record_bytes(state_.estimate_state_bytes()),
      .has_complete_state = roles_.is_resync_optional(),
      .capacity_record_bytes = log_.get_max_record_bytes(/*state_bytes=*/0)});
  return {};
}

Status RequestServer::handle_request(const Identity& peer, CheckReadiness request,
                                     Callback<NodeReadiness> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(
      membership_.check_system_id(request.configuration.stream, request.configuration.system_id));
  if (request.primary.name != options_.name) {
    return make_error(ErrorCode::kNotFound, "node {} answers at {}", options_.name,
                      request.primary.address);
  }
  NodeReadiness findings{.problems = {roles_.get_unusable_reason(), state_.get_log_damage()},
                         .replay_lsn = state_.get_applied_lsn()};
  std::erase(findings.problems, "");
  if (const std::string& problem = roles_.get_storage().get_disk_problem(); !problem.empty()) {
    findings.problems.push_back(problem + "; check its disk");
  }
  // A new term begins with this write.
  const auto write_metadata = [this](const Callback<void>& on_done) {
    log_.put_metadata();
    log_.get_store().flush(on_done);
    return nullptr;
  };
  readiness_responder_.answer_request(request, std::move(findings), "write to its disk",
                                      write_metadata, std::move(reply));
  return {};
}

Status RequestServer::handle_request(const Identity& peer, Seal request,
                                     Callback<SealResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(roles_.accept_configuration(request.base, request.term));
  RETURN_IF_ERROR(membership_.check_claim(request.base, request.term));
  roles_.raise_promised_term(request.term);
  roles_.adopt_configuration(request.base);
  roles_.reconcile();
  // The next term can end where this node's readable log does, so the answer awaits the repair.
  const TimePoint fetch_deadline = loop_.get_time() + kSealFetchTimeout;
  roles_.get_repair().wait_for_outcome([this, request, reply, fetch_deadline] {
    const Lsn applied_lsn = state_.get_applied_lsn();
    if (!state_.has_damage_above_commit()) return answer_seal(request, applied_lsn, reply);
    // The stored commit_lsn lags, so acknowledged records can lie before and behind the damage.
    roles_.get_repair().find_repairable_end(
        fetch_deadline,
        [this, request, reply](Lsn readable_lsn) { answer_seal(request, readable_lsn, reply); });
  });
  return {};
}

void RequestServer::answer_seal(const Seal& request, Lsn readable_lsn,
                                const Callback<SealResponse>& reply) {
  log_.get_store().flush([this, request, readable_lsn, reply](Status status) {
    if (status) status = membership_.check_claim(request.base, request.term);
    if (!status) return reply(make_error(status.error()));
    const LogPositions& positions = log_.get_positions();
    // Damaged log that the witness never received would make the end of the log unreachable.
    const bool is_readable = state_.get_log_damage().empty();
    const Lsn flush_lsn =
        is_readable ? positions.record_end_lsn : std::max(readable_lsn, state_.get_applied_lsn());
    // A replay that is still running has not shown where the readable log ends.
    const bool is_at_damage = state_.has_unreadable_record() || state_.has_damage_above_commit();
    const Lsn tail_start_lsn = is_at_damage ? state_.find_damage_end(flush_lsn) : flush_lsn;
    const bool has_tail =
        state_.get_invalid_reason().empty() && tail_start_lsn < positions.record_end_lsn;
    reply(SealResponse{.incarnation = membership_.get_incarnation(),
                       .is_log_intact = log_.get_metadata().is_log_intact && is_readable,
                       .start_lsn = positions.start_lsn,
                       .flush_lsn = flush_lsn,
                       .commit_lsn = get_commit_lsn(),
                       .slots = roles_.get_storage().get_slots(),
                       .tail_start_lsn = has_tail ? tail_start_lsn : Lsn{},
                       .tail_end_lsn = has_tail ? positions.record_end_lsn : Lsn{},
                       .is_end_uncertain = log_.get_metadata().is_end_uncertain});
  });
}

Status RequestServer::handle_request(const Identity& peer, Synchronize request,
                                     Callback<SynchronizeResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(roles_.accept_configuration(request.base, request.term));
  if (request.term != request.base.term) {
    RETURN_IF_ERROR(membership_.check_claim(request.base, request.term));
    roles_.raise_promised_term(request.term);
  }
  roles_.adopt_configuration(request.base);
  roles_.reconcile();
  if (request.term == request.base.term || !state_.has_damage_above_commit()) {
    return start_synchronize(std::move(request), std::move(reply));
  }
  // A restarted primary's stored commit_lsn lags, and only committed log is repaired.
  state_.get_applier().advance_commit_lsn(std::min(request.commit_lsn, request.end_lsn));
  roles_.get_repair().wait_for_outcome([this, request, reply] {
    Status status = membership_.check_claim(request.base, request.term);
    if (status) status = start_synchronize(request, reply);
    if (!status) reply(make_error(status.error()));
  });
  return {};
}

Status RequestServer::start_synchronize(Synchronize request, Callback<SynchronizeResponse> reply) {
  // Only a claim that accepts the loss of commits ends the log at a committed record.
  if (request.term != request.base.term && roles_.has_unrepairable_record() &&
      request.end_lsn == state_.get_applied_lsn()) {
    state_.discard_unreadable_log();
    roles_.reconcile();
  }
  RETURN_IF_ERROR(check_synchronize(request));
  return roles_.synchronize(std::move(request), std::move(reply));
}

Status RequestServer::check_synchronize(const Synchronize& request) const {
  const bool is_claimed = request.term != request.base.term;
  if (request.base.term < log_.get_active_term()) {
    return make_error(ErrorCode::kStaleTerm, "node {} has active term={}; the base has term={}",
                      options_.name, log_.get_active_term(), request.base.term);
  }
  // The next witness gets the log above commit_lsn before the activation, and can then repair it.
  if (const std::string damage = state_.get_log_damage();
      !damage.empty() && !(is_claimed && state_.has_damage_above_commit())) {
    return make_error(ErrorCode::kCorruption, "node {} is unusable: {}", options_.name, damage);
  }
  // A consistent state that awaits a resync can be the last copy of the database. A claim may use
  // it, and succeeds only if the sources still have the missing log.
  const std::string reason =
      is_claimed ? state_.get_invalid_reason() : roles_.get_replica().get_resync_reason();
  if (!reason.empty()) {
    return make_error(ErrorCode::kResyncRequired, "node {} is unusable: {}", options_.name, reason);
  }
  if (is_claimed && request.end_lsn < get_commit_lsn()) {
    return make_error(ErrorCode::kDataLoss, "node {} has commit_lsn={}, above end_lsn={}",
                      options_.name, get_commit_lsn(), request.end_lsn);
  }
  return {};
}

Status RequestServer::handle_request(const Identity& peer, ApplyConfiguration request,
                                     Callback<EmptyResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(roles_.accept_configuration(request.configuration, request.configuration.term));
  roles_.adopt_configuration(request.configuration);
  roles_.reconcile();
  roles_.wait_for_role(std::move(reply));
  return {};
}

Status RequestServer::handle_request(const Identity& peer, FenceWitnesses request,
                                     Callback<FenceWitnessesResponse> reply) {
  const Configuration& requested = request.configuration;
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(roles_.accept_configuration(requested, requested.term));
  roles_.adopt_configuration(requested);
  roles_.reconcile();
  if (const Term promised_term = log_.get_metadata().promised_term;
      requested.term < promised_term) {
    return make_error(ErrorCode::kStaleTerm, "node {} has promised_term={}; received term={}",
                      options_.name, promised_term, requested.term);
  }
  if (!roles_.get_primary().is_serving()) {
    return make_error(membership_.is_configured_primary() ? ErrorCode::kUnavailable
                                                          : ErrorCode::kWrongIncarnation,
                      "node {} with incarnation={} is not the serving primary of term={}",
                      options_.name, membership_.get_incarnation(), requested.term);
  }
  const Configuration& adopted = *membership_.configuration;
  if (adopted.revision != requested.revision ||
      list_witnesses(adopted) != list_witnesses(requested)) {
    return make_error(ErrorCode::kConflict,
                      "node {} has other witnesses in revision={} than revision={}", options_.name,
                      adopted.revision, requested.revision);
  }
  reply(FenceWitnessesResponse{roles_.get_primary().find_writer()->get_commit_lsn()});
  return {};
}

Status RequestServer::handle_request(const Identity& peer, GetConfiguration request,
                                     Callback<GetConfigurationResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(membership_.check_stream(request.stream));
  const Term promised_term = log_.get_metadata().promised_term;
  reply(GetConfigurationResponse{membership_.configuration, promised_term,
                                 membership_.is_deleted ? promised_term : Term{}});
  return {};
}

Status RequestServer::handle_request(const Identity& peer, RequestResync request,
                                     Callback<EmptyResponse> reply) {
  RETURN_IF_ERROR(authorize_control(peer));
  RETURN_IF_ERROR(membership_.check_stream(request.stream));
  return roles_.request_resync(request, std::move(reply));
}

Status RequestServer::handle_request(const Identity& peer, ReadLog request,
                                     Callback<ReadLogResponse> reply) {
  RETURN_IF_ERROR(authorize_read(peer, options_.stream));
  RETURN_IF_ERROR(membership_.check_system_id(request.stream, request.system_id));
  serve_read_log(
      std::move(request), [this]() -> const History& { return log_.get_metadata().history; },
      std::bind_front(&LogStore::read, &log_.get_store()), std::move(reply));
  return {};
}

Status RequestServer::handle_request(const Identity& peer, OpenSnapshot request,
                                     Callback<OpenSnapshotResponse> reply) {
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  RETURN_IF_ERROR(authorize_session(peer, options_.stream, request.replica));
  RETURN_IF_ERROR(membership_.check_system_id(request.stream, request.system_id));
  if (membership_.is_stopped() || !roles_.get_replica().get_resync_reason().empty()) {
    return make_error(ErrorCode::kUnavailable, "node {} is unusable: {}", options_.name,
                      roles_.get_unusable_reason());
  }
  roles_.get_snapshot_server().open_snapshot(request, std::move(reply));
  return {};
}

Status RequestServer::handle_request(const Identity& peer, ReadSnapshot request,
                                     Callback<ReadSnapshotResponse> reply) {
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  RETURN_IF_ERROR(authorize_session(peer, options_.stream, request.replica));
  roles_.get_snapshot_server().read_snapshot(request, std::move(reply));
  return {};
}

}  // namespace walwitness
