#include "journal/io_budget.h"
#include "journal/journal_testing.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

/// Every write takes kWriteLatency of simulated time, so time counts batches.
class FairnessTest : public JournalTest {
 protected:
  static constexpr Duration kWriteLatency = 1ms;

  FairnessTest() {
    options.capacity_bytes = kGiB;
    options.segment_bytes = 16 * kMiB;
    options.spare_bytes = 0;
    get_disk().options.latency = {kWriteLatency, kWriteLatency};
  }

  /// Returns how many batches it takes to append and flush.
  int64_t count_batches_to_commit(uint64_t id, uint64_t size) {
    const TimePoint start_time = world.get_time();
    append_durably(id, size);
    return (world.get_time() - start_time) / kWriteLatency;
  }
  uint64_t get_flushed_bytes(uint64_t id) { return get_log(id).get_positions().flush_lsn.value; }
};

TEST_F(FairnessTest, LogAloneGetsFullBatches) {
  start();
  append_durably(1, 100);
  EXPECT_LE(count_batches_to_commit(1, 12 * kMiB), 7);
}

TEST_F(FairnessTest, BulkLoadKeepsBatchesShortWhileAnotherLogIsActive) {
  start();
  append_durably(2, 1500);
  append(1, 64 * kMiB);
  for (int index = 0; index < 50; ++index) ASSERT_LE(count_batches_to_commit(2, 1500), 2);
  EXPECT_LE(journal->get_statistics().batch_bytes.get_quantile(1), 140 * kKiB);
  EXPECT_GE(get_flushed_bytes(1), 50 * 120 * kKiB);

  // Once the other log is silent, the rest is written in full batches.
  EXPECT_LE(count_batches_to_commit(1, 0), 150);
}

