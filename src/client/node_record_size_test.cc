#include <gtest/gtest-spi.h>

#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// The record fits in every log but that of `third_`.
class NodeRecordSizeTest : public NodeTest {
 protected:
  static constexpr size_t kRecordBytes = kLogCapacityBytes + kMiB;

  void SetUp() override {
    first_.options.log_capacity_bytes = second_.options.log_capacity_bytes = 64 * kMiB;
    NodeTest::SetUp();
  }
};

TEST_F(NodeRecordSizeTest, PrimaryRefusesARecordAboveTheLimitOfAReplica) {
  world_.run_for(2s);
  third_.crash();
  world_.run_for(5s);
  const Result<Lsn> end_lsn = first_.node->append(world_.get_random().draw_bytes(kRecordBytes));
  ASSERT_FALSE(end_lsn);
  EXPECT_EQ(end_lsn.error().code, ErrorCode::kLimitExceeded);
  EXPECT_THAT(end_lsn.error().message, testing::HasSubstr("node third"));
  commit_records(1);
}

TEST_F(NodeRecordSizeTest, ReplicaResyncsPastARecordAboveItsLimit) {
  third_.crash();
  // The restarted primary cannot ask for the limit.
  ASSERT_TRUE(first_.start());
  promote(first_);
  commit_records(1, kRecordBytes);
  ASSERT_TRUE(third_.start());
  wait_for_convergence();
  EXPECT_GT(third_.clear_count, 0);
}

TEST_F(NodeRecordSizeTest, SlotKeepsARecordAboveTheLimitUntilTheReplicaHasASnapshot) {
  second_.crash();
  third_.crash();
  ASSERT_TRUE(first_.start());
  promote(first_);
  const Lsn flush_lsn = get_slot(third_).flush_lsn;
  commit_records(1, kRecordBytes);
  world_.run_for(1s);
  first_.crash();
  ASSERT_TRUE(third_.start());
  world_.run_for(10s);
  EXPECT_EQ(get_slot(third_).state, SlotState::kResyncing);
  EXPECT_EQ(get_slot(third_).flush_lsn, flush_lsn);

  third_.options.log_capacity_bytes = first_.options.log_capacity_bytes;
  ASSERT_TRUE(third_.start());
  promote(third_);
  wait_for_records(third_);
}

/// Every record adds to the state. The file system of one node holds little more than two
/// checkpoints.
class NodeSpaceTest : public NodeTest {
 protected:
  static constexpr size_t kRecordBytes = 100000;

  void commit_slowly(size_t record_count) {
    for (size_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(world_.run_until([&] { return !first_.node->is_full(); }));
      commit_records(1, kRecordBytes);
      world_.run_for(100ms);
    }
  }

  void expect_record_limit(ListDatabase& database) {
    database.machine.get_disk().options.capacity_bytes = 20 * kMiB;
    commit_slowly(80);
    world_.run_for(5s);
    const Result<Lsn> end_lsn = first_.node->append(world_.get_random().draw_bytes(2 * kMiB));
    ASSERT_FALSE(end_lsn);
    EXPECT_EQ(end_lsn.error().code, ErrorCode::kLimitExceeded);

    commit_records(1, get_status(database).max_record_bytes);
    wait_for_convergence();
    world_.run_for(10s);
    EXPECT_EQ(get_status(database).disk_problem, "");
    commit_slowly(1);
  }
};

TEST_F(NodeSpaceTest, RecordLeavesSpaceForTheCheckpointOfThePrimary) {
  expect_record_limit(first_);
}

TEST_F(NodeSpaceTest, RecordLeavesSpaceForTheCheckpointOfAReplica) {
  expect_record_limit(second_);
}

/// Expected to fail: a replica accepts any record that fits in the capacity of its log.
TEST_F(NodeSpaceTest, RecordLeavesSpaceForTheCheckpointOfAnUnreachedReplica) {
  third_.machine.get_disk().options.capacity_bytes = 20 * kMiB;
  commit_slowly(80);
  world_.run_for(5s);
  ASSERT_EQ(get_status(third_).disk_problem, "");
  ASSERT_LT(get_status(third_).max_record_bytes, 2 * kMiB);
  third_.crash();
  // The restarted primary cannot ask for the limit.
  ASSERT_TRUE(first_.start());
  promote(first_);
  commit_records(1, get_status(first_).max_record_bytes);
  ASSERT_TRUE(third_.start());
  wait_for_convergence();
  world_.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(third_).disk_problem, ""),
                          "cannot write a checkpoint: no_space");
  // A resync would make the witness release log that only the primary has besides.
  EXPECT_EQ(third_.clear_count, 0);
}

/// Expected to fail: the replica cannot tell that the space which it lacks will return.
TEST_F(NodeSpaceTest, OtherFileOfAReplicaDoesNotLowerTheLimit) {
  commit_slowly(80);
  world_.run_for(5s);
  ASSERT_GT(get_status(third_).max_record_bytes, 2 * kMiB);
  simulation::Disk& disk = third_.machine.get_disk();
  disk.options.capacity_bytes = disk.get_used_bytes();
  world_.run_for(15s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(get_error_code(first_.node->append(std::string(2 * kMiB, 'x'))), std::nullopt),
      "get_error_code");
}

TEST_F(NodeSpaceTest, LogShrinksForASnapshotAboveTheOwnCheckpoint) {
  third_.machine.get_disk().options.capacity_bytes = 14 * kMiB;
  // The log that is retained for the offline replica makes the journal grow.
  second_.crash();
  commit_slowly(35);
  wait_for_convergence();
  ASSERT_TRUE(call(get_member(third_), RequestResync{"stream", active_.term}));
  third_.crash();
  ASSERT_TRUE(second_.start());
  commit_slowly(50);
  ASSERT_TRUE(third_.start());
  wait_for_convergence();
  EXPECT_GT(third_.clear_count, 0);
}

}  // namespace
}  // namespace walwitness
