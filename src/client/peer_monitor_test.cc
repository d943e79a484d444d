#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using PeerMonitorTest = NodeTest;

TEST_F(PeerMonitorTest, LimitOfAFullFileSystemEndsWithTheAnswersOfItsNode) {
  third_.machine.get_disk().options.capacity_bytes = 20 * kMiB;
  for (int index = 0; index < 80; ++index) {
    ASSERT_TRUE(world_.run_until([&] { return !first_.node->is_full(); }));
    commit_records(1, 100000);
    world_.run_for(100ms);
  }
  world_.run_for(5s);
  ASSERT_EQ(get_error_code(first_.node->append(std::string(2 * kMiB, 'x'))),
            ErrorCode::kLimitExceeded);

  third_.crash();
  world_.run_for(10s);
  EXPECT_TRUE(first_.node->append(std::string(2 * kMiB, 'x')));
}

TEST_F(PeerMonitorTest, LoweredLimitEndsAlthoughThePrimaryHasSeenNoOther) {
  third_.machine.get_disk().options.capacity_bytes = 20 * kMiB;
  for (int index = 0; index < 80; ++index) {
    ASSERT_TRUE(world_.run_until([&] { return !first_.node->is_full(); }));
    commit_records(1, 100000);
    world_.run_for(100ms);
  }
  ASSERT_TRUE(first_.start());
  promote(first_);
  world_.run_for(5s);
  ASSERT_EQ(get_error_code(first_.node->append(std::string(2 * kMiB, 'x'))),
            ErrorCode::kLimitExceeded);

  third_.crash();
  world_.run_for(10s);
  EXPECT_TRUE(first_.node->append(std::string(2 * kMiB, 'x')));
}

}  // namespace
}  // namespace walwitness
