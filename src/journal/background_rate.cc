#include "journal/background_rate.h"

#include <algorithm>

namespace walwitness::journal {
namespace {

constexpr double kMinBytesPerSecond = 32.0 * kMiB;
/// Many slow streams append too little to earn a rate, but each standby reads up to a whole WAL
/// segment when it connects. See journal/postgresql-fleet.md.
constexpr double kMinBytesPerSecondPerConsumer = 2.0 * kMiB;
constexpr double kInitialBytesPerSecond = 512.0 * kMiB;
constexpr double kMaxBytesPerSecond = 16.0 * kGiB;
/// Less background I/O, such as the scrub, does not disturb commits.
constexpr double kMaxUndisturbedBytesPerSecond = 16.0 * kMiB;
/// The rest of the objective is for the primary and the network.
constexpr double kHostFraction = 0.8;
/// A batch's latency is that of its oldest bytes, so this is about the p99 of commits.
constexpr double kTailQuantile = 0.98;
constexpr double kToleratedSlowdown = 1.5;
/// Multiples of what their logs append. At 2, a backlog shrinks as fast as it grew. The second is a
/// limit, below which the rate stays on average.
constexpr double kMinCatchUpRatio = 1.25;
constexpr double kTargetCatchUpRatio = 2.25;
/// A higher median comes from an overload and not from a slow device, so it is never the baseline.
constexpr double kMaxUndisturbedMedianNs = 20e6;
constexpr double kAveragingWindowCount = 40;

double get_quantile_ns(std::vector<Duration>& latencies, double quantile) {
  const auto position =
      latencies.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(latencies.size()));
  std::ranges::nth_element(latencies, position);
  return static_cast<double>(position->count());
}

/// Moves `estimate_ns` towards the median of the values. 0 stands for no estimate.
void update_median(double& estimate_ns, double value_ns, double max_initial_ns) {
  estimate_ns = estimate_ns == 0 ? std::min(value_ns, max_initial_ns)
                                 : estimate_ns * (value_ns > estimate_ns ? 1.05 : 0.95);
}

}  // namespace

BackgroundRate::BackgroundRate(Duration latency_objective)
    : objective_ns_(kHostFraction * static_cast<double>(latency_objective.count())),
      bytes_per_second_(kInitialBytesPerSecond) {}

bool BackgroundRate::is_starving_readers() const {
  return throttled_fraction_ > 0.5 && read_log_bytes_ < appended_log_bytes_;
}

void BackgroundRate::adapt(Window window) {
  const double median_ns = get_quantile_ns(window.commit_latencies, 0.5);
  const double tail_ns = get_quantile_ns(window.commit_latencies, kTailQuantile);
  const auto read_bytes = static_cast<double>(window.read_log_bytes);
  const auto appended_bytes = static_cast<double>(window.appended_log_bytes);
  const auto update_average = [](double& average, double value) {
    average += (value - average) / kAveragingWindowCount;
  };
  update_average(read_log_bytes_, read_bytes);
  update_average(appended_log_bytes_, appended_bytes);
  update_average(throttled_fraction_, window.was_throttled ? 1 : 0);

  const double seconds = std::chrono::duration<double>(window.duration).count();
  const bool is_undisturbed =
      !window.was_throttled &&
      static_cast<double>(window.transferred_bytes) <= kMaxUndisturbedBytesPerSecond * seconds;
  // What remains at the lowest rate is not due to reads: the device has slowed during a catch-up.
  if (is_undisturbed || is_at_minimum_) {
    update_median(undisturbed_median_ns_, std::min(median_ns, kMaxUndisturbedMedianNs),
                  objective_ns_);
  }
  if (is_undisturbed) {
    update_median(undisturbed_tail_ns_, tail_ns, objective_ns_);
    is_at_minimum_ = false;
    // What an earlier catch-up learned does not apply to the next.
    bytes_per_second_ += (kInitialBytesPerSecond - bytes_per_second_) / kAveragingWindowCount;
    return;
  }

  // Each latency is a multiple of its limit. The limits become laxer from the first to the last.
  const double tail_load =
      tail_ns / std::max(objective_ns_, kToleratedSlowdown * undisturbed_tail_ns_);
  const double median_load =
      median_ns / std::max(objective_ns_ / 2, kToleratedSlowdown * undisturbed_median_ns_);
  const double overload = median_ns / (2 * std::max(objective_ns_, undisturbed_median_ns_));
  const auto get_factor = [&](double load) {
    if (load > 1) return load > 2 ? 0.6 : 0.85;
    if (!window.was_throttled) return 1.0;
    return load < 0.5 ? 1.25 : 1.1;
  };
  // A laxer limit applies only up to the factor that gives the readers its ratio.
  const double unit_ratio_factor = appended_bytes / std::max(read_bytes, 1.0);
  bytes_per_second_ *=
      std::max({get_factor(tail_load),
                std::min(get_factor(median_load), kTargetCatchUpRatio * unit_ratio_factor),
                std::min(get_factor(overload), kMinCatchUpRatio * unit_ratio_factor)});
  const double min_bytes_per_second =
      std::clamp(kMinBytesPerSecondPerConsumer * static_cast<double>(window.waiting_consumer_count),
                 kMinBytesPerSecond, kInitialBytesPerSecond);
  is_at_minimum_ = bytes_per_second_ <= min_bytes_per_second;
  bytes_per_second_ = std::clamp(bytes_per_second_, min_bytes_per_second, kMaxBytesPerSecond);
}

}  // namespace walwitness::journal
