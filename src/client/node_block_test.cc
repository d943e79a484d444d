#include "client/node_testing.h"
#include "protocol/rpc_server.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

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

TEST_F(NodeBlockTest, WritesNoBlockWhileAReplicaCannotApplyIt) {
  simulation::Machine& machine = world_.add_machine("old");
  active_.replicas.push_back(get_member(machine));
  publish_revision();
  world_.run_for(2s);
  EXPECT_FALSE(commit_burst());

  bool supports_blocks = false;
  RpcServer server(machine.start_process().get_loop());
  server.add_request_handler<GetDatabaseStatus>(
      [&](const Identity&, const GetDatabaseStatus&, const Callback<DatabaseStatus>& reply) {
        reply(DatabaseStatus{.name = "old", .supports_blocks = supports_blocks});
      });
  ASSERT_TRUE(server.listen("old:1"));
  world_.run_for(5s);
  EXPECT_FALSE(commit_burst());

  supports_blocks = true;
  world_.run_for(2s);
  EXPECT_TRUE(commit_burst());

  // The replica is downgraded.
  supports_blocks = false;
  world_.run_for(2s);
  EXPECT_FALSE(commit_burst());
  wait_for_convergence();
}

}  // namespace
}  // namespace walwitness
