#include "controller/reconfiguration/attempt.h"

#include <algorithm>

#include "base/check.h"
#include "controller/placement/placement.h"
#include "controller/reconfiguration/archive_handover.h"
#include "controller/reconfiguration/last_copy.h"
#include "controller/reconfiguration/offload_rules.h"
#include "protocol/database_traits.h"
#include "protocol/object_history.h"
#include "protocol/override_term.h"
#include "protocol/position_format.h"
#include "protocol/protection.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

/// A copy that is slower than the stream's writes would never catch up.
constexpr int kMaxPrecopyRoundCount = 8;
/// Separates the probes with which a switchover waits for a member.
constexpr Duration kProbeInterval = std::chrono::milliseconds(100);

/// Fails if a native node or a log host that has answered runs an unsupported release.
Status check_releases(const ClusterState& cluster, const Configuration& base,
                      const StatusSnapshot& snapshot) {
  for (const auto& [name, status] : snapshot.witnesses) {
    if (status) RETURN_IF_ERROR(cluster.check_node_release(name));
  }
  if (!get_database_traits(base).embeds_client_library) return {};
  for (const auto& [name, status] : snapshot.databases) {
    if (status) RETURN_IF_ERROR(cluster.check_node_release(name));
  }
  return {};
}

/// Fails if the probe of a database node or a listed witness outside `unreachable_nodes` has
/// failed.
Status check_answers(const Configuration& base, const StatusSnapshot& snapshot,
                     const std::set<std::string>& unreachable_nodes) {
  for (const std::vector<Member>& members : {list_database_nodes(base), list_witnesses(base)}) {
    for (const Member& member : members) {
      const Error* error = snapshot.find_error(member.name);
      if (!error || unreachable_nodes.contains(member.name)) continue;
      return make_error(ErrorCode::kUnavailable, "{} may have more log, but did not answer: {}",
                        member.name, error->message);
    }
  }
  return {};
}

/// Fails if `outcome` drops commits although the active members could continue with all of them.
Status check_members_lose_nothing(const Configuration& base, const SealResponses& responses,
                                  const std::string& candidate, const SealOutcome& outcome) {
  const auto is_current = [&](const Member& member) { return has_current_log(member, responses); };
  if (!is_current(base.primary) || std::ranges::none_of(list_counted_witnesses(base), is_current)) {
    return {};
  }
  const Lsn commit_lsn = responses.at(base.primary.name).commit_lsn;
  if (outcome.end_lsn >= commit_lsn) return {};
  return make_error(ErrorCode::kLogNotRetained,
                    "{0} cannot get the commits from lsn={1} to lsn={2}, with which primary {3} "
                    "can continue; resync {0}, or stop {3} to accept that loss",
                    candidate, format_position(base.database, outcome.end_lsn),
                    format_position(base.database, commit_lsn), base.primary.name);
}

}  // namespace

Attempt::Attempt(const ReconfigurationOptions& options, const DatabaseRules& rules,
                 const ClusterState& cluster, StreamRecord record, ReconfigurationRequest request,
                 uint64_t attempt_id, TimePoint now)
    : Procedure(cluster, std::move(record), now),
      options_(options),
      rules_(rules),
      request_(std::move(request)),
      attempt_id_(attempt_id),
      switchover_rules_(options, cluster.get_failure_timeout().value_or(kDefaultFailureTimeout)) {
  // A claim from a rolled-back record would hide the rollback, by raising claimed_term again.
  actions_.emplace_back(action::PollMarks{{make_stream_mark(record_)}});
  actions_.emplace_back(action::ProbeNodes{request_.unreachable_nodes});
}

void Attempt::dispatch_event(AttemptEvent& event) {
  const auto apply = [this](auto& alternative) {
    if constexpr (requires { this->apply_event(alternative); }) apply_event(alternative);
  };
  std::visit(apply, event);
}

void Attempt::apply_event(const event::TimerExpired&) {
  if (get_step() != Step::kProbe) return end_seal();
  // The timer outlasts a complete snapshot only after wait_for_members.
  is_snapshot_complete_ ? repeat_probe() : choose_next_members();
}

