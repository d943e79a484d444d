#include "witness/storage/lifetime_estimator.h"

#include <algorithm>

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Above the round trip to another region, with the replica's flush and its report.
constexpr Duration kSlotLagLimit = 400ms;
constexpr Duration kSlotLagHold = 1s;
/// An adapter or an archive releases log in large steps. Log that stays about this long would be
/// compacted out of transient segments.
constexpr Duration kMaxTransientLifetime = 4s;
/// A stream near that limit must not alternate, since a group with both classes takes two writes.
constexpr Duration kReturnToTransientLifetime = 3s;
constexpr Duration kNeedLagHold = 30s;
/// Until a quiet stream is recognized, its log keeps every segment of the busy ones from being
/// freed.
constexpr Duration kRateAveragingTime = 300ms;

}  // namespace

bool LifetimeEstimator::LagWatch::is_lagging(const Sample& sample, Lsn lsn, Duration limit,
                                             Duration hold) {
  if (lsn >= marker_lsn) {
    marker_lsn = sample.commit_lsn;
    marker_time = sample.time;
  } else if (sample.time - marker_time >= limit) {
    hold_end_time = sample.time + hold;
  }
  return sample.time < hold_end_time;
}

void LifetimeEstimator::update_rate(const Sample& sample) {
  using Seconds = std::chrono::duration<double>;
  const Seconds elapsed = sample.time - sample_time_.value_or(sample.time);
  const auto byte_count = static_cast<double>(sample.commit_lsn - commit_lsn_);
  sample_time_ = sample.time;
  commit_lsn_ = sample.commit_lsn;
  if (elapsed <= Seconds::zero()) return;
  bytes_per_second_ += (byte_count / elapsed.count() - bytes_per_second_) *
                       std::min(1.0, elapsed / kRateAveragingTime);
  const Seconds lifetime = is_release_slow_ ? kReturnToTransientLifetime : kMaxTransientLifetime;
  is_release_slow_ =
      bytes_per_second_ * lifetime.count() < static_cast<double>(sample.release_unit_bytes);
}

RetentionClass LifetimeEstimator::classify(const Sample& sample) {
  update_rate(sample);
  if (slot_watch_.is_lagging(sample, sample.slot_lsn, kSlotLagLimit, kSlotLagHold) ||
      sample.has_disconnected_slot) {
    need_watch_ = {};
    if (sample.is_evictable) return RetentionClass::kExpendable;
    // After a break or a catch-up, the hold alone must not mix the log with what stays.
    if (sample.has_disconnected_slot || sample.time - slot_watch_.marker_time >= kSlotLagLimit) {
      return RetentionClass::kRetained;
    }
  }
  const bool is_need_lagging =
      need_watch_.is_lagging(sample, sample.needed_lsn, kMaxTransientLifetime, kNeedLagHold);
  return is_need_lagging || is_release_slow_ ? RetentionClass::kRetained
                                             : RetentionClass::kTransient;
}

}  // namespace walwitness
