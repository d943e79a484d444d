#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using testing::ElementsAre;

class ControllerTest : public ClusterTest {
 protected:
  static uint64_t count_activations(const Controller& controller, Cause cause) {
    return controller.get_statistics().reconfigurations[cause].activated_count;
  }
  void expect_term(uint64_t term) {
    EXPECT_TRUE(wait_until([&] { return get_active().term >= Term{term}; }));
    expect_convergence();
    EXPECT_EQ(get_record().claimed_term, Term{term});
  }
  /// Ends the operator's process once its move has sealed the stream.
  void abandon_move() {
    operator_->move_stream_in_new_term("s0", "host-home-1", [](const auto&) { FAIL(); });
    ASSERT_TRUE(world_.run_until([&] { return get_node("home").role == NodeRole::kSealed; }));
    processes_["operator-home"]->crash();
  }
};

TEST_F(ControllerTest, PromotesFortyStreamsAtOnce) {
  append_interval_ = 20ms;
  create_streams(40);
  const Controller& controller = start_leader();
  for (const auto& [name, stream] : streams_) get_machine(name + "-home").lose_power();
  expect_convergence();
  EXPECT_LT(get_longest_pause(), 2500ms);
  const CauseStatistics statistics =
      controller.get_statistics().reconfigurations[Cause::kPrimaryFailed];
  EXPECT_EQ(statistics.activated_count, 40);
  EXPECT_LT(statistics.duration_microseconds.get_quantile(1), 500'000);
  for (const auto& [name, stream] : streams_) {
    EXPECT_EQ(get_zone(get_active(name).witness.name), get_zone(get_active(name).primary.name));
  }
}

TEST_F(ControllerTest, SpreadsTheStreamsOfALostHost) {
  append_interval_ = 20ms;
  start_host("host-home-2");
  create_streams(40);
  start_leader();
  get_machine("host-home-0").lose_power();
  expect_convergence();
  EXPECT_LT(get_longest_pause(), 2500ms);
  std::map<std::string, int> stream_counts;
  for (const auto& [name, stream] : streams_) ++stream_counts[get_active(name).witness.name];
  EXPECT_THAT(stream_counts,
              ElementsAre(std::pair("host-home-1", 20), std::pair("host-home-2", 20)));
  EXPECT_TRUE(wait_until([&] { return get_active().previous_witnesses.empty(); }));
}

TEST_F(ControllerTest, KeepsTheReplicasIfNoHostHasSpaceForTheirBacklog) {
  host_capacity_bytes_ = 4 * kMiB;
  for (const char* name : {"host-home-1", "host-east-0", "host-west-0"}) {
    replace_disk(name);
    start_host(name);
  }
  create_streams();
  start_leader();
  for (const char* zone : {"east", "west"}) get_node(zone).process->pause();
  record_bytes_ = 32 * kKiB;
  world_.run_for(1s);
  record_bytes_ = 100;
  append_interval_ = 50ms;
  replace_disk("host-home-0");
  ASSERT_TRUE(wait_until([&] { return get_active().term > Term{1}; }));
  EXPECT_EQ(get_active().witness.name, "host-home-1");
  for (const char* zone : {"east", "west"}) get_node(zone).process->resume();
  expect_convergence();
  EXPECT_EQ(std::min(get_node("east").clear_count, get_node("west").clear_count), 0);
}

TEST_F(ControllerTest, DropsUncommittedLogIfNoHostHasSpaceForIt) {
  host_capacity_bytes_ = 4 * kMiB;
  for (const char* name : {"host-home-1", "host-east-0", "host-west-0"}) {
    replace_disk(name);
    start_host(name);
  }
  create_streams();
  get_machine("host-home-0").lose_power();
  record_bytes_ = 32 * kKiB;
  world_.run_for(1s);
  record_bytes_ = 100;
  ASSERT_GT(get_node("home").node->get_status().flush_lsn, Lsn{host_capacity_bytes_});
  // The host restarts with less capacity than it had when it set the primary's cap.
  start_host("host-home-0");
  start_leader();
  ASSERT_TRUE(wait_until([&] { return get_active().term > Term{1}; }));
  EXPECT_EQ(get_active().primary.name, "s0-home");
  EXPECT_LT(get_active().history.back().start_lsn, Lsn{kMiB});
  expect_convergence();
  EXPECT_EQ(get_node("east").clear_count + get_node("west").clear_count, 0);
}

TEST_F(ControllerTest, FrozenPrimaryRejoinsAsAReplica) {
  create_streams();
  start_leader();
  get_node("home").process->pause();
  ASSERT_TRUE(wait_until([&] { return get_record().pending.has_value(); }));
  world_.run_for(100ms);
  get_node("home").process->resume();
  expect_term(2);
  EXPECT_EQ(get_node("home").role, NodeRole::kReplica);
}

TEST_F(ControllerTest, ShortOutagesNeedNoReconfiguration) {
  create_streams();
  start_leader();
  processes_["host-home-0"]->crash();
  world_.run_for(900ms);
  start_host("host-home-0");
  expect_convergence();
  for (simulation::Process* process : {get_node("home").process, processes_["host-home-0"]}) {
    process->pause();
    world_.run_for(800ms);
    process->resume();
    world_.run_for(2s);
  }
  expect_term(1);
}

TEST_F(ControllerTest, ReconfiguresRestartedMembersInPlaceWithoutAutoFailover) {
  controller_options_.is_auto_failover_enabled = false;
  create_streams();
  const Controller& controller = start_leader();
  get_node("home").crash();
  expect_no_commits(8s);
  ASSERT_TRUE(get_node("home").start());
  expect_term(2);
  replace_disk("host-home-0");
  expect_no_commits(8s);
  start_host("host-home-0");
  expect_term(3);
  EXPECT_EQ(get_active().primary.name, "s0-home");
  EXPECT_EQ(get_active().witness.name, "host-home-0");
  EXPECT_EQ(count_activations(controller, Cause::kPrimaryRestarted), 1);
  EXPECT_EQ(count_activations(controller, Cause::kWitnessStale), 1);
}

TEST_F(ControllerTest, PrimaryWithAnOldOrEmptyDiskLosesNothing) {
  create_streams();
  start_leader();
  const auto image = get_machine("s0-home").get_disk().copy_durable_image();
  world_.run_for(200ms);
  replace_disk("s0-home", image);
  ASSERT_TRUE(get_node("home").start());
  expect_term(2);
  world_.run_for(2s);
  replace_disk(get_active().primary.name);
  ASSERT_TRUE(get_node(get_zone(get_active().primary.name)).start());
  expect_term(3);
}

TEST_F(ControllerTest, WaitsForTheWitnessIfThePrimaryRestarted) {
  create_streams();
  start_leader();
  get_machine("host-home-0").lose_power();
  get_machine("s0-home").lose_power();
  ASSERT_TRUE(get_node("home").start());
  expect_no_commits(10s);
  EXPECT_EQ(get_record().claimed_term, Term{1});
  start_host("host-home-0");
  expect_term(2);
}

TEST_F(ControllerTest, ReplacesAWitnessWithAFailedDevice) {
  create_streams();
  start_leader();
  get_machine("host-home-0").get_disk().options.write_error_probability = 1;
  expect_term(2);
  EXPECT_EQ(get_active().witness.name, "host-home-1");
}

TEST_F(ControllerTest, ReplacesTheWitnessIfOnlyTheLinkFails) {
  create_streams();
  const Controller& controller = start_leader();
  partition("s0-home", "host-home-0");
  expect_term(2);
  EXPECT_EQ(get_active().primary.name, "s0-home");
  EXPECT_EQ(count_activations(controller, Cause::kLinkFailed), 1);
}

TEST_F(ControllerTest, KeepsAPrimaryThatAnswersLaterThanItsReplicas) {
  create_streams();
  start_leader();
  world_.get_fabric().set_latency(get_machine("s0-home"), get_machine("controller-west"),
                                  {90ms, 90ms});
  partition("s0-home", "host-home-0");
  expect_term(2);
  EXPECT_EQ(get_active().primary.name, "s0-home");
}

TEST_F(ControllerTest, ReplacesTheWitnessIfOnlyItsAcknowledgementsAreLost) {
  create_streams();
  start_leader();
  world_.get_fabric().block(get_machine("host-home-0"), get_machine("s0-home"));
  expect_term(2);
  EXPECT_EQ(get_active().witness.name, "host-home-1");
}

TEST_F(ControllerTest, PromotesIfThePrimaryReachesNoWitness) {
  append_interval_ = 50ms;
  create_streams();
  start_leader();
  isolate("s0-home");
  world_.get_fabric().heal(get_machine("s0-home"), get_machine("controller-west"));
  const TimePoint failure_time = world_.get_time();
  EXPECT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }));
  EXPECT_LT((world_.get_time() - failure_time) / 1ms, 5500);
  world_.get_fabric().heal_all();
  expect_convergence();
}

