#include "postgres/round_trip_meter.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

TEST(RoundTripMeterTest, MatchesRepliesWhileSeveralRequestsAreOutstanding) {
  RoundTripMeter meter;
  EXPECT_EQ(meter.record_reply({}), std::nullopt);
  int sample_count = 0;
  for (Duration time = 0ms; time < 1s; time += 50ms) {
    if (time % 100ms == 0ms) {
      meter.record_request(TimePoint(time));
    } else if (const auto sample =
                   time >= 250ms ? meter.record_reply(TimePoint(time)) : std::nullopt) {
      EXPECT_EQ(*sample, 250ms);
      ++sample_count;
    }
  }
  EXPECT_EQ(sample_count, 3);
}

}  // namespace
}  // namespace walwitness::postgres
