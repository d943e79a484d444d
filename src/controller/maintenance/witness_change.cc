#include "controller/maintenance/witness_change.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "controller/maintenance/witness_rules.h"
#include "controller/stream_update.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

/// A copy that is slower than the stream's writes would never catch up.
constexpr int kMaxPrecopyRoundCount = 8;
/// Each other edit of the configuration voids a barrier.
constexpr int kMaxDropCount = 8;
constexpr Duration kMinPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(200);

}  // namespace

WitnessChange::WitnessChange(const ReconfigurationOptions& options, const ClusterState& cluster,
                             StreamRecord record, ReconfigurationRequest request, uint64_t claim_id,
                             TimePoint now)
    : Procedure(cluster, std::move(record), now),
      options_(options),
      request_(std::move(request)),
      claim_id_(claim_id),
      preferred_witness_(get_assigned_host(request_)) {
  // Also keeps the constructor from ending the change.
  set_timer(Duration{});
}

void WitnessChange::dispatch_event(AttemptEvent& event) {
  const auto apply = [this](auto& alternative) {
    if constexpr (requires { this->apply_event(alternative); }) apply_event(alternative);
  };
  std::visit(apply, event);
}

void WitnessChange::apply_event(const event::TimerExpired&) {
  if (get_step() != Step::kProbe) return poll_witnesses();
  if (!record_.pending) return choose_step();
  result_.needs_new_term = true;
  fail({ErrorCode::kConflict, fmt::format("stream {} is being reconfigured (cause={})",
                                          base_.stream, record_.pending->cause)});
}

void WitnessChange::apply_event(event::SnapshotChanged& event) {
  snapshot_ = std::move(event.snapshot);
  if (get_step() == Step::kProbe) {
    if (event.is_complete) choose_change();
    return;
  }
  if (has_superseded_term()) {
    return fail({ErrorCode::kConflict, fmt::format("term {} was superseded", base_.term)});
  }
  std::erase_if(awaited_nodes_,
                [&](const auto& name) { return snapshot_.witnesses.contains(name); });
  if (get_step() == Step::kAdopt) return check_adoption();
  get_step() == Step::kCatchUp ? check_catch_up() : check_confirmation();
}

void WitnessChange::choose_step() {
  std::string& removed = request_.removed_witness;
  if (!find_witness(base_, removed)) removed.clear();
  if (list_counted_witnesses(base_).size() < list_witnesses(base_).size()) return start_mark();
  if (!removed.empty() && request_.has_witness_failed) return start_check(Step::kLeave);
  if (needs_addition()) {
    enter_step(Step::kProbe);
    // A replica that does not answer must not delay the change.
    std::set<std::string> skipped_nodes = request_.unreachable_nodes;
    for (const Member& replica : base_.replicas) skipped_nodes.insert(replica.name);
    actions_.emplace_back(action::ProbeNodes{std::move(skipped_nodes)});
    return;
  }
  if (!is_caught_up_ && !addition_error_ && (joining_host_ || !removed.empty())) {
    enter_step(Step::kCatchUp);
    target_lsn_.reset();
    gap_bytes_ = UINT64_MAX;
    progress_time_ = now_;
    return poll_witnesses();
  }
  if (!removed.empty()) return start_check(Step::kLeave);
  enter_step(Step::kNotify);
  actions_.emplace_back(action::NotifyMembers{record_.active});
}

void WitnessChange::apply_event(const event::MembersNotified& event) {
  addition_error_ ? fail(*addition_error_, joining_host_->name) : succeed(event.serving_time);
}

// Step::kProbe, Step::kVerify and Step::kPrecopy

bool WitnessChange::needs_addition() const {
  if (addition_error_ || is_addition_waived_) return false;
  if (!preferred_witness_.empty()) return !find_witness(base_, preferred_witness_);
  const size_t removed_count = request_.removed_witness.empty() ? 0 : 1;
  return request_.may_place && list_witnesses(base_).size() - removed_count < base_.witness_count;
}

