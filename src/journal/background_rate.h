#pragma once

#include <vector>

#include "walwitness/types.h"

namespace walwitness::journal {

/// Finds the rate of background I/O, which is the highest of these three. Performs no I/O.
///
/// - Any rate, while the tail latency of commits meets their objective.
/// - 2.25 times what the readers' logs append, while the median is within half of the objective.
/// - 1.25 times that, while the median is within twice the objective.
///
/// The last two use the median because a noisy device has a high tail without any read, whereas an
/// overloaded one delays every commit. A device that misses a limit even undisturbed is compared
/// with its own latency instead. See journal/catch-up-pacing.md.
class BackgroundRate {
 public:
  struct Window {
    Duration duration{};
    /// Of each batch.
    std::vector<Duration> commit_latencies;
    /// All background I/O.
    uint64_t transferred_bytes = 0;
    /// Sums over the readers: what each got, also from the cache, and what its log appended.
    uint64_t read_log_bytes = 0;
    uint64_t appended_log_bytes = 0;
    /// The consumers that have a queued operation at the end.
    size_t waiting_consumer_count = 0;
    /// An operation waited for the rate.
    bool was_throttled = false;
  };

  explicit BackgroundRate(Duration latency_objective);

  double get_bytes_per_second() const { return bytes_per_second_; }
  bool is_starving_readers() const;
  /// Requires at least one latency.
  void adapt(Window window);

 private:
  const double objective_ns_;
  double bytes_per_second_;
  bool is_at_minimum_ = false;
  /// Medians over the windows without background I/O.
  double undisturbed_tail_ns_ = 0;
  double undisturbed_median_ns_ = 0;
  /// Moving averages over the last seconds.
  double read_log_bytes_ = 0;
  double appended_log_bytes_ = 0;
  double throttled_fraction_ = 0;
};

}  // namespace walwitness::journal