void Attempt::apply_event(const event::MarksPolled& event) {
  const bool is_waived = !event.status && event.status.error().code == ErrorCode::kUnavailable &&
                         request_.policy.allow_data_loss;
  if (const Status status = cluster_.check_no_rollback(); !status) return fail(status.error());
  if (!event.status && !is_waived) return fail(event.status.error());
  const bool is_unconfirmed =
      event.is_record_unconfirmed && base_.term != Term{} && !request_.policy.is_forced();
  if (get_step() == Step::kMark) {
    const std::string& host = choice_.witness.name;
    if (event.is_added_host_draining) {
      return fail({ErrorCode::kUnavailable, host + " is draining"}, host);
    }
    // The nodes were probed before that restart of the registry.
    if (is_unconfirmed && !is_record_unconfirmed_) {
      return fail({ErrorCode::kUnavailable, describe_unconfirmed_record(base_)});
    }
    return fence_next_claim();
  }
  is_record_unconfirmed_ = is_unconfirmed;
  is_record_checked_ = true;
  evaluate_snapshot();
}

void Attempt::apply_event(const event::NodeSealed& event) {
  // A later term exists even if the registry has lost it, and the other nodes may not know.
  if (!event.response && event.response.error().code == ErrorCode::kStaleTerm) {
    return fail(event.response.error());
  }
  get_step() == Step::kFence ? record_fence(event) : record_seal(event);
}

void Attempt::apply_event(const event::LogCopied& event) {
  if (get_step() == Step::kSeal) return record_offloaded_log_load(event);
  get_step() == Step::kPrecopy ? record_precopy(event) : record_synchronization(event);
}

void Attempt::apply_event(const event::ClaimLost& event) {
  fail(event.error);
}

// Step::kProbe

void Attempt::apply_event(event::SnapshotChanged& event) {
  snapshot_ = std::move(event.snapshot);
  is_snapshot_complete_ = event.is_complete;
  evaluate_snapshot();
}

void Attempt::evaluate_snapshot() {
  if (!is_record_checked_) return;
  if (is_snapshot_complete_) return choose_next_members();
  if (base_.term == Term{} || request_.policy.is_forced() || is_planned_and_serving()) {
    return set_timer(std::nullopt);
  }
  // While commits wait, a good choice is not delayed by nodes that may be dead.
  if (is_timer_started_ || !can_choose_early()) return;
  const bool awaits_primary =
      may_be_switchover() && !snapshot_.databases.contains(base_.primary.name);
  const Duration primary_delay = switchover_rules_.get_primary_timeout() - get_step_duration();
  set_timer(std::max(options_.late_response_timeout, awaits_primary ? primary_delay : Duration{}));
}

void Attempt::repeat_probe() {
  is_snapshot_complete_ = false;
  enter_step(Step::kProbe);
  actions_.emplace_back(action::ProbeNodes{request_.unreachable_nodes});
}

/// A cluster manager has its own evidence, and has stopped a primary that it could reach.
bool Attempt::may_be_switchover() const {
  return request_.cause == Cause::kPromote && !request_.policy.allow_data_loss &&
         base_.term != Term{} && !has_external_leader(base_);
}

void Attempt::wait_for_members(const Error& cause) {
  // The next answer restarts the timer.
  if (!is_snapshot_complete_) return set_timer(std::nullopt);
  if (get_step_duration() >= switchover_rules_.get_max_wait_duration()) {
    return fail({cause.code, cause.message + "; a switchover needs the answers of both. Repair "
                                             "that, stop the primary, or pass --allow-data-loss"});
  }
  if (!std::exchange(has_reported_wait_, true)) report_progress("waiting: " + cause.message);
  set_timer(kProbeInterval);
}

bool Attempt::can_choose_early() const {
  if (is_record_unconfirmed_ && !check_later_terms_visible(base_, snapshot_)) return false;
  // After both members have restarted, only a replica may be able to show that the record is old.
  if (list_complete_members(base_, predict_seal_responses(base_, snapshot_)).empty()) return false;
  // These causes mean that the primary has just answered, so a slow answer must not depose it.
  const bool is_primary_expected = request_.cause == Cause::kLinkFailed ||
                                   request_.cause == Cause::kNotServing ||
                                   request_.cause == Cause::kPrimaryRestarted;
  if (is_primary_expected && !snapshot_.databases.contains(base_.primary.name)) return false;
  const Result<MemberChoice> choice = choose_members(request_, base_, snapshot_, cluster_);
  return choice && !choice->is_placement_temporary &&
         !are_nodes_colocated(cluster_, choice->primary.name, choice->witness.name);
}

