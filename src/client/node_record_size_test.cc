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

}  // namespace
}  // namespace walwitness
