#include "journal/io_budget.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/environment/world.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

/// One consumer reads as fast as the budget allows, beside its log's appends. Each read in the last
/// 10 ms adds to the latency of a commit.
class IoBudgetTest : public testing::Test {
 protected:
  static constexpr uint64_t kReadBytes = 128 * kKiB;
  static constexpr Duration kBatchInterval = 500us;

  void submit_read(Consumer consumer) {
    budget_.record_reader(consumer, priority_);
    budget_.submit(consumer, kReadBytes, kReadBytes, [this, consumer](Task on_finished) {
      read_times_.push_back(world_.get_time());
      world_.schedule(read_latency_, [this, consumer, on_finished] {
        read_bytes_ += kReadBytes;
        budget_.record_delivery(consumer, kReadBytes);
        on_finished();
        submit_read(consumer);
      });
    });
  }
  void start_reads() {
    for (int index = 0; index < 32; ++index) submit_read(consumer_);
  }

  /// Appends for 8 s. Returns the MB/s that were read in the second half.
  double run_appends(uint64_t mb_per_second, Duration delay_at_1000_mb_per_second) {
    constexpr int kBatchCount = 16'000;
    for (int index = 0; index < kBatchCount; ++index) {
      if (index == kBatchCount / 2) read_bytes_ = 0, max_latency_ = {};
      world_.run_for(kBatchInterval);
      while (!read_times_.empty() && read_times_.front() < world_.get_time() - 10ms)
        read_times_.pop_front();
      const Duration latency = undisturbed_latency_ + delay_at_1000_mb_per_second *
                                                          read_times_.size() * kReadBytes /
                                                          10'000'000;
      max_latency_ = std::max(max_latency_, latency);
      if (mb_per_second > 0) budget_.record_append(LogId{1}, mb_per_second * 500);
      const bool is_noisy = random_() % 100 < noise_percent_;
      budget_.record_batch(latency + (is_noisy ? 1ms * (1 << random_() % 6) : 0ms));
    }
    return static_cast<double>(read_bytes_) / 4e6;
  }

  simulation::World world_;
  IoBudget budget_{world_.add_machine("host").start_process().get_loop(), {}};
  Consumer consumer_{LogId{1}};
  ReadPriority priority_ = ReadPriority::kBackground;
  Duration undisturbed_latency_ = 600us;
  Duration read_latency_ = 500us;
  /// The share of batches that take 1 to 32 ms longer, whatever is read.
  unsigned noise_percent_ = 0;
  std::mt19937 random_{1};
  Duration max_latency_{};
  std::deque<TimePoint> read_times_;
  uint64_t read_bytes_ = 0;
};

TEST_F(IoBudgetTest, IsUnthrottledByBatchesThatOnlySaveMetadata) {
  start_reads();
  EXPECT_GE(run_appends(0, 1s), 4000);
}

TEST_F(IoBudgetTest, UsesTheLatencyThatTheObjectiveLeaves) {
  start_reads();
  EXPECT_GE(run_appends(1, 1ms), 800);
  EXPECT_LE(max_latency_, 2ms);
  EXPECT_FALSE(budget_.is_starving_readers());
}

TEST_F(IoBudgetTest, ExceedsTheObjectiveOnlyToLetReadersGain) {
  start_reads();
  EXPECT_NEAR(run_appends(500, 3ms), 625, 100);
  EXPECT_LE(max_latency_, 4ms);
  EXPECT_FALSE(budget_.is_starving_readers());
}

TEST_F(IoBudgetTest, ReportsReadersThatCannotGain) {
  start_reads();
  EXPECT_LT(run_appends(500, 10ms), 500);
  EXPECT_LE(max_latency_, 4ms);
  EXPECT_TRUE(budget_.is_starving_readers());
}

TEST_F(IoBudgetTest, KeepsTheMinimumRatioForAGuaranteedLog) {
  priority_ = ReadPriority::kGuaranteed;
  start_reads();
  EXPECT_NEAR(run_appends(500, 10ms), 625, 20);
}

