#include "controller/maintenance/witness_policy.h"

#include "controller/maintenance/witness_rules.h"

namespace walwitness {

WitnessPolicy::WitnessPolicy(const Supervision& supervision)
    : supervision_(supervision),
      monitor_(supervision.times, supervision.get_contact),
      retry_backoff_(supervision.times.tick_interval, 2 * supervision.times.failure_timeout,
                     supervision.times.failure_timeout),
      addition_backoff_(supervision.times.failure_timeout, 30 * supervision.times.failure_timeout,
                        5 * supervision.times.failure_timeout) {}

void WitnessPolicy::follow_record(const StreamRecord& record, TimePoint now) {
  const Configuration& active = record.active;
  record_time_ = now;
  monitor_.follow_configuration(active, now);
  if (std::exchange(term_, active.term) != active.term) {
    retry_backoff_.reset();
    addition_backoff_.reset();
  }
  if (find_witness_in_state(active, WitnessState::kLeaving)) return;
  blocked_time_.reset();
  is_change_stuck_ = false;
}

void WitnessPolicy::restart_observation(const StreamRecord& record, TimePoint now) {
  monitor_ = WitnessMonitor(supervision_.times, supervision_.get_contact);
  follow_record(record, now);
}

WitnessPolicy::Decision WitnessPolicy::decide(const StreamRecord& record, TimePoint now,
                                              bool is_changing) {
  const Configuration& active = record.active;
  const bool may_start = retry_backoff_.is_ready(now);
  const size_t listed_count = active.mirrors.size() + 1;
  // A surplus remains from an operator's command, which is finished in any case.
  const bool may_remove =
      supervision_.options.is_auto_failover_enabled || listed_count > active.witness_count;
  if (const auto failure = may_remove ? monitor_.find_failure(now) : std::nullopt) {
    const bool is_removing = is_changing && own_request_ && own_request_->has_witness_failed;
    if (is_removing || !may_start) return {.is_waiting = true};
    return {ReconfigurationRequest{
        .cause = failure->cause, .removed_witness = failure->name, .has_witness_failed = true}};
  }
  if (is_changing) return {};

  const bool is_unfinished = list_counted_witnesses(active).size() < listed_count;
  if (!is_unfinished && listed_count <= active.witness_count) {
    own_request_.reset();
    return listed_count < active.witness_count ? decide_addition(active, now) : Decision{};
  }
  // A command may still be running its change.
  const bool is_abandoned =
      own_request_ || now - record_time_ >= supervision_.context.options.pending_timeout;
  if (!may_start || !is_abandoned) return {.is_waiting = true};
  if (is_unfinished) return {ReconfigurationRequest{.cause = Cause::kUnfinished}};
  return {ReconfigurationRequest{.cause = Cause::kWitnessCount,
                                 .removed_witness = choose_surplus_witness(active)}};
}

WitnessPolicy::Decision WitnessPolicy::decide_addition(const Configuration& active, TimePoint now) {
  if (!retry_backoff_.is_ready(now) || !addition_backoff_.is_ready(now) ||
      !monitor_.has_healthy_witness(now)) {
    return {};
  }
  ReconfigurationRequest request{.cause = Cause::kWitnessCount, .may_place = true};
  const Result<std::string> host = choose_joining_host(request, active, supervision_.cluster);
  if (host) return {std::move(request)};
  return {.blocking_reason = "cannot add a second log host: " + host.error().message};
}

/// A drain removes its host, and a move the owner.
std::string WitnessPolicy::choose_surplus_witness(const Configuration& active) const {
  for (const Member& mirror : active.mirrors) {
    if (supervision_.cluster.get_hosts().at(mirror.name).is_draining) return mirror.name;
  }
  return active.witness.name;
}

void WitnessPolicy::record_start(const ReconfigurationRequest& request) {
  own_request_ = request.changes_witnesses ? std::optional(request) : std::nullopt;
  is_change_stuck_ = false;
}

/// An addition runs until its host has caught up, so the removal of a slow host always ends it.
void WitnessPolicy::record_interruption(TimePoint now) {
  if (own_request_ && own_request_->may_place) addition_backoff_.record_event(now);
}

void WitnessPolicy::record_result(const ReconfigurationResult& result, TimePoint now) {
  if (!own_request_) return;
  if (own_request_->may_place && (result.configuration || !result.failed_nodes.empty())) {
    addition_backoff_.record_event(now);
  }
  if (result.configuration) return retry_backoff_.reset();
  retry_backoff_.record_event(now);
  if (!result.is_change_blocked) return;
  if (!blocked_time_) blocked_time_ = now;
  is_change_stuck_ = now - *blocked_time_ >= 2 * supervision_.times.failure_timeout;
}

}  // namespace walwitness
