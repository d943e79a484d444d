#include <gtest/gtest.h>

#include "tests/environment/world.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/rate_search.h"

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;

TEST(CommitStatisticsTest, FailedCommitsHaveInfiniteLatency) {
  CommitStatistics statistics;
  for (int index = 1; index <= 99; ++index) statistics.record_latency(Duration(index));
  statistics.record_latency(Duration::max());
  EXPECT_EQ(statistics.get_latency(0.5), 50ns);
  EXPECT_EQ(statistics.get_latency(0.99), 99ns);
  EXPECT_EQ(statistics.get_latency(0.999), Duration::max());
}

class WorstWindowTest : public testing::Test {
 protected:
  void record_commits(size_t stream_index, Duration offset, int commit_count, Duration latency) {
    StreamMeter& meter = measurement_.get_meter(stream_index);
    const TimePoint time = meter.get_schedule().measure_time + offset;
    for (int index = 0; index < commit_count; ++index) {
      meter.record_arrival(time);
      meter.record_commit(time, time + latency, 1);
    }
  }

  Workload workload_{.timing = {.duration = 7s}, .groups = {{.stream_count = 4}}};
  Measurement measurement_{workload_, TimePoint{}, 1, false};
};

TEST_F(WorstWindowTest, FindsStallThatOtherStreamsAndWindowsHide) {
  record_commits(0, 1s, 10000, 10ns);
  record_commits(1, 5s, 10000, 10ns);
  record_commits(0, 4s, 98, 10ns);
  record_commits(0, 6500ms, 2, 90ns);
  EXPECT_EQ(measurement_.get_meter(0).get_statistics().get_latency(0.99), 10ns);
  EXPECT_EQ(measurement_.find_worst_window(nullptr).p99, 90ns);
  EXPECT_EQ(measurement_.find_worst_window(nullptr).start_offset, 4s);
}

TEST_F(WorstWindowTest, CommitAfterTheTimeoutIsLateAndFailed) {
  record_commits(0, 0s, 2, workload_.timing.commit_timeout);
  record_commits(0, 0s, 3, workload_.timing.commit_timeout + 1ns);
  const CommitStatistics& statistics = measurement_.get_meter(0).get_statistics();
  EXPECT_EQ(statistics.completed_count, 2);
  EXPECT_EQ(statistics.late_count, 3);
  EXPECT_EQ(statistics.failed_count, 3);
}

TEST_F(WorstWindowTest, QuietStreamsCountAsOne) {
  record_commits(0, 0s, 10000, 10ns);
  record_commits(1, 0s, 1, 90ns);
  EXPECT_EQ(measurement_.find_worst_window(nullptr).p99, 90ns);
  record_commits(2, 0s, 99, 20ns);
  EXPECT_EQ(measurement_.find_worst_window(nullptr).p99, 20ns);
}

/// Runs a generator against a system that commits in 1 ms, but accepts nothing during a stall.
class LoadGeneratorTest : public testing::Test {
 protected:
  const StreamMeter& run_load(Duration stall_offset, Duration stall_duration) {
    EventLoop& loop = world_.add_machine("client").start_process().get_loop();
    measurement_.emplace(workload_, loop.get_time(), 1, true);
    StreamMeter& meter = measurement_->get_meter(0);
    const TimePoint stall_time = meter.get_schedule().measure_time + stall_offset;
    std::deque<std::unique_ptr<Timer>> timers;
    std::optional<LoadGenerator> generator;
    generator.emplace(loop, measurement_->get_streams()[0], meter, [&](TimePoint scheduled_time) {
      const TimePoint now = loop.get_time();
      if (now >= stall_time && now < stall_time + stall_duration) return false;
      timers.push_back(loop.create_timer([&, scheduled_time] {
        meter.record_commit(scheduled_time, loop.get_time(), 10);
        generator->release_slot(loop.get_time());
        generator->send_due();
      }));
      timers.back()->start(1ms);
      return true;
    });
    EXPECT_TRUE(world_.run_until([&] { return generator->is_finished(); }));
    generator->finish();
    return meter;
  }

  simulation::World world_{1};
  Workload workload_{.timing = {.duration = 10s, .commit_timeout = 2s}, .groups = {{.rate = 1000}}};
  std::optional<Measurement> measurement_;
};

TEST_F(LoadGeneratorTest, StallCountsAgainstEveryCommitScheduledDuringIt) {
  const StreamMeter& meter = run_load(2s, 1s);
  const CommitStatistics& statistics = meter.get_statistics();
  EXPECT_NEAR(statistics.completed_count, 10000, 400);
  EXPECT_EQ(statistics.failed_count, 0U);
  EXPECT_LT(statistics.get_latency(0.5), 2ms);
  EXPECT_NEAR(statistics.get_latency(0.95) / 1ms, 500, 80);
  EXPECT_NEAR(meter.get_longest_gap() / 1ms, 1000, 20);
  EXPECT_LT(Duration(meter.get_send_delays_ns().get_quantile(1)), 2ms);
  EXPECT_LT(measurement_->merge_windows(0).at(2).completed_count, 10U);
}

TEST_F(LoadGeneratorTest, CommitsThatCannotBeSentFail) {
  const StreamMeter& meter = run_load(8s, 1h);
  EXPECT_NEAR(meter.get_statistics().failed_count, 2000, 200);
  EXPECT_EQ(meter.get_statistics().get_latency(0.99), Duration::max());
  EXPECT_EQ(meter.get_longest_gap(), Duration::max());
}

TEST_F(LoadGeneratorTest, ClosedLoopKeepsItsConcurrency) {
  workload_.groups[0] = {.arrival = Arrival::kClosed, .concurrency = 3};
  const CommitStatistics& statistics = run_load(0s, 0s).get_statistics();
  EXPECT_NEAR(statistics.latencies_ns.get_sum() / 10e9, 3, 0.01);
}

Json create_trial_report(bool meets_target, bool is_valid = true) {
  return {{"valid", is_valid},
          {"errors", Json::array()},
          {"failed_commits", 0},
          {"verification_errors", 0},
          {"worst_stream_p99_us", meets_target ? 2000 : 2001}};
}

TEST(RateSearchTest, FindsTheLimitFromAboveAndBelowDespiteLuckyTrials) {
  for (const double start_rate : {10000, 900000}) {
    int trial_count = 0;
    const Result<Json> report = search_rate({.is_enabled = true}, start_rate, [&](double rate) {
      return create_trial_report(rate <= 123000 || ++trial_count % 3 == 0);
    });
    EXPECT_LE(report->at("headline_commits_per_s"), 123000);
    EXPECT_GE(report->at("headline_commits_per_s"), 123000 / 1.05);
  }
}

TEST(RateSearchTest, InvalidRunsGiveNoHeadline) {
  const Result<Json> report = search_rate({.is_enabled = true}, 1000,
                                          [](double) { return create_trial_report(true, false); });
  EXPECT_EQ(report->at("headline_commits_per_s"), 0);
  EXPECT_FALSE(report->at("errors").empty());
}

}  // namespace
}  // namespace walwitness::bench