void WitnessChange::choose_change() {
  if (const Status status = check_record_current(record_, snapshot_); !status) {
    return fail(status.error());
  }
  const Member* removed = find_witness(base_, request_.removed_witness);
  const bool has_substitute =
      removed && std::ranges::any_of(list_witnesses(base_), [&](const Member& witness) {
        return witness.name != removed->name && find_serving_status(witness);
      });
  if (has_substitute && is_serving(base_, snapshot_) && !find_serving_status(*removed)) {
    request_.has_witness_failed = true;
    return choose_step();
  }
  if (const Status status = check_addition(); !status) {
    result_.needs_new_term = true;
    for (const Member& witness : list_witnesses(base_)) {
      const Error* error = snapshot_.find_error(witness.name);
      if (error && error->code == ErrorCode::kTimeout)
        result_.unreachable_nodes.insert(witness.name);
    }
    return fail(status.error());
  }
  if (joining_host_) return start_precopy();
  const Result<std::string> host = choose_joining_host(request_, base_, cluster_);
  if (!host && has_substitute && request_.cause == Cause::kDrain) {
    report_progress("continuing with one log host: " + host.error().message);
    is_addition_waived_ = true;
    return choose_step();
  }
  if (!host) return fail(host.error());
  joining_host_ = Member{*host, cluster_.find_node(*host)->address};
  enter_step(Step::kVerify);
  actions_.emplace_back(action::ReserveHost{*host});
  actions_.emplace_back(action::CheckCandidate{base_.primary, *host, options_.request_timeout});
}

Status WitnessChange::check_addition() const {
  const StreamStatus* owner = find_serving_status(base_.witness);
  if (!is_serving(base_, snapshot_) || !owner || !has_contiguous_log(*owner)) {
    return make_error(ErrorCode::kUnavailable,
                      "primary {} or log host {} does not serve term {}, or the host lacks log",
                      base_.primary.name, base_.witness.name, base_.term);
  }
  if (base_.mirrors.size() == kMaxMirrorCount) {
    return make_error(ErrorCode::kConflict, "the stream already has {} log hosts",
                      kMaxMirrorCount + 1);
  }
  // A stream that has not asked for mirrors gets them only if a controller can finish the change.
  if (!uses_mirrors(base_) && !cluster_.has_leader()) {
    return make_error(ErrorCode::kUnsupportedVersion, "no controller is the leader");
  }
  const DatabaseStatus& primary = *snapshot_.find_database(base_.primary.name);
  if (primary.supports_mirrors) return {};
  return make_error(ErrorCode::kUnsupportedVersion, "primary {} cannot use another log host: {}",
                    primary.name, primary.mirror_problem);
}

void WitnessChange::apply_event(const event::CandidateChecked& event) {
  const CandidateReadiness& readiness = event.readiness;
  if (readiness.is_ready()) {
    // Changes nothing, and shows that the primary would let a failed addition be undone.
    actions_.emplace_back(action::FencePrimary{record_.active});
    return;
  }
  const bool has_node_problem = !readiness.node_problem.empty();
  fail({ErrorCode::kUnavailable,
        fmt::format("{} is not ready to be the primary with log host {}: {}", base_.primary.name,
                    joining_host_->name,
                    has_node_problem ? readiness.node_problem : readiness.host_problem)},
       has_node_problem ? "" : joining_host_->name);
}

void WitnessChange::start_precopy() {
  enter_step(Step::kPrecopy);
  actions_.emplace_back(action::ReadSlotTable{});
}

void WitnessChange::apply_event(const event::SlotTableRead& event) {
  if (!event.table) return fail(event.table.error());
  const StreamStatus& owner = *snapshot_.find_witness(base_.witness.name);
  const Lsn commit_lsn = std::min(owner.commit_lsn, owner.flush_lsn);
  const Lsn protected_lsn = is_backlog_skipped_
                                ? commit_lsn
                                : std::min(find_protected_lsn(owner).value_or(kMaxLsn), commit_lsn);
  // A short backlog is backfilled later, because the sources would release it during the copy.
  is_precopy_repeated_ = commit_lsn - std::max(protected_lsn, copied_lsn_.value_or(Lsn{})) >
                         options_.max_blocking_copy_bytes;
  Synchronize request{.base = base_,
                      .term = base_.term,
                      .start_lsn = is_precopy_repeated_ || copied_lsn_ ? protected_lsn : commit_lsn,
                      .end_lsn = commit_lsn,
                      .database_sources = {base_.primary},
                      .slots = event.table->slots,
                      .adapter_metadata = event.table->adapter_metadata,
                      .commit_lsn = commit_lsn,
                      .archive = event.table->archive,
                      .is_joining = true,
                      .offload = event.table->offload};
  for (const Member& host : list_log_hosts(base_)) {
    if (host.name != joining_host_->name && snapshot_.find_witness(host.name)) {
      request.witness_sources.push_back(host);
    }
  }
  if (is_precopy_repeated_) {
    report_progress(fmt::format("copying committed log to {}, up to lsn={}", joining_host_->name,
                                format_position(base_.database, commit_lsn)));
  }
  copied_lsn_ = commit_lsn;
  actions_.emplace_back(action::CopyLog{*joining_host_, DatabaseKind::kNative, std::move(request),
                                        options_.copy_stall_timeout});
}

