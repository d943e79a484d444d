#include "journal/io_budget.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace walwitness::journal {
namespace {

using std::chrono::milliseconds;

constexpr Duration kIdleDelay = milliseconds(50);
constexpr Duration kWindow = milliseconds(20);
constexpr Duration kActivityTimeout = milliseconds(1000);
constexpr double kMinBytesPerSecond = 8.0 * kMiB;
constexpr double kInitialBytesPerSecond = 64.0 * kMiB;
constexpr double kMaxBytesPerSecond = 16.0 * kGiB;
/// On a serial device a batch waits for the read before it, so reads are as small as the rate
/// allows.
constexpr double kMinReadBytes = 64.0 * kKiB;
constexpr double kMaxReadBytes = 256.0 * kKiB;
/// The fixed cost of an operation, as the bytes that a device transfers in that time.
constexpr double kOperationOverheadBytes = 48.0 * kKiB;
/// The floor saves the tokens of this many batches while its consumers have nothing queued.
constexpr double kFloorBurstBatchCount = 8;
/// Unspent floor tokens show that the queue depth is too low. Each running byte takes this many, so
/// that one slow batch does not release a burst of reads, which would slow the next.
constexpr double kTokensPerRunningByte = 16;
constexpr uint64_t kMaxRunningCount = 8;
/// Compaction must outpace a lagging log whatever min_catch_up_ratio is.
constexpr double kCompactionRatio = 2;
/// Factors of the undisturbed flush latency from which the surplus and the floor fall.
constexpr double kSurplusSlowdown = 1.1;
constexpr double kFloorSlowdown = 1.35;

double update_mean(double mean, double value) {
  return mean == 0 ? value : mean + (value - mean) / 32;
}

}  // namespace

IoBudget::IoBudget(EventLoop& loop, double min_catch_up_ratio)
    : loop_(loop),
      min_catch_up_ratio_(min_catch_up_ratio),
      bytes_per_second_(kInitialBytesPerSecond),
      timer_(loop.create_timer([this] { start_operations(); })) {}

void IoBudget::submit(Consumer consumer, uint64_t size, uint64_t cost_bytes, Operation operation) {
  queues_[consumer].push_back({size, cost_bytes, std::move(operation)});
  queued_bytes_ += size;
  start_operations();
}

void IoBudget::record_activity(Consumer consumer) {
  activity_times_[consumer] = loop_.get_time();
}

bool IoBudget::has_recent_batch(Duration duration) const {
  return batches_in_flight_ > 0 ||
         (last_batch_time_ != TimePoint() && loop_.get_time() - last_batch_time_ < duration);
}

bool IoBudget::has_recent_append() const {
  return batches_in_flight_ > 0 ||
         (last_append_time_ && loop_.get_time() - *last_append_time_ < kIdleDelay);
}

bool IoBudget::has_free_depth(bool is_idle) const {
  if (is_idle) return running_count_ < 16 && running_bytes_ < 4 * kMiB;
  const double max_running_bytes =
      get_surplus_bytes_per_batch() + floor_tokens_ / kTokensPerRunningByte;
  return running_count_ < kMaxRunningCount &&
         (running_count_ == 0 || static_cast<double>(running_bytes_) < max_running_bytes);
}

double IoBudget::get_surplus_bytes_per_batch() const {
  return bytes_per_second_ * undisturbed_latency_ns_ / 1e9;
}

bool IoBudget::needs_continuous_reads() const {
  return mean_floor_tokens_ > kMaxReadBytes / 2;
}

uint64_t IoBudget::get_read_bytes() const {
  if (!has_recent_append()) return static_cast<uint64_t>(kMaxReadBytes);
  const double bytes_per_batch = mean_floor_tokens_ + get_surplus_bytes_per_batch();
  return std::bit_floor(
      static_cast<uint64_t>(std::clamp(bytes_per_batch, kMinReadBytes, kMaxReadBytes)));
}

void IoBudget::refill_surplus() {
  const TimePoint now = loop_.get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
  const double max_tokens = bytes_per_second_ * std::max(1e-3, undisturbed_latency_ns_ / 1e9);
  surplus_tokens_ = std::min(surplus_tokens_ + elapsed.count() * bytes_per_second_, max_tokens);
}

