#include "controller/reconfiguration/reconfiguration.h"

#include "base/units.h"
#include "controller/maintenance/witness_change.h"
#include "controller/maintenance/witness_rules.h"
#include "controller/reconfiguration/attempt.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

constexpr size_t kMaxFailedHostCount = 3;

ChangeOrigin describe_origin(const ReconfigurationRequest& request) {
  ChangeOrigin origin{request.event_cause};
  if (origin.cause.empty()) origin.cause = get_cause_name(request.cause);
  if (request.policy.trust_disk) origin.override_flag = "trust-disk";
  if (request.policy.allow_data_loss) origin.override_flag = "allow-data-loss";
  return origin;
}

}  // namespace

Reconfiguration::Reconfiguration(const ControlContext& context, ClusterState& cluster,
                                 StoredStream stream, ReconfigurationRequest request,
                                 ProgressHandler on_progress,
                                 std::function<void(ReconfigurationResult)> on_done)
    : context_(context),
      cluster_(cluster),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      request_(std::move(request)),
      start_time_(context.loop.get_time()) {
  request_.changes_witnesses ? start_change(std::move(stream))
                             : start_attempt(std::move(stream), request_);
}

void Reconfiguration::start_change(StoredStream stream) {
  ReconfigurationRequest request = request_;
  request.excluded_nodes.insert(failed_hosts_.begin(), failed_hosts_.end());
  auto change = std::make_unique<WitnessChange>(
      context_.options, cluster_, stream.record, std::move(request),
      context_.loop.generate_random() | 1, context_.loop.get_time());
  runner_ = std::make_unique<AttemptRunner>(
      context_, cluster_, std::move(stream), std::move(change), describe_origin(request_),
      on_progress_, std::bind_front(&Reconfiguration::handle_change, this));
}

void Reconfiguration::handle_change(const AttemptResult& change, StoredStream stream) {
  runner_.reset();
  step_durations_ += fmt::format(" [{}]", change.step_durations);
  const Configuration& active = stream.record.active;
  if (change.status) {
    return finish({.configuration = active, .failed_nodes = failed_hosts_}, active.stream,
                  change.end_time);
  }
  if (change.needs_new_term && is_planned(request_.cause) && !request_.removed_witness.empty()) {
    on_progress_("taking a new term: " + change.status.error().message);
    request_.unreachable_nodes.insert(change.unreachable_nodes.begin(),
                                      change.unreachable_nodes.end());
    return start_attempt(std::move(stream), request_);
  }
  if (!change.failed_node.empty()) {
    on_progress_(change.status.error().message);
    failed_hosts_.insert(change.failed_node);
    host_error_ = change.status.error();
    if (get_assigned_host(request_).empty() && failed_hosts_.size() < kMaxFailedHostCount) {
      return start_change(std::move(stream));
    }
  }
  // That no further host exists explains less than the failure of the last one.
  const Error error = change.step == Step::kProbe ? host_error_.value_or(change.status.error())
                                                  : change.status.error();
  finish({.configuration = make_error(error),
          .failed_nodes = failed_hosts_,
          .is_change_blocked = change.step == Step::kAdopt || change.step == Step::kBarrier ||
                               change.step == Step::kConfirm ||
                               change.status.error().code == ErrorCode::kStaleTerm},
         active.stream, change.end_time);
}

void Reconfiguration::start_attempt(StoredStream stream, ReconfigurationRequest request) {
  if (!policy_) policy_.emplace(stream.record, request);
  ChangeOrigin origin = describe_origin(request);
  auto attempt = std::make_unique<Attempt>(
      context_.options, context_.nodes.get_driver(stream.record.active.database).get_rules(),
      cluster_, stream.record, std::move(request), context_.loop.generate_random() | 1,
      context_.loop.get_time());
  runner_ = std::make_unique<AttemptRunner>(
      context_, cluster_, std::move(stream), std::move(attempt), std::move(origin), on_progress_,
      std::bind_front(&Reconfiguration::handle_attempt, this));
}

void Reconfiguration::handle_attempt(const AttemptResult& attempt, StoredStream stream) {
  runner_.reset();
  step_durations_ += fmt::format(" [{}]", attempt.step_durations);
  if (!attempt.failed_node.empty()) on_progress_(attempt.status.error().message);
  if (auto request = policy_->plan_next_attempt(attempt, stream.record)) {
    return start_attempt(std::move(stream), std::move(*request));
  }
  finish(policy_->get_result(), stream.record.active.stream, attempt.end_time);
}

void Reconfiguration::finish(ReconfigurationResult result, const std::string& stream,
                             TimePoint end_time) {
  const Result<Configuration>& next = result.configuration;
  std::string outcome;
  if (!next) {
    outcome = fmt::format("not reconfigured: {};", next.error().message);
  } else if (request_.is_dry_run) {
    outcome =
        fmt::format("chose primary={} log_host={}", result.choice.primary, result.choice.witness);
  } else if (may_claim_term()) {
    outcome = fmt::format("activated term={} primary={} log_host={} start_lsn={}", next->term,
                          next->primary.name, next->witness.name,
                          format_position(next->database, next->history.back().start_lsn));
  } else {
    outcome = fmt::format("changed term={} revision={} log_host={}", next->term, next->revision,
                          next->witness.name);
    for (const Member& mirror : next->mirrors) outcome += " mirror=" + mirror.name;
  }
  result.duration = end_time - start_time_;
  result.summary = fmt::format("stream {}: {} cause={} total={}{}", stream, outcome,
                               get_cause_name(request_.cause), format_duration(result.duration),
                               step_durations_);
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace walwitness
