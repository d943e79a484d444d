#include "controller/readiness/readiness_monitor.h"

#include "controller/cluster_testing.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

/// The documented time until a problem shows.
constexpr Duration kDetectionTime = 10s;

class ReadinessMonitorTest : public ClusterTest {
 protected:
  ReadinessMonitorTest() {
    append_interval_ = 50ms;
    start_leader();
    create_streams();
    world_.run_for(1s);
  }

  StreamSummary get_summary() {
    return run_command<ClusterStatus>(&Operator::get_status).value().streams.at(0);
  }
  std::string get_reason() { return get_summary().status.unprotected_reason; }
  std::string get_checked_host(const std::string& replica) {
    return find_replica_readiness(get_summary().status, replica)->log_host;
  }
  void expect_protection(Duration duration) {
    for (const TimePoint end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      ASSERT_EQ(get_reason(), "");
      world_.run_for(100ms);
    }
  }
};

TEST_F(ReadinessMonitorTest, ChecksEachReplicaWithTheHostOfItsZone) {
  expect_protection(20s);
  EXPECT_EQ(get_checked_host("s0-east"), "host-east-0");
  EXPECT_EQ(get_checked_host("s0-west"), "host-west-0");
  const StreamSummary summary = get_summary();
  for (const ReplicaSummary& replica : summary.replicas) {
    EXPECT_EQ(replica.unpromotable_reason, "");
    EXPECT_GT(replica.replay_lsn, Lsn{});
  }
}

TEST_F(ReadinessMonitorTest, NeedsOneReplicaThatTheControllerReaches) {
  partition("controller-west", "s0-east");
  expect_protection(kDetectionTime);
  EXPECT_THAT(get_summary().replicas.at(0).unpromotable_reason, HasSubstr("does not answer"));
  partition("controller-west", "s0-west");
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("s0-east: it does not answer"));
  EXPECT_THAT(get_reason(), HasSubstr("s0-west: it does not answer"));
}

TEST_F(ReadinessMonitorTest, NeedsAReplicaThatReachesTheWitness) {
  for (const char* replica : {"s0-east", "s0-west"}) partition(replica, "host-home-0");
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("cannot connect to log host host-home-0"));
}

TEST_F(ReadinessMonitorTest, MovesOnFromAHostThatTheReplicaCannotReach) {
  partition("s0-east", "host-east-0");
  world_.run_for(2 * kDetectionTime);
  // The failed host is tried again meanwhile, which must not interrupt the finding.
  for (int second_count = 0; second_count < 90; ++second_count) {
    ASSERT_EQ(get_checked_host("s0-east"), "host-home-0");
    world_.run_for(1s);
  }
  get_node("west").crash();
  get_node("home").crash();
  ASSERT_TRUE(wait_until([&] { return get_active().primary.name == "s0-east"; }));
  EXPECT_EQ(get_active().witness.name, "host-home-0");
}

TEST_F(ReadinessMonitorTest, FallsBackOnThePresentWitness) {
  start_host("host-east-1");
  start_host("host-east-2");
  for (const char* host : {"host-east-0", "host-east-1", "host-east-2"}) partition("s0-east", host);
  world_.run_for(kDetectionTime + ReplicaMonitor::kCheckTimeout);
  EXPECT_EQ(get_checked_host("s0-east"), "host-home-0");
}

TEST_F(ReadinessMonitorTest, NeedsAHostThatAcceptsTheStream) {
  for (const char* host : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
    ASSERT_TRUE(world_.get_registry_server().write(
        {kDrainKeyPrefix + host, encode_record(DrainRecord{host})}));
  }
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("host-east-0 is draining"));
}

TEST_F(ReadinessMonitorTest, NeedsHalfOfTheLogHostsVotes) {
  get_machine("host-east-0").lose_power();
  world_.run_for(kDetectionTime);
  EXPECT_EQ(get_reason(), "");
  get_machine("host-west-0").lose_power();
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("less than half of the votes"));
}

TEST_F(ReadinessMonitorTest, CountsNoVoteOnThePrimarysMachine) {
  start_host("host-home-1", 2, "s0-home");
  expect_protection(kDetectionTime);
  get_machine("host-east-0").lose_power();
  world_.run_for(kDetectionTime);
  EXPECT_EQ(get_reason(), "");
  ASSERT_TRUE(world_.get_registry_server().write(
      {kDrainKeyPrefix + std::string("host-home-0"), encode_record(DrainRecord{"host-home-0"})}));
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("host-home-1: it would be lost with the primary's machine"));
}

TEST_F(ReadinessMonitorTest, NeedsAHostOutsideThePrimarysMachine) {
  start_host("host-home-1", 2, "s0-home");
  for (const char* host : {"host-home-0", "host-east-0", "host-west-0"}) {
    ASSERT_TRUE(world_.get_registry_server().write(
        {kDrainKeyPrefix + host, encode_record(DrainRecord{host})}));
  }
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_summary().replicas.at(0).unpromotable_reason,
              HasSubstr("host-home-1 is excluded"));
}

TEST_F(ReadinessMonitorTest, NeedsAReplicaOutsideThePrimarysMachine) {
  ListDatabase local(get_machine("s0-home"), get_node("home").options);
  local.options.name = "s0-home-replica";
  local.options.data_directory = "/replica";
  local.options.listen_address = "s0-home:2";
  ASSERT_TRUE(local.start());
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::add_replica, ReplicaRequest{"s0", local.options.name}));
  expect_protection(kDetectionTime);
  for (const char* zone : {"east", "west"}) get_node(zone).crash();
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(),
              HasSubstr("s0-home-replica: it would be lost with the primary's machine"));
  local.crash();
}

TEST_F(ReadinessMonitorTest, NeedsAWitnessOutsideThePrimarysMachine) {
  controller_options_.is_auto_failover_enabled = false;
  start_leader();
  start_host("host-home-0", 2, "s0-home");
  EXPECT_TRUE(wait_until(
      [&] { return get_reason().find("host-home-0 shares a machine") != std::string::npos; }));
}

TEST_F(ReadinessMonitorTest, NeedsAControllerOutsideThePrimarysMachine) {
  controller_options_.machine_names = {"s0-home"};
  start_leader();
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("every controller"));
  controller_options_.machine_names = {"controller-east"};
  start_controller("controller-east");
  world_.run_for(kDetectionTime);
  EXPECT_EQ(get_reason(), "");
  processes_.at("controller-east")->crash();
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("every controller"));
}

TEST_F(ReadinessMonitorTest, NeedsEveryClaimToEnd) {
  for (const char* name : {"s0-east", "host-east-0"}) get_machine(name).lose_power();
  StreamRecord record = get_record();
  ++record.claimed_term.value;
  record.pending = {"s0-east", "host-east-0", "promote", 1};
  ASSERT_TRUE(world_.get_registry_server().write(
      {kStreamKeyPrefix + std::string("s0"), encode_record(record)}));
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("is unfinished"));
}

TEST_F(ReadinessMonitorTest, NeedsAController) {
  processes_.at("controller-west")->crash();
  world_.run_for(kDetectionTime);
  EXPECT_THAT(get_reason(), HasSubstr("start a controller"));
  start_leader("controller-east");
  world_.run_for(1s);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(ReadinessMonitorTest, ProtectsAgainAfterAFailover) {
  get_node("home").crash();
  ASSERT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }));
  world_.run_for(2s);
  const StreamSummary summary = get_summary();
  EXPECT_EQ(summary.status.unprotected_reason, "");
  EXPECT_EQ(summary.status.readiness->term, get_active().term);
}

}  // namespace
}  // namespace walwitness
