#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// The parameter is true for an unreadable checkpoint, and false for an unreadable record.
class NodeReadErrorTest : public NodeTest, public testing::WithParamInterface<bool> {
 protected:
  /// Stops a replica, and makes a block unreadable that the witness has released.
  void SetUp() override {
    NodeTest::SetUp();
    if (GetParam()) {
      commit_until_log_is_released();
    } else {
      third_.options.checkpoint_interval_bytes = kGiB;
      ASSERT_TRUE(third_.start());
      commit_records(100, 3000);
    }
    wait_for_convergence();
    world_.run_for(5s);
    third_.crash();
    simulation::Disk& disk = third_.machine.get_disk();
    for (const std::string& path : disk.list_files()) {
      const size_t offset = disk.read_file(path).find(expected_records_.at(5).substr(0, 32));
      if (offset == std::string::npos || (path == "/data/checkpoint") != GetParam()) continue;
      inode_ = disk.find_inode(path);
      inode_->unreadable_pages = {offset / 4096 * 4096};
    }
    ASSERT_TRUE(inode_);
  }

  std::shared_ptr<simulation::Inode> inode_;
};
INSTANTIATE_TEST_SUITE_P(LogAndCheckpoint, NodeReadErrorTest, testing::Bool());

TEST_P(NodeReadErrorTest, ReplicaReplacesUnreadableData) {
  ASSERT_TRUE(third_.start());
  commit_records(1);
  wait_for_convergence();
  EXPECT_FALSE(third_.failure);
}

TEST_P(NodeReadErrorTest, ReplicaKeepsTheOnlyCopy) {
  first_.crash();
  second_.crash();
  ASSERT_TRUE(third_.start());
  world_.run_for(1min);
  EXPECT_FALSE(third_.failure);
  EXPECT_NE(get_status(third_).unusable_reason, "");
  inode_->unreadable_pages.clear();
  ASSERT_TRUE(third_.start());
  wait_for_records(third_);
}

}  // namespace
}  // namespace walwitness
