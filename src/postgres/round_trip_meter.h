#pragma once

#include <optional>

#include "walwitness/types.h"

namespace walwitness::postgres {

/// Times requests for a keepalive, which a WAL sender answers in order and without an identifier.
/// One request is timed at a time, so that a stall yields one sample.
class RoundTripMeter {
 public:
  void record_request(TimePoint now) {
    ++outstanding_count_;
    if (replies_until_sample_ > 0) return;
    replies_until_sample_ = outstanding_count_;
    request_time_ = now;
  }

  /// Returns the round trip if this answers the timed request.
  std::optional<Duration> record_reply(TimePoint now) {
    if (outstanding_count_ > 0) --outstanding_count_;
    if (replies_until_sample_ == 0) return std::nullopt;
    if (--replies_until_sample_ > 0) return std::nullopt;
    return now - request_time_;
  }

 private:
  uint64_t outstanding_count_ = 0;
  /// 0 while no request is timed.
  uint64_t replies_until_sample_ = 0;
  TimePoint request_time_;
};

}  // namespace walwitness::postgres
