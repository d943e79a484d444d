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
  if (commit) pending_.push_back({*commit, scheduled_time});
  return commit.has_value();
}

void SyntheticPrimary::acknowledge_commits(uint64_t end_offset) {
  if (pending_.empty() || pending_.front().end_offset > end_offset) return;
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
  get_stream().send_times.record_send(sent_bytes_, now);
  send_log();
}

}  // namespace walwitness::bench