TEST_F(ControllerTest, ReplacementsOfTheWitnessDoNotDelayAFailover) {
  append_interval_ = 50ms;
  create_streams();
  start_leader();
  for (int change_count = 0; change_count < 5; ++change_count) {
    const std::string host = get_active().witness.name;
    get_machine(host).lose_power();
    ASSERT_TRUE(wait_until([&] { return get_active().witness.name != host; }));
    start_host(host);
    expect_convergence();
  }
  world_.run_for(1s);
  ASSERT_EQ(get_active().primary.name, "s0-home");
  isolate("s0-home");
  EXPECT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }, 5s));
}

TEST_F(ControllerTest, FlappingLinksCauseNoStorm) {
  append_interval_ = 50ms;
  create_streams();
  start_leader();
  for (int cycle = 0; cycle < 40; ++cycle) {
    const Configuration active = get_active();
    partition(active.primary.name, active.witness.name);
    world_.run_for(2500ms);
    world_.get_fabric().heal_all();
    world_.run_for(500ms);
  }
  EXPECT_GT(get_record().claimed_term, Term{2});
  EXPECT_LE(get_record().claimed_term, Term{13});
  expect_convergence();
}

TEST_F(ControllerTest, UsesAnotherZoneUntilAHostReturns) {
  append_interval_ = 50ms;
  create_streams();
  start_leader();
  get_machine("host-home-0").lose_power();
  get_machine("host-home-1").lose_power();
  expect_term(2);
  EXPECT_TRUE(get_record().is_placement_temporary);
  start_host("host-home-1");
  EXPECT_TRUE(wait_until([&] { return get_active().witness.name == "host-home-1"; }));
  EXPECT_FALSE(get_record().is_placement_temporary);
  EXPECT_EQ(get_active().term, Term{2});
  expect_convergence();
  ASSERT_TRUE(move_stream("host-east-0"));
  world_.run_for(30s);
  EXPECT_EQ(get_active().witness.name, "host-east-0");
}

