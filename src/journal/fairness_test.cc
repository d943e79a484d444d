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

TEST_F(FairnessTest, BusyLogOfSmallRecordsIsNoBulkLoad) {
  start();
  append_durably(2, 1500);
  for (int index = 0; index < 300; ++index) append(1, 1500);
  EXPECT_EQ(count_batches_to_commit(1, 0), 1);
}

TEST_F(FairnessTest, ClassesOfOneLaneTakeTurns) {
  start();
  get_log(3).set_retention_class(RetentionClass::kExpendable);
  get_log(6).set_retention_class(RetentionClass::kRetained);
  for (int index = 0; index < 6000; ++index) append(index % 2 == 0 ? 3 : 6, 1500);
  for (int index = 0; index < 4; ++index) ASSERT_LE(count_batches_to_commit(0, 100'000), 4);
  EXPECT_GE(std::min(get_flushed_bytes(3), get_flushed_bytes(6)), 1000 * kKiB);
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

TEST_F(FairnessTest, OverloadedLanesShareOneGroupOfBoundedSize) {
  start();
  const uint64_t lane_count = 12;
  for (uint64_t id = 0; id < lane_count; ++id) {
    logs[id] = journal->open_log(process->get_loop(id), LogId{id});
    for (int index = 0; index < 1000; ++index) append(id, 8000);
  }
  const auto measure_group_bytes = [&] {
    const JournalStatistics before = journal->get_statistics();
    world.run_for(3 * kWriteLatency);
    const JournalStatistics after = journal->get_statistics();
    return (after.batch_bytes.get_sum() - before.batch_bytes.get_sum()) /
           (after.batch_bytes.get_count() - before.batch_bytes.get_count());
  };
  // The first groups are formed before the lanes are known to be active.
  measure_group_bytes();
  const double group_bytes = measure_group_bytes();
  EXPECT_GE(group_bytes, options.max_batch_bytes);
  EXPECT_LE(group_bytes, 3 * options.max_batch_bytes);
}

TEST_F(FairnessTest, QuietLogOnAnOverloadedLaneJoinsTheNextGroup) {
  start();
  for (uint64_t id = 1; id <= 12; ++id) {
    for (int index = 0; index < 500; ++index) append(id, 16'000);
  }
  append_durably(0, 1500);
  for (int index = 0; index < 5; ++index) {
    // Late in a group's write, after the lanes' deadline.
    world.run_for(kWriteLatency * 8 / 10);
    ASSERT_EQ(count_batches_to_commit(0, 1500), 1);
  }
  EXPECT_LT(get_flushed_bytes(3), 500 * 16'000);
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

}  // namespace
}  // namespace walwitness::journal
