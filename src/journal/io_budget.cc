#include "journal/io_budget.h"

#include <algorithm>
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
constexpr double kMaxTokens = 4.0 * kMiB;
constexpr double kCatchUpFactor = 2;
/// The rate falls while the mean flush latency exceeds the undisturbed one by this factor.
constexpr double kToleratedSlowdown = 1.1;

double update_mean(double mean, double value) {
  return mean == 0 ? value : mean + (value - mean) / 32;
}

}  // namespace

IoBudget::IoBudget(EventLoop& loop)
    : loop_(loop),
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

bool IoBudget::has_free_depth(bool is_idle) const {
  if (is_idle) return running_count_ < 16 && running_bytes_ < 4 * kMiB;
  // A serial device alternates between the two queues, so the floor needs twice a batch's bytes.
  return running_count_ < 8 && (running_count_ == 0 || static_cast<double>(running_bytes_) <
                                                           kCatchUpFactor * mean_batch_bytes_);
}

void IoBudget::add_tokens(double byte_count) {
  tokens_ = std::min(tokens_ + byte_count, kMaxTokens);
}

void IoBudget::start_operations() {
  if (queues_.empty()) return;
  const TimePoint now = loop_.get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
  add_tokens(elapsed.count() * bytes_per_second_);
  const bool is_idle = !has_recent_batch(kIdleDelay);
  while (!queues_.empty() && has_free_depth(is_idle)) {
    if (!is_idle && tokens_ <= 0) {
      window_.was_throttled = true;
      if (!timer_->is_started()) timer_->start(milliseconds(1));
      return;
    }
    auto queue = queues_.upper_bound(last_consumer_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_consumer_ = queue->first;
    const QueuedOperation operation = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);

    if (!is_idle) tokens_ -= static_cast<double>(operation.cost_bytes);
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
}

uint64_t IoBudget::begin_batch() {
  ++batches_in_flight_;
  return finished_count_;
}

void IoBudget::record_append(LogId log_id, uint64_t size) {
  for (auto activity = activity_times_.lower_bound({log_id, 0});
       activity != activity_times_.end() && activity->first.log_id == log_id; ++activity) {
    add_tokens(kCatchUpFactor * static_cast<double>(size));
  }
}

void IoBudget::finish_batch(uint64_t marker, Duration latency, uint64_t size) {
  --batches_in_flight_;
  last_batch_time_ = loop_.get_time();
  const auto latency_ns = static_cast<double>(latency.count());
  mean_batch_bytes_ = update_mean(mean_batch_bytes_, static_cast<double>(size));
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
  if (window_.was_disturbed && mean_latency_ns > undisturbed_latency_ns_ * kToleratedSlowdown) {
    bytes_per_second_ = std::max(bytes_per_second_ * 0.7, kMinBytesPerSecond);
  } else if (window_.was_throttled) {
    bytes_per_second_ = std::min(bytes_per_second_ * 1.2, kMaxBytesPerSecond);
  }
  window_ = {.start_time = now};
  std::erase_if(activity_times_,
                [&](const auto& activity) { return now - activity.second > kActivityTimeout; });
}

}  // namespace walwitness::journal