void WitnessChange::apply_event(const event::LogCopied& event) {
  const bool may_repeat = ++precopy_round_count_ < kMaxPrecopyRoundCount;
  if (!event.incarnation) {
    const Error& error = event.incarnation.error();
    if (error.code == ErrorCode::kConflict || error.code == ErrorCode::kStaleTerm)
      return fail(error);
    // The replicas have outrun the copy, so they will also pass the log that it has not reached.
    if (error.code != ErrorCode::kLogNotRetained || !may_repeat) return fail(error, event.node);
    is_backlog_skipped_ = true;
    return choose_step();
  }
  joining_host_->incarnation = *event.incarnation;
  is_precopy_repeated_&& may_repeat ? choose_step() : start_check(Step::kJoin);
}

// Step::kCheck, Step::kMark and the edits

/// An edit of a rolled-back record would hide the rollback, by raising claimed_term again.
void WitnessChange::start_check(Step next_step) {
  checked_step_ = next_step;
  enter_step(Step::kCheck);
  actions_.emplace_back(action::PollMarks{{make_stream_mark(record_)},
                                          next_step == Step::kJoin ? joining_host_->name : ""});
}

/// Once the mark is stored, no rollback of the registry can hide a joining or leaving witness.
void WitnessChange::start_mark() {
  enter_step(Step::kMark);
  actions_.emplace_back(action::AnnounceConfiguration{record_.active, list_witnesses(base_)});
  const Member* host = joining_host_ ? find_witness(base_, joining_host_->name) : nullptr;
  actions_.emplace_back(
      action::PollMarks{{make_stream_mark(record_), /*should_store=*/true},
                        host && host->state == WitnessState::kJoining ? host->name : ""});
}

void WitnessChange::apply_event(const event::MarksPolled& event) {
  if (const Status status = cluster_.check_no_rollback(); !status) return fail(status.error());
  if (!event.status) return fail(event.status.error());
  if (event.is_added_host_draining) {
    Error error{ErrorCode::kConflict, joining_host_->name + " is draining"};
    if (get_step() == Step::kCheck) return fail(std::move(error));
    undo_addition(std::move(error));
  }
  if (get_step() == Step::kMark) {
    if (find_witness_in_state(base_, WitnessState::kJoining)) {
      enter_step(Step::kAdopt);
      return poll_witnesses();
    }
    enter_step(Step::kBarrier);
    actions_.emplace_back(action::FencePrimary{record_.active});
    return;
  }
  if (checked_step_ == Step::kJoin) {
    preferred_witness_ = joining_host_->name;
    return start_edit(Step::kJoin, [host = *joining_host_, id = claim_id_](StreamRecord& record) {
      list_joining_witness(record, host, id);
    });
  }
  const std::string& removed = request_.removed_witness;
  if (base_.mirrors.empty()) {
    return fail({ErrorCode::kConflict, fmt::format("{} is the stream's only log host", removed)});
  }
  start_edit(Step::kLeave, [removed, id = claim_id_](StreamRecord& record) {
    mark_leaving_witness(record, removed, id);
  });
}

void WitnessChange::start_edit(Step step, const std::function<void(StreamRecord&)>& change) {
  enter_step(step);
  expected_record_ = record_;
  change(expected_record_);
  auto edit = [&cluster = cluster_, observed = record_, step, change](StreamRecord& record) {
    if (!have_same_witnesses(record, observed)) return false;
    if (step == Step::kDrop && record.active.revision != observed.active.revision) return false;
    cluster.refresh_addresses(record.active);
    change(record);
    return true;
  };
  actions_.emplace_back(action::EditRecord{std::move(edit)});
}

