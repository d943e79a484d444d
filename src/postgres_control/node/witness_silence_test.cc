#include "postgres_control/node/witness_silence.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(WitnessSilenceTest, DatesTheLastReplyByThePreviousProbe) {
  WitnessSilence silence;
  EXPECT_EQ(silence.measure_silence(kStartTime, "50000000"), 0s);
  EXPECT_EQ(silence.measure_silence(kStartTime + 2s, "51300000"), 700ms);
  EXPECT_EQ(silence.measure_silence(kStartTime + 2300ms, "51300000"), 1s);
  EXPECT_EQ(silence.measure_silence(kStartTime + 3s, ""), WitnessSilence::kUnbounded);
}

TEST(WitnessSilenceTest, AStepOfTheWitnessClockMisleadsOneProbeAtMost) {
  WitnessSilence silence;
  silence.measure_silence(kStartTime, "50000000");
  EXPECT_EQ(silence.measure_silence(kStartTime + 2s, "10000000"), 0s);
  EXPECT_EQ(silence.measure_silence(kStartTime + 4s, "90000000"), 0s);
  EXPECT_EQ(silence.measure_silence(kStartTime + 6s, "90100000"), 1900ms);
  EXPECT_EQ(silence.measure_silence(kStartTime + 6100ms, "90200000"), 0s);
}

TEST(WitnessSilenceTest, CountsFromTheFirstSightOfSeveralWitnessesReplies) {
  WitnessSilence silence;
  silence.measure_silence(kStartTime, "1000000 7000000");
  EXPECT_EQ(silence.measure_silence(kStartTime + 2s, "1000001 7000000"), 0s);
  EXPECT_EQ(silence.measure_silence(kStartTime + 3s, "1000001 7000000"), 1s);
}

}  // namespace
}  // namespace walwitness::postgres
