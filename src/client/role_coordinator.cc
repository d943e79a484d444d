#include "client/role_coordinator.h"

#include "base/check.h"
#include "base/logging.h"

namespace walwitness {
namespace {

std::string_view get_role_name(NodeRole role) {
  if (role == NodeRole::kLoading) return "loading";
  if (role == NodeRole::kReplica) return "replica";
  return role == NodeRole::kPrimary ? "primary" : "sealed";
}

}  // namespace

RoleCoordinator::RoleCoordinator(NodeContext context, std::unique_ptr<SystemLoop> background_loop)
    : context_(context),
      membership_(context.membership),
      snapshot_server_(context.loop, context.state, context.options.snapshot_part_bytes),
      primary_(context, std::move(background_loop),
               {.on_fenced = [this] { update_role(); },
                .on_slots = [this](const auto& slots) { storage_.receive_slots(slots); },
                .on_below_cap = [this] { storage_.report_available_space(); }}),
      replica_(context, {.on_changed = [this] { reconcile(); },
                         .on_read_floor = [this] { update_role(); },
                         .on_slots = [this](const auto& slots) { storage_.receive_slots(slots); },
                         .on_resync = [this](const Error& cause) { stop_appenders(cause); },
                         .on_installed = [this] { primary_.forget_records(); }}),
      storage_(context, primary_, replica_),
      repair_(context, [this] { reconcile(); }) {}

std::string RoleCoordinator::get_unusable_reason() const {
  if (membership_.is_deleted) return "the stream was deleted";
  if (std::string reason = replica_.get_resync_reason(); !reason.empty()) return reason;
  if (membership_.is_term_current() && membership_.is_configured_primary() &&
      primary_.has_mismatched_log()) {
    return fmt::format("the node cannot serve term={} from its log",
                       membership_.configuration->term);
  }
  return context_.state.get_log_damage();
}

bool RoleCoordinator::is_resync_optional() const {
  if (has_unrepairable_record() || context_.state.has_damage_above_commit()) {
    return !membership_.is_stopped() && !membership_.is_configured_primary();
  }
  return !replica_.get_resync_reason().empty() && !membership_.is_stopped() &&
         !membership_.is_configured_primary() && context_.state.get_invalid_reason().empty() &&
         context_.state.get_log_damage().empty();
}

Status RoleCoordinator::accept_configuration(const Configuration& configuration, Term term) {
  RETURN_IF_ERROR(membership_.check_stream(configuration.stream));
  RETURN_IF_ERROR(validate_configuration(configuration));
  if (membership_.failure) return make_error(*membership_.failure);
  if (configuration.database != DatabaseKind::kNative) {
    return make_error(ErrorCode::kInvalidArgument, "stream {} is not a native stream",
                      configuration.stream);
  }
  if (configuration.history.size() > NodeMetadata::kMaxTimelineCount) {
    return make_error(ErrorCode::kLimitExceeded, "the history has {} timelines; the limit is {}",
                      configuration.history.size(), NodeMetadata::kMaxTimelineCount);
  }
  RETURN_IF_ERROR(adopt_system_id(configuration, term));
  if (membership_.is_deleted)
    return make_error(ErrorCode::kStaleTerm, "stream {} was deleted", configuration.stream);
  return {};
}

Status RoleCoordinator::adopt_system_id(const Configuration& configuration, Term term) {
  const NodeMetadata& metadata = context_.log.get_metadata();
  if (configuration.system_id == metadata.system_id) return {};
  const bool is_empty = context_.log.get_positions().write_lsn == Lsn{} &&
                        primary_.get_appended_lsn() == Lsn{} &&
                        context_.state.get_invalid_reason().empty();
  if (!is_empty || term < metadata.promised_term) {
    const DatabaseNodeOptions& options = context_.options;
    return make_error(ErrorCode::kWrongSystemId,
                      "data_directory={} of node {} holds the database with system_id={}, but "
                      "stream {} has system_id={}; start the node with an empty directory",
                      options.data_directory, options.name, metadata.system_id, options.stream,
                      configuration.system_id);
  }
  stop_appenders({ErrorCode::kWrongSystemId, "the stream was created again"});
  replica_.stop_resync();
  replica_.set_readable(false);
  membership_.configuration.reset();
  membership_.is_deleted = false;
  storage_.forget_slots();
  context_.state.adopt_history({});
  context_.log.set_metadata(&NodeMetadata::system_id, configuration.system_id);
  return {};
}

void RoleCoordinator::adopt_configuration(const Configuration& configuration) {
  if (configuration.term < context_.log.get_active_term()) return;
  if (membership_.configuration && !is_newer(configuration, *membership_.configuration)) return;
  membership_.configuration = configuration;
  if (configuration.term == context_.log.get_active_term()) {
    primary_.apply_revision();
    return replica_.apply_revision();
  }
  stop_appenders({ErrorCode::kStaleTerm, fmt::format("term={} is active", configuration.term)});
  replica_.begin_term();
  const bool was_valid = context_.state.get_invalid_reason().empty();
  // A pruned history cannot show which appended records were committed. The resync's clear_state
  // tells the database that their outcome is unknown.
  const bool is_comparable =
      are_comparable(context_.log.get_metadata().history, configuration.history);
  if (was_valid && !is_comparable &&
      primary_.get_appended_lsn() > context_.state.get_applied_lsn()) {
    context_.state.invalidate(
        fmt::format("the history of term={} omits the term of appended_lsn={}", configuration.term,
                    primary_.get_appended_lsn()));
  }
  const Lsn divergence_lsn = context_.state.adopt_history(configuration.history);
  // A resync must not wait for a snapshot at a position of the abandoned branch.
  if (was_valid && !context_.state.get_invalid_reason().empty()) replica_.stop_resync();
  if (is_comparable) primary_.abandon_records(divergence_lsn);
}

void RoleCoordinator::raise_promised_term(Term term) {
  if (term <= context_.log.get_metadata().promised_term) return;
  stop_appenders({ErrorCode::kStaleTerm, fmt::format("term={} was promised", term)});
  context_.log.set_metadata(&NodeMetadata::promised_term, term);
}

void RoleCoordinator::stop_appenders(const Error& cause) {
  primary_.stop();
  replica_.stop_receiver();
  if (synchronization_) synchronization_->cancel(cause);
  synchronization_.reset();
}

void RoleCoordinator::reconcile_copy_finder() {
  AppliedState& state = context_.state;
  // A primary keeps the log behind the damage, because the witness's copy can be lost too.
  if (!(state.has_read_error() || has_unrepairable_record()) || !membership_.is_term_current() ||
      !membership_.is_configured_replica()) {
    return copy_finder_.reset();
  }
  if (copy_finder_) return;
  copy_finder_.emplace(context_, [this, &state] {
    state.dismiss_read_error();
    if (state.has_unreadable_record()) state.discard_unreadable_log();
    reconcile();
  });
}

void RoleCoordinator::reconcile() {
  AppliedState& state = context_.state;
  if (membership_.is_stopped()) stop_appenders({ErrorCode::kUnavailable, get_unusable_reason()});
  if (state.has_unreadable_record())
    stop_appenders({ErrorCode::kCorruption, state.get_log_damage()});
  repair_.reconcile();
  reconcile_copy_finder();
  // Pending confirmations of the previous writer fail before the next one exists.
  update_role();
  primary_.reconcile(replica_.get_resync_reason());
  replica_.reconcile(state.has_read_error() || state.has_unreadable_record() ||
                     (synchronization_ && synchronization_->is_copying()));
  if (membership_.is_stopped() || !replica_.get_resync_reason().empty()) {
    snapshot_server_.close_snapshots({ErrorCode::kUnavailable, get_unusable_reason()});
  }
  update_role();
  storage_.schedule_maintenance();
}

void RoleCoordinator::wait_for_role(Callback<EmptyResponse> reply) {
  role_replies_.push_back(std::move(reply));
  update_role();
}

Status RoleCoordinator::synchronize(Synchronize request, Callback<SynchronizeResponse> reply) {
  const Synchronize* running = synchronization_ ? &synchronization_->get_request() : nullptr;
  if (running != nullptr && running->term > request.term) {
    return make_error(ErrorCode::kConflict, "node {} is synchronizing for term={}",
                      context_.options.name, running->term);
  }
  if (running == nullptr || running->term != request.term || running->end_lsn != request.end_lsn) {
    start_synchronization(std::move(request));
  }
  synchronization_->add_reply(std::move(reply));
  return {};
}

void RoleCoordinator::start_synchronization(Synchronize request) {
  using Appender = Synchronization::Appender;
  const bool is_claimed = request.term != request.base.term;
  if (synchronization_) {
    synchronization_->cancel({ErrorCode::kConflict, "a newer Synchronize replaced the request"});
  }
  if (is_claimed) candidate_term_ = request.term;
  if (is_claimed) primary_.set_next_witness(request.next_witness_address);
  update_role();
  replica_.stop_resync();
  if (!primary_.find_writer()) {
    context_.state.get_applier().advance_commit_lsn(
        is_claimed ? std::min(request.commit_lsn, request.end_lsn) : request.end_lsn);
  }
  std::erase_if(request.database_sources,
                [this](const Member& source) { return source.name == context_.options.name; });
  const auto on_done = [this, is_claimed](bool is_complete) {
    synchronization_.reset();
    if (is_complete && is_claimed) {
      replica_.clear_resync_reason();
      context_.log.mark_log_intact();
    }
    reconcile();
  };
  const Appender appender = primary_.find_writer()    ? Appender::kWriter
                            : replica_.is_receiving() ? Appender::kReceiver
                                                      : Appender::kNone;
  synchronization_.emplace(context_.loop, context_.log.get_store(), std::move(request),
                           membership_.get_incarnation(), appender,
                           Synchronization::Handlers{[this] { replica_.begin_copy(); }, on_done});
}

Status RoleCoordinator::request_resync(const RequestResync& request,
                                       Callback<EmptyResponse> reply) {
  const std::string& name = context_.options.name;
  const Term promised_term = context_.log.get_metadata().promised_term;
  if (!membership_.is_term_current() || request.term != promised_term) {
    return make_error(
        request.term < promised_term ? ErrorCode::kStaleTerm : ErrorCode::kUnavailable,
        "node {} has promised_term={} and does not serve term={}", name, promised_term,
        request.term);
  }
  if (!membership_.is_configured_replica()) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is not a replica of stream {}", name,
                      request.stream);
  }
  if (request.requires_substitute && replica_.get_resync_reason().empty()) {
    if (synchronization_ || replica_.is_requesting_permission())
      return make_error(ErrorCode::kUnavailable, "node {} is busy with another command", name);
    replica_.request_resync_permission(request.term, [this, request, reply](Status status) {
      if (status) status = request_resync({request.stream, request.term}, reply);
      if (status) return;
      reconcile();
      reply(make_error(status.error()));
    });
    return {};
  }
  if (synchronization_) stop_appenders({ErrorCode::kResyncRequired, "a resync was requested"});
  context_.log.set_metadata(&NodeMetadata::is_resync_requested, true);
  reconcile();
  context_.log.get_store().flush([reply](const Status& status) {
    status ? reply(EmptyResponse{}) : reply(make_error(status.error()));
  });
  return {};
}

