#include "witness/stream/synchronizer.h"

#include "base/logging.h"

namespace walwitness {

Synchronizer::Synchronizer(StreamContext context, Synchronize request, bool is_log_current)
    : context_(context),
      request_(std::move(request)),
      reply_timer_(context.shard.loop.create_timer([this] { answer_waiters(false); })) {
  if (request_.adapter_metadata.empty()) {
    request_.adapter_metadata = context_.metadata.adapter_metadata;
  }
  // The attempt can fail after the copy, and the next seal must get the metadata of the copied log.
  if (copies_first_log_of_term()) context_.metadata.adapter_metadata = request_.adapter_metadata;
  prepare_log(is_log_current);
  // The run list must be durable before a new head run can hold anything that matters.
  context_.store.save(lifetime_.guard([this](const Status& status) {
    if (!status) return finish(status);
    copy_next_gap();
  }));
}

bool Synchronizer::copies_first_log_of_term() const {
  const Configuration& base = request_.base;
  if (!is_fencing() || !find_witness(base, context_.shard.witness_name) || base.history.empty()) {
    return false;
  }
  const Lsn term_start_lsn = base.history.back().start_lsn;
  return context_.log.get_end_lsn() <= term_start_lsn && request_.end_lsn > term_start_lsn;
}

Lsn Synchronizer::adopt_offloaded_log() {
  OffloadedLog& offloaded = context_.log.get_offloaded_log();
  const Lsn end_lsn = std::min(request_.end_lsn, request_.verified_lsn.value_or(kMaxLsn));
  offloaded.adopt_record(end_lsn);
  offloaded.add_runs(request_.offload, end_lsn);
  const Lsn commit_lsn = std::min(request_.commit_lsn, request_.end_lsn);
  const Lsn copy_lsn = std::max(request_.start_lsn, context_.log.get_end_lsn());
  const bool saves_copy = std::ranges::any_of(offloaded.get_runs(), [&](const OffloadedRun& run) {
    return std::max(run.begin_lsn, copy_lsn) < std::min(run.end_lsn, commit_lsn);
  });
  // The head run must start at a record boundary, which the end of an object is not.
  return saves_copy ? commit_lsn : request_.start_lsn;
}

void Synchronizer::prepare_log(bool is_log_current) {
  StreamMetadata& metadata = context_.metadata;
  StreamLog& log = context_.log;
  if (metadata.pending && metadata.pending->term != request_.term) metadata.pending.reset();
  if (is_fencing()) log.truncate(request_.end_lsn);
  const Lsn head_lsn = adopt_offloaded_log();
  // Beside another witness, a short log is no sign of a lost one, and a later seal needs it intact.
  const bool may_lag = !metadata.configuration.mirrors.empty() && metadata.is_log_complete &&
                       find_witness(metadata.configuration, context_.shard.witness_name);
  if (!log.find_head() || (log.get_end_lsn() < head_lsn && !is_log_current && !may_lag)) {
    if (request_.is_joining || metadata.is_joining()) {
      context_.skip_log(head_lsn);
    } else {
      metadata.is_log_complete = false;
      log.start_head(head_lsn);
    }
  } else if (const Lsn skip_lsn = std::min(head_lsn, request_.commit_lsn);
             log.get_end_lsn() < skip_lsn && may_lag) {
    // The sources may have released the log at which a lagging witness stopped.
    context_.skip_log(skip_lsn);
  }
  request_.start_lsn = std::min(request_.start_lsn, log.get_end_lsn());
}

void Synchronizer::copy_next_gap() {
  const Lsn head_end_lsn = context_.log.get_end_lsn();
  std::optional<LsnRange> gap =
      context_.log.find_gap({request_.start_lsn, std::min(head_end_lsn, request_.end_lsn)});
  if (!gap && head_end_lsn < request_.end_lsn) gap = {head_end_lsn, request_.end_lsn};
  if (!gap) {
    return context_.log.flush(lifetime_.guard([this](const Status& status) {
      if (!status || !(is_fencing() || is_joining())) return finish(status);
      save_result();
    }));
  }
  const uint64_t available_bytes =
      compute_host_cap(context_.device.get_usage(), context_.reservation.get_unused_bytes());
  if (gap->end_lsn - gap->begin_lsn > available_bytes) {
    return finish(make_error(ErrorCode::kNoSpace,
                             "stream {}: witness {} has available_bytes={} for the log in [{}, {})",
                             context_.get_name(), context_.shard.witness_name, available_bytes,
                             gap->begin_lsn, gap->end_lsn));
  }
  context_.log.fetch(
      *gap,
      [this] {
        return context_.create_sources(request_.witness_sources, request_.database_sources,
                                       request_.adapter_metadata);
      },
      [this](const Status& status) {
        if (!status) return finish(status);
        copy_next_gap();
      });
}

void Synchronizer::save_result() {
  context_.metadata.is_log_complete = true;
  context_.metadata.is_end_uncertain = false;
  context_.metadata.pending = {request_.term, request_.end_lsn, request_.slots,
                               request_.adapter_metadata, request_.archive};
  context_.store.save(lifetime_.guard([this](const Status& status) { finish(status); }));
}

void Synchronizer::finish(const Status& status) {
  if (!status) {
    log_warning("stream {}: cannot synchronize for term={}: {}", context_.get_name(), request_.term,
                status.error());
    return cancel(status.error());
  }
  is_running_ = false;
  answer_waiters(true);
}

void Synchronizer::add_waiter(const Synchronize& request, Callback<SynchronizeResponse> reply) {
  if (is_fencing() && request.end_lsn != request_.end_lsn) {
    return reply(make_error(ErrorCode::kConflict, "stream {}: term={} has end_lsn={}, not {}",
                            context_.get_name(), request_.term, request_.end_lsn, request.end_lsn));
  }
  waiters_.push_back({request.end_lsn, std::move(reply)});
  if (!reply_timer_->is_started()) reply_timer_->start(Synchronize::kReplyInterval);
}

void Synchronizer::answer_waiters(bool is_complete) {
  reply_timer_->cancel();
  const std::optional<LsnRange> gap = context_.log.find_gap({request_.start_lsn, request_.end_lsn});
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.reply(SynchronizeResponse{context_.device.journal->get_incarnation(),
                                     is_complete && waiter.end_lsn <= request_.end_lsn,
                                     gap ? gap->begin_lsn : request_.end_lsn});
  }
}

void Synchronizer::cancel(const Error& error) {
  if (!std::exchange(is_running_, false)) return;
  lifetime_.reset();
  reply_timer_->cancel();
  context_.log.cancel_fetch();
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.reply(make_error(error));
}

}  // namespace walwitness