void WitnessChange::apply_event(const event::RecordEdited& event) {
  if (!event.record) return fail(event.record.error());
  const StreamRecord& record = *event.record;
  const bool is_barrier_void = get_step() == Step::kDrop && have_same_witnesses(record, record_) &&
                               ++drop_count_ < kMaxDropCount;
  if (!is_barrier_void && !have_same_witnesses(record, expected_record_)) {
    return fail({ErrorCode::kConflict, describe_concurrent_change(record)});
  }
  record_ = record;
  base_ = record.active;
  cluster_.refresh_addresses(base_);
  if (get_step() == Step::kCount) {
    std::vector<Member> nodes = list_witnesses(base_);
    nodes.push_back(base_.primary);
    actions_.emplace_back(action::AnnounceConfiguration{record_.active, std::move(nodes)});
  } else if (get_step() == Step::kDrop && !is_barrier_void && needs_addition()) {
    // The replicas must not wait for the replacement.
    std::vector<Member> nodes = list_witnesses(base_);
    std::ranges::copy(list_database_nodes(base_), std::back_inserter(nodes));
    actions_.emplace_back(action::AnnounceConfiguration{record_.active, std::move(nodes)});
  }
  choose_step();
}

// Step::kAdopt, Step::kCatchUp, Step::kBarrier and Step::kConfirm

void WitnessChange::poll_witnesses() {
  enter_step(get_step());
  std::set<std::string> skipped_nodes;
  for (const Member& node : list_database_nodes(base_)) skipped_nodes.insert(node.name);
  for (const Member& host : list_log_hosts(base_)) {
    const Member* witness = find_witness(base_, host.name);
    const bool is_asked = witness && (get_step() == Step::kAdopt
                                          ? witness->state == WitnessState::kJoining
                                          : witness->state == WitnessState::kCounted &&
                                                !request_.unreachable_nodes.contains(host.name));
    (is_asked ? awaited_nodes_ : skipped_nodes).insert(host.name);
  }
  actions_.emplace_back(action::ProbeNodes{std::move(skipped_nodes)});
}

void WitnessChange::set_poll_timer() {
  set_timer(std::clamp(get_step_duration() / 8, kMinPollInterval, kMaxPollInterval));
}

/// A seal can ignore a witness without log only while it is joining. So one that does not serve
/// stays in that state, until a new term drops it.
void WitnessChange::check_adoption() {
  if (!awaited_nodes_.empty() || is_timer_started_) return;
  for (const Member& witness : list_witnesses(base_)) {
    if (witness.state != WitnessState::kJoining || find_serving_status(witness)) continue;
    const StreamStatus* status = snapshot_.find_witness(witness.name);
    const bool has_restarted = status && status->incarnation != witness.incarnation;
    if (!has_restarted && get_step_duration() < options_.probe_timeout) return set_poll_timer();
    result_.needs_new_term = true;
    return fail({ErrorCode::kUnavailable,
                 fmt::format("joining log host {} {}", witness.name,
                             has_restarted ? "has restarted" : "does not serve the stream")});
  }
  start_edit(Step::kCount, count_joining_witnesses);
}

/// A witness has caught up when it holds what any had one poll earlier.
void WitnessChange::check_catch_up() {
  if (!awaited_nodes_.empty() || is_timer_started_) return;
  Lsn highest_lsn;
  bool is_any_serving = false;
  for (const Member& witness : list_witnesses(base_)) {
    const StreamStatus* status = find_serving_status(witness);
    if (status) highest_lsn = std::max(highest_lsn, status->flush_lsn);
    if (witness.name == request_.removed_witness) {
      if (!status) request_.unreachable_nodes.insert(witness.name);
      continue;
    }
    if (!preferred_witness_.empty() && witness.name != preferred_witness_) continue;
    const StreamStatus* answer = snapshot_.find_witness(witness.name);
    // One that has not yet applied its revision has no role.
    is_any_serving |=
        !snapshot_.find_error(witness.name) && (!answer || answer->role != WitnessRole::kStale);
    if (!status || !target_lsn_ || !status->is_primary_connected) continue;
    if (!has_contiguous_log(*status)) {
      // A backfill fills a gap from its start, so start_lsn moves only when it has finished.
      const uint64_t gap_bytes =
          status->start_lsn - *find_protected_lsn(*status) + status->missing_bytes;
      if (gap_bytes < gap_bytes_) progress_time_ = now_;
      gap_bytes_ = std::min(gap_bytes_, gap_bytes);
      continue;
    }
    // A throttled witness can stay behind by the age of its slot positions.
    const bool is_near = !status->throttle_reason.empty() &&
                         get_step_duration() >= options_.probe_timeout &&
                         *target_lsn_ - status->flush_lsn <= options_.max_blocking_copy_bytes;
    is_caught_up_ |= status->flush_lsn >= *target_lsn_ || is_near;
  }
  if (is_caught_up_) return choose_step();
  if (!is_any_serving || now_ - progress_time_ >= options_.copy_stall_timeout) {
    return abandon_catch_up(
        {ErrorCode::kUnavailable,
         fmt::format("{} has not caught up with primary {} after {}",
                     preferred_witness_.empty() ? "the other log host" : preferred_witness_,
                     base_.primary.name, format_duration(get_step_duration()))});
  }
  target_lsn_ = highest_lsn;
  set_poll_timer();
}

