#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

/// The primaries of s0 and s1 share one machine.
class OverloadedMachineTest : public ClusterTest {
 protected:
  OverloadedMachineTest() {
    create_streams();
    const CreateStreamRequest request = start_databases("s1");
    DatabaseNodeOptions options = get_node("home", "s1").options;
    get_node("home", "s1").crash();
    options.data_directory = "/s1";
    options.listen_address = "s0-home:2";
    auto& neighbor = streams_.at("s1").nodes.at("home");
    neighbor = std::make_unique<ListDatabase>(get_machine("s0-home"), options);
    neighbor->options = options;
    EXPECT_TRUE(neighbor->start());
    EXPECT_TRUE(run_command<Configuration>(&Operator::create_stream, request));
    expect_convergence();
    start_leader();
  }

  void pause_primary(const std::string& stream, Duration duration) {
    simulation::Process& process = *get_node("home", stream).process;
    process.pause();
    world_.schedule(duration, [&process] { process.resume(); });
  }
  bool wait_for_failover(Duration timeout) {
    return wait_until([&] { return get_record().claimed_term > Term{1}; }, timeout);
  }
};

TEST_F(OverloadedMachineTest, KeepsASilentPrimaryWhoseNeighborAnswersLate) {
  pause_primary("s0", 3s);
  pause_primary("s1", 800ms);
  EXPECT_FALSE(wait_for_failover(10s));
  expect_convergence();
}

TEST_F(OverloadedMachineTest, ReplacesItAfterTheSetupTimeout) {
  pause_primary("s0", 1h);
  pause_primary("s1", 800ms);
  EXPECT_TRUE(wait_for_failover(4500ms));
}

TEST_F(OverloadedMachineTest, DoesNotWaitIfTheNeighborAnswersInTime) {
  pause_primary("s0", 1h);
  EXPECT_TRUE(wait_for_failover(1500ms));
}

TEST_F(OverloadedMachineTest, DoesNotWaitForAMachineThatStopsAfterALateAnswer) {
  pause_primary("s1", 800ms);
  world_.run_for(900ms);
  isolate("s0-home");
  EXPECT_TRUE(wait_for_failover(1500ms));
}

}  // namespace
}  // namespace walwitness
