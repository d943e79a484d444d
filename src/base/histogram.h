#pragma once

#include <cstdint>
#include <vector>

namespace walwitness {

/// Log-linear histogram of unsigned values, with a relative error below 1/64. Not thread-safe.
class Histogram {
 public:
  void record(uint64_t value, uint64_t count = 1);
  void merge(const Histogram& other);

  uint64_t get_count() const { return count_; }
  double get_sum() const { return sum_; }
  /// Returns an upper bound of the value at `quantile` in [0, 1], or 0 if the histogram is empty.
  uint64_t get_quantile(double quantile) const;
  /// Returns how many values lie in buckets up to the one that contains `value`.
  uint64_t count_at_most(uint64_t value) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  double sum_ = 0;
};

}  // namespace walwitness
