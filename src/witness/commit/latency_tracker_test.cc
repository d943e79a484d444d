#include "witness/commit/latency_tracker.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

using namespace std::chrono_literals;

TEST(LatencyTrackerTest, QuantilesCoverOnlyRecentCommits) {
  LatencyTracker tracker;
  const TimePoint start_time(1h);
  for (int count = 1; count <= 100; ++count) tracker.record_commit(start_time, Duration(count));
  EXPECT_EQ(tracker.get_latency(start_time).commit_p50, 50ns);
  EXPECT_EQ(tracker.get_latency(start_time + 9s).commit_p99, 99ns);
  EXPECT_EQ(tracker.get_latency(start_time + 10s).commit_p99, 0ns);

  tracker.record_commit(start_time + 5s, 7ns);
  EXPECT_EQ(tracker.get_latency(start_time + 9s).commit_p99, 99ns);
  EXPECT_EQ(tracker.get_latency(start_time + 10s).commit_p99, 7ns);
  tracker.record_commit(start_time + 15s, 3ns);
  EXPECT_EQ(tracker.get_latency(start_time + 15s).commit_p99, 3ns);
}

TEST(LatencyTrackerTest, RoundTripIsTheShortestOfAFullSetOfSamples) {
  LatencyTracker tracker;
  tracker.record_round_trip(1ms);
  for (size_t count = 1; count < LatencyTracker::kRoundTripCount; ++count) {
    EXPECT_EQ(tracker.get_latency({}).round_trip, 0ms);
    tracker.record_round_trip(30ms);
  }
  EXPECT_EQ(tracker.get_latency({}).round_trip, 1ms);
  tracker.record_round_trip(31ms);
  EXPECT_EQ(tracker.get_latency({}).round_trip, 30ms);
}

}  // namespace
}  // namespace walwitness
