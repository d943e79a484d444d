#include "tools/bench/distributions.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace walwitness::bench {

WeightedChoice::WeightedChoice(std::vector<double> weights)
    : cumulative_weights_(std::move(weights)) {
  std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(),
                   cumulative_weights_.begin());
}

WeightedChoice WeightedChoice::create_zipf(size_t index_count, double exponent) {
  std::vector<double> weights(index_count);
  for (size_t index = 0; index < index_count; ++index) {
    weights[index] = std::pow(static_cast<double>(index + 1), -exponent);
  }
  return WeightedChoice(std::move(weights));
}

size_t WeightedChoice::draw_index(Random& random) const {
  const double value = random.draw_fraction() * cumulative_weights_.back();
  return std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, value) -
         cumulative_weights_.begin();
}

double WeightedChoice::get_probability(size_t index) const {
  const double weight_before = index == 0 ? 0 : cumulative_weights_[index - 1];
  return (cumulative_weights_[index] - weight_before) / cumulative_weights_.back();
}

ArrivalSchedule::ArrivalSchedule(TimePoint start_time, double rate, uint64_t seed,
                                 double burst_factor, Duration burst_period, Surge surge)
    : random_(seed),
      start_time_(start_time),
      surge_(surge),
      mean_gap_(1e9 / std::max(rate * burst_factor, 1e-30)),
      period_(static_cast<double>(burst_period.count())),
      burst_length_(period_ / burst_factor),
      phase_(random_.draw_fraction() * period_),
      on_time_(std::min(phase_, burst_length_)) {
  schedule_next_arrival();
}

void ArrivalSchedule::schedule_next_arrival() {
  constexpr double kMaxOffset = 1e18;
  on_time_ -= mean_gap_ * std::log(1 - random_.draw_fraction());
  const double idle_time = std::floor(on_time_ / burst_length_) * (period_ - burst_length_);
  double offset = on_time_ + idle_time - phase_;
  // A surge compresses the arrivals of a longer interval into its duration.
  const double surge_time =
      std::clamp(offset - static_cast<double>(surge_.start_offset.count()), 0.0,
                 surge_.factor * static_cast<double>(surge_.duration.count()));
  offset -= surge_time - surge_time / surge_.factor;
  next_time_ =
      offset < kMaxOffset ? start_time_ + Duration(static_cast<int64_t>(offset)) : TimePoint::max();
}

}  // namespace walwitness::bench
