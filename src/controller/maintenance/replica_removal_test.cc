#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

class ReplicaRemovalTest : public ClusterTest {
 protected:
  ReplicaRemovalTest() {
    operator_options_.reconfiguration.registry_timeout = 60s;
    operator_options_.retry_timeout = 30s;
    start_operator();
    record_bytes_ = 4 * kKiB;
    create_streams();
    EXPECT_TRUE(run_command<Configuration>(&Operator::set_stream, SetStreamRequest{"s0", kMiB}));
  }

  /// Starts to remove s0-east, and disconnects the command from the registry when the witness
  /// answers it. So its edit is delayed until finish_removal.
  void start_removal() {
    bool is_answered = false;
    world_.get_fabric().on_send = [&](const simulation::Socket& source,
                                      const simulation::Socket& target, const Bytes&) {
      is_answered |= source.machine == &get_machine("host-home-0") &&
                     target.machine == &get_machine("operator-home");
    };
    operator_->remove_replica({"s0", "s0-east"}, [this](auto result) { result_ = result; });
    ASSERT_TRUE(world_.run_until([&] { return is_answered; }));
    world_.get_fabric().on_send = {};
    world_.get_registry_server().set_partitioned(get_machine("operator-home"), true);
  }
  Result<Configuration> finish_removal() {
    world_.get_registry_server().set_partitioned(get_machine("operator-home"), false);
    CHECK(wait_until([&] { return result_.has_value(); }, 120s), "the command did not end");
    return *result_;
  }
  /// Starts another command process. The first one continues.
  void start_second_operator() {
    simulation::Process& process = start_process("operator-home-2");
    operator_ = &process.own(
        create_operator(process.get_loop(), process.get_registry(), operator_options_));
  }
  /// The rollback loses an edit that sets the cap to 2 MiB.
  void delay_removal_across_rollback() {
    start_removal();
    start_second_operator();
    const simulation::RegistryServer::Image image = world_.get_registry_server().copy_image();
    ASSERT_TRUE(
        run_command<Configuration>(&Operator::set_stream, SetStreamRequest{"s0", 2 * kMiB}));
    world_.get_registry_server().restore_image(image);
    ASSERT_TRUE(finish_removal());
  }
  StreamSummary get_summary() {
    return run_command<ClusterStatus>(&Operator::get_status)->streams.at(0);
  }
  /// The primary's disk is lost, and s0-west must have every commit after its promotion.
  void expect_failover_to_west() {
    replace_disk("s0-home");
    ASSERT_TRUE(get_node("west").start());
    ASSERT_TRUE(promote({"s0", "s0-west"}));
    EXPECT_TRUE(wait_until([&] {
      return get_node("west").records.size() >= streams_["s0"].committed_records.size();
    }));
  }

  std::optional<Result<Configuration>> result_;
};

TEST_F(ReplicaRemovalTest, RemainingReplicaDoesNotBreakBeforeTheEdit) {
  start_removal();
  get_node("west").crash();
  world_.run_for(10s);
  ASSERT_TRUE(finish_removal());
  EXPECT_EQ(get_summary().replicas.at(0).status.slot.state, SlotState::kActive);
  expect_failover_to_west();
}

TEST_F(ReplicaRemovalTest, DelayedEditKeepsTheOnlyReplicaOfARolledBackRecord) {
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-west"}));
  const simulation::RegistryServer::Image image = world_.get_registry_server().copy_image();
  ASSERT_TRUE(run_command<Configuration>(&Operator::add_replica, ReplicaRequest{"s0", "s0-west"}));
  // Otherwise the witness refuses the removal, and the command never starts its edit.
  ASSERT_TRUE(wait_until([&] {
    const SlotStatus substitute = get_summary().replicas.at(1).status;
    return substitute.slot.state == SlotState::kActive && substitute.is_connected;
  }));
  expect_convergence();
  start_removal();
  // No host reports the rollback.
  for (const char* host : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
    world_.get_registry_server().set_partitioned(get_machine(host), true);
  }
  world_.get_registry_server().restore_image(image);
  EXPECT_THAT(finish_removal(), has_error(ErrorCode::kInvalidArgument, "only replica"));
  EXPECT_EQ(get_active().replicas.size(), 1);
}

TEST_F(ReplicaRemovalTest, RecoveryDiscardsADelayedEditWhosePreparationALostEditEnded) {
  ASSERT_NO_FATAL_FAILURE(delay_removal_across_rollback());
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{})) << progress_;
  EXPECT_EQ(get_active().replicas.size(), 2);
  EXPECT_EQ(get_active().retention_cap_bytes, 2 * kMiB);
}

TEST_F(ReplicaRemovalTest, DelayedEditWithTheRevisionOfALostEditDoesNotHideTheRollback) {
  ASSERT_NO_FATAL_FAILURE(delay_removal_across_rollback());
  world_.run_for(2s);
  // This edit would deliver the removal, whose preparation the lost edit has ended.
  const SetStreamRequest edit{"s0", 3 * kMiB};
  EXPECT_THAT(run_command<Configuration>(&Operator::set_stream, edit),
              has_error(ErrorCode::kDataLoss, "registry recover"));

  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{})) << progress_;
  world_.run_for(2s);
  EXPECT_TRUE(run_command<Configuration>(&Operator::set_stream, edit));
  EXPECT_EQ(get_active().replicas.size(), 2);
}