void Attempt::choose_next_members() {
  Status record_status = check_record_current(record_, snapshot_);
  if (record_status && is_record_unconfirmed_) {
    record_status = check_later_terms_visible(base_, snapshot_);
  }
  if (!record_status) return fail(record_status.error());
  if (const Status status = check_releases(cluster_, base_, snapshot_); !status) {
    return fail(status.error());
  }
  if (request_.requires_answers) {
    const Status status = check_answers(base_, snapshot_, request_.unreachable_nodes);
    if (!status) return fail(status.error());
  }
  if (may_be_switchover()) {
    const Status status =
        switchover_rules_.check_state_known(base_, snapshot_, get_step_duration());
    if (!status) return wait_for_members(status.error());
  }
  if (request_.policy.allow_data_loss && request_.assignments.size() == 1 &&
      admit_last_copy(base_, request_.assignments.front().primary, snapshot_)) {
    request_.policy.keeps_own_log = true;
  }
  const Result<MemberChoice> choice =
      choose_members_with_store(request_, base_, snapshot_, cluster_);
  if (!choice) return fail(choice.error());
  choice_ = *choice;
  if (choice_.primary.name != base_.primary.name && is_planned_and_serving() &&
      !request_.policy.allow_data_loss) {
    if (const Status status = check_archive_backlog(base_, snapshot_); !status) {
      return fail(status.error());
    }
  }
  result_.primary = choice_.primary.name;
  result_.witness = choice_.witness.name;
  actions_.emplace_back(action::ReserveHost{choice_.witness.name});
  const bool is_primary_kept =
      choice_.primary.name == base_.primary.name &&
      snapshot_.find_database(choice_.primary.name)->incarnation == base_.primary.incarnation;
  if (!has_external_leader(base_) || is_primary_kept)
    return apply_event(event::PrimaryAuthorized{});
  enter_step(Step::kAuthorize);
  actions_.emplace_back(
      action::AuthorizePrimary{choice_.primary.name, request_.policy.is_forced()});
}

// Step::kAuthorize and Step::kOrigin

void Attempt::apply_event(const event::PrimaryAuthorized& event) {
  if (!event.status) {
    const bool is_refused = event.status.error().code == ErrorCode::kInvalidArgument;
    return fail(event.status.error(), is_refused ? choice_.primary.name : "");
  }
  if (base_.term != Term{})
    return is_planned_and_serving() ? start_precopy() : start_verification();
  enter_step(Step::kOrigin);
  actions_.emplace_back(action::ChooseOrigin{});
}

void Attempt::apply_event(const event::OriginChosen& event) {
  if (!event.origin) return fail(event.origin.error());
  origin_ = *event.origin;
  start_claim();
}

// Step::kPrecopy

void Attempt::start_precopy() {
  const SealResponses responses = predict_seal_responses(base_, snapshot_);
  const Lsn commit_lsn = predict_log_end(base_, snapshot_, {})->commit_lsn;
  const SealedLog log{base_, snapshot_, responses, {commit_lsn, commit_lsn}};
  const uint64_t max_bytes = options_.max_blocking_copy_bytes;
  const std::string& primary = choice_.primary.name;
  Synchronize request = plan_synchronization(log, primary, max_bytes);
  request.term = base_.term;

  const Lsn primary_lsn =
      get_database_traits(base_).synchronizes_by_replay && primary != base_.primary.name
          ? snapshot_.find_database(primary)->replay_lsn
          : responses.at(primary).flush_lsn;
  const bool is_primary_behind = commit_lsn - std::min(primary_lsn, commit_lsn) > max_bytes;
  // The check would fail for a primary that still lacks the copy.
  if (request_.is_dry_run) return is_primary_behind ? start_claim() : start_verification();
  const bool is_witness_new = !find_witness(base_, choice_.witness.name);
  const bool is_witness_behind =
      is_witness_new && commit_lsn - std::max(request.start_lsn, precopied_lsn_) > max_bytes;
  std::vector<Member> targets;
  if (is_primary_behind) targets.push_back(choice_.primary);
  // The first round also shows, before anything is fenced, that the host accepts the stream.
  if (is_witness_behind || (is_witness_new && precopy_round_count_ == 0)) {
    targets.push_back(choice_.witness);
  }
  if (targets.empty() || ++precopy_round_count_ > kMaxPrecopyRoundCount)
    return start_verification();
  enter_step(Step::kPrecopy);
  is_precopy_repeated_ = is_primary_behind || is_witness_behind;
  precopied_lsn_ = commit_lsn;
  for (const Member& target : targets) {
    report_progress(fmt::format("copying committed log to {}, up to lsn={}", target.name,
                                format_position(base_.database, commit_lsn)));
    set_sources(request, log, target.name);
    start_copy(target, request);
  }
}

