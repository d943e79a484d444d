#include "witness/forwarding/log_forwarder.h"

#include <algorithm>

namespace walwitness {
namespace {

/// Each send to a replica costs the shard about as much as a commit, and so does its reply. So a
/// shard forwards for at most this many streams per forward_interval, and with more active streams
/// each waits longer, up to kMaxIntervalFactor intervals. See journal/forwarding.md.
constexpr int kMaxStreamCountPerInterval = 10;
constexpr int kMaxIntervalFactor = 4;

}  // namespace

LogForwarder::LogForwarder(StreamContext context, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      tail_(context.log.get_end_lsn()),
      forward_timer_(context.shard.loop.create_timer(handlers_.on_timeout)) {}

LogForwarder::~LogForwarder() {
  for (LogCursor* reader : readers_) reader->detach();
}

std::unique_ptr<StreamReader> LogForwarder::add_reader(const ReaderRequest& request) {
  auto reader = std::make_unique<LogCursor>(*this, context_, request);
  readers_.push_back(reader.get());
  handlers_.on_progress();
  return reader;
}

LogCursor* LogForwarder::find_reader(const std::string& replica) const {
  const auto reader = std::ranges::find(readers_, replica, &LogCursor::get_replica);
  return reader == readers_.end() ? nullptr : *reader;
}

void LogForwarder::close_readers(const Error& error) {
  while (!readers_.empty()) readers_.front()->close(error);
}

uint64_t LogForwarder::get_sent_bytes(const std::string& replica) const {
  const auto entry = sent_bytes_.find(replica);
  return entry == sent_bytes_.end() ? 0 : entry->second;
}

void LogForwarder::close_readers_without_slot() {
  std::erase_if(sent_bytes_, [&](const auto& entry) {
    return !find_slot(context_.store.get_durable_slots(), entry.first);
  });
  for (auto entry = readers_.begin(); entry != readers_.end();) {
    LogCursor& reader = **entry++;
    if (reader.get_replica().empty()) continue;
    const Slot* slot = find_slot(context_.store.get_durable_slots(), reader.get_replica());
    if (!slot) {
      reader.close({ErrorCode::kNotFound, fmt::format("stream {}: replica {} was removed",
                                                      context_.get_name(), reader.get_replica())});
    } else if (const Slot* current = context_.metadata.slot_table.find_slot(slot->replica);
               slot->state == SlotState::kBroken && current &&
               current->state == SlotState::kBroken) {
      reader.close(make_broken_slot_error(context_.get_name(), *slot));
    }
  }
}

void LogForwarder::update(const StreamLimits& limits, Lsn hold_lsn) {
  notify_readers(limits);
  trim_tail(limits, hold_lsn);
}

void LogForwarder::notify_readers(const StreamLimits& limits) {
  const StreamOptions& options = context_.shard.options;
  const Lsn commit_lsn = context_.get_commit_lsn();
  // The tail must still hold the delayed bytes.
  const uint64_t max_delayed_bytes = std::min(options.forward_bytes, limits.window_bytes / 2);
  if (forward_timer_->is_started() && commit_lsn < forwarded_lsn_ + max_delayed_bytes) return;
  if (std::exchange(forwarded_lsn_, commit_lsn) != commit_lsn && !readers_.empty() &&
      options.forward_interval > Duration::zero()) {
    // A stream that has reached max_delayed_bytes is paced by its size, and needs no deadline.
    forward_timer_->start(forward_timer_->is_started() ? options.forward_interval
                                                       : reserve_interval());
  }
  for (auto reader = readers_.begin(); reader != readers_.end();) (*reader++)->notify_if_readable();
}

Duration LogForwarder::reserve_interval() {
  const Duration interval = context_.shard.options.forward_interval;
  const TimePoint now = context_.shard.loop.get_time();
  TimePoint& deadline = context_.shard.last_forward_deadline;
  deadline = std::clamp(deadline + interval / kMaxStreamCountPerInterval, now + interval,
                        now + kMaxIntervalFactor * interval);
  return deadline - now;
}

void LogForwarder::trim_tail(const StreamLimits& limits, Lsn hold_lsn) {
  const uint64_t end_offset = tail_.get_end_lsn().value;
  const Lsn min_lsn{end_offset - std::min(end_offset, limits.tail_bytes)};
  Lsn start_lsn = std::max(context_.get_commit_lsn(), min_lsn);
  for (const LogCursor* reader : readers_) {
    // A reader below min_lsn reads from disk, so the tail keeps nothing for it.
    if (reader->get_next_lsn() >= min_lsn) start_lsn = std::min(start_lsn, reader->get_next_lsn());
  }
  tail_.release(std::min(start_lsn, hold_lsn));
}

}  // namespace walwitness