void WitnessChange::abandon_catch_up(Error error) {
  const bool has_substitute = std::ranges::any_of(list_witnesses(base_), [&](const Member& other) {
    return other.name != preferred_witness_ && find_serving_status(other);
  });
  if (!joining_host_ || !has_substitute) return fail(std::move(error));
  undo_addition(std::move(error));
  choose_step();
}

void WitnessChange::undo_addition(Error error) {
  addition_error_ = std::move(error);
  request_.removed_witness = std::exchange(preferred_witness_, "");
  request_.has_witness_failed = true;
}

void WitnessChange::apply_event(const event::PrimaryFenced& event) {
  if (!event.response) {
    return fail({event.response.error().code,
                 fmt::format("primary {} cannot change its log hosts: {}", base_.primary.name,
                             event.response.error().message)});
  }
  if (get_step() == Step::kVerify) return start_precopy();
  enter_step(Step::kConfirm);
  target_lsn_ = event.response->barrier_lsn;
  progress_time_ = now_;
  poll_witnesses();
}

void WitnessChange::check_confirmation() {
  const Member& owner = base_.witness;
  // An owner that runs hands over its final slots, and the preferred witness takes them.
  const bool is_handover = owner.state == WitnessState::kLeaving &&
                           get_step_duration() < options_.probe_timeout &&
                           !request_.unreachable_nodes.contains(owner.name) &&
                           !(request_.has_witness_failed && request_.removed_witness == owner.name);
  const bool has_preference = is_handover && find_witness(base_, preferred_witness_);
  uint64_t progress = 0;
  for (const Member& witness : list_counted_witnesses(base_)) {
    const StreamStatus* status = find_serving_status(witness);
    if (!status || status->revision < base_.revision) continue;
    if (!has_required_log(base_, *status)) continue;
    // A replica may have become active since this copy of the slots, and need log that is not here.
    const bool has_current_slots =
        witness.name == owner.name || status->slot_revision >= base_.revision;
    if (base_.require_replica && !has_current_slots && !find_protected_lsn(*status)) continue;
    progress += status->flush_lsn.value;
    if (status->flush_lsn < *target_lsn_ || (is_handover && status->slot_revision < base_.revision))
      continue;
    if (!has_preference || witness.name == preferred_witness_) return start_drop(witness.name);
  }
  if (!awaited_nodes_.empty() || is_timer_started_) return;
  if (std::exchange(progress_, progress) < progress) progress_time_ = now_;
  if (now_ - progress_time_ < options_.request_timeout) {
    return set_poll_timer();
  }
  fail({ErrorCode::kUnavailable,
        fmt::format("no remaining log host holds the log up to lsn={} without a gap",
                    format_position(base_.database, *target_lsn_))});
}

void WitnessChange::start_drop(const std::string& successor) {
  const bool is_foreign = cluster_.get_zone(successor) != cluster_.get_zone(base_.primary.name);
  const bool is_intended =
      request_.is_foreign_zone_intended && successor == get_assigned_host(request_);
  start_edit(Step::kDrop, [=](StreamRecord& record) {
    if (record.active.witness.state == WitnessState::kLeaving) {
      record.is_placement_temporary = is_foreign && !is_intended;
    }
    drop_leaving_witnesses(record, successor);
  });
}

const StreamStatus* WitnessChange::find_serving_status(const Member& witness) const {
  const StreamStatus* status = snapshot_.find_witness(witness.name);
  return is_witness_serving(base_, witness, status) ? status : nullptr;
}

bool WitnessChange::has_superseded_term() const {
  return std::ranges::any_of(list_witnesses(base_), [&](const Member& witness) {
    const StreamStatus* status = snapshot_.find_witness(witness.name);
    return status && status->promised_term > record_.claimed_term;
  });
}

}  // namespace walwitness
