#pragma once

#include <vector>

#include "tools/bench/workload.h"

namespace walwitness::bench {

/// SplitMix64: a seed gives the same values with every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t draw_integer() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  uint64_t draw_below(uint64_t limit) { return draw_integer() % limit; }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_integer() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

/// Draws indexes in proportion to their weights.
class WeightedChoice {
 public:
  explicit WeightedChoice(std::vector<double> weights);
  /// Index i has weight 1 / (i + 1)^exponent.
  static WeightedChoice create_zipf(size_t index_count, double exponent);

  size_t draw_index(Random& random) const;
  double get_probability(size_t index) const;

 private:
  std::vector<double> cumulative_weights_;
};

/// The scheduled times of a Poisson process that is either always on, or on in periodic bursts.
class ArrivalSchedule {
 public:
  /// `rate` is the mean per second. The offset of `surge` counts from `start_time`.
  ArrivalSchedule(TimePoint start_time, double rate, uint64_t seed, double burst_factor = 1,
                  Duration burst_period = std::chrono::seconds(1), Surge surge = {});

  /// Returns TimePoint::max() if there is no further arrival.
  TimePoint get_next_time() const { return next_time_; }
  void schedule_next_arrival();

 private:
  Random random_;
  TimePoint start_time_;
  TimePoint next_time_;
  Surge surge_;
  /// All in nanoseconds. on_time_ counts only the time inside bursts.
  double mean_gap_;
  double period_;
  double burst_length_;
  double phase_;
  double on_time_;
};

}  // namespace walwitness::bench