void RoleCoordinator::handle_flush() {
  context_.state.get_applier().schedule_delivery();
  replica_.handle_progress();
  storage_.schedule_maintenance();
}

void RoleCoordinator::handle_applied_records() {
  replica_.handle_progress();
  if (role_ != NodeRole::kPrimary) update_role();
  primary_.handle_progress();
  storage_.report_available_space();
  storage_.schedule_maintenance();
}

NodeRole RoleCoordinator::select_role() const {
  if (membership_.is_stopped() || !replica_.get_resync_reason().empty()) return NodeRole::kLoading;
  if (!membership_.is_configured_primary()) {
    if (!replica_.is_readable() || !membership_.is_configured_replica()) return NodeRole::kLoading;
    // Clients can learn of a candidate's activation before the candidate does.
    return candidate_term_ > context_.log.get_active_term() ? NodeRole::kSealed
                                                            : NodeRole::kReplica;
  }
  if (primary_.is_serving() && !primary_.is_replaying()) return NodeRole::kPrimary;
  return replica_.is_readable() ? NodeRole::kSealed : NodeRole::kLoading;
}

void RoleCoordinator::update_role() {
  replica_.check_read_floor();
  if (const NodeRole role = select_role(); role != role_) {
    const std::string& name = context_.options.name;
    log_info("node {}: role={} in term={} at applied_lsn={}", name, get_role_name(role),
             context_.log.get_active_term(), context_.state.get_applied_lsn());
    role_ = role;
    // A primary has applied every commit of earlier terms, which is a read floor too.
    if (role == NodeRole::kPrimary) replica_.set_readable(true);
    const auto confirmations = primary_.take_confirmations();
    context_.state_machine.handle_role_change(role);
    for (const auto& on_done : confirmations) {
      on_done(make_error(ErrorCode::kNotPrimary, "node {} is not the primary", name));
    }
  }
  storage_.report_stall();
  if (primary_.is_serving() && role_ != NodeRole::kPrimary) return;
  for (const auto& reply : std::exchange(role_replies_, {})) reply(EmptyResponse{});
}

}  // namespace walwitness
