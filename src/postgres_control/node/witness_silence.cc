#include "postgres_control/node/witness_silence.h"

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

Duration WitnessSilence::measure_silence(TimePoint now, const std::string& reply_time) {
  if (reply_time.empty()) return kUnbounded;
  if (reply_time != reply_time_) {
    const Result<uint64_t> previous = parse_unsigned("reply_time", reply_time_);
    const Result<uint64_t> current = parse_unsigned("reply_time", reply_time);
    receipt_time_ = now;
    // A probe that follows a failure finds a new value too, which the previous one dates.
    const auto elapsed =
        static_cast<uint64_t>((now - first_seen_time_) / std::chrono::microseconds(1));
    if (previous && current && *current > *previous && *current - *previous < elapsed) {
      receipt_time_ = first_seen_time_ + std::chrono::microseconds(*current - *previous);
    }
    reply_time_ = reply_time;
    first_seen_time_ = now;
  }
  return now - receipt_time_;
}

}  // namespace walwitness::postgres
