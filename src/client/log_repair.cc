#include "client/log_repair.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr uint64_t kRoundBytes = kMiB;
constexpr Duration kRoundInterval = std::chrono::seconds(2);
/// Above the time that a LogSource takes to detect a silent node, and below the timeout of a Seal.
constexpr Duration kWaitTimeout = std::chrono::milliseconds(1500);
constexpr Duration kWaitPollInterval = std::chrono::milliseconds(5);

}  // namespace

LogRepair::LogRepair(NodeContext context, Task on_exhausted)
    : context_(context),
      on_exhausted_(std::move(on_exhausted)),
      round_timer_(context.loop.create_timer([this] { start_round(); })),
      wait_timer_(context.loop.create_timer([this] { review_waiters(); })) {}

void LogRepair::reconcile() {
  const bool is_needed = context_.state.has_unreadable_record() &&
                         context_.membership.configuration && !context_.membership.is_stopped();
  if (std::exchange(is_active_, is_needed) == is_needed) return;
  fetches_.clear();
  lifetime_.reset();
  round_timer_->cancel();
  is_exhausted_ = is_rereading_ = false;
  if (!is_needed) return;
  // If the supplied bytes are invalid too, an immediate round would repeat without end.
  if (resumed_lsn_ >= context_.state.get_applier().get_missing_lsn()) {
    return context_.loop.defer(lifetime_.guard([this] { end_round(); }));
  }
  start_round();
}

void LogRepair::start_round() {
  fetches_.clear();
  round_timer_->cancel();
  const LogApplier& applier = context_.state.get_applier();
  const NodeMetadata& metadata = context_.log.get_metadata();
  const Lsn begin_lsn = applier.get_missing_lsn();
  const ReadLog range{metadata.stream, metadata.system_id, metadata.history, begin_lsn,
                      std::min(begin_lsn + kRoundBytes, applier.get_limit_lsn())};
  const Configuration& configuration = *context_.membership.configuration;
  for (const std::vector<Member>& members :
       {list_witnesses(configuration), configuration.previous_witnesses,
        std::vector{configuration.primary}, configuration.replicas}) {
    for (const Member& member : members) {
      if (member.name != context_.options.name) start_fetch(member, range);
    }
  }
  if (is_exhausted_ && context_.state.is_record_error_transient()) reread_local_log(range);
}

void LogRepair::start_fetch(const Member& source, const ReadLog& range) {
  const auto fetch = fetches_.emplace(fetches_.end());
  fetch->memory = create_memory_log_store(context_.loop);
  fetch->store.emplace(*fetch->memory, kRoundBytes, LogStore::Handlers{}).reset(range.begin_lsn);
  std::vector<std::unique_ptr<LogSource>> sources;
  sources.push_back(create_native_source(context_.loop, source));
  // A failed copy keeps the bytes before the first one that the source lacks.
  const auto on_done = [this, fetch, name = source.name](const Status&) {
    LogQueue data = fetch->store->get_cache();
    fetches_.erase(fetch);
    if (data.get_size() > 0) return resume_replay(std::move(data), name);
    if (fetches_.empty()) end_round();
  };
  fetch->fetcher.emplace(context_.loop, *fetch->store, range, false, std::move(sources), on_done);
}

void LogRepair::reread_local_log(const ReadLog& range) {
  if (std::exchange(is_rereading_, true)) return;
  const auto on_read = [this, begin_lsn = range.begin_lsn](Result<Bytes> part) {
    is_rereading_ = false;
    if (!part) return;
    LogQueue data(begin_lsn);
    data.append(std::move(*part));
    resume_replay(std::move(data), context_.options.name);
  };
  context_.log.get_store().read(range.begin_lsn, range.end_lsn - range.begin_lsn,
                                lifetime_.guard(on_read));
}

void LogRepair::end_round() {
  round_timer_->start(kRoundInterval);
  if (std::exchange(is_exhausted_, true)) return;
  log_warning("node {}: no other node supplies the log at lsn={}; retrying", context_.options.name,
              context_.state.get_applier().get_missing_lsn());
  on_exhausted_();
}

void LogRepair::resume_replay(LogQueue data, std::string source_name) {
  log_info("node {}: the replay continues with the log in [{}, {}) from {}", context_.options.name,
           data.get_start_lsn(), data.get_end_lsn(), source_name);
  resumed_lsn_ = data.get_start_lsn();
  context_.state.resume_replay(std::move(data));
}

void LogRepair::wait_for_outcome(Task on_done) {
  if (is_exhausted_) start_round();
  if (waiters_.empty()) wait_deadline_ = context_.loop.get_time() + kWaitTimeout;
  waiters_.push_back(std::move(on_done));
  review_waiters();
}

void LogRepair::review_waiters() {
  AppliedState& state = context_.state;
  const bool is_replay_pending = state.has_unreadable_record()
                                     ? !fetches_.empty() || is_rereading_
                                     : !state.get_log_damage().empty() &&
                                           state.get_invalid_reason().empty() &&
                                           state.get_applier().get_backlog_bytes() > 0;
  if (is_replay_pending && context_.loop.get_time() < wait_deadline_) {
    return wait_timer_->start(kWaitPollInterval);
  }
  for (const Task& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace walwitness
