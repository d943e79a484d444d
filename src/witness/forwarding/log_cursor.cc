#include "witness/forwarding/log_cursor.h"

#include "base/check.h"
#include "witness/forwarding/log_forwarder.h"

namespace walwitness {
namespace {

/// The shard's other streams wait while it verifies and sends the result of one read.
constexpr uint64_t kMaxDiskReadBytes = 256 * kKiB;

}  // namespace

LogCursor::LogCursor(LogForwarder& forwarder, StreamContext context, const ReaderRequest& request)
    : forwarder_(&forwarder),
      context_(context),
      replica_(request.replica),
      next_lsn_(request.start_lsn) {}

LogCursor::~LogCursor() {
  if (forwarder_) forwarder_->remove_reader(*this);
}

bool LogCursor::is_in_memory() const {
  const LogQueue& tail = forwarder_->get_tail();
  return next_lsn_ >= tail.get_start_lsn() && next_lsn_ < tail.get_end_lsn();
}

size_t LogCursor::take_log(size_t max_bytes, std::vector<Bytes>& parts) {
  CHECK(forwarder_, "take_log at next_lsn={} on a closed reader", next_lsn_);
  const Lsn begin_lsn = next_lsn_;
  const size_t size = std::min<uint64_t>(max_bytes, context_.get_commit_lsn() - next_lsn_);
  if (size == 0 || is_reading_) return 0;
  if (!prefetched_.empty()) {
    parts.push_back(prefetched_.slice(0, size));
    next_lsn_ += parts.back().size();
    prefetched_.remove_prefix(parts.back().size());
    if (prefetched_.empty()) prefetched_ = {};
  } else if (is_in_memory()) {
    if (pacer_ && delay_read()) return 0;
    next_lsn_ = std::min(next_lsn_ + size, forwarder_->get_tail().get_end_lsn());
    forwarder_->get_tail().collect_slices(begin_lsn, next_lsn_, parts);
    if (pacer_) pacer_->record_read(next_lsn_ - begin_lsn);
  }
  if (prefetched_.empty() && next_lsn_ < context_.get_commit_lsn() && !is_in_memory()) start_read();
  return next_lsn_ - begin_lsn;
}

bool LogCursor::delay_read() {
  // A region's replicas reach the local log together, and would all take the rest in one burst.
  const bool is_catching_up =
      pacer_ && context_.get_commit_lsn() - next_lsn_ > context_.shard.options.read_bytes;
  if (context_.is_sealed() ||
      (!is_catching_up && !context_.log.find_local_gap({next_lsn_, next_lsn_ + 1}))) {
    pacer_.reset();
    return false;
  }
  EventLoop& loop = context_.shard.loop;
  if (!pacer_)
    pacer_.emplace(context_.shard.offload.host, loop.get_time(), context_.get_commit_lsn());
  const Duration delay = pacer_->compute_delay(loop.get_time(), context_.get_commit_lsn());
  if (delay == Duration{}) return false;
  if (!pacing_timer_) pacing_timer_ = loop.create_timer([this] { notify_if_readable(); });
  pacing_timer_->start(delay);
  return true;
}

void LogCursor::start_read() {
  if (!replica_.empty() && context_.log.find_gap({next_lsn_, next_lsn_ + 1})) return;
  if (delay_read()) return;
  is_reading_ = true;
  const uint64_t size = std::min({context_.shard.options.read_bytes, kMaxDiskReadBytes,
                                  context_.get_commit_lsn() - next_lsn_});
  context_.read_log(next_lsn_, size, forwarder_->get_handlers().get_read_priority(*this),
                    lifetime_.guard([this](Result<Bytes> data) {
                      is_reading_ = false;
                      if (data) {
                        if (pacer_) pacer_->record_read(data->size());
                        prefetched_ = std::move(*data);
                        notify_if_readable();
                      } else if (replica_.empty() && data.error().code != ErrorCode::kUnavailable) {
                        close(data.error());
                      }
                    }));
}

void LogCursor::report_flush_lsn(Lsn flush_lsn) {
  CHECK(forwarder_, "flush_lsn={} on a closed reader", flush_lsn);
  flush_lsn = std::min({flush_lsn, next_lsn_, context_.get_commit_lsn()});
  Slot* slot = context_.metadata.slot_table.find_slot(replica_);
  if (!slot || slot->state != SlotState::kActive || flush_lsn <= slot->flush_lsn) return;
  slot->flush_lsn = flush_lsn;
  forwarder_->get_handlers().on_progress();
}

void LogCursor::report_sent_bytes(uint64_t byte_count) {
  if (forwarder_ && !replica_.empty()) forwarder_->add_sent_bytes(replica_, byte_count);
}

void LogCursor::notify_if_readable() {
  if (is_reading_ || next_lsn_ >= context_.get_commit_lsn()) return;
  const auto on_readable = handlers_.on_readable;
  on_readable();
}

void LogCursor::close(const Error& error) {
  forwarder_->remove_reader(*this);
  detach();
  std::exchange(handlers_.on_closed, {})(error);
}

void LogCursor::detach() {
  forwarder_ = nullptr;
  pacer_.reset();
  pacing_timer_.reset();
  lifetime_.reset();
}

}  // namespace walwitness