void Attempt::record_precopy(const event::LogCopied& event) {
  // The sources release log as the replicas advance, and then the witness no longer needs it.
  if (!event.incarnation && (event.incarnation.error().code != ErrorCode::kLogNotRetained ||
                             event.node != choice_.witness.name)) {
    return fail(event.incarnation.error(), event.node);
  }
  awaited_nodes_.erase(event.node);
  if (!awaited_nodes_.empty()) return;
  if (!is_precopy_repeated_) return start_verification();
  // A copy can take long.
  request_.checked_members = {};
  request_.assignments.insert(request_.assignments.begin(),
                              {choice_.primary.name, choice_.witness.name});
  request_.is_foreign_zone_intended = !choice_.is_placement_temporary;
  repeat_probe();
}

// Step::kVerify and Step::kRecheck

/// Returns true if the chosen members must pass the readiness check, because the stream serves or
/// they would depose a primary whose problem they may share.
bool Attempt::is_veto_possible() const {
  if (request_.policy.is_forced()) return false;
  if (is_planned_and_serving() || request_.cause == Cause::kLinkFailed) return true;
  // Such a primary can still commit, but cannot promise a new term if the promotion fails. Only the
  // check shows whether a standby's disk is full too.
  if (request_.cause == Cause::kPrimaryStalled && get_database_traits(base_).needs_login) {
    return true;
  }
  return request_.is_primary_running && choice_.primary.name != base_.primary.name;
}

/// Returns true if the leading controller's last periodic check has passed with these members, or
/// in a mass failover with this primary.
bool Attempt::was_choice_ready() const {
  const StreamStatus* witness = snapshot_.find_witness(base_.witness.name);
  const ReplicaReadiness* readiness =
      witness ? find_replica_readiness(*witness, choice_.primary.name) : nullptr;
  return readiness && readiness->problem.empty() &&
         (readiness->log_host == choice_.witness.name || request_.is_mass_failover);
}

/// Returns one usable host of each zone but the chosen witness's.
std::vector<NodeRecord> Attempt::list_other_zone_hosts() const {
  std::set<std::string> zones = {cluster_.get_zone(choice_.witness.name)};
  std::vector<NodeRecord> hosts;
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (host.node && host.health == HostState::Health::kUsable && !find_witness(base_, name) &&
        zones.insert(host.node->zone).second) {
      hosts.push_back(*host.node);
    }
  }
  return hosts;
}

void Attempt::start_verification() {
  // While commits wait, only a promotion is worth the check's round trips: it cannot be undone.
  const bool is_promotion = choice_.primary.name != base_.primary.name;
  const bool may_omit_check =
      !is_promotion || request_.policy.is_forced() || request_.may_use_unready;
  const bool is_checked =
      request_.checked_members == Assignment{choice_.primary.name, choice_.witness.name};
  if (is_checked || (!is_veto_possible() && (may_omit_check || was_choice_ready()))) {
    return start_claim();
  }
  enter_step(Step::kVerify);
  action::CheckCandidate check{choice_.primary, choice_.witness.name, options_.request_timeout};
  is_checking_isolation_ = request_.cause == Cause::kLinkFailed && request_.may_promote &&
                           !is_promotion && !get_database_traits(base_).needs_login;
  if (is_checking_isolation_) {
    check.timeout = options_.isolation_check_timeout;
    check.other_hosts = list_other_zone_hosts();
  }
  actions_.emplace_back(std::move(check));
}

