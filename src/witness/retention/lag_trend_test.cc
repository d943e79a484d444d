#include "witness/retention/lag_trend.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

class LagTrendTest : public testing::Test {
 protected:
  static constexpr int64_t kMegabyte = 1'000'000;

  /// Adds one sample per second, and returns the result after the last.
  bool run_seconds(int count, int64_t lag_growth_mb, uint64_t ingest_mb = 60) {
    for (int index = 0; index < count; ++index) {
      time_ += std::chrono::seconds(1);
      lag_mb_ += lag_growth_mb;
      trend_.add_sample(time_, lag_mb_ * kMegabyte, ingest_mb * kMegabyte);
    }
    return trend_.is_falling_behind();
  }

  LagTrend trend_;
  TimePoint time_;
  int64_t lag_mb_ = 900;
};

TEST_F(LagTrendTest, ReportsAGrowingLagAfterTenSecondsAndUntilItShrinks) {
  EXPECT_FALSE(run_seconds(10, 28));
  EXPECT_TRUE(run_seconds(1, 28));
  EXPECT_TRUE(run_seconds(100, 28));
  EXPECT_FALSE(run_seconds(10, -1));
}

TEST_F(LagTrendTest, ReportsAStuckReplicaOfAnIdleStream) {
  EXPECT_TRUE(run_seconds(11, 0, /*ingest_mb=*/0));
}

TEST_F(LagTrendTest, IgnoresTheLagOfACurrentReplica) {
  lag_mb_ = 100;
  EXPECT_FALSE(run_seconds(30, 1));
}

TEST_F(LagTrendTest, StartsAgainAfterTheReplicaWasCurrent) {
  ASSERT_TRUE(run_seconds(11, 0));
  EXPECT_FALSE(run_seconds(1, -900));
  EXPECT_FALSE(run_seconds(10, 200));
}

}  // namespace
}  // namespace walwitness
