#include "witness/storage/lifetime_estimator.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Above the round trip to another region, with the replica's flush and its report.
constexpr Duration kSlotLagLimit = 400ms;
constexpr Duration kSlotLagHold = 1s;
/// An adapter or an archive releases log in large steps. Log that stays about this long would be
/// compacted out of transient segments.
constexpr Duration kNeedLagLimit = 4s;
constexpr Duration kNeedLagHold = 30s;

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

RetentionClass LifetimeEstimator::classify(const Sample& sample) {
  if (slot_watch_.is_lagging(sample, sample.slot_lsn, kSlotLagLimit, kSlotLagHold) ||
      sample.has_disconnected_slot) {
    need_watch_ = {};
    if (sample.is_evictable) return RetentionClass::kExpendable;
    // After a break or a catch-up, the hold alone must not mix the log with what stays.
    if (sample.has_disconnected_slot || sample.time - slot_watch_.marker_time >= kSlotLagLimit) {
      return RetentionClass::kRetained;
    }
  }
  return need_watch_.is_lagging(sample, sample.needed_lsn, kNeedLagLimit, kNeedLagHold)
             ? RetentionClass::kRetained
             : RetentionClass::kTransient;
}

}  // namespace walwitness