void Attempt::apply_event(const event::CandidateChecked& event) {
  const std::string& primary = choice_.primary.name;
  const std::string& host = choice_.witness.name;
  const CandidateReadiness& readiness = event.readiness;
  if (get_step() == Step::kRecheck) {
    if (!readiness.is_ready()) return start_claim();
    return fail({ErrorCode::kConflict, fmt::format("{} and log host {} admit each other again",
                                                   base_.primary.name, base_.witness.name)});
  }
  // The primary of a failed link already serves, so only its path to the new host is in question.
  const bool is_node_judged = request_.cause != Cause::kLinkFailed || primary != base_.primary.name;
  const bool has_node_problem = is_node_judged && !readiness.node_problem.empty();
  result_.is_checked = !has_node_problem && readiness.host_problem.empty();
  if (result_.is_checked) return start_recheck();
  if (std::exchange(is_checking_isolation_, false)) {
    result_.is_primary_isolated = readiness.is_isolated;
    // The fault is not the primary's own, and may pass.
    if (!readiness.is_isolated) {
      actions_.emplace_back(action::CheckCandidate{
          choice_.primary, host, options_.request_timeout - options_.isolation_check_timeout});
      return;
    }
  }
  result_.is_vetoed = is_veto_possible();
  fail({ErrorCode::kUnavailable,
        fmt::format("{} is not ready to be the primary with log host {}: {}", primary, host,
                    has_node_problem ? readiness.node_problem : readiness.host_problem)},
       has_node_problem ? primary : host);
}

void Attempt::start_recheck() {
  const bool is_denied = request_.is_primary_running && snapshot_.find_error(base_.primary.name);
  if ((!request_.should_recheck_primary && !is_denied) ||
      choice_.primary.name == base_.primary.name) {
    return start_claim();
  }
  enter_step(Step::kRecheck);
  actions_.emplace_back(action::CheckCandidate{base_.primary, base_.witness.name,
                                               request_.is_primary_isolated
                                                   ? options_.isolation_check_timeout
                                                   : options_.request_timeout / 2});
}

// Step::kClaim and Step::kMark

void Attempt::start_claim() {
  if (request_.is_dry_run) return succeed(now_);
  enter_step(Step::kClaim);
  const SealResponses responses = predict_seal_responses(base_, snapshot_);
  // Current witnesses have every commit, so no object can be of another branch.
  const std::optional<Lsn> verified_lsn = list_complete_members(base_, responses).empty()
                                              ? find_verified_lsn(base_, responses, snapshot_)
                                              : std::nullopt;
  actions_.emplace_back(
      action::ClaimTerm{{choice_.primary.name, choice_.witness.name,
                         std::string(get_cause_name(request_.cause)), attempt_id_, verified_lsn}});
}

void Attempt::apply_event(const event::TermClaimed& event) {
  if (!event.record) return fail(event.record.error());
  record_ = *event.record;
  result_.attempt_id = attempt_id_;
  fenced_nodes_ = {choice_.primary.name, choice_.witness.name};
  report_progress(fmt::format("claimed term {} for primary {} and log host {}",
                              record_.claimed_term, choice_.primary.name, choice_.witness.name));
  enter_step(Step::kMark);
  const std::string& host = choice_.witness.name;
  actions_.emplace_back(action::PollMarks{{make_stream_mark(record_), /*should_store=*/true},
                                          find_witness(base_, host) ? "" : host});
}

// Step::kFence

/// A registry that was restored to between a claim and its activation looks like one whose attempt
/// was interrupted. A member of that claim refuses a seal if it has served, and else never serves.
void Attempt::fence_next_claim() {
  std::vector<PendingConfiguration>& claims = record_.superseded_claims;
  std::erase_if(claims, [&](const PendingConfiguration& claim) {
    // The override would waive the claim after the timeouts of both seals.
    const bool is_waived = request_.policy.allow_data_loss &&
                           request_.unreachable_nodes.contains(claim.primary) &&
                           request_.unreachable_nodes.contains(claim.witness);
    return is_waived || fenced_nodes_.contains(claim.primary) ||
           fenced_nodes_.contains(claim.witness);
  });
  if (claims.empty()) return start_seal();
  enter_step(Step::kFence);
  const NodeRecord* host = cluster_.find_node(claims.back().witness);
  if (host) return send_seal({host->name, host->address}, options_.probe_timeout, true);
  record_fence({{claims.back().witness}, make_error(ErrorCode::kNotFound, "no node record")});
}