TEST_F(IoBudgetTest, KeepsTheMinimumRatioInALogThatAnotherContinues) {
  consumer_.source_log_id = LogId{2};
  priority_ = ReadPriority::kGuaranteed;
  start_reads();
  EXPECT_NEAR(run_appends(500, 10ms), 625, 20);
}

TEST_F(IoBudgetTest, KeepsTheMinimumRatioBesideForegroundReads) {
  const std::function<void()> submit_foreground_read = [&] {
    budget_.record_reader({LogId{2}}, ReadPriority::kForeground);
    budget_.submit({LogId{2}}, 5 * kMiB / 2, 0, [&](const Task& on_finished) {
      world_.schedule(read_latency_, [&, on_finished] {
        submit_foreground_read();
        on_finished();
      });
    });
  };
  submit_foreground_read();
  undisturbed_latency_ = 100ms;
  run_appends(100, 10ms);
  priority_ = ReadPriority::kGuaranteed;
  start_reads();
  EXPECT_GE(run_appends(100, 10ms), 120);
}

TEST_F(IoBudgetTest, GivesLargeReadsToAReaderBehindItsFloor) {
  run_appends(1, 0ms);
  const uint64_t paced_bytes = budget_.get_read_bytes(consumer_);
  budget_.record_reader(consumer_, ReadPriority::kGuaranteed);
  EXPECT_EQ(budget_.get_read_bytes(consumer_), paced_bytes);
  budget_.record_append(LogId{1}, kMiB);
  EXPECT_GT(budget_.get_read_bytes(consumer_), paced_bytes);
}

TEST_F(IoBudgetTest, NeverPacesTheForeground) {
  priority_ = ReadPriority::kForeground;
  start_reads();
  EXPECT_GE(run_appends(500, 10ms), 4000);
}

TEST_F(IoBudgetTest, ComparesASlowDeviceWithItsOwnLatency) {
  undisturbed_latency_ = 10ms;
  run_appends(1, 0ms);
  start_reads();
  EXPECT_GE(run_appends(1, 10ms), 300);
  EXPECT_LE(max_latency_, 18ms);
}

TEST_F(IoBudgetTest, LetsReadersGainOnANoisyDevice) {
  noise_percent_ = 5;
  start_reads();
  EXPECT_NEAR(run_appends(60, 1ms), 120, 20);
  EXPECT_FALSE(budget_.is_starving_readers());
}

TEST_F(IoBudgetTest, LetsReadersGainIfTheDeviceSlowsDuringTheCatchUp) {
  start_reads();
  run_appends(60, 1ms);
  undisturbed_latency_ = 8ms;
  EXPECT_GE(run_appends(60, 1ms), 72);
}

TEST_F(IoBudgetTest, ReadsAtTheLowestRateBesideAnOverload) {
  start_reads();
  undisturbed_latency_ = 100ms;
  EXPECT_LE(run_appends(500, 1ms), 35);
  EXPECT_TRUE(budget_.is_starving_readers());
}

TEST_F(IoBudgetTest, LowestRateGrowsWithTheNumberOfReaders) {
  for (uint64_t index = 1; index <= 100; ++index) submit_read({LogId{index}});
  undisturbed_latency_ = 100ms;
  EXPECT_NEAR(run_appends(1, 1ms), 180, 30);
}

TEST_F(IoBudgetTest, CountsWhatALogAppendsForEachOfItsReaders) {
  noise_percent_ = 5;
  start_reads();
  const std::function<void()> record_second_reader = [&] {
    budget_.record_reader({LogId{1}, 1}, priority_);
    world_.schedule(100ms, record_second_reader);
  };
  record_second_reader();
  EXPECT_NEAR(run_appends(30, 1ms), 120, 20);
}

TEST_F(IoBudgetTest, RaisesTheQueueDepthIfReadsAreSlow) {
  read_latency_ = 4ms;
  start_reads();
  EXPECT_GE(run_appends(1, 0ms), 500);
}

}  // namespace
}  // namespace walwitness::journal
