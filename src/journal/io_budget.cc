#include "journal/io_budget.h"

#include <algorithm>
#include <utility>

namespace walwitness::journal {
namespace {

using std::chrono::milliseconds;

constexpr Duration kIdleDelay = milliseconds(50);
constexpr Duration kWindow = milliseconds(50);
constexpr Duration kReaderTimeout = milliseconds(1000);
/// A batch can wait for the reads before it, so they are as small as the rate allows.
constexpr uint64_t kSmallReadBytes = 64 * kKiB;
constexpr uint64_t kLargeReadBytes = 256 * kKiB;
constexpr double kMaxRateOfSmallReads = 128.0 * kMiB;
/// The fixed cost of an operation, as the bytes that a device transfers in that time.
constexpr double kOperationOverheadBytes = 16.0 * kKiB;
/// The bytes in flight, and the saved tokens, are what the rate gives in these times.
constexpr double kDepthSeconds = 500e-6;
constexpr double kBurstSeconds = 2e-3;
constexpr uint64_t kMaxRunningCount = 16;
constexpr uint64_t kMaxRunningBytes = 4 * kMiB;
/// Unspent floor tokens show that the queue depth is too low. Each running byte takes this many, so
/// that one slow batch does not release a burst of reads, which would slow the next.
constexpr double kFloorTokensPerRunningByte = 16;
constexpr double kMaxFloorTokens = kFloorTokensPerRunningByte * kMaxRunningBytes / 2;

}  // namespace

IoBudget::IoBudget(EventLoop& loop, const JournalOptions& options)
    : loop_(loop),
      min_catch_up_ratio_(options.min_catch_up_ratio),
      rate_(options.latency_objective),
      timer_(loop.create_timer([this] { start_operations(); })) {}

IoBudget::Ticket IoBudget::submit(Consumer consumer, uint64_t size, uint64_t cost_bytes,
                                  Operation operation) {
  const Ticket ticket{consumer, ++submitted_count_};
  queues_[consumer].push_back({size, cost_bytes, std::move(operation), ticket.number});
  queued_bytes_ += size;
  start_operations();
  return ticket;
}

std::pair<ReadPriority, double> IoBudget::get_rank(Consumer consumer) const {
  const auto reader = readers_.find(consumer);
  if (reader == readers_.end()) return {ReadPriority::kBackground, 0};
  return {reader->second.priority, reader->second.floor_tokens};
}

void IoBudget::inherit_priority(Ticket& ticket, Consumer waiter) {
  const auto queue = queues_.find(ticket.consumer);
  if (queue == queues_.end() || get_rank(waiter) <= get_rank(ticket.consumer)) return;
  const auto operation = std::ranges::find(queue->second, ticket.number, &QueuedOperation::number);
  if (operation == queue->second.end()) return;
  queues_[waiter].push_back(std::move(*operation));
  queue->second.erase(operation);
  if (queue->second.empty()) queues_.erase(queue);
  ticket.consumer = waiter;
  start_operations();
}

void IoBudget::record_reader(Consumer consumer, ReadPriority priority) {
  Reader& reader = readers_[consumer];
  reader.time = loop_.get_time();
  if (std::exchange(reader.priority, priority) < priority) timer_->start({});
}

void IoBudget::record_delivery(Consumer consumer, uint64_t size) {
  if (consumer.is_log_reader()) window_.read_log_bytes += size;
}

bool IoBudget::has_recent_batch(Duration duration) const {
  return last_batch_time_ && loop_.get_time() - *last_batch_time_ < duration;
}

bool IoBudget::has_recent_append() const {
  return last_append_time_ && loop_.get_time() - *last_append_time_ < kIdleDelay;
}

uint64_t IoBudget::get_read_bytes(Consumer consumer) const {
  // A reader that is behind its floor needs more bytes in flight, and one large read costs the
  // device less than several small ones.
  const auto [priority, floor_tokens] = get_rank(consumer);
  if (!has_recent_append() || priority == ReadPriority::kForeground ||
      floor_tokens >= kLargeReadBytes) {
    return kLargeReadBytes;
  }
  return rate_.get_bytes_per_second() > kMaxRateOfSmallReads ? 2 * kSmallReadBytes
                                                             : kSmallReadBytes;
}

void IoBudget::refill_tokens() {
  const TimePoint now = loop_.get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
  const double rate = rate_.get_bytes_per_second();
  tokens_ = std::min(tokens_ + elapsed.count() * rate, rate * kBurstSeconds);
}

IoBudget::Queues::iterator IoBudget::admit_operation() {
  if (running_count_ >= kMaxRunningCount || running_bytes_ >= kMaxRunningBytes)
    return queues_.end();
  const auto running_bytes = static_cast<double>(running_bytes_);
  const bool is_idle = !has_recent_append();
  const bool has_tokens =
      tokens_ > 0 && running_bytes < rate_.get_bytes_per_second() * kDepthSeconds;
  // Otherwise foreground reads that never pause would keep a reader from its floor.
  const double min_floor_tokens =
      static_cast<double>(running_bytes_ - foreground_bytes_) * kFloorTokensPerRunningByte;
  auto queue = queues_.upper_bound(last_consumer_);
  for (size_t count = queues_.size(); count > 0; --count, ++queue) {
    if (queue == queues_.end()) queue = queues_.begin();
    const QueuedOperation& operation = queue->second.front();
    const auto found = readers_.find(queue->first);
    Reader* reader = found == readers_.end() ? nullptr : &found->second;
    if (is_idle || (reader && reader->priority == ReadPriority::kForeground)) return queue;
    const bool has_floor = reader && reader->floor_tokens > min_floor_tokens;
    if (!has_floor && !has_tokens) continue;
    // The floor counts against the rate, but leaves no debt.
    if (tokens_ > 0) tokens_ -= static_cast<double>(operation.size) + kOperationOverheadBytes;
    if (has_floor) reader->floor_tokens -= static_cast<double>(operation.cost_bytes);
    return queue;
  }
  window_.was_throttled = true;
  return queues_.end();
}

void IoBudget::start_operations() {
  refill_tokens();
  while (!queues_.empty()) {
    const auto queue = admit_operation();
    if (queue == queues_.end()) {
      const std::chrono::duration<double> delay(-tokens_ / rate_.get_bytes_per_second());
      if (tokens_ <= 0)
        timer_->start(std::chrono::ceil<std::chrono::microseconds>(delay) +
                      std::chrono::microseconds(1));
      return;
    }
    last_consumer_ = queue->first;
    const QueuedOperation operation = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);

    window_.transferred_bytes += operation.size;
    queued_bytes_ -= operation.size;
    running_bytes_ += operation.size;
    const uint64_t foreground_size =
        get_rank(last_consumer_).first == ReadPriority::kForeground ? operation.size : 0;
    foreground_bytes_ += foreground_size;
    ++running_count_;
    operation.start([this, size = operation.size, foreground_size] {
      foreground_bytes_ -= foreground_size;
      running_bytes_ -= size;
      --running_count_;
      start_operations();
    });
  }
}