void Attempt::record_fence(const event::NodeSealed& event) {
  if (event.response) {
    fenced_nodes_.insert(event.node.name);
    return fence_next_claim();
  }
  const PendingConfiguration& claim = record_.superseded_claims.back();
  const std::vector<Member> nodes = list_database_nodes(base_);
  const Member* primary = find_member(nodes, claim.primary);
  if (primary && event.node.name == claim.witness) {
    return send_seal(*primary, options_.request_timeout, false);
  }
  if (request_.policy.allow_data_loss) {
    record_.superseded_claims.pop_back();
    return fence_next_claim();
  }
  fail({ErrorCode::kUnavailable,
        fmt::format("an interrupted attempt chose primary {} and log host {}, and neither can "
                    "confirm that it never served ({}); wait for one of them, or use promote "
                    "--allow-data-loss",
                    claim.primary, claim.witness, event.response.error().message)});
}

// Step::kSeal

void Attempt::start_seal() {
  if (base_.term == Term{}) {
    outcome_ = {origin_.start_lsn, origin_.start_lsn};
    return start_synchronization();
  }
  enter_step(Step::kSeal);
  std::vector<Member> nodes = list_witnesses(base_);
  nodes.push_back(base_.primary);
  if (request_.policy.allow_data_loss) {
    nodes.insert(nodes.end(), base_.replicas.begin(), base_.replicas.end());
  }
  for (const Member& node : nodes) {
    if (snapshot_.find_error(node.name)) continue;
    send_seal(node, options_.request_timeout, find_witness(base_, node.name) != nullptr);
  }
  evaluate_seal();
}

void Attempt::send_seal(const Member& node, Duration timeout, bool is_witness) {
  awaited_nodes_.insert(node.name);
  actions_.emplace_back(action::SealNode{node, is_witness ? DatabaseKind::kNative : base_.database,
                                         record_.claimed_term, timeout});
}

void Attempt::record_seal(const event::NodeSealed& event) {
  const std::string& name = event.node.name;
  if (event.response) {
    seal_responses_[name] = *event.response;
  } else {
    report_progress(fmt::format("cannot seal {}: {}", name, event.response.error().message));
    // The node is still finding the end of its log, which must not be dropped.
    if (event.response.error().code == ErrorCode::kDataLoss &&
        get_database_traits(base_).synchronizes_by_replay && !find_witness(base_, name)) {
      return send_seal(event.node, options_.request_timeout, false);
    }
  }
  awaited_nodes_.erase(name);
  evaluate_seal();
}

void Attempt::evaluate_seal() {
  if (awaited_nodes_.empty()) return end_seal();
  if (request_.policy.allow_data_loss || awaited_nodes_.contains(choice_.primary.name) ||
      !decide_log_end(base_, seal_responses_, snapshot_, {})) {
    return;
  }
  // The end of the log is known. Another member gets a short wait only if it answered its probe.
  const bool has_answered = std::ranges::any_of(awaited_nodes_, [&](const std::string& other) {
    return snapshot_.databases.contains(other) || snapshot_.witnesses.contains(other);
  });
  has_answered ? set_timer(options_.late_response_timeout) : end_seal();
}

void Attempt::end_seal() {
  const std::string& primary = choice_.primary.name;
  // After a loss of data, the end of the log can depend on the candidate's.
  const bool is_seal_required = primary == base_.primary.name || request_.policy.allow_data_loss;
  if (is_seal_required && !seal_responses_.contains(primary)) {
    return fail({ErrorCode::kUnavailable, "cannot seal " + primary}, primary);
  }
  if (has_loaded_offloaded_log_ && !seal_responses_.contains(choice_.witness.name)) {
    return fail({ErrorCode::kUnavailable, "cannot seal " + choice_.witness.name},
                choice_.witness.name);
  }
  amend_last_copy_response(snapshot_, primary, seal_responses_);
  // Such a node keeps its own log, which no synchronization replaces by the stream's.
  if (is_seal_required && get_database_traits(base_).writes_without_term &&
      !seal_responses_.at(primary).is_log_intact) {
    return fail({ErrorCode::kHistoryDiverged, "the log of " + primary + " is not the stream's"},
                primary);
  }
  const Result<SealOutcome> outcome = decide_log_end(
      base_, seal_responses_, snapshot_, request_.policy,
      {primary, get_database_traits(base_).writes_without_term, request_.may_defer_backlog});
  if (!outcome) return fail(outcome.error());
  // Damage in the candidate's log shows only at its seal, or when a copy has failed.
  if (primary != base_.primary.name) {
    const Status status = check_members_lose_nothing(base_, seal_responses_, primary, *outcome);
    if (!status) return fail(status.error(), primary);
  }
  outcome_ = *outcome;
  if (start_offloaded_log_load()) return;
  if (!outcome_.data_loss.empty() && !request_.policy.allow_store_loss) {
    const Status status =
        check_offloaded_log_kept(base_, seal_responses_, snapshot_, primary, outcome_.end_lsn);
    if (!status) return fail(status.error());
  }
  const std::string end_position = format_position(base_.database, outcome_.end_lsn);
  report_progress(fmt::format("sealed term {} at lsn={}", base_.term, end_position));
  if (!outcome_.data_loss.empty()) {
    report_progress(fmt::format("commits after lsn={} are lost: {}", end_position,
                                outcome_.data_loss.substr(0, outcome_.data_loss.rfind(';'))));
  }
  start_synchronization();
}

