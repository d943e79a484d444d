#include "client/replica_role.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

ReplicaRole::ReplicaRole(NodeContext context, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      retry_timer_(context.loop.create_timer(handlers_.on_changed)) {}

std::string ReplicaRole::get_resync_reason() const {
  if (!context_.state.get_invalid_reason().empty()) return context_.state.get_invalid_reason();
  return context_.log.get_metadata().is_resync_requested ? "a resync was requested"
                                                         : witness_refusal_;
}

void ReplicaRole::clear_resync_reason() {
  witness_refusal_.clear();
  context_.log.set_metadata(&NodeMetadata::is_resync_requested, false);
}

void ReplicaRole::check_read_floor() {
  if (read_floor_lsn_ && context_.state.get_applied_lsn() >= *read_floor_lsn_) is_readable_ = true;
}

void ReplicaRole::reconcile(bool is_log_busy) {
  const Membership& membership = context_.membership;
  AppliedState& state = context_.state;
  const bool is_replica = !membership.is_stopped() && membership.is_configured_replica();
  const std::string resync_reason = get_resync_reason();
  if (!is_replica || !resync_reason.empty()) {
    receiver_.reset();
    read_floor_lsn_.reset();
  }
  if (!resync_reason.empty() || (!is_replica && !membership.is_configured_primary()))
    is_readable_ = false;
  if (!is_replica || resync_reason.empty()) resync_.reset();

  if (!is_replica || !membership.is_term_current() || !membership.is_verified || is_log_busy ||
      state.is_installing() || permission_client_ || retry_timer_->is_started() || receiver_ ||
      resync_) {
    return;
  }
  if (resync_reason.empty()) return start_receiver();
  log_warning("node {}: resyncing, because {}", context_.options.name, resync_reason);
  handlers_.on_resync({ErrorCode::kResyncRequired, resync_reason});
  const Lsn min_lsn = state.get_invalid_reason().empty() ? state.get_applied_lsn() : Lsn{};
  resync_.emplace(context_.loop, state.get_checkpoint_directory(), *membership.configuration,
                  context_.options.name, membership.get_incarnation(), min_lsn,
                  std::bind_front(&ReplicaRole::install_snapshot, this));
}

void ReplicaRole::apply_revision() {
  if (receiver_) receiver_->set_configuration(*context_.membership.configuration);
}

/// With mirrors, the copy can pass the owner's log, so a later incarnation would find no read floor
/// that covers it. A new session proves that the owner has reached the copy.
void ReplicaRole::begin_copy() {
  receiver_.reset();
  if (context_.membership.configuration->mirrors.empty()) return;
  read_floor_lsn_.reset();
  is_readable_ = false;
  handlers_.on_read_floor();
}

void ReplicaRole::begin_term() {
  read_floor_lsn_.reset();
  retry_timer_->cancel();
}

void ReplicaRole::handle_progress() {
  if (receiver_) receiver_->handle_progress();
}

void ReplicaRole::start_receiver() {
  const auto on_connected = [this](Lsn witness_flush_lsn) {
    context_.log.mark_log_intact();
    if (!read_floor_lsn_) read_floor_lsn_ = witness_flush_lsn;
    context_.loop.defer(lifetime_.guard(handlers_.on_read_floor));
  };
  receiver_.emplace(context_.loop, *context_.membership.configuration, context_.options.name,
                    context_.membership.get_incarnation(), context_.log.get_store(),
                    context_.state.get_applier(),
                    LogReceiver::Handlers{
                        .on_connected = on_connected,
                        .on_slots = handlers_.on_slots,
                        .on_stopped = std::bind_front(&ReplicaRole::handle_receiver_stop, this)},
                    context_.log.get_max_record_bytes(/*state_bytes=*/0));
}

void ReplicaRole::handle_receiver_stop(const Error& error) {
  receiver_.reset();
  if (error.code == ErrorCode::kResyncRequired || error.code == ErrorCode::kHistoryDiverged) {
    witness_refusal_ = fmt::format("its session with the witness ended with {}", error);
  } else {
    log_info("node {}: the witness refuses term={}: {}", context_.options.name,
             context_.membership.configuration->term, error);
    retry_timer_->start(kRetryDelay);
  }
  handlers_.on_changed();
}

void ReplicaRole::install_snapshot(DownloadedSnapshot snapshot) {
  resync_.reset();
  handlers_.on_resync({ErrorCode::kResyncRequired, get_resync_reason()});
  context_.state.install_snapshot(std::move(snapshot.file), snapshot.applied_lsn,
                                  [this](const Status& status) {
                                    if (status) {
                                      handlers_.on_installed();
                                      clear_resync_reason();
                                    } else {
                                      log_error("node {}: cannot install the snapshot: {}",
                                                context_.options.name, status.error());
                                      retry_timer_->start(kRetryDelay);
                                    }
                                    handlers_.on_changed();
                                  });
}

/// The witness checks for a substitute and gives up the slot in one step. The receiver stops first,
/// because its next connection would make the slot active again.
void ReplicaRole::request_resync_permission(Term term, Callback<void> on_done) {
  const Configuration& configuration = *context_.membership.configuration;
  receiver_.reset();
  permission_client_.emplace(context_.loop, configuration.witness.address);
  permission_client_->call(
      BeginResync{configuration.stream, configuration.system_id, term, context_.options.name,
                  /*requires_substitute=*/true, context_.membership.get_incarnation()},
      Resync::kPinTimeout,
      [this, on_done = std::move(on_done)](const Result<BeginResyncResponse>& response) {
        permission_client_.reset();
        if (response) return on_done({});
        on_done(make_error(ErrorCode::kUnavailable, "the log host does not permit the resync: {}",
                           response.error().message));
      });
}

}  // namespace walwitness
