#include "controller/detection/failure_detector.h"

#include "controller/maintenance/witness_rules.h"
#include "protocol/database_traits.h"

namespace walwitness {

FailureDetector::FailureDetector(const DetectionTimes& times, const Configuration& configuration,
                                 TimePoint start_time)
    : times_(times),
      term_(configuration.term),
      has_slow_setup_(get_database_traits(configuration).needs_login),
      primary_incarnation_(configuration.primary.incarnation),
      witness_incarnation_(get_leading_witness(configuration).incarnation),
      start_time_(start_time) {}

void FailureDetector::mark_term_new(size_t other_term_count, bool is_machine_answering) {
  if (!has_slow_setup_) return;
  load_allowance_ = std::min(times_.failure_timeout / 2 * static_cast<int64_t>(other_term_count),
                             times_.failure_timeout * (is_machine_answering ? 15 : 3));
}

Duration FailureDetector::get_setup_timeout() const {
  return times_.setup_timeout +
         (has_primary_connected_ ? Duration{} : load_allowance_.value_or(Duration{}));
}

/// Without the witness's evidence, one late answer would otherwise depose a new primary.
Duration FailureDetector::get_probe_timeout() const {
  return load_allowance_ && !has_primary_connected_ ? times_.failure_timeout : times_.probe_timeout;
}

void FailureDetector::record_report(TimePoint request_time, const StreamStatus* status) {
  if (request_time < start_time_) return;
  Report report{request_time, WitnessState::kNotServing, request_time, {}, false, false};
  if (status) {
    report.primary_silence = status->primary_silence;
    report.is_primary_connected = status->is_primary_connected;
    report.is_primary_stalled = status->is_primary_stalled;
    if (status->incarnation != witness_incarnation_ ||
        (status->term == term_ && status->role == WitnessRole::kStale)) {
      report.state = WitnessState::kStale;
    } else if (status->term == term_ && status->role == WitnessRole::kServing) {
      report.state = WitnessState::kServing;
    } else {
      report.is_sealed = status->term == term_ && status->role == WitnessRole::kSealed;
    }
  }
  const bool has_silence_ended =
      has_primary_connected_ && report_->primary_silence >= times_.suspicion_timeout &&
      report.is_primary_connected && report.primary_silence < times_.suspicion_timeout;
  late_answer_time_ =
      has_silence_ended ? std::optional(request_time - report.primary_silence) : std::nullopt;
  has_primary_connected_ |= report.state == WitnessState::kServing && report.is_primary_connected;
  // A witness that was paused or down has to be observed afresh.
  const bool is_continuous = report_ && request_time - report_->request_time < times_.probe_timeout;
  if (report_ && report_->state == report.state) report.state_time = report_->state_time;
  report_ = report;

  const bool is_link_suspected = report.state == WitnessState::kServing &&
                                 report.primary_silence >= times_.suspicion_timeout && probe_ &&
                                 probe_->state == PrimaryState::kServing;
  if (!is_link_suspected) {
    link_suspicion_time_.reset();
  } else if (!link_suspicion_time_ || !is_continuous) {
    link_suspicion_time_ = request_time;
  }
}

void FailureDetector::record_probe(TimePoint request_time, const Result<DatabaseStatus>& status) {
  if (request_time < start_time_) return;
  Probe probe{request_time, classify_primary(status), request_time,
              status ? status->witness_silence : Duration{}};
  const auto is_unreachable = [](PrimaryState state) { return state >= PrimaryState::kRefusing; };
  const bool is_advancing =
      probe.state == PrimaryState::kBehind && progress_.record_status(*status);
  if (is_advancing) progress_time_ = request_time;
  if (probe_ && !is_advancing &&
      request_time - probe_->request_time <= 2 * times_.failure_timeout &&
      (probe_->state == probe.state ||
       (is_unreachable(probe_->state) && is_unreachable(probe.state)))) {
    probe.state_time = probe_->state_time;
  }
  probe_ = probe;
  if (probe.state != PrimaryState::kServing) link_suspicion_time_.reset();
}

FailureDetector::PrimaryState FailureDetector::classify_primary(
    const Result<DatabaseStatus>& status) const {
  if (!status) {
    switch (status.error().code) {
      case ErrorCode::kTimeout:
        return PrimaryState::kSilent;
      case ErrorCode::kLimitExceeded:
        return PrimaryState::kOverloaded;
      case ErrorCode::kPermissionDenied:
      case ErrorCode::kInvalidArgument:
      case ErrorCode::kNotFound:
        return PrimaryState::kDenying;
      default:
        return PrimaryState::kRefusing;
    }
  }
  if (status->incarnation != primary_incarnation_) return PrimaryState::kRestarted;
  if (!status->unusable_reason.empty()) return PrimaryState::kUnusable;
  if (status->term != term_) return PrimaryState::kBehind;
  return status->is_serving_primary ? PrimaryState::kServing : PrimaryState::kNotServing;
}

bool FailureDetector::is_suspected(HostContact host) const {
  return host.is_suspected || (probe_ && probe_->state == PrimaryState::kRestarted) ||
         (report_ &&
          (report_->state != WitnessState::kServing || !report_->is_primary_connected ||
           report_->is_primary_stalled || report_->primary_silence >= times_.suspicion_timeout));
}

bool FailureDetector::is_probe_due(TimePoint now, HostContact host) const {
  if (!is_suspected(host)) return false;
  if (!probe_) return true;
  const bool is_long_standing = now - probe_->state_time > 5 * times_.failure_timeout;
  return now - probe_->request_time >=
         (is_long_standing ? times_.failure_timeout : times_.tick_interval);
}

bool FailureDetector::is_routine_probe_due(TimePoint now) const {
  return now - (probe_ ? probe_->request_time : start_time_) >= 2 * times_.failure_timeout;
}

bool FailureDetector::is_primary_unreachable() const {
  return probe_ && probe_->state >= PrimaryState::kOverloaded;
}

bool FailureDetector::is_primary_heard(TimePoint now) const {
  return report_ && (report_->state == WitnessState::kServing || report_->is_sealed) &&
         !report_->is_primary_stalled &&
         now - report_->request_time + report_->primary_silence < times_.failure_timeout;
}

Diagnosis FailureDetector::diagnose(TimePoint now, HostContact host) const {
  if (!is_suspected(host) || !probe_ || now - probe_->request_time > 2 * times_.failure_timeout) {
    return {};
  }
  if (host.silence >= times_.host_timeout) return diagnose_silent_host();
  if (host.is_suspected || !report_ || now - report_->request_time > times_.failure_timeout)
    return {};

  if (is_setup_running(now)) return {};
  if (probe_->state == PrimaryState::kRestarted) return {Cause::kPrimaryRestarted};
  if (probe_->state == PrimaryState::kUnusable) return {Cause::kPrimaryFailed};
  if (report_->state == WitnessState::kServing) return diagnose_serving_witness(now);
  const bool is_primary_reachable = !is_primary_unreachable();
  if (report_->state == WitnessState::kStale) {
    if (is_primary_reachable) return {Cause::kWitnessStale};
    return {.blocking_reason = "the witness is stale and the primary is unreachable"};
  }
  if (report_->request_time - report_->state_time < times_.failure_timeout) return {};
  if (probe_->state == PrimaryState::kOverloaded || probe_->state == PrimaryState::kDenying) {
    return diagnose_running_primary();
  }
  if (probe_->state == PrimaryState::kSilent && is_primary_heard(now)) return {};
  return {is_primary_reachable ? Cause::kNotServing : Cause::kPrimaryFailed, true};
}

/// Returns true if a timeout is no evidence yet. A witness that has never heard the primary in this
/// term counts its silence from the term's start, however long the promotion has taken.
bool FailureDetector::is_setup_running(TimePoint now) const {
  if (has_primary_connected_) return false;
  if (probe_->state == PrimaryState::kSilent) {
    return load_allowance_ && now - probe_->state_time < times_.failure_timeout + *load_allowance_;
  }
  const Duration timeout = get_setup_timeout();
  return probe_->state == PrimaryState::kServing && report_->state == WitnessState::kServing &&
         !report_->is_primary_stalled &&
         (report_->primary_silence < timeout || now - progress_time_ < timeout);
}

bool FailureDetector::is_machine_overloaded() const {
  const TimePoint silence_time = report_->request_time - report_->primary_silence;
  return probe_->state == PrimaryState::kSilent &&
         report_->primary_silence < times_.setup_timeout &&
         late_neighbor_time_ > silence_time + times_.suspicion_timeout;
}

Diagnosis FailureDetector::diagnose_silent_host() const {
  switch (probe_->state) {
    case PrimaryState::kServing:
      if (probe_->witness_silence < times_.failure_timeout) return {};
      return {Cause::kWitnessFailed, true};
    case PrimaryState::kNotServing:
      return {Cause::kWitnessFailed, true};
    case PrimaryState::kUnusable:
      return {Cause::kPrimaryFailed};
    case PrimaryState::kBehind:
      return {};
    case PrimaryState::kRestarted:
      return {.blocking_reason = "the primary restarted and the witness is unreachable"};
    default:
      return {.blocking_reason = "the primary and the witness are unreachable"};
  }
}

Diagnosis FailureDetector::diagnose_serving_witness(TimePoint now) const {
  if (report_->primary_silence < times_.failure_timeout) {
    return report_->is_primary_stalled ? Diagnosis{Cause::kPrimaryStalled, true} : Diagnosis{};
  }
  switch (probe_->state) {
    case PrimaryState::kRefusing:
    case PrimaryState::kSilent:
      if (now - probe_->state_time < times_.probe_timeout || is_machine_overloaded()) return {};
      return {Cause::kPrimaryFailed, probe_->state == PrimaryState::kSilent};
    case PrimaryState::kNotServing:
      if (probe_->request_time - probe_->state_time < times_.failure_timeout) return {};
      return {Cause::kNotServing, true};
    case PrimaryState::kServing:
      // A member that has just resumed needs a moment to be heard again.
      if (!link_suspicion_time_ ||
          report_->request_time - *link_suspicion_time_ < times_.probe_timeout ||
          probe_->request_time < *link_suspicion_time_) {
        return {};
      }
      return {Cause::kLinkFailed, true};
    default:
      return diagnose_running_primary();
  }
}

/// The primary answers, but does not apply its term or admit the controller, and nothing commits.
Diagnosis FailureDetector::diagnose_running_primary() const {
  if (probe_->state == PrimaryState::kOverloaded) {
    return {.blocking_reason = "the primary has no free connection, and its load would follow it"};
  }
  if (probe_->request_time - probe_->state_time < get_setup_timeout()) return {};
  return {.cause = Cause::kPrimaryFailed, .is_inferred = true, .is_primary_running = true};
}

}  // namespace walwitness