/// After the loss of every member's log, the object store can have more than any replica. The next
/// witness finds that log, and then takes part in the seal. Returns false if it cannot help.
bool Attempt::start_offloaded_log_load() {
  if (outcome_.data_loss.empty() || std::exchange(has_requested_load_, true) ||
      !needs_offloaded_log_load(base_, seal_responses_, snapshot_, choice_.primary.name)) {
    return false;
  }
  // Without that permission, the load of an attempt with keeps_own_log shows what it would drop.
  if (request_.policy.allow_store_loss &&
      (request_.policy.keeps_own_log ||
       cluster_.get_hosts().at(choice_.witness.name).readable_store_id == 0)) {
    report_progress("continuing without the object store");
    return false;
  }
  const SealResponse& replica = seal_responses_.at(choice_.primary.name);
  const Lsn end_lsn = rules_.get_load_limit(base_, replica);
  if (!replica.is_log_intact || end_lsn <= outcome_.end_lsn) return false;
  start_copy(choice_.witness, {.base = base_,
                               .term = record_.claimed_term,
                               .start_lsn = replica.flush_lsn,
                               .end_lsn = end_lsn,
                               .adapter_metadata = replica.adapter_metadata,
                               .should_load_offloaded_log = true});
  return true;
}

void Attempt::record_offloaded_log_load(const event::LogCopied& event) {
  awaited_nodes_.erase(event.node);
  has_loaded_offloaded_log_ = event.incarnation.has_value();
  if (has_loaded_offloaded_log_) return send_seal(choice_.witness, options_.request_timeout, true);
  const Error& error = event.incarnation.error();
  if (error.code == ErrorCode::kLogNotRetained) return end_seal();
  if (!request_.policy.allow_store_loss) {
    // After a timeout, each further host would probably wait as long for the store.
    return fail(make_store_error(base_, snapshot_, error.message),
                error.code == ErrorCode::kTimeout ? "" : event.node);
  }
  report_progress("continuing without the object store: " + error.message);
  end_seal();
}

// Step::kSynchronize

void Attempt::start_synchronization() {
  enter_step(Step::kSynchronize);
  const SealedLog log{base_, snapshot_, seal_responses_, outcome_};
  const std::string& primary = choice_.primary.name;
  const std::string& witness = choice_.witness.name;
  Synchronize request =
      base_.term == Term{}
          ? plan_first_synchronization(base_, origin_.start_lsn, origin_.adapter_metadata)
          : plan_synchronization(log, primary, options_.max_blocking_copy_bytes);
  request.term = record_.claimed_term;
  request.is_forced = request_.policy.is_forced();
  request.verified_lsn = find_verified_lsn(base_, seal_responses_, snapshot_);
  if (const std::optional<Lsn> lsn = record_.pending->verified_lsn)
    request.verified_lsn = std::min(*lsn, request.verified_lsn.value_or(kMaxLsn));
  witness_request_ = request;
  request.next_witness_address = choice_.witness.address;
  set_sources(request, log, primary);
  set_sources(witness_request_, log, witness);
  const auto loaded = seal_responses_.find(witness);
  if (has_loaded_offloaded_log_ && loaded != seal_responses_.end() &&
      loaded->second.flush_lsn == outcome_.end_lsn) {
    request.witness_sources = {choice_.witness};
    // Tells the primary that this source serves it although the term does not list it.
    request.should_load_offloaded_log = true;
  }
  if (outcome_.has_log_gap) {
    report_progress(fmt::format(
        "{} has removed log above lsn={} that no witness has; commits wait for a replica's resync",
        primary, format_position(base_.database, outcome_.commit_lsn)));
    witness_request_.start_lsn = outcome_.end_lsn;
    witness_request_.should_skip_log = true;
    deactivate_slots_below_start(witness_request_, log);
  }

  // A witness with its new slots may release log, so it waits while the primary copies from it.
  // After a loss its copy can fail at damage, which must not cancel the primary's.
  const bool is_primary_complete = seal_responses_.contains(primary) &&
                                   seal_responses_.at(primary).flush_lsn >= outcome_.end_lsn;
  is_witness_deferred_ = !is_primary_complete && (find_member(request.witness_sources, witness) ||
                                                  !outcome_.data_loss.empty());
  start_copy(choice_.primary, std::move(request));
  if (!is_witness_deferred_) start_copy(choice_.witness, witness_request_);
}

