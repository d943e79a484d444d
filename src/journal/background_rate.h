#pragma once

#include <vector>

#include "walwitness/types.h"

namespace walwitness::journal {

/// Finds the highest rate of background I/O at which commits meet their latency objective. While
/// that rate is too low for readers to gain on their logs, the commits may take twice as long. A
/// device that misses the objective even undisturbed is compared with its own latency instead.
/// Performs no I/O.
class BackgroundRate {
 public:
  struct Window {
    Duration duration{};
    /// Of each batch.
    std::vector<Duration> commit_latencies;
    /// All background I/O, and the log in it that readers needed.
    uint64_t transferred_bytes = 0;
    uint64_t read_log_bytes = 0;
    /// What the logs that have readers appended.
    uint64_t appended_log_bytes = 0;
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
  /// The median over windows without background I/O of their tail latency.
  double undisturbed_ns_ = 0;
  /// Moving averages over the last seconds.
  double read_log_bytes_ = 0;
  double appended_log_bytes_ = 0;
  double throttled_fraction_ = 0;
};

}  // namespace walwitness::journal