TEST_F(ControllerTest, SlowReplicasShowThatTheRecordWasRestored) {
  create_streams();
  const StreamRecord old_record = get_record();
  get_node("home").crash();
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  ASSERT_TRUE(
      world_.get_registry_server().write({kStreamKeyPrefix + "s0", encode_record(old_record)}));
  replace_disk("host-home-0");
  start_host("host-home-0");
  start_database("s0", "home");
  for (const char* name : {"s0-east", "s0-west"}) {
    world_.get_fabric().set_latency(get_machine("controller-home"), get_machine(name),
                                    {150ms, 150ms});
  }

  start_leader("controller-home");
  world_.run_for(5s);
  EXPECT_EQ(get_record().claimed_term, old_record.claimed_term);

  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{}));
  EXPECT_EQ(get_active().primary.name, "s0-east");
  expect_convergence();
}

TEST_F(ControllerTest, OwnPausesAndPartitionsCauseNoReconfiguration) {
  append_interval_ = 50ms;
  create_streams();
  start_leader();
  for (const Duration duration : {600ms, 1400ms, 1900ms, 10000ms}) {
    processes_["controller-west"]->pause();
    world_.run_for(duration);
    processes_["controller-west"]->resume();
    world_.run_for(1s);
    isolate("controller-west");
    world_.run_for(duration);
    world_.get_fabric().heal(get_machine("controller-west"), get_machine("host-home-0"));
    world_.run_for(1s);
    world_.get_fabric().heal_all();
  }
  partition("controller-west", "host-home-0");
  world_.run_for(10s);
  world_.get_registry_server().set_available(false);
  world_.run_for(10s);
  EXPECT_EQ(get_record().claimed_term, Term{1});
  EXPECT_LT(get_longest_pause(), 100ms);
}

TEST_F(ControllerTest, StandbyTakesOverFromAStoppedDeadOrIsolatedLeader) {
  create_streams();
  Controller& first = start_leader("controller-home");
  const Controller& second = start_controller("controller-east");
  world_.run_for(1s);
  EXPECT_FALSE(second.get_statistics().is_leader);
  bool is_stopped = false;
  first.stop([&] { is_stopped = true; });
  EXPECT_TRUE(wait_until([&] { return is_stopped && second.get_statistics().is_leader; }, 500ms));

  const Controller& third = start_controller("controller-west");
  isolate("controller-east");
  EXPECT_TRUE(wait_until([&] { return third.get_statistics().is_leader; }, 4s));
  EXPECT_FALSE(second.get_statistics().is_leader);

  world_.get_fabric().heal_all();
  get_machine("controller-west").lose_power();
  get_machine("s0-home").lose_power();
  expect_term(2);
  EXPECT_LT(get_longest_pause(), 3s);
  EXPECT_EQ(second.get_statistics().leadership_count, 2);
}

