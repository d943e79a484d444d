#include "operator/reconfigure_command.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

/// How long a new primary on an overloaded machine may show no progress.
constexpr Duration kOverloadTimeout = std::chrono::seconds(30);
/// Twice Patroni's default ttl, which covers a first winner that fails.
constexpr Duration kElectionTimeout = std::chrono::seconds(60);

}  // namespace

ReconfigureCommand::ReconfigureCommand(const ControlContext& context,
                                       const OperatorOptions& options, std::string stream,
                                       Callback<Configuration> on_done,
                                       ClusterState* shared_cluster)
    : Command(context, options),
      cluster_(shared_cluster ? *shared_cluster : own_cluster_),
      name_(std::move(stream)),
      on_done_(std::move(on_done)),
      should_await_claim_(is_bulk()) {}

void ReconfigureCommand::run() {
  collector_.reset();
  reconfiguration_.reset();
  own_cluster_ = {};
  auto on_read = [this](const Status& status) {
    if (!status) return retry_or_fail(status.error(), on_done_);
    const Result<StoredStream> stream = get_operable_stream(cluster_, context_.nodes, name_);
    stream ? handle_stream_record(*stream) : retry_or_fail(stream.error(), on_done_);
  };
  if (!is_bulk()) return read_cluster(cluster_, {kRootKeyPrefix}, on_read);
  read_cluster(cluster_, {kStreamKeyPrefix + name_}, on_read, Registry::Match::kKey);
}

void ReconfigureCommand::handle_stream_record(const StoredStream& stream) {
  const StreamRecord& record = stream.record;
  if (!first_configuration_) first_configuration_ = record.active;
  if (!activated_primary_.empty()) return wait_for_primary(record.active);
  if (is_competitor_running(stream)) {
    // Superseding each other in turn, two attempts might never finish.
    return retry_or_fail({ErrorCode::kConflict, fmt::format("stream {} is being reconfigured "
                                                            "(cause={})",
                                                            name_, record.pending->cause)},
                         on_done_);
  }
  if (!is_goal_reached(*first_configuration_, record.active)) return reconfigure(stream);
  if (record.active.term != first_configuration_->term || is_bulk()) {
    return wait_for_primary(record.active);
  }
  if (record.pending) return reconfigure(stream);
  Configuration active = record.active;
  cluster_.refresh_addresses(active);
  auto on_change = [this, stream] {
    if (is_serving(stream.record.active, collector_->get_snapshot())) {
      return finish(stream.record.active);
    }
    if (collector_->is_complete()) reconfigure(stream);
  };
  collector_ = std::make_unique<StatusCollector>(context_, cluster_, active,
                                                 std::set<std::string>{}, on_change);
}

bool ReconfigureCommand::is_competitor_running(const StoredStream& stream) {
  const TimePoint now = context_.loop.get_time();
  if (std::exchange(seen_revision_, stream.revision) != stream.revision) seen_time_ = now;
  return should_await_claim_ && stream.record.pending &&
         now - seen_time_ < context_.options.pending_timeout;
}

void ReconfigureCommand::reconfigure(const StoredStream& stream) {
  Result<ReconfigurationRequest> request = make_request(stream.record);
  if (!request) return finish(make_error(request.error()));
  reconfiguration_ = std::make_unique<Reconfiguration>(
      context_, cluster_, stream, std::move(*request),
      [this](const std::string& message) { report_progress(message); },
      [this, active = stream.record.active](ReconfigurationResult result) {
        handle_result(active, std::move(result));
      });
}

void ReconfigureCommand::handle_result(const Configuration& active, ReconfigurationResult result) {
  if (result.configuration) {
    report_progress(result.summary);
    // Another witness than the assigned one can have become the owner.
    if (result.attempt_id == 0 && !is_goal_reached(*first_configuration_, *result.configuration)) {
      return retry_or_fail({ErrorCode::kConflict, "another log host took over"}, on_done_);
    }
    return wait_for_primary(*result.configuration);
  }
  const Error& error = result.configuration.error();
  const bool was_superseded = error.code == ErrorCode::kConflict;
  should_await_claim_ = was_superseded || is_bulk();
  // A long copy has used up the retry timeout, and the competitor may have reached the goal.
  if (was_superseded && !std::exchange(was_superseded_, true)) extend_retry_deadline();
  // Each further try would pause commits again.
  if (!was_superseded && result.attempt_id != 0) return finish(make_error(error));
  handle_refusal(active, error);
}

