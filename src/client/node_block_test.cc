#include "client/node_testing.h"

namespace walwitness {
namespace {

class NodeBlockTest : public NodeTest {
 protected:
  /// Commits a burst of compressible records, and returns true if the log shrank them.
  bool commit_burst() {
    const ListDatabase& primary = get_primary();
    const Lsn begin_lsn = primary.node->get_status().applied_lsn;
    for (int index = 0; index < 100; ++index) {
      append_record(world_.get_random().draw_bytes(200) + std::string(800, 'a'));
    }
    wait_for_records(primary);
    return primary.node->get_status().applied_lsn - begin_lsn < 50'000;
  }
};

TEST_F(NodeBlockTest, BlocksSurviveRestartsCheckpointsAndAPromotion) {
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(commit_burst());
    ASSERT_TRUE(third_.start());
  }
  wait_for_convergence();
  first_.crash();
  promote(second_);
  EXPECT_TRUE(commit_burst());
  ASSERT_TRUE(first_.start());
  wait_for_convergence();
}

}  // namespace
}  // namespace walwitness
