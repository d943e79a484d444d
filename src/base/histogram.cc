#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace walwitness {
namespace {

constexpr int kMantissaBits = 6;

size_t get_bucket_index(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
  return (static_cast<size_t>(shift) << kMantissaBits) + (value >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return ((index - (shift << kMantissaBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record(uint64_t value, uint64_t count) {
  const size_t index = get_bucket_index(value);
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  bucket_counts_[index] += count;
  count_ += count;
  sum_ += static_cast<double>(value) * static_cast<double>(count);
}

void Histogram::merge(const Histogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  sum_ += other.sum_;
}

uint64_t Histogram::get_quantile(double quantile) const {
  const auto rank = std::max<uint64_t>(
      1, static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_))));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return get_bucket_maximum(index);
  }
  return 0;
}

uint64_t Histogram::count_at_most(uint64_t value) const {
  const size_t end_index = std::min(get_bucket_index(value) + 1, bucket_counts_.size());
  return std::accumulate(bucket_counts_.begin(), bucket_counts_.begin() + end_index, uint64_t{0});
}

}  // namespace walwitness
