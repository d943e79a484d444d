#include "controller/attempt.h"

#include "base/units.h"
#include "controller/timeline_reservation.h"
#include "protocol/asynchronous_primary.h"

namespace walwitness {
namespace {

/// A copy that is slower than the stream's writes would never catch up.
constexpr int kMaxPrecopyRoundCount = 8;

}  // namespace

Attempt::Attempt(const ControlContext& context, ClusterState& cluster, StoredStream stream,
                 ReconfigurationRequest request, ProgressHandler on_progress,
                 std::function<void(AttemptResult)> on_done)
    : context_(context),
      cluster_(cluster),
      request_(std::move(request)),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      result_{.stream = std::move(stream)},
      base_(result_.stream.record.active),
      step_start_time_(context.loop.get_time()),
      straggler_timer_(
          context.loop.create_timer([this] { claim_ ? end_seal() : end_collection(); })) {
  cluster_.refresh_addresses(base_);
  check_record();
  start_collection();
}

Attempt::~Attempt() {
  cluster_.reserve_host(base_.stream, "");
}

/// A claim from a rolled-back record would hide the rollback, by raising claimed_term again.
void Attempt::check_record() {
  auto on_polled = [this](const Status& status) {
    mark_poll_.reset();
    if (const Status current = cluster_.check_no_rollback(); !current) return finish(current);
    const bool is_waived = !status && status.error().code == ErrorCode::kUnavailable &&
                           request_.policy.allow_data_loss;
    status || is_waived ? review_snapshot() : finish(status);
  };
  mark_poll_ = std::make_unique<MarkPoll>(
      context_.loop, context_.nodes.get_clients(), cluster_.list_voters(),
      CheckMark{make_stream_mark(result_.stream.record)}, on_polled);
}

void Attempt::start_collection() {
  collector_ = std::make_unique<StatusCollector>(
      context_, cluster_, base_, request_.unreachable_nodes, [this] { review_snapshot(); });
}

void Attempt::review_snapshot() {
  if (mark_poll_) return;
  if (collector_->is_complete()) return end_collection();
  // While commits wait, a good choice is not delayed by nodes that may be dead.
  const StatusSnapshot& snapshot = collector_->get_snapshot();
  if (base_.term == Term{} || request_.policy.allow_data_loss || request_.policy.trust_disk ||
      (is_planned(request_.cause) && is_serving(base_, snapshot))) {
    return straggler_timer_->cancel();
  }
  if (straggler_timer_->is_started()) return;
  // After both members have restarted, only a replica may be able to show that the record is old.
  const SealResponses responses = predict_seal_responses(base_, snapshot);
  if (!has_current_log(base_.primary, responses) && !has_current_log(base_.witness, responses))
    return;
  // These causes mean that the primary has just answered, so a slow answer must not depose it.
  const bool is_primary_expected = request_.cause == Cause::kLinkFailed ||
                                   request_.cause == Cause::kNotServing ||
                                   request_.cause == Cause::kPrimaryRestarted;
  if (is_primary_expected && !snapshot.databases.contains(base_.primary.name)) return;
  const Result<MemberChoice> choice = choose_members(request_, base_, snapshot, cluster_);
  if (choice && !choice->is_placement_temporary) {
    straggler_timer_->start(context_.options.straggler_timeout);
  }
}

void Attempt::end_collection() {
  snapshot_ = collector_->get_snapshot();
  end_step("probe");
  if (const Status status = check_record_current(result_.stream.record, snapshot_); !status) {
    return finish(status);
  }
  const Result<MemberChoice> choice = choose_members(request_, base_, snapshot_, cluster_);
  if (!choice) return finish(make_error(choice.error()));
  choice_ = *choice;
  cluster_.reserve_host(base_.stream, choice_.witness.name);
  const DatabaseStatus* primary = snapshot_.find_database(choice_.primary.name);
  const bool is_primary_kept = choice_.primary.name == base_.primary.name &&
                               primary->incarnation == base_.primary.incarnation;
  has_external_leader(base_) && !is_primary_kept ? check_leader() : prepare_claim();
}

/// Fencing the cluster manager's leader would stop commits until it elects another one.
void Attempt::check_leader() {
  const std::string key = base_.settings.at(kLeaderKeySetting);
  auto on_read = [this, key](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return finish(make_error(entries.error()));
    const std::string& primary = choice_.primary.name;
    // No leader can keep its key while its promotion waits for the operator's decision.
    const bool is_forced = request_.policy.trust_disk || request_.policy.allow_data_loss;
    if (entries->empty() ? is_forced : entries->front().value == primary) return prepare_claim();
    finish(make_error(ErrorCode::kInvalidArgument,
                      "{} is not the cluster manager's leader: {} is {}; switch over there",
                      primary, key, entries->empty() ? "not set" : entries->front().value),
           primary);
  };
  context_.registry.read(key, Registry::Match::kKey, step_lifetime_.guard(on_read));
}

void Attempt::prepare_claim() {
  if (base_.term == Term{}) return choose_origin();
  if (is_planned(request_.cause) && is_serving(base_, snapshot_)) return start_precopy();
  claim_term();
}

void Attempt::choose_origin() {
  auto on_origin = [this](const Result<StreamOrigin>& origin) {
    if (!origin) return finish(make_error(origin.error()));
    origin_ = *origin;
    claim_term();
  };
  context_.nodes.get_driver(base_.database)
      .choose_origin(base_, context_.options.request_timeout, step_lifetime_.guard(on_origin));
}

void Attempt::start_precopy() {
  const SealResponses responses = predict_seal_responses(base_, snapshot_);
  const Lsn commit_lsn = predict_log_end(base_, snapshot_, {})->commit_lsn;
  const SealedLog log{base_, snapshot_, responses, {commit_lsn, commit_lsn}};
  const uint64_t max_bytes = context_.options.max_blocking_copy_bytes;
  Synchronize request = plan_synchronization(log, choice_.primary.name, max_bytes);
  request.term = base_.term;

  const bool is_primary_behind =
      commit_lsn - responses.at(choice_.primary.name).flush_lsn > max_bytes;
  const bool is_witness_behind =
      choice_.witness.name != base_.witness.name &&
      commit_lsn - std::max(request.start_lsn, precopied_lsn_) > max_bytes;
  const bool is_behind = is_primary_behind || is_witness_behind;
  // The first round also shows, before anything is fenced, that the host accepts the stream.
  const bool is_first_contact =
      precopy_round_count_ == 0 && choice_.witness.name != base_.witness.name;
  if ((!is_behind && !is_first_contact) || ++precopy_round_count_ > kMaxPrecopyRoundCount) {
    return claim_term();
  }
  std::vector<Member> targets;
  if (is_primary_behind) targets.push_back(choice_.primary);
  if (is_witness_behind || is_first_contact) targets.push_back(choice_.witness);
  precopied_lsn_ = commit_lsn;
  incomplete_copy_count_ = targets.size();
  for (const Member& target : targets) {
    on_progress_(fmt::format("copying committed log to {}, up to lsn={}", target.name, commit_lsn));
    set_sources(request, log, target.name);
    start_copy(target, request, [this, target, is_behind](const Result<Incarnation>& result) {
      // The sources release log as the replicas advance, and then the witness no longer needs it.
      const bool is_released = !result && result.error().code == ErrorCode::kLogNotRetained &&
                               target.name == choice_.witness.name;
      if (!result && !is_released) return finish(make_error(result.error()), target.name);
      if (--incomplete_copy_count_ > 0) return;
      end_step("precopy");
      if (!is_behind) return claim_term();
      request_.assignments.insert(request_.assignments.begin(),
                                  {choice_.primary.name, choice_.witness.name});
      request_.is_foreign_zone_intended = !choice_.is_placement_temporary;
      start_collection();
    });
  }
}

void Attempt::claim_term() {
  const PendingConfiguration pending{choice_.primary.name, choice_.witness.name,
                                     std::string(get_cause_name(request_.cause)),
                                     context_.loop.generate_random() | 1};
  auto on_claimed = [this, pending](const Status& status) {
    if (!status) return finish(status);
    end_step("claim");
    result_.attempt_id = pending.attempt_id;
    on_progress_(fmt::format("claimed term {} for primary {} and log host {}", claim_->get_term(),
                             pending.primary, pending.witness));
    guard_claim();
  };
  claim_ = std::make_unique<TermClaim>(context_, result_.stream, pending,
                                       cluster_.get_abandoned_attempt_id(base_.stream), on_claimed,
                                       [this](Error error) { finish(make_error(error)); });
}

void Attempt::guard_claim() {
  auto on_guarded = [this](const Status& status) {
    if (!status) return finish(status);
    end_step("mark");
    if (base_.term != Term{}) return start_seal();
    start_synchronization({origin_.start_lsn, origin_.start_lsn});
  };
  guard_ = std::make_unique<ClaimGuard>(context_, cluster_, claim_->get_stream().record,
                                        request_.policy.allow_data_loss, on_guarded);
}

void Attempt::start_seal() {
  send_seal(base_.witness, DatabaseKind::kNative);
  send_seal(base_.primary, base_.database);
  if (request_.policy.allow_data_loss) {
    for (const Member& replica : base_.replicas) send_seal(replica, base_.database);
  }
  review_seal();
}

void Attempt::send_seal(const Member& node, DatabaseKind kind) {
  if (snapshot_.find_error(node.name)) return;
  unsealed_nodes_.insert(node.name);
  auto on_sealed = [this, name = node.name](const Result<SealResponse>& response) {
    unsealed_nodes_.erase(name);
    if (response) {
      seal_responses_[name] = *response;
    } else if (response.error().code == ErrorCode::kStaleTerm) {
      // A later term exists even if the registry has lost it, and the other member may not know.
      return finish(make_error(response.error()));
    } else {
      on_progress_(fmt::format("cannot seal {}: {}", name, response.error().message));
    }
    review_seal();
  };
  context_.nodes.get_driver(kind).seal(node, {base_, claim_->get_term()},
                                       context_.options.request_timeout,
                                       step_lifetime_.guard(on_sealed));
}

void Attempt::review_seal() {
  if (unsealed_nodes_.empty()) return end_seal();
  if (request_.policy.allow_data_loss || unsealed_nodes_.contains(choice_.primary.name) ||
      !decide_log_end(base_, seal_responses_, snapshot_, {})) {
    return;
  }
  // One member's log is current. The other gets a short wait only if it has answered its probe.
  const std::string& other = *unsealed_nodes_.begin();
  if (!snapshot_.databases.contains(other) && !snapshot_.witnesses.contains(other))
    return end_seal();
  straggler_timer_->start(context_.options.straggler_timeout);
}

void Attempt::end_seal() {
  end_step("seal");
  const std::string& primary = choice_.primary.name;
  if (primary == base_.primary.name && !seal_responses_.contains(primary)) {
    return finish(make_error(ErrorCode::kUnavailable, "cannot seal {}", primary), primary);
  }
  Result<SealOutcome> outcome = decide_log_end(base_, seal_responses_, snapshot_, request_.policy);
  if (!outcome) return finish(make_error(outcome.error()));
  *outcome = limit_log_end(base_, seal_responses_, snapshot_, request_.policy, *outcome, primary);
  if (request_.may_defer_backlog && primary == base_.primary.name) {
    *outcome = drop_uncommitted_log(base_, seal_responses_, *outcome);
  }
  if (const Status status = check_promotion(base_, seal_responses_, snapshot_, primary); !status) {
    if (!request_.policy.allow_data_loss) return finish(status);
    outcome->data_loss = fmt::format("primary {} was asynchronous", base_.primary.name);
  }
  on_progress_(fmt::format("sealed term {} at lsn={}", base_.term, outcome->end_lsn));
  if (!outcome->data_loss.empty()) {
    on_progress_(fmt::format("commits after lsn={} are lost: {}", outcome->end_lsn,
                             outcome->data_loss.substr(0, outcome->data_loss.rfind(';'))));
  }
  is_data_lost_ = !outcome->data_loss.empty();
  start_synchronization(*outcome);
}

void Attempt::start_synchronization(const SealOutcome& outcome) {
  const SealedLog log{base_, snapshot_, seal_responses_, outcome};
  const std::string& primary = choice_.primary.name;
  const std::string& witness = choice_.witness.name;
  end_lsn_ = outcome.end_lsn;
  Synchronize request =
      base_.term == Term{}
          ? plan_first_synchronization(base_, origin_.start_lsn, origin_.adapter_metadata)
          : plan_synchronization(log, primary, context_.options.max_blocking_copy_bytes);
  request.term = claim_->get_term();
  Synchronize witness_request = request;
  set_sources(request, log, primary);
  set_sources(witness_request, log, witness);

  // A witness with its new slots may release log, so it waits while the primary copies from it.
  const bool is_primary_complete =
      seal_responses_.contains(primary) && seal_responses_.at(primary).flush_lsn >= end_lsn_;
  const bool is_sequential = !is_primary_complete && find_member(request.witness_sources, witness);
  incomplete_copy_count_ = 2;
  start_copy(choice_.primary, request, [=, this](const Result<Incarnation>& incarnation) {
    if (!incarnation) return finish(make_error(incarnation.error()), choice_.primary.name);
    choice_.primary.incarnation = *incarnation;
    if (is_sequential) synchronize_witness(witness_request);
    if (--incomplete_copy_count_ == 0) activate_term();
  });
  if (!is_sequential) synchronize_witness(witness_request);
}

void Attempt::synchronize_witness(Synchronize request) {
  start_copy(choice_.witness, request, [=, this](const Result<Incarnation>& incarnation) mutable {
    if (!incarnation && request.start_lsn < request.commit_lsn &&
        (incarnation.error().code == ErrorCode::kLogNotRetained ||
         (incarnation.error().code == ErrorCode::kNoSpace && request_.may_defer_backlog))) {
      on_progress_(incarnation.error().message);
      request.start_lsn = request.commit_lsn;
      if (incarnation.error().code == ErrorCode::kLogNotRetained) {
        deactivate_slots_below_start(request, {base_, snapshot_, seal_responses_, {}});
      }
      return synchronize_witness(request);
    }
    if (!incarnation) return finish(make_error(incarnation.error()), choice_.witness.name);
    choice_.witness.incarnation = *incarnation;
    if (--incomplete_copy_count_ == 0) activate_term();
  });
}

void Attempt::activate_term() {
  end_step("synchronize");
  Configuration next = build_next_configuration(base_, claim_->get_term(), choice_.primary,
                                                choice_.witness, end_lsn_);
  if (is_data_lost_ && next.database != DatabaseKind::kNative) {
    next.settings[kDataLossSetting] = std::to_string(end_lsn_.value);
  }
  reserve_timeline(next, base_, seal_responses_, snapshot_);
  if (next.primary.name != base_.primary.name) {
    next.settings.erase(kAsynchronousSetting);
  } else if (is_primary_asynchronous(base_, seal_responses_, snapshot_)) {
    next.settings.try_emplace(kAsynchronousSetting, kAsynchronousObserved);
  }
  const std::string summary =
      fmt::format("cause={} [{}]", get_cause_name(request_.cause), result_.step_durations);
  claim_->activate(next, choice_.is_placement_temporary, summary,
                   [this, next](const Status& status) {
                     if (!status) return finish(status);
                     end_step("activate");
                     notification_ = std::make_unique<Notification>(context_, next, [this] {
                       end_step("notify", notification_->get_serving_time());
                       finish({});
                     });
                   });
}

void Attempt::start_copy(const Member& node, Synchronize request, Callback<Incarnation> on_done) {
  const bool is_witness = node.name == choice_.witness.name;
  const bool is_link_suspected = is_witness && request_.cause == Cause::kLinkFailed &&
                                 request_.may_promote && choice_.primary.name == base_.primary.name;
  const Duration stall_timeout = is_link_suspected ? context_.options.link_copy_stall_timeout
                                                   : context_.options.copy_stall_timeout;
  copies_.push_back(std::make_unique<LogCopy>(
      context_, is_witness ? DatabaseKind::kNative : base_.database, node, std::move(request),
      stall_timeout, on_progress_, std::move(on_done)));
}

void Attempt::end_step(std::string_view name, TimePoint end_time) {
  step_lifetime_.reset();
  straggler_timer_->cancel();
  collector_.reset();
  mark_poll_.reset();
  guard_.reset();
  copies_.clear();
  result_.step_durations +=
      fmt::format("{}{}={}", result_.step_durations.empty() ? "" : " ", name,
                  format_duration(end_time - std::exchange(step_start_time_, end_time)));
}

void Attempt::finish(Status status, std::string failed_node) {
  if (!status) end_step("failed");
  const int64_t observed_revision = result_.stream.revision;
  if (claim_) result_.stream = claim_->get_stream();
  if (result_.attempt_id != 0) {
    cluster_.set_abandoned_attempt_id(base_.stream, claim_->get_abandoned_attempt_id());
  }
  claim_.reset();
  cluster_.store_stream(result_.stream, observed_revision);
  result_.end_time = step_start_time_;
  result_.status = std::move(status);
  result_.failed_node = std::move(failed_node);
  std::exchange(on_done_, {})(std::move(result_));
}

}  // namespace walwitness