TEST_F(ControllerTest, FinishesAnAbandonedCommandWithoutAutoFailover) {
  controller_options_.is_auto_failover_enabled = false;
  create_streams();
  const Controller& controller = start_leader();
  abandon_move();
  expect_term(3);
  EXPECT_EQ(get_active().witness.name, "host-home-1");
  EXPECT_EQ(count_activations(controller, Cause::kUnfinished), 1);
}

TEST_F(ControllerTest, RestoresTheActiveMembersIfAnAbandonedCommandCannotFinish) {
  controller_options_.is_auto_failover_enabled = false;
  create_streams();
  start_leader();
  abandon_move();
  get_machine("host-home-1").lose_power();
  expect_term(3);
  EXPECT_EQ(get_active().witness.name, "host-home-0");
}

TEST_F(ControllerTest, LeavesACommandAloneWhileItCopies) {
  controller_options_.is_auto_failover_enabled = false;
  create_streams();
  start_leader();
  record_bytes_ = 32 * kKiB;
  get_node("east").crash();
  world_.run_for(2s);
  get_node("home").crash();
  // With this round trip and the socket buffer, the candidate copies for several seconds.
  for (const char* source : {"host-home-0", "s0-west"}) {
    world_.get_fabric().set_latency(get_machine("s0-east"), get_machine(source), {100ms, 100ms});
  }
  ASSERT_TRUE(get_node("east").start());
  const TimePoint start_time = world_.get_time();
  EXPECT_EQ(promote({"s0", "s0-east"}).value().term, Term{2});
  EXPECT_GT(world_.get_time() - start_time,
            2 * controller_options_.reconfiguration.pending_timeout);
  EXPECT_THAT(progress_, testing::HasSubstr("left to copy"));
}

TEST_F(ControllerTest, FollowsAWitnessToItsNewAddressWithoutANewTerm) {
  create_streams();
  start_leader();
  start_host("host-home-0", 2);
  expect_term(1);
  EXPECT_EQ(get_active().witness.address, "host-home-0:2");
}

TEST_F(ControllerTest, ResendsTheConfigurationToAReplicaWithoutTheRegistry) {
  create_streams();
  start_leader();
  world_.get_registry_server().set_partitioned(get_machine("s0-east"), true);
  isolate("s0-east");
  ASSERT_TRUE(move_stream("host-home-1"));
  world_.run_for(5s);
  for (const char* sender : {"operator-home", "controller-west"}) {
    world_.get_fabric().reset_connections(get_machine(sender), get_machine("s0-east"));
  }
  world_.get_fabric().heal_all();
  expect_convergence();
}

TEST_F(ControllerTest, ReplacesWitnessWhoseDiskHangs) {
  create_streams(3);
  start_leader();
  get_machine("host-home-0").get_disk().options.latency = {1h, 1h};
  expect_convergence();
  for (const auto& [name, stream] : streams_)
    EXPECT_EQ(get_active(name).witness.name, "host-home-1");
  EXPECT_LT(get_longest_pause(), JournalOptions().stall_timeout + 3s);
}

TEST_F(ControllerTest, TermContinuesIfStalledDiskRecoversBeforeItsReplacement) {
  create_streams();
  simulation::DiskOptions& disk = get_machine("host-home-0").get_disk().options;
  disk.latency = {10s, 10s};
  expect_no_commits(8s);
  disk = {};
  // A write that has just begun still takes that long.
  world_.run_for(10s);
  start_leader();
  world_.run_for(5s);
  expect_term(1);
}

TEST_F(ControllerTest, PromotesReplicaIfDiskOfPrimaryHangs) {
  create_streams();
  start_leader();
  get_machine("s0-home").get_disk().options.latency = {1h, 1h};
  ASSERT_TRUE(wait_until([&] { return get_active().term == Term{2}; }));
  EXPECT_NE(get_active().primary.name, "s0-home");
  get_node("home").crash();
  expect_convergence();
}

}  // namespace
}  // namespace walwitness
