#include "journal/background_rate.h"

#include <algorithm>

namespace walwitness::journal {
namespace {

constexpr double kMinBytesPerSecond = 32.0 * kMiB;
constexpr double kInitialBytesPerSecond = 512.0 * kMiB;
constexpr double kMaxBytesPerSecond = 16.0 * kGiB;
/// Less background I/O, such as the scrub, does not disturb commits.
constexpr double kMaxUndisturbedBytesPerSecond = 16.0 * kMiB;
/// The rest of the objective is for the primary and the network.
constexpr double kHostFraction = 0.8;
/// A batch's latency is that of its oldest bytes, so this is about the p99 of commits.
constexpr double kTailQuantile = 0.98;
constexpr double kToleratedSlowdown = 1.5;
/// Below this multiple of what their logs append, readers get the higher latency limit.
constexpr double kMinCatchUpRatio = 1.25;
constexpr double kAveragingWindowCount = 40;

}  // namespace

BackgroundRate::BackgroundRate(Duration latency_objective)
    : objective_ns_(kHostFraction * static_cast<double>(latency_objective.count())),
      bytes_per_second_(kInitialBytesPerSecond) {}

bool BackgroundRate::is_starving_readers() const {
  return throttled_fraction_ > 0.5 && read_log_bytes_ < appended_log_bytes_;
}

void BackgroundRate::adapt(Window window) {
  std::vector<Duration>& latencies = window.commit_latencies;
  const auto tail = latencies.begin() +
                    static_cast<ptrdiff_t>(kTailQuantile * static_cast<double>(latencies.size()));
  std::ranges::nth_element(latencies, tail);
  const auto tail_ns = static_cast<double>(tail->count());
  const auto read_bytes = static_cast<double>(window.read_log_bytes);
  const auto appended_bytes = static_cast<double>(window.appended_log_bytes);
  const auto update_average = [](double& average, double value) {
    average += (value - average) / kAveragingWindowCount;
  };
  update_average(read_log_bytes_, read_bytes);
  update_average(appended_log_bytes_, appended_bytes);
  update_average(throttled_fraction_, window.was_throttled ? 1 : 0);

  const double seconds = std::chrono::duration<double>(window.duration).count();
  if (!window.was_throttled &&
      static_cast<double>(window.transferred_bytes) <= kMaxUndisturbedBytesPerSecond * seconds) {
    undisturbed_ns_ = undisturbed_ns_ == 0
                          ? std::min(tail_ns, objective_ns_)
                          : undisturbed_ns_ * (tail_ns > undisturbed_ns_ ? 1.05 : 0.95);
    // What an earlier catch-up learned does not apply to the next.
    bytes_per_second_ += (kInitialBytesPerSecond - bytes_per_second_) / kAveragingWindowCount;
    return;
  }
  const bool is_gaining = read_bytes >= kMinCatchUpRatio * appended_bytes;
  const double limit_ns =
      std::max(objective_ns_ * (is_gaining ? 1 : 2), undisturbed_ns_ * kToleratedSlowdown);
  if (tail_ns > limit_ns) {
    bytes_per_second_ *= tail_ns > 2 * limit_ns ? 0.6 : 0.85;
  } else if (window.was_throttled) {
    bytes_per_second_ *= tail_ns < limit_ns / 2 ? 1.25 : 1.1;
  }
  bytes_per_second_ = std::clamp(bytes_per_second_, kMinBytesPerSecond, kMaxBytesPerSecond);
}

}  // namespace walwitness::journal