void IoBudget::start_operations() {
  if (queues_.empty()) return;
  refill_surplus();
  const bool is_idle = !has_recent_append();
  while (!queues_.empty() && has_free_depth(is_idle)) {
    if (!is_idle && floor_tokens_ <= 0 && surplus_tokens_ <= 0) {
      if (!timer_->is_started()) timer_->start(milliseconds(1));
      break;
    }
    auto queue = queues_.upper_bound(last_consumer_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_consumer_ = queue->first;
    const QueuedOperation operation = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);

    if (!is_idle && floor_tokens_ > 0) {
      floor_tokens_ -= static_cast<double>(operation.cost_bytes);
    } else if (!is_idle) {
      surplus_tokens_ -= static_cast<double>(operation.size) + kOperationOverheadBytes;
    }
    queued_bytes_ -= operation.size;
    running_bytes_ += operation.size;
    ++running_count_;
    operation.start([this, size = operation.size] {
      running_bytes_ -= size;
      --running_count_;
      ++finished_count_;
      start_operations();
    });
  }
  window_.was_throttled |= !is_idle && !queues_.empty();
}

uint64_t IoBudget::begin_batch() {
  ++batches_in_flight_;
  return finished_count_;
}

void IoBudget::record_append(LogId log_id, uint64_t size) {
  last_append_time_ = loop_.get_time();
  for (auto activity = activity_times_.lower_bound({log_id, 0});
       activity != activity_times_.end() && activity->first.log_id == log_id; ++activity) {
    const bool is_compaction = activity->first.cursor == Consumer::kCompactionCursor;
    new_floor_tokens_ +=
        (is_compaction ? kCompactionRatio : catch_up_ratio_) * static_cast<double>(size);
  }
}

void IoBudget::finish_batch(uint64_t marker, Duration latency) {
  --batches_in_flight_;
  last_batch_time_ = loop_.get_time();
  const auto latency_ns = static_cast<double>(latency.count());
  mean_floor_tokens_ = update_mean(mean_floor_tokens_, new_floor_tokens_);
  const double max_floor_tokens = queues_.empty()
                                      ? kFloorBurstBatchCount * mean_floor_tokens_
                                      : kMaxRunningCount * kMaxReadBytes * kTokensPerRunningByte;
  // A large append keeps its tokens, although they exceed the usual burst.
  floor_tokens_ = std::min(floor_tokens_, max_floor_tokens) + std::exchange(new_floor_tokens_, 0);
  if (running_count_ == 0 && finished_count_ == marker) {
    undisturbed_latency_ns_ = update_mean(undisturbed_latency_ns_, latency_ns);
  } else {
    window_.was_disturbed = true;
  }
  window_.latency_sum_ns += latency_ns;
  ++window_.batch_count;
  if (last_batch_time_ - window_.start_time >= kWindow) adapt_rate(last_batch_time_);
  start_operations();
}

void IoBudget::adapt_rate(TimePoint now) {
  const double mean_latency_ns = window_.latency_sum_ns / static_cast<double>(window_.batch_count);
  const auto exceeds_slowdown = [&](double factor) {
    return window_.was_disturbed && mean_latency_ns > undisturbed_latency_ns_ * factor;
  };
  if (exceeds_slowdown(kFloorSlowdown) || activity_times_.empty()) {
    catch_up_ratio_ = std::max(catch_up_ratio_ * 0.8, min_catch_up_ratio_);
  } else if (window_.was_throttled) {
    catch_up_ratio_ = std::min(catch_up_ratio_ + 0.03, kMaxCatchUpRatio);
  }
  if (exceeds_slowdown(kSurplusSlowdown)) {
    bytes_per_second_ = std::max(bytes_per_second_ * 0.7, kMinBytesPerSecond);
  } else if (window_.was_throttled) {
    bytes_per_second_ = std::min(bytes_per_second_ * 1.2, kMaxBytesPerSecond);
  }
  window_ = {.start_time = now};
  std::erase_if(activity_times_,
                [&](const auto& activity) { return now - activity.second > kActivityTimeout; });
}

}  // namespace walwitness::journal
