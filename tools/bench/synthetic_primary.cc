#include "tools/bench/synthetic_primary.h"

#include <cstring>

namespace walwitness::bench {

SyntheticPrimary::SyntheticPrimary(EventLoop& loop, SyntheticStream& stream,
                                   Compression compression)
    : loop_(loop),
      stream_(stream),
      payloads_(*stream.payloads, stream.load.seed),
      log_(create_memory_log_store(loop)),
      writer_(create_log_writer(loop, stream.configuration, *log_, {.compression = compression},
                                {.on_commit = [this](Lsn commit_lsn) { handle_commit(commit_lsn); },
                                 .on_fenced = [this](const Error& error) { error_ = error; }})) {}

void SyntheticPrimary::start_preload(uint64_t byte_count) {
  remaining_preload_bytes_ = byte_count;
  continue_preload();
}

void SyntheticPrimary::continue_preload() {
  while (remaining_preload_bytes_ > 0 && try_append({})) {
    remaining_preload_bytes_ -= std::min(remaining_preload_bytes_, pending_.back().byte_count);
  }
}

void SyntheticPrimary::start_load(StreamMeter& meter) {
  meter_ = &meter;
  generator_.emplace(loop_, stream_.load, meter,
                     [this](TimePoint time) { return try_append(time); });
}

bool SyntheticPrimary::try_append(TimePoint scheduled_time) {
  if (error_ || writer_->is_full()) return false;
  // One buffer per thread stays in the cache.
  thread_local std::string payload;
  payload = payloads_.take_payload();
  const RecordStamp stamp{appended_count_, loop_.get_time()};
  std::memcpy(payload.data(), &stamp, sizeof stamp);
  const Result<Lsn> end_lsn = writer_->append(payload);
  if (!end_lsn) {
    error_ = end_lsn.error();
    return false;
  }
  ++appended_count_;
  pending_.push_back({*end_lsn, scheduled_time, payload.size()});
  return true;
}

void SyntheticPrimary::handle_commit(Lsn commit_lsn) {
  const TimePoint now = loop_.get_time();
  for (; !pending_.empty() && pending_.front().end_lsn <= commit_lsn; pending_.pop_front()) {
    committed_payload_bytes_ += pending_.front().byte_count;
    if (!generator_) continue;
    meter_->record_commit(pending_.front().scheduled_time, now, pending_.front().byte_count);
    generator_->release_slot(now);
  }
  stream_.committed_count.store(appended_count_ - pending_.size(), std::memory_order_relaxed);
  stream_.committed_bytes.store(commit_lsn.value, std::memory_order_relaxed);
  log_->release(commit_lsn);
  generator_ ? generator_->send_due() : continue_preload();
}

void SyntheticPrimary::finish() {
  writer_.reset();
  for (const PendingCommit& commit : pending_) meter_->record_failure(commit.scheduled_time);
  pending_.clear();
  generator_->finish();
}

}  // namespace walwitness::bench