void IoBudget::record_append(LogId log_id, uint64_t size) {
  last_append_time_ = loop_.get_time();
  for (auto entry = readers_.lower_bound({log_id, 0});
       entry != readers_.end() && entry->first.target_log_id == log_id; ++entry) {
    if (entry->first.is_log_reader()) window_.appended_log_bytes += size;
    Reader& reader = entry->second;
    if (reader.priority != ReadPriority::kGuaranteed) continue;
    // A large append keeps its tokens, although they exceed the usual burst.
    reader.floor_tokens = std::min(reader.floor_tokens, kMaxFloorTokens) +
                          min_catch_up_ratio_ * static_cast<double>(size);
  }
}

void IoBudget::record_batch(Duration commit_latency) {
  const TimePoint now = loop_.get_time();
  last_batch_time_ = now;
  window_.commit_latencies.push_back(commit_latency);
  if (now - window_time_ >= kWindow) {
    window_.duration = now - std::exchange(window_time_, now);
    window_.waiting_consumer_count = queues_.size();
    rate_.adapt(std::exchange(window_, {}));
    std::erase_if(readers_,
                  [&](const auto& entry) { return now - entry.second.time > kReaderTimeout; });
  }
  if (!queues_.empty()) timer_->start({});
}

}  // namespace walwitness::journal
