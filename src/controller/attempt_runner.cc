#include "controller/attempt_runner.h"

namespace walwitness {

AttemptRunner::AttemptRunner(const ControlContext& context, ClusterState& cluster,
                             StoredStream stream, std::unique_ptr<Procedure> procedure,
                             ProgressHandler on_progress, ResultHandler on_done)
    : context_(context),
      cluster_(cluster),
      stream_(std::move(stream)),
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
  if (const AttemptResult* result = procedure_->find_result()) finish(*result);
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
  const auto check_tie = [this](const std::function<void(bool)>& on_done) {
    const ClusterRecord& record = cluster_.get_cluster_record();
    if (record.process_ids.empty()) return on_done(true);
    context_.registry.list_process_ids(record.process_ids, [=](const std::vector<uint64_t>& ids) {
      on_done(is_store_continuous(record, ids));
    });
  };
  mark_poll_ = std::make_unique<MarkPoll>(context_.loop, context_.nodes.get_clients(),
                                          cluster_.list_voters(), action.request,
                                          make_callback<event::MarksPolled>(), "", check_tie);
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
  claim_->activate(action.next, action.is_placement_temporary, action.summary,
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
      action.added_host);
}

void AttemptRunner::execute_action(const action::FencePrimary& action) {
  get_driver().fence_witnesses(action.configuration, context_.options.request_timeout,
                               make_callback<event::PrimaryFenced>());
}

}  // namespace walwitness
