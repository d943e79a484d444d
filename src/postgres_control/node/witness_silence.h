#pragma once

#include <string>

#include "walwitness/types.h"

namespace walwitness::postgres {

/// Tells for how long a primary has at least not heard its witnesses, from successive values of
/// NodeState::witness_reply_time. Those come from a witness's clock, so only their differences
/// mean anything. Performs no I/O.
class WitnessSilence {
 public:
  /// The result for a primary to which no witness is connected.
  static constexpr Duration kUnbounded = std::chrono::hours(24);

  /// `now` is when the primary's answer with `reply_time` has arrived.
  Duration measure_silence(TimePoint now, const std::string& reply_time);

 private:
  std::string reply_time_;
  TimePoint first_seen_time_;
  /// The primary received that reply no later than this.
  TimePoint receipt_time_;
};

}  // namespace walwitness::postgres
