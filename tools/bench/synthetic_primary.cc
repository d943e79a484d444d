#include "tools/bench/synthetic_primary.h"

namespace walwitness::bench {
namespace {

constexpr uint64_t kMaxUnacknowledgedBytes = 32 * kMiB;

}  // namespace

void SyntheticPrimary::start_preload(uint64_t byte_count) {
  remaining_preload_bytes_ = byte_count;
  continue_preload();
}

void SyntheticPrimary::continue_preload() {
  while (remaining_preload_bytes_ > 0 && try_append({})) {
    remaining_preload_bytes_ -= std::min(remaining_preload_bytes_, pending_.back().payload_bytes);
  }
}

void SyntheticPrimary::start_load(StreamMeter& meter) {
  meter_ = &meter;
  generator_.emplace(loop_, stream_.load, meter,
                     [this](TimePoint time) { return try_append(time); });
}

bool SyntheticPrimary::try_append(TimePoint scheduled_time) {
  const std::optional<AppendedCommit> commit = error_ ? std::nullopt : append_commit();
  if (!commit) return false;
  pending_.push_back({*commit, scheduled_time});
  if (stream_.trace_interval > 0) trace_commit(pending_.back());
  return true;
}

void SyntheticPrimary::trace_commit(const PendingCommit& commit) {
  if (!meter_ || !meter_->get_schedule().is_measured(commit.scheduled_time) ||
      ++untraced_count_ < stream_.trace_interval) {
    return;
  }
  untraced_count_ = 0;
  stream_.traced_commits.push_back({stream_.configuration.system_id,
                                    stream_.begin_lsn + commit.end_offset, commit.scheduled_time,
                                    loop_.get_time()});
}

void SyntheticPrimary::record_send(uint64_t end_offset, TimePoint time) {
  stream_.send_times.record_send(end_offset, time);
  std::deque<TracedCommit>& commits = stream_.traced_commits;
  for (; unsent_index_ < commits.size(); ++unsent_index_) {
    // A commit that was sent from inside append_commit is traced after that send.
    if (commits[unsent_index_].end_lsn > stream_.begin_lsn + sent_offset_) {
      commits[unsent_index_].send_time = time;
    }
  }
  sent_offset_ = end_offset;
}

void SyntheticPrimary::acknowledge_commits(uint64_t end_offset) {
  if (pending_.empty() || pending_.front().end_offset > end_offset) return;
  loop_.allow_polling();
  const TimePoint now = loop_.get_time();
  uint64_t committed_bytes = 0;
  for (; !pending_.empty() && pending_.front().end_offset <= end_offset; pending_.pop_front()) {
    const PendingCommit& commit = pending_.front();
    committed_bytes = commit.end_offset;
    committed_payload_bytes_ += commit.payload_bytes;
    if (!generator_) continue;
    meter_->record_commit(commit.scheduled_time, now, commit.payload_bytes);
    generator_->release_slot(now);
  }
  for (std::deque<TracedCommit>& commits = stream_.traced_commits;
       traced_index_ < commits.size() &&
       commits[traced_index_].end_lsn <= stream_.begin_lsn + end_offset;
       ++traced_index_) {
    commits[traced_index_].completion_time = now;
  }
  stream_.committed_bytes.store(committed_bytes, std::memory_order_relaxed);
  generator_ ? generator_->send_due() : continue_preload();
}

void SyntheticPrimary::finish() {
  disconnect();
  for (const PendingCommit& commit : pending_) meter_->record_failure(commit.scheduled_time);
  pending_.clear();
  generator_->finish();
}

PacedPrimary::PacedPrimary(EventLoop& loop, SyntheticStream& stream, Duration send_interval)
    : SyntheticPrimary(loop, stream),
      send_interval_(send_interval),
      payloads_(*stream.payloads, stream.load.seed),
      send_timer_(loop.create_timer([this] { handle_send_timer(); })) {}

std::optional<SyntheticPrimary::AppendedCommit> PacedPrimary::append_commit() {
  const uint64_t committed_bytes = get_stream().committed_bytes.load(std::memory_order_relaxed);
  if (appended_bytes_ - committed_bytes > kMaxUnacknowledgedBytes) return std::nullopt;
  const uint64_t begin_offset =
      std::exchange(appended_bytes_, extend_log(payloads_.take_payload().size()));
  const AppendedCommit commit{appended_bytes_, appended_bytes_ - begin_offset};
  if (is_send_scheduled_) return commit;
  const Duration delay = next_send_time_ - get_loop().get_time();
  if (committed_bytes >= sent_bytes_ || delay <= Duration{}) {
    flush_log();
    return commit;
  }
  is_send_scheduled_ = true;
  send_timer_->start(delay);
  if (LoadGenerator* generator = find_generator()) generator->defer_arrivals(next_send_time_);
  return commit;
}

void PacedPrimary::handle_send_timer() {
  if (LoadGenerator* generator = find_generator()) generator->send_due();
  is_send_scheduled_ = false;
  flush_log();
}

void PacedPrimary::flush_log() {
  const TimePoint now = get_loop().get_time();
  next_send_time_ = now + send_interval_;
  sent_bytes_ = appended_bytes_;
  record_send(sent_bytes_, now);
  send_log();
}

}  // namespace walwitness::bench