/// An activation ends even if the primary has failed to apply it, or is slow to.
void ReconfigureCommand::wait_for_primary(Configuration active) {
  if (activated_primary_.empty()) {
    if (!awaits_primary()) return finish(active);
    activated_primary_ = active.primary.name;
    progress_time_ = context_.loop.get_time();
    extend_retry_deadline();
  }
  const bool is_elected = has_external_leader(active) && awaits_election();
  if (active.primary.name != activated_primary_ &&
      !(is_elected && is_goal_reached(*first_configuration_, active))) {
    return finish(make_error(ErrorCode::kConflict, "{} was promoted, but {} has replaced it",
                             activated_primary_, active.primary.name));
  }
  cluster_.refresh_addresses(active);
  if (is_elected) return wait_for_election(active);
  if (has_external_leader(active)) {
    // A cluster manager promotes the node only after its hook, this command, has returned.
    return context_.nodes.apply_configuration(
        active.primary, active, context_.options.request_timeout,
        lifetime_.guard([this, active](const Status& status) {
          status ? finish(active)
                 : retry_or_fail({ErrorCode::kUnavailable, status.error().message}, on_done_);
        }));
  }
  auto on_status = [this, active, start_time = context_.loop.get_time()](const auto& status) {
    handle_primary_status(active, status, context_.loop.get_time() - start_time);
  };
  context_.nodes.get_database_status(active, active.primary, context_.options.request_timeout,
                                     lifetime_.guard(on_status));
}

/// Each retry reads the record again, in which the winner's hook starts another term.
void ReconfigureCommand::wait_for_election(const Configuration& active) {
  auto on_status = [this, active](const Result<DatabaseStatus>& status) {
    if (status && status->is_serving_primary) return finish(active);
    if (context_.loop.get_time() - progress_time_ < kElectionTimeout) extend_retry_deadline();
    retry_or_fail(
        {ErrorCode::kUnavailable,
         fmt::format("{} is the primary of term {}, but Patroni has promoted no node yet; "
                     "its hook needs a running controller",
                     active.primary.name, active.term)},
        on_done_);
  };
  context_.nodes.get_database_status(active, active.primary, context_.options.request_timeout,
                                     lifetime_.guard(on_status));
}

void ReconfigureCommand::handle_primary_status(const Configuration& active,
                                               const Result<DatabaseStatus>& status,
                                               Duration answer_duration) {
  if (status && status->is_serving_primary && !status->is_replaying && status->term >= active.term)
    return finish(active);
  const TimePoint now = context_.loop.get_time();
  // A node that has restarted never serves this term, however long it replays.
  const bool may_serve = status ? status->incarnation == active.primary.incarnation
                                : status.error().code == ErrorCode::kTimeout;
  const bool has_advanced =
      status && may_serve && (progress_.record_status(*status) || status->is_replaying);
  if (has_advanced) progress_time_ = now;
  // A machine that is slow to answer is as slow to promote, so that is no evidence of a stall.
  const bool is_overloaded = may_serve && answer_duration >= context_.options.probe_timeout / 4;
  if (has_advanced || (is_overloaded && now - progress_time_ < kOverloadTimeout)) {
    extend_retry_deadline();
  }
  const Error error{
      ErrorCode::kUnavailable,
      fmt::format("{} is the primary of term {}, but does not serve yet{}", active.primary.name,
                  active.term, status ? "" : ": " + status.error().message)};
  // No controller may be running to repeat the configuration. The request lasts as long as the
  // promotion, so the status that preceded it is outdated once it succeeds.
  auto on_applied = [this, active, error](const Status& applied) {
    const bool is_first_success = applied && !std::exchange(has_repeated_configuration_, true);
    is_first_success ? wait_for_primary(active) : retry_or_fail(error, on_done_);
  };
  context_.nodes.apply_configuration(active.primary, active, context_.options.request_timeout,
                                     lifetime_.guard(on_applied));
  // The promotion waits for the demotion, whose request can have timed out too.
  const std::optional<DemotedPrimary> demoted = kDemotedPrimaryField.get_value(active);
  if (const Member* node = demoted ? find_member(active.replicas, demoted->name) : nullptr) {
    context_.nodes.apply_configuration(*node, active, context_.options.request_timeout,
                                       [](const Status&) {});
  }
}

}  // namespace walwitness