TEST_F(FairnessTest, OverloadSlowsTheHeaviestLogsEqually) {
  start();
  for (uint64_t id = 1; id <= 30; ++id) append(id, 2 * kMiB);
  for (int index = 0; index < 8; ++index) ASSERT_LE(count_batches_to_commit(99, 30'000), 2);
  uint64_t min_bytes = UINT64_MAX;
  uint64_t max_bytes = 0;
  for (uint64_t id = 1; id <= 30; ++id) {
    min_bytes = std::min(min_bytes, get_flushed_bytes(id));
    max_bytes = std::max(max_bytes, get_flushed_bytes(id));
  }
  EXPECT_GE(min_bytes, 500 * kKiB);
  EXPECT_LE(max_bytes, min_bytes * 3 / 2);
}

TEST_F(FairnessTest, ServesTenThousandLogs) {
  start();
  for (uint64_t id = 0; id < 10'000; ++id) append(id, 1500);
  world.run_for(15 * kWriteLatency);
  EXPECT_EQ(journal->get_statistics().appended_bytes, 10'000 * 1500);
  restart();
  EXPECT_EQ(journal->list_recovered_logs().size(), 10'000);
  EXPECT_TRUE(has_appended_bytes(5000));
}

TEST_F(FairnessTest, PerLogModeWritesOnceForEachLog) {
  for (const FlushMode mode : {FlushMode::kShared, FlushMode::kPerLog}) {
    options.flush_mode = mode;
    start();
    for (uint64_t id = 0; id < 120; id += 3) append(id, 1500);
    run_until_idle();
    EXPECT_EQ(journal->get_statistics().batch_bytes.get_count(),
              mode == FlushMode::kShared ? 1 : 40);
    kill_process();
  }
}

/// One consumer reads as fast as the budget allows, beside a log that appends batch_bytes_ per
/// batch.
class IoBudgetTest : public testing::Test {
 protected:
  static constexpr uint64_t kReadBytes = 64 * kKiB;
  static constexpr Duration kLatency = 200us;
  static constexpr double kMinRatio = 1.25;

  void SetUp() override {
    for (int index = 0; index < 16; ++index) submit_read();
  }

  void submit_read() {
    budget_.record_activity({LogId{1}});
    budget_.submit({LogId{1}}, kReadBytes, kReadBytes, [this](Task on_finished) {
      max_running_count_ = std::max(max_running_count_, ++running_count_);
      world_.schedule(read_latency_, [this, on_finished] {
        --running_count_;
        read_bytes_ += kReadBytes;
        on_finished();
        submit_read();
      });
    });
  }

  /// Returns the bytes read per appended byte, once the rate has settled.
  double run_appends(Duration delay_per_read) {
    uint64_t appended_bytes = 0;
    for (int index = 0; index < 20'000; ++index) {
      if (index == 10'000) read_bytes_ = appended_bytes = max_running_count_ = 0;
      const Duration latency = kLatency + delay_per_read * running_count_;
      const uint64_t marker = budget_.begin_batch();
      world_.run_for(latency);
      budget_.record_append(LogId{1}, batch_bytes_);
      budget_.finish_batch(marker, latency);
      appended_bytes += batch_bytes_;
    }
    return static_cast<double>(read_bytes_) / static_cast<double>(appended_bytes);
  }

  simulation::World world_;
  IoBudget budget_{world_.add_machine("host").start_process().get_loop(), kMinRatio};
  uint64_t batch_bytes_ = 10'000;
  Duration read_latency_ = kLatency;
  int running_count_ = 0;
  int max_running_count_ = 0;
  uint64_t read_bytes_ = 0;
};

TEST_F(IoBudgetTest, IsUnthrottledWithoutAppends) {
  world_.run_for(1000 * kLatency);
  EXPECT_GE(read_bytes_, 16 * 999 * kReadBytes);
}

TEST_F(IoBudgetTest, IsUnthrottledByBatchesThatOnlySaveMetadata) {
  for (int index = 0; index < 10; ++index) {
    const uint64_t marker = budget_.begin_batch();
    world_.run_for(kLatency);
    budget_.finish_batch(marker, kLatency);
    world_.run_for(99 * kLatency);
  }
  EXPECT_GE(read_bytes_, 16 * 980 * kReadBytes);
}

TEST_F(IoBudgetTest, YieldsToAppendLatencyDownToTheMinimumRatio) {
  const double ratio = run_appends(1ms);
  EXPECT_GE(ratio, kMinRatio);
  EXPECT_LE(ratio, kMinRatio + 0.3);
}

TEST_F(IoBudgetTest, KeepsTwiceTheIngestRateIfAppendsAreSlowedLittle) {
  EXPECT_GE(run_appends(60us), 2);
}

TEST_F(IoBudgetTest, ReadsOneAtATimeIfThatMeetsTheFloor) {
  batch_bytes_ = 200'000;
  EXPECT_GE(run_appends(1ms), kMinRatio - 0.01);
  EXPECT_EQ(max_running_count_, 1);
  EXPECT_TRUE(budget_.needs_continuous_reads());
}

TEST_F(IoBudgetTest, RaisesTheQueueDepthIfReadsAreTooSlowForTheFloor) {
  read_latency_ = 20 * kLatency;
  EXPECT_GE(run_appends(10us), kMinRatio);
  EXPECT_GE(max_running_count_, 4);
  EXPECT_FALSE(budget_.needs_continuous_reads());
}

TEST_F(IoBudgetTest, RaisesTheQueueDepthIfAppendsAreUndisturbed) {
  batch_bytes_ = 100;
  read_latency_ = 20 * kLatency;
  run_appends(0ms);
  EXPECT_EQ(max_running_count_, 8);
}

TEST_F(IoBudgetTest, ShortensReadsWhileLogsAreAppended) {
  EXPECT_EQ(budget_.get_read_bytes(), 256 * kKiB);
  run_appends(1ms);
  EXPECT_EQ(budget_.get_read_bytes(), 64 * kKiB);
}

TEST_F(IoBudgetTest, ExceedsTheFloorIfAppendsAreUndisturbed) {
  EXPECT_GE(run_appends(0ms), 5);
}

}  // namespace
}  // namespace walwitness::journal
