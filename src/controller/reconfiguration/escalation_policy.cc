#include "controller/reconfiguration/escalation_policy.h"

#include "controller/detection/recovery_policy.h"

namespace walwitness {
namespace {

/// Three primaries with two hosts each.
constexpr size_t kMaxFailureCount = 6;

/// Returns true if another attempt or a deletion now decides what becomes of the stream.
bool is_superseded(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kStaleTerm;
}

}  // namespace

EscalationPolicy::EscalationPolicy(const StreamRecord& record, ReconfigurationRequest request)
    : request_(std::move(request)) {
  if (request_.cause == Cause::kLinkFailed) {
    failed_hosts_[record.active.primary.name] = record.active.witness.name;
  }
}

std::optional<ReconfigurationRequest> EscalationPolicy::plan_next_attempt(
    const AttemptResult& attempt, const StreamRecord& record) {
  if (attempt.attempt_id != 0) result_.attempt_id = attempt.attempt_id;
  if (is_restoring_) {
    // The restoration has no override, so its error would advise the one that has just failed.
    const bool has_cause = !attempt.status && !request_.policy.is_forced();
    result_.configuration.error().message +=
        attempt.status ? fmt::format("; the previous members serve in term {}", record.active.term)
                       : fmt::format(
                             "; the stream stays fenced until a controller or another "
                             "command reconfigures it{}",
                             has_cause ? ": " + attempt.status.error().message : "");
    return std::nullopt;
  }
  if (attempt.status) {
    result_.configuration = record.active;
    result_.choice = {attempt.primary, attempt.witness};
    result_.is_checked = attempt.is_checked;
    return std::nullopt;
  }
  const Error& error = attempt.status.error();
  if (is_superseded(error)) {
    result_.configuration = make_error(ErrorCode::kConflict, "{}", error.message);
    return std::nullopt;
  }
  // That no further member exists explains less than the failure of the last one.
  if (result_.configuration || !attempt.failed_node.empty() || attempt.attempt_id != 0) {
    result_.configuration = make_error(error);
  }
  if (!attempt.failed_node.empty()) {
    exclude_failed_node(attempt, record);
    const bool has_choice =
        request_.may_promote || request_.may_place || request_.assignments.size() > 1;
    if (has_choice && ++failure_count_ <= kMaxFailureCount) return request_;
  }
  if (make_concession()) return request_;
  if (result_.attempt_id == 0 || record.active.term == Term{}) return std::nullopt;
  is_restoring_ = true;
  ReconfigurationRequest restoration = make_in_place_request(record, Cause::kUnfinished);
  restoration.unreachable_nodes = request_.unreachable_nodes;
  return restoration;
}

std::optional<EscalationPolicy::Concession> EscalationPolicy::find_concession(
    const AttemptResult& attempt) const {
  const ErrorCode code = attempt.status.error().code;
  if (attempt.step == Step::kVerify && !attempt.is_vetoed) return Concession::kUseUnready;
  const bool is_repair = !is_planned(request_.cause) || request_.policy.is_forced();
  if (code == ErrorCode::kNoSpace && is_repair) return Concession::kDeferBacklog;
  if (attempt.step != Step::kSynchronize || !request_.policy.allow_data_loss) return std::nullopt;
  const bool is_final =
      code == ErrorCode::kLogNotRetained || concessions_.contains(Concession::kRepeatCopy);
  return is_final ? Concession::kKeepOwnLog : Concession::kRepeatCopy;
}

void EscalationPolicy::exclude_failed_node(const AttemptResult& attempt,
                                           const StreamRecord& record) {
  const std::optional<Concession> concession = find_concession(attempt);
  const auto exclude_node = [&](const std::string& name) {
    result_.failed_nodes.insert(name);
    request_.excluded_nodes.insert(name);
    if (!concession || concessions_.contains(*concession)) return;
    readmissions_[*concession].insert(name);
    if (request_.policy.allow_data_loss && name == attempt.primary) {
      request_.postponed_candidates.insert(name);
    }
  };
  exclude_node(attempt.failed_node);
  // A full host, or one that a precopy has not reached, says nothing about the primary.
  const bool is_link_involved =
      attempt.step == Step::kVerify ||
      (attempt.step == Step::kSynchronize && attempt.primary == record.active.primary.name &&
       attempt.status.error().code != ErrorCode::kNoSpace);
  if (!is_link_involved || attempt.failed_node == attempt.primary || !request_.may_promote ||
      record.active.term == Term{}) {
    return;
  }
  const std::string first_host = std::exchange(failed_hosts_[attempt.primary], attempt.failed_node);
  if (first_host.empty()) {
    // Commits wait, and the active witness is the one host that has worked with this replica.
    if (attempt.step == Step::kVerify && !attempt.is_vetoed) {
      request_.assignments.push_back({attempt.primary, record.active.witness.name});
    }
    return;
  }
  readmit_node(first_host);
  readmit_node(attempt.failed_node);
  exclude_node(attempt.primary);
  if (attempt.primary != record.active.primary.name) return;
  request_.is_primary_running = true;
  request_.should_recheck_primary = attempt.step == Step::kVerify;
  request_.is_primary_isolated = attempt.is_primary_isolated;
}

void EscalationPolicy::readmit_node(const std::string& name) {
  result_.failed_nodes.erase(name);
  request_.excluded_nodes.erase(name);
  request_.postponed_candidates.erase(name);
}

bool EscalationPolicy::make_concession() {
  if (readmissions_.empty()) return false;
  const auto readmission = readmissions_.extract(readmissions_.begin());
  concessions_.insert(readmission.key());
  for (const std::string& name : readmission.mapped()) readmit_node(name);
  failure_count_ = 0;
  request_.may_use_unready = concessions_.contains(Concession::kUseUnready);
  request_.may_defer_backlog = concessions_.contains(Concession::kDeferBacklog);
  request_.policy.keeps_own_log = concessions_.contains(Concession::kKeepOwnLog);
  return true;
}

}  // namespace walwitness
