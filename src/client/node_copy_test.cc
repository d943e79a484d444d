#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Adds a process on another machine that has the name of the replica `second_`.
class NodeCopyTest : public NodeTest {
 protected:
  NodeCopyTest() {
    copy_.options.name = second_.options.name;
    copy_.options.listen_address = "copy:1";
  }
  ~NodeCopyTest() override { copy_.crash(); }

  ListDatabase copy_{world_.add_machine("copy"), node_options_};
};

TEST_F(NodeCopyTest, CopyOfARunningReplicaStops) {
  ASSERT_TRUE(copy_.start());
  ASSERT_TRUE(world_.run_until([&] { return copy_.failure.has_value(); }));
  EXPECT_EQ(copy_.failure->code, ErrorCode::kAlreadyExists);
  commit_records(10);
  wait_for_convergence();
  EXPECT_EQ(second_.clear_count, 0);
}

TEST_F(NodeCopyTest, CopyThatAdvertisesTheStoppedReplicasAddressNeverMovesItsSlot) {
  second_.crash();
  const Slot slot = get_slot(second_);
  copy_.options.advertise_address = second_.get_address();
  ASSERT_TRUE(copy_.start());
  for (int index = 0; index < 2; ++index) {
    commit_records(10);
    world_.run_for(5s);
    EXPECT_EQ(get_slot(second_), slot);
    seal(active_.witness);
    activate(first_, spare_witness_);
  }
  const BeginResync request{"stream", active_.system_id, active_.term, "second", false, {1}};
  EXPECT_EQ(get_error_code(call(active_.witness, request)), ErrorCode::kUnavailable);
  ASSERT_TRUE(second_.start());
  wait_for_convergence();
  EXPECT_EQ(second_.clear_count, 0);
}

TEST_F(NodeCopyTest, SlotFollowsTheConfiguredAddress) {
  fabric_.partition(second_.machine, copy_.machine);
  world_.get_registry_server().set_partitioned(second_.machine, true);
  ASSERT_TRUE(copy_.start());
  commit_records(10);
  wait_for_convergence();
  EXPECT_TRUE(copy_.records.empty());

  active_.replicas[0].address = "copy:1";
  publish_revision();
  wait_for_records(copy_);
  commit_records(10);
  wait_for_records(copy_);
  world_.run_for(5s);
  EXPECT_EQ(second_.records.size(), 10);
}

}  // namespace
}  // namespace walwitness