void Attempt::record_synchronization(const event::LogCopied& event) {
  const bool is_witness = event.node == choice_.witness.name;
  if (event.incarnation) {
    (is_witness ? choice_.witness : choice_.primary).incarnation = *event.incarnation;
    awaited_nodes_.erase(event.node);
    if (std::exchange(is_witness_deferred_, false)) start_copy(choice_.witness, witness_request_);
    if (awaited_nodes_.empty()) start_activation();
    return;
  }
  // The witness can do without the log that only the replicas need.
  const Error& error = event.incarnation.error();
  const bool is_log_missing = error.code == ErrorCode::kLogNotRetained;
  if (!is_witness || witness_request_.start_lsn >= witness_request_.commit_lsn ||
      !(is_log_missing || (error.code == ErrorCode::kNoSpace && request_.may_defer_backlog))) {
    return fail(error, event.node);
  }
  report_progress(error.message);
  witness_request_.start_lsn = witness_request_.commit_lsn;
  if (is_log_missing) {
    deactivate_slots_below_start(witness_request_, {base_, snapshot_, seal_responses_, {}});
  }
  start_copy(choice_.witness, witness_request_);
}

// Step::kActivate and Step::kNotify

void Attempt::start_activation() {
  enter_step(Step::kActivate);
  next_ = build_next_configuration(base_, record_.claimed_term, choice_.primary, choice_.witness,
                                   outcome_.end_lsn);
  if (choice_.primary.name != base_.primary.name) kLogGapEndField.clear_value(next_);
  if (outcome_.has_log_gap) kLogGapEndField.set_value(next_, outcome_.end_lsn);
  if (request_.policy.is_forced()) set_override_term(next_, next_.term);
  const std::optional<OffloadRecord>& offload = snapshot_.offload_record;
  record_unverified_log(next_, witness_request_.verified_lsn.value_or(kMaxLsn),
                        offload ? offload->floor_lsn : Lsn{});
  rules_.amend_configuration(next_, {base_, snapshot_, seal_responses_, outcome_});
  next_.history = plan_history(next_, witness_request_.slots, options_.history_limits);
  actions_.emplace_back(action::ActivateTerm{
      next_, choice_.is_placement_temporary,
      fmt::format("cause={} [{}]", get_cause_name(request_.cause), result_.step_durations),
      !outcome_.data_loss.empty()});
}

void Attempt::apply_event(const event::TermActivated& event) {
  if (!event.status) return fail(event.status.error());
  enter_step(Step::kNotify);
  actions_.emplace_back(action::NotifyMembers{next_});
}

void Attempt::apply_event(const event::MembersNotified& event) {
  succeed(event.serving_time);
}

// Every step

bool Attempt::is_planned_and_serving() const {
  return is_planned(request_.cause) && is_serving(base_, snapshot_);
}

void Attempt::start_copy(const Member& node, Synchronize request) {
  const bool is_witness = node.name == choice_.witness.name;
  const bool is_link_suspected = is_witness && request_.cause == Cause::kLinkFailed &&
                                 request_.may_promote && choice_.primary.name == base_.primary.name;
  awaited_nodes_.insert(node.name);
  actions_.emplace_back(action::CopyLog{
      node, is_witness ? DatabaseKind::kNative : base_.database, std::move(request),
      is_link_suspected ? options_.link_copy_stall_timeout : options_.copy_stall_timeout,
      /*should_retry=*/is_link_suspected});
}

}  // namespace walwitness
