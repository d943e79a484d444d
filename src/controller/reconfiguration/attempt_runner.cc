#include "controller/reconfiguration/attempt_runner.h"

#include <algorithm>

namespace walwitness {
namespace {

constexpr int kMaxTryCount = 8;
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

}  // namespace

AttemptRunner::AttemptRunner(const ControlContext& context, ClusterState& cluster,
                             StoredStream stream, std::unique_ptr<Procedure> procedure,
                             ChangeOrigin origin, ProgressHandler on_progress,
                             ResultHandler on_done)
    : context_(context),
      cluster_(cluster),
      stream_(std::move(stream)),
      origin_(std::move(origin)),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      procedure_(std::move(procedure)),
      timer_(context.loop.create_timer([this] { deliver_event(event::TimerExpired{}); })) {
  execute_actions();
}

AttemptRunner::~AttemptRunner() {
  cluster_.reserve_host(stream_.record.active.stream, "");
}

DatabaseDriver& AttemptRunner::get_driver() const {
  return context_.nodes.get_driver(stream_.record.active.database);
}

template <typename Event, typename... Fields>
auto AttemptRunner::make_callback(Fields... fields) {
  return step_lifetime_.guard(
      [=, this](const auto& result) { deliver_event(Event{fields..., result}); });
}

void AttemptRunner::deliver_event(AttemptEvent event) {
  procedure_->handle_event(context_.loop.get_time(), std::move(event));
  execute_actions();
  const AttemptResult* result = procedure_->find_result();
  if (!result) return;
  const bool has_compared_record =
      result->step == Step::kProbe || result->step == Step::kCheck || result->step == Step::kMark;
  if (has_compared_record && !result->status &&
      result->status.error().code == ErrorCode::kConflict) {
    return explain_conflict(*result);
  }
  finish(*result);
}

/// A node that is ahead of the record shows a rollback only if a later read finds that record.
void AttemptRunner::explain_conflict(AttemptResult result) {
  execute_action(action::CancelRequests{});
  if (claim_) {
    cluster_.store_stream(claim_->get_stream(), &stream_);
    stream_ = std::exchange(claim_, nullptr)->get_stream();
  }
  auto on_read = [this, result](const Result<std::vector<RegistryEntry>>& entries) mutable {
    if (!entries || entries->empty()) return finish(std::move(result));
    const Result<StoredStream> stream = decode_stream_entry(entries->front());
    if (stream && supersedes(make_stream_mark(stream->record), make_stream_mark(stream_.record))) {
      result.status.error().message = describe_concurrent_change(stream->record);
    }
    finish(std::move(result));
  };
  context_.registry.read(kStreamKeyPrefix + stream_.record.active.stream, Registry::Match::kKey,
                         step_lifetime_.guard(std::move(on_read)));
}

/// No action delivers its event before it returns.
void AttemptRunner::execute_actions() {
  for (const AttemptAction& action : procedure_->take_actions()) {
    std::visit([this](const auto& alternative) { execute_action(alternative); }, action);
  }
}

void AttemptRunner::finish(AttemptResult result) {
  execute_action(action::CancelRequests{});
  StoredStream stream = claim_ ? claim_->get_stream() : stream_;
  if (result.attempt_id != 0) {
    const bool is_abandoned = result.step < Step::kActivate;
    cluster_.set_abandoned_attempt_id(stream_.record.active.stream,
                                      is_abandoned ? result.attempt_id : 0);
  }
  claim_.reset();
  cluster_.store_stream(stream, &stream_);
  std::exchange(on_done_, {})(std::move(result), std::move(stream));
}

void AttemptRunner::execute_action(const action::CancelRequests&) {
  step_lifetime_.reset();
  timer_->cancel();
  collector_.reset();
  mark_poll_.reset();
  retry_timers_.clear();
  candidate_check_.reset();
  copies_.clear();
}

void AttemptRunner::execute_action(const action::ReportProgress& action) {
  on_progress_(action.message);
}

void AttemptRunner::execute_action(const action::SetTimer& action) {
  action.delay ? timer_->start(*action.delay) : timer_->cancel();
}

void AttemptRunner::execute_action(const action::ProbeNodes& action) {
  collector_ = std::make_unique<StatusCollector>(
      context_, cluster_, procedure_->get_base(), action.unreachable_nodes, [this] {
        deliver_event(
            event::SnapshotChanged{collector_->get_snapshot(), collector_->is_complete()});
      });
}

void AttemptRunner::execute_action(const action::PollMarks& action) {
  // The response to the claim names the store, which the watch may not have reached yet.
  cluster_.set_store_id(context_.registry.get_store_id());
  // The poll, the check of the store's processes and the read of the drain key run concurrently.
  const auto polled = std::make_shared<event::MarksPolled>();
  const auto outstanding_count = std::make_shared<int>(action.added_host.empty() ? 2 : 3);
  const Callback<void> count_answer = step_lifetime_.guard([=, this](const Status& status) {
    const bool has_conflict = !status && status.error().code == ErrorCode::kConflict;
    if (polled->status || has_conflict) polled->status = status;
    if (--*outstanding_count == 0 || has_conflict) deliver_event(*polled);
  });
  mark_poll_ = context_.nodes.get_mark_polls().start_poll(
      cluster_.list_voters(), action.request, count_answer,
      [this](const auto& on_done) { check_continuity(on_done); });
  const bool is_listed = std::ranges::binary_search(
      cluster_.get_cluster_record().unconfirmed_streams, stream_.record.active.stream);
  check_continuity([=](bool is_continuous) {
    polled->is_record_unconfirmed = is_listed || !is_continuous;
    count_answer({});
  });
  if (action.added_host.empty()) return;
  read_drain_key(action.added_host, [=](const Result<bool>& is_draining) {
    if (!is_draining) return count_answer(make_error(is_draining.error()));
    polled->is_added_host_draining = *is_draining;
    count_answer({});
  });
}

void AttemptRunner::check_continuity(const std::function<void(bool)>& on_done, int try_count) {
  const ClusterRecord record{.process_ids = cluster_.get_cluster_record().process_ids};
  if (record.process_ids.empty()) return on_done(true);
  auto on_listed = [=, this](const std::vector<uint64_t>& ids) {
    if (!ids.empty() || try_count == kMaxTryCount) return on_done(is_store_continuous(record, ids));
    schedule_retry([=, this] { check_continuity(on_done, try_count + 1); });
  };
  context_.registry.list_process_ids(record.process_ids, step_lifetime_.guard(on_listed));
}

void AttemptRunner::read_drain_key(const std::string& host, const Callback<bool>& on_done,
                                   int try_count) {
  auto on_read = [=, this](const Result<std::vector<RegistryEntry>>& entries) {
    if (entries) return on_done(!entries->empty());
    if (try_count == kMaxTryCount) return on_done(make_error(entries.error()));
    schedule_retry([=, this] { read_drain_key(host, on_done, try_count + 1); });
  };
  context_.registry.read(kDrainKeyPrefix + host, Registry::Match::kKey,
                         step_lifetime_.guard(on_read));
}

void AttemptRunner::schedule_retry(Task retry) {
  retry_timers_.emplace_back(context_.loop.create_timer(std::move(retry)))->start(kRetryDelay);
}

void AttemptRunner::execute_action(const action::ReserveHost& action) {
  cluster_.reserve_host(stream_.record.active.stream, action.host);
}

void AttemptRunner::execute_action(const action::AuthorizePrimary& action) {
  const Callback<void> on_done = make_callback<event::PrimaryAuthorized>();
  if (!get_driver().authorize_primary(procedure_->get_base(), action.name, action.is_forced,
                                      on_done)) {
    context_.loop.defer([on_done] { on_done({}); });
  }
}

void AttemptRunner::execute_action(const action::ChooseOrigin&) {
  get_driver().choose_origin(procedure_->get_base(), context_.options.request_timeout,
                             make_callback<event::OriginChosen>());
}

void AttemptRunner::execute_action(const action::CheckCandidate& action) {
  candidate_check_ = std::make_unique<CandidateCheck>(
      context_, cluster_, procedure_->get_base(), action.primary, action.host, action.timeout,
      make_callback<event::CandidateChecked>(), action.other_hosts);
}

void AttemptRunner::execute_action(const action::ClaimTerm& action) {
  claim_ = std::make_unique<TermClaim>(
      context_, stream_, action.pending,
      cluster_.get_abandoned_attempt_id(stream_.record.active.stream),
      [this](const Status& status) {
        if (!status) return deliver_event(event::TermClaimed{make_error(status.error())});
        deliver_event(event::TermClaimed{claim_->get_stream().record});
      },
      [this](Error error) { deliver_event(event::ClaimLost{std::move(error)}); });
}

void AttemptRunner::execute_action(const action::SealNode& action) {
  context_.nodes.get_driver(action.kind)
      .seal(action.node, {procedure_->get_base(), action.term}, action.timeout,
            make_callback<event::NodeSealed>(action.node));
}

void AttemptRunner::execute_action(const action::CopyLog& action) {
  copies_.push_back(std::make_unique<LogCopy>(
      context_, action.kind, action.node, action.request, action.stall_timeout, on_progress_,
      make_callback<event::LogCopied>(action.node.name), action.should_retry));
}

void AttemptRunner::execute_action(const action::ActivateTerm& action) {
  ChangeOrigin origin = origin_;
  origin.may_lose_commits = action.may_lose_commits;
  claim_->activate(action.next, action.is_placement_temporary, action.summary, std::move(origin),
                   make_callback<event::TermActivated>());
}

void AttemptRunner::execute_action(const action::NotifyMembers& action) {
  notification_ = std::make_unique<Notification>(context_, action.next, [this] {
    deliver_event(event::MembersNotified{notification_->get_serving_time()});
  });
}

void AttemptRunner::execute_action(const action::AnnounceConfiguration& action) {
  for (const Member& node : action.nodes) {
    context_.nodes.apply_configuration(node, action.configuration, context_.options.request_timeout,
                                       [](const Status&) {});
  }
}

void AttemptRunner::execute_action(const action::ReadSlotTable&) {
  const Configuration& base = procedure_->get_base();
  context_.nodes.call(base.witness, GetSlotTable{base.stream, base.system_id, base.term},
                      context_.options.request_timeout, make_callback<event::SlotTableRead>());
}

void AttemptRunner::execute_action(const action::EditRecord& action) {
  auto on_updated = [this](const Result<StoredStream>& updated) {
    if (!updated) return deliver_event(event::RecordEdited{make_error(updated.error())});
    if (updated->revision != 0) {
      cluster_.store_stream(*updated, &stream_);
      stream_ = *updated;
    }
    deliver_event(event::RecordEdited{updated->record});
  };
  update_ = std::make_unique<StreamUpdate>(
      context_, stream_.record.active.stream, stream_,
      [edit = action.edit](StoredStream& stream) { return edit(stream.record); }, on_updated,
      origin_);
}

void AttemptRunner::execute_action(const action::FencePrimary& action) {
  get_driver().fence_witnesses(action.configuration, context_.options.request_timeout,
                               make_callback<event::PrimaryFenced>());
}

}  // namespace walwitness
