#include "witness/retention/lag_trend.h"

namespace walwitness {

void LagTrend::add_sample(TimePoint time, uint64_t lag_bytes, uint64_t ingest_bytes_per_second) {
  if (lag_bytes <= kNormalLagBytes + kNormalLagSeconds * ingest_bytes_per_second) {
    return samples_.clear();
  }
  samples_.push_back({time, lag_bytes});
  while (samples_.size() > 1 && time - samples_[1].time >= kInterval)
    samples_.erase(samples_.begin());
}

bool LagTrend::is_falling_behind() const {
  return !samples_.empty() && samples_.back().time - samples_.front().time >= kInterval &&
         samples_.back().lag_bytes >= samples_.front().lag_bytes;
}

}  // namespace walwitness