TEST_F(ReplicaRemovalTest, RemainingReplicaDoesNotBreakAfterAWitnessRestart) {
  start_removal();
  get_node("west").crash();
  start_host("host-home-0");
  world_.run_for(10s);
  ASSERT_TRUE(finish_removal());
  expect_failover_to_west();
}

TEST_F(ReplicaRemovalTest, RemovedReplicaPermitsNoAcknowledgement) {
  start_removal();
  replace_disk("s0-west");
  partition("s0-west", "s0-home");
  partition("s0-west", "s0-east");
  ASSERT_TRUE(get_node("west").start());
  record_bytes_ = 100;
  world_.run_for(2s);
  expect_no_commits(1s);
}

TEST_F(ReplicaRemovalTest, ConcurrentRemovalOfTheOtherReplicaIsRefused) {
  start_removal();
  start_second_operator();
  record_bytes_ = 100;
  EXPECT_THAT(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-west"}),
      has_error(ErrorCode::kUnavailable, "last usable replica"));
  EXPECT_EQ(finish_removal().value().replicas.at(0).name, "s0-west");
}

TEST_F(ReplicaRemovalTest, ConcurrentResyncOfTheOtherReplicaIsRefused) {
  start_removal();
  start_second_operator();
  record_bytes_ = 100;
  EXPECT_THAT(run_command<void>(&Operator::resync_replica, ReplicaRequest{"s0", "s0-west"}),
              has_error(ErrorCode::kUnavailable, "last usable replica"));
  expect_convergence();
  EXPECT_EQ(get_node("west").clear_count, 0);
  ASSERT_TRUE(run_command<void>(&Operator::resync_replica, ReplicaRequest{"s0", "s0-west", true}));
  EXPECT_TRUE(wait_until([&] { return get_node("west").clear_count > 0; }));
}

TEST_F(ReplicaRemovalTest, ConcurrentResyncsLeaveOneReplicaActive) {
  for (const char* replica : {"s0-east", "s0-west"}) {
    operator_->resync_replica({"s0", replica}, [](const Status& status) { EXPECT_TRUE(status); });
  }
  const auto has_resynced = [&] {
    return get_node("east").clear_count > 0 && get_node("west").clear_count > 0;
  };
  const auto is_loading = [&](const char* name) {
    return get_node(name).role == NodeRole::kLoading;
  };
  EXPECT_TRUE(
      wait_until([&] { return has_resynced() || (is_loading("east") && is_loading("west")); }));
  if (!has_resynced()) {
    // A replica with its snapshot and an active slot can take over before it serves reads.
    const size_t index = get_node("east").clear_count > 0 ? 0 : 1;
    const auto& node = get_node(index == 0 ? "east" : "west");
    EXPECT_GT(node.clear_count, 0);
    EXPECT_FALSE(node.records.empty());
    EXPECT_EQ(get_summary().replicas.at(index).status.slot.state, SlotState::kActive);
    ASSERT_TRUE(wait_until(has_resynced));
  }
  EXPECT_TRUE(has_resynced());
  expect_convergence();
}

TEST_F(ReplicaRemovalTest, ReconfigurationCancelsTheDecision) {
  start_removal();
  start_second_operator();
  ASSERT_TRUE(move_stream("host-home-1"));
  get_node("west").crash();
  world_.run_for(10s);
  EXPECT_EQ(get_summary().replicas.at(1).status.slot.state, SlotState::kBroken);
  EXPECT_THAT(finish_removal(), has_error(ErrorCode::kUnavailable, "last usable replica"));
  EXPECT_EQ(get_active().replicas.size(), 2);
  expect_convergence();
}

TEST_F(ReplicaRemovalTest, ReplicaWithAnUnknownPositionIsNotRemovedWithoutASubstitute) {
  get_node("east").crash();
  ASSERT_TRUE(wait_until(
      [&] { return get_summary().replicas.at(0).status.slot.state == SlotState::kBroken; }));
  record_bytes_ = 100;
  // The primary's restart and the loss of the witness leave no member that knows the slots.
  get_node("west").crash();
  get_node("home").crash();
  replace_disk("host-home-0");
  ASSERT_TRUE(get_node("home").start());
  ASSERT_TRUE(promote({"s0", "s0-home", /*trust_disk=*/true}));
  ASSERT_EQ(get_summary().replicas.at(1).status.slot.state, SlotState::kResyncing);

  EXPECT_THAT(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-west"}),
      has_error(ErrorCode::kUnavailable, "may be the last usable replica"));
  expect_failover_to_west();
}

TEST_F(ReplicaRemovalTest, ControllerCancelsTheRemovalOfACrashedCommand) {
  start_removal();
  start_operator();
  world_.get_registry_server().set_partitioned(get_machine("operator-home"), false);
  get_node("west").crash();
  world_.run_for(10s);
  EXPECT_THAT(get_summary().status.throttle_reason, HasSubstr("removal of s0-east"));
  const size_t record_count = streams_["s0"].committed_records.size();
  start_leader();
  EXPECT_TRUE(
      wait_until([&] { return streams_["s0"].committed_records.size() > record_count + 1000; }));
  EXPECT_EQ(get_active().replicas.size(), 2);
  EXPECT_EQ(get_active().term, Term{1});
}

}  // namespace
}  // namespace walwitness
