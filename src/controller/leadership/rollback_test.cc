#include <gmock/gmock.h>

#include "controller/cluster_testing.h"
#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

using testing::HasSubstr;
using testing::Not;

class RollbackTest : public ClusterTest {
 protected:
  RollbackTest() {
    operator_options_.retry_timeout = 5s;
    start_operator();
    create_streams();
  }

  void stop_machines(const std::vector<std::string>& names) {
    for (const std::string& name : names) get_machine(name).lose_power();
  }
  /// Promotes s0-east with host-east-0, while the primary of term 1 is off, and commits there.
  void promote_unnoticed() {
    stop_machines({"s0-home"});
    ASSERT_TRUE(promote({"s0", "s0-east"}));
    // As the command's exit does, this ends its pending notification of s0-home.
    start_operator();
    expect_convergence();
  }
  /// Copies the registry just after the next claim.
  void copy_registry_at_claim() {
    registry_.on_change = [this](const RegistryEntry&) {
      if (!image_ && get_record().pending) image_ = registry_.copy_image();
    };
  }
  bool is_rollback_reported() {
    return !run_command<ClusterStatus>(&Operator::get_status)->registry.rollback_reason.empty();
  }
  void expect_refusal(const PromoteRequest& request, const std::string& message) {
    const Term term = get_active().term;
    const Result<Configuration> result = promote(request);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr(message));
    EXPECT_EQ(get_active().term, term);
  }

  simulation::RegistryServer& registry_ = world_.get_registry_server();
  std::optional<simulation::RegistryServer::Image> image_;
};

TEST_F(RollbackTest, HostThatCannotReachTheRegistryRefusesAnOldRecordAfterAPowerLoss) {
  image_ = registry_.copy_image();
  for (const char* name : {"host-home-1", "host-west-0"}) {
    registry_.set_partitioned(get_machine(name), true);
  }
  promote_unnoticed();
  stop_machines({"s0-east", "s0-west", "host-east-0", "host-home-1", "host-west-0"});
  replace_disk("host-home-0");
  registry_.restore_image(*image_);
  start_database("s0", "home");
  start_host("host-home-0");
  expect_refusal({"s0", "s0-home"}, "more than half of the votes do not answer");

  for (const char* name : {"host-home-1", "host-west-0"}) start_host(name);
  expect_refusal({"s0", "s0-home"}, "registry recover");
  expect_refusal({.stream = "s0", .primary = "s0-home", .allow_data_loss = true},
                 "registry recover");
  EXPECT_EQ(get_record().claimed_term, Term{1});
  EXPECT_FALSE(is_rollback_reported());

  registry_.heal_all();
  world_.run_for(5s);
  EXPECT_TRUE(is_rollback_reported());
  start_host("host-east-0");
  for (const char* zone : {"east", "west"}) start_database("s0", zone);
  world_.run_for(1s);
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{}));
  start_leader();
  expect_convergence();
  EXPECT_EQ(get_active().primary.name, "s0-east");
  EXPECT_FALSE(is_rollback_reported());
}

TEST_F(RollbackTest, RecordFromBeforeAnActivationNeedsAMemberOfThatClaim) {
  for (const char* name : {"host-home-0", "host-home-1", "host-west-0"}) {
    registry_.set_partitioned(get_machine(name), true);
  }
  copy_registry_at_claim();
  promote_unnoticed();
  stop_machines({"s0-east", "s0-west", "host-east-0"});
  replace_disk("host-home-0");
  registry_.restore_image(*image_);
  registry_.heal_all();
  start_host("host-home-0");
  start_database("s0", "home");
  world_.run_for(1s);
  const PromoteRequest request{.stream = "s0", .primary = "s0-home", .trust_disk = true};
  for (int command_count = 0; command_count < 2; ++command_count) {
    expect_refusal(request, "chose primary s0-east and log host host-east-0");
  }

  start_host("host-east-0");
  expect_refusal(request, "");
}

TEST_F(RollbackTest, ActivationThatWasSuspendedAcrossARollbackIsNeverServed) {
  operator_->promote({"s0", "s0-east"}, [](const Result<Configuration>&) {});
  ASSERT_TRUE(world_.run_until([&] { return progress_.find("sealed") != std::string::npos; }));
  // The command's activation fails to reach the registry, and is repeated after the pause.
  simulation::Process& command = *processes_.at("operator-home");
  registry_.set_partitioned(get_machine("operator-home"), true);
  world_.run_for(400ms);
  command.pause();
  image_ = registry_.copy_image();
  registry_.set_partitioned(get_machine("host-east-0"), true);
  registry_.set_partitioned(get_machine("s0-east"), true);
  get_machine("controller-west");
  partition("controller-west", "s0-east");
  start_leader();
  ASSERT_TRUE(wait_until([&] { return get_active().term > Term{2}; }));
  ASSERT_EQ(get_active().primary.name, "s0-home");
  stop_machines({"controller-west"});

  registry_.restore_image(*image_);
  registry_.heal_all();
  command.resume();
  ASSERT_TRUE(wait_until([&] { return get_active().term == Term{2}; }));
  // The fixture fails if s0-east commits records of its own.
  world_.run_for(5s);
  EXPECT_TRUE(is_rollback_reported());
}

class TiedVotesTest : public RollbackTest {
 protected:
  /// Leaves one vote to host-home-0 and one to host-east-0.
  TiedVotesTest() {
    for (const std::string host : {"host-home-1", "host-west-0"}) {
      EXPECT_TRUE(registry_.write({kDrainKeyPrefix + host, encode_record(DrainRecord{host})}));
      stop_machines({host});
    }
    start_leader();
    world_.run_for(3s);
  }
};

TEST_F(TiedVotesTest, HalfOfTheVotesStartNoTermAfterARestore) {
  image_ = registry_.copy_image();
  for (const char* name : {"host-home-0", "s0-west"}) {
    registry_.set_partitioned(get_machine(name), true);
    isolate(name);
  }
  ASSERT_TRUE(wait_until([&] { return get_active().witness.name == "host-east-0"; }));
  world_.run_for(1s);
  stop_machines({"s0-home", "s0-east", "host-east-0", "controller-west"});
  registry_.restore_image(*image_);
  registry_.heal_all();
  world_.get_fabric().heal_all();
  start_leader();
  world_.run_for(10s);
  expect_refusal({"s0", "s0-west"}, "every member of etcd has restarted");
  EXPECT_EQ(get_record().claimed_term, Term{1});
}

enum class LostVote : uint8_t { kDrained, kWiped, kUnlisted };

class LostVoteTest : public TiedVotesTest, public testing::WithParamInterface<LostVote> {};

TEST_P(LostVoteTest, RestoreStartsNoTermWithoutTheHostThatStoredTheLostOne) {
  const std::string host = "host-east-0";
  image_ = registry_.copy_image();
  for (const char* name : {"host-home-0", "s0-west"}) {
    registry_.set_partitioned(get_machine(name), true);
    isolate(name);
  }
  ASSERT_TRUE(wait_until([&] { return get_active().witness.name == host; }));
  world_.run_for(1s);
  stop_machines({"s0-home", "s0-east", host, "controller-west"});
  registry_.restore_image(*image_);
  if (GetParam() == LostVote::kDrained) {
    ASSERT_TRUE(registry_.write({kDrainKeyPrefix + host, encode_record(DrainRecord{host})}));
  } else if (GetParam() == LostVote::kUnlisted) {
    ASSERT_TRUE(registry_.write({kNodeKeyPrefix + host}));
  } else {
    replace_disk(host);
    start_host(host);
  }
  registry_.heal_all();
  world_.get_fabric().heal_all();
  start_leader();
  world_.run_for(10s);
  expect_refusal({"s0", "s0-west"}, "may have been restored");
  EXPECT_EQ(get_record().claimed_term, Term{1});
  EXPECT_THAT(
      run_command<ClusterStatus>(&Operator::get_status)->streams.at(0).status.unprotected_reason,
      HasSubstr("may have been restored"));
}

INSTANTIATE_TEST_SUITE_P(Hosts, LostVoteTest,
                         testing::Values(LostVote::kDrained, LostVote::kWiped,
                                         LostVote::kUnlisted));

TEST_F(TiedVotesTest, PrimaryThatFailsDuringARestartIsReplacedIfEveryVoterAnswers) {
  stop_machines({"s0-home"});
  registry_.restart_processes();
  expect_convergence();
  EXPECT_NE(get_active().primary.name, "s0-home");
}

TEST_F(RollbackTest, StreamThatServesAfterARestartFailsOverWithoutAVoter) {
  start_leader();
  world_.run_for(3s);
  stop_machines({"host-home-1"});
  registry_.restart_processes();
  world_.run_for(4s);
  stop_machines({"s0-home"});
  expect_convergence();
  EXPECT_NE(get_active().primary.name, "s0-home");
}

TEST_F(RollbackTest, WitnessThatFailsDuringARestartIsReplacedIfMostVotersAnswer) {
  start_leader();
  world_.run_for(3s);
  stop_machines({"host-home-0"});
  registry_.restart_processes();
  expect_convergence();
  EXPECT_NE(get_active().witness.name, "host-home-0");
}

TEST_F(RollbackTest, UnconfirmedStreamIsPromotedWithTrustDisk) {
  start_leader();
  world_.run_for(3s);
  stop_machines({"host-home-1", "s0-home"});
  registry_.restart_processes();
  world_.run_for(10s);
  expect_refusal({"s0", "s0-east"}, "--trust-disk");
  ASSERT_TRUE(promote({"s0", "s0-east", /*trust_disk=*/true}));
  expect_convergence();
  world_.run_for(3s);
  const RegistryEntry entry = registry_.read(kClusterKey, Registry::Match::kKey).at(0);
  EXPECT_THAT(decode_cluster_entry(entry).unconfirmed_streams, testing::IsEmpty());
}

TEST_F(RollbackTest, LostRaceIsNotReportedAsARestore) {
  for (Duration delay{}; delay < 400ms; delay += 20ms) {
    const std::string primary = get_active().primary.name == "s0-east" ? "s0-west" : "s0-east";
    int done_count = 0;
    operator_->promote({"s0", primary}, [&](const auto&) { ++done_count; });
    world_.run_for(delay);
    operator_->promote({"s0", primary}, [&](const auto&) { ++done_count; });
    while (done_count < 2) {
      const Result<ClusterStatus> status = run_command<ClusterStatus>(&Operator::get_status);
      ASSERT_THAT(status->streams.at(0).status.unprotected_reason, Not(HasSubstr("restored")));
    }
    expect_convergence();
  }
  EXPECT_THAT(progress_, HasSubstr("another change"));
  EXPECT_THAT(progress_, Not(HasSubstr("restored")));
}

TEST_F(TiedVotesTest, HalfOfTheVotesSufficeOnceAMajorityHasConfirmedARestart) {
  registry_.restart_processes();
  world_.run_for(3s);
  stop_machines({"host-home-0"});
  expect_convergence();
  EXPECT_EQ(get_active().witness.name, "host-east-0");
}

TEST_F(TiedVotesTest, DrainOfTheLostHostEndsTheWaitAfterARestart) {
  stop_machines({"host-east-0"});
  registry_.restart_processes();
  world_.run_for(10s);
  EXPECT_THAT(
      run_command<ClusterStatus>(&Operator::get_status)->streams.at(0).status.unprotected_reason,
      HasSubstr("every member of etcd has restarted"));
  ASSERT_TRUE(registry_.write(
      {kDrainKeyPrefix + "host-east-0", encode_record(DrainRecord{"host-east-0"})}));
  stop_machines({"s0-home"});
  expect_convergence();
}

TEST_F(RollbackTest, CheckThatOverlapsARecoveryWritesNoReport) {
  const std::string host = "host-west-0";
  registry_.options.latency = {5ms, 5ms};
  for (Duration delay{}; delay < 200ms; delay += 10ms) {
    image_ = registry_.copy_image();
    ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{}));
    world_.run_for(1s);
    registry_.restore_image(*image_);
    world_.run_for(delay);
    processes_.at(host)->pause();
    ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set{host}));

    registry_.on_change = [&](const RegistryEntry& entry) {
      EXPECT_EQ(decode_rollback_reason(entry), "") << "delay=" << delay / 1ms << "ms";
    };
    processes_.at(host)->resume();
    world_.run_for(2s);
    registry_.on_change = nullptr;
  }
}

TEST_F(RollbackTest, RestartedHostWithdrawsAReportThatOutlastedTheRecovery) {
  stop_machines({"host-west-0"});
  ASSERT_TRUE(registry_.write({kShutdownKeyPrefix + "host-west-0",
                               encode_record(ShutdownRecord{.rollback_reason = "delayed"})}));
  EXPECT_TRUE(is_rollback_reported());
  start_host("host-west-0");
  world_.run_for(2s);
  EXPECT_FALSE(is_rollback_reported());
}

TEST_F(RollbackTest, RunningHostWithdrawsAReportWhoseWriteWasDelayed) {
  world_.run_for(1s);
  ASSERT_TRUE(registry_.write({kShutdownKeyPrefix + "host-home-0",
                               encode_record(ShutdownRecord{.rollback_reason = "delayed"})}));
  EXPECT_TRUE(is_rollback_reported());
  world_.run_for(11s);
  EXPECT_FALSE(is_rollback_reported());
}

TEST_F(RollbackTest, RecoveredRecordIsNewerThanALostEditThatNoNodeHasReceived) {
  StreamRecord lost = get_record();
  list_joining_witness(lost, {"host-home-1"}, 1);
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{}));
  EXPECT_TRUE(is_newer(get_active(), lost.active));
  expect_convergence();
}

TEST_F(RollbackTest, RecordOfAnEarlierAttemptDoesNotReplaceARecoveredOneOfTheSameRevision) {
  const StoredStream lost{get_record(), 40};
  StoredStream recovered = lost;
  recovered.record.claimed_term.value += 1000;
  ClusterState cluster;
  cluster.store_stream(recovered);
  cluster.store_stream(lost, &lost);
  EXPECT_EQ(cluster.find_stream("s0")->record.claimed_term, recovered.record.claimed_term);
  cluster.store_stream(lost, &recovered);
  EXPECT_EQ(cluster.find_stream("s0")->record.claimed_term, lost.record.claimed_term);
}

TEST_F(RollbackTest, LostZoneAndLostHostBlockNoClaim) {
  isolate("host-west-0");
  isolate("s0-west");
  start_leader("controller-east");
  stop_machines({"host-home-0"});
  ASSERT_TRUE(wait_until([&] { return get_active().witness.name == "host-home-1"; }, 10s));
}

TEST_F(RollbackTest, DrainOfLostHostsRestoresTheQuorum) {
  stop_machines({"host-east-0", "host-west-0"});
  const Result<Configuration> result = move_stream("host-home-1");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("drain those that are lost"));
  EXPECT_FALSE(get_record().pending);

  ASSERT_TRUE(run_command<void>(&Operator::drain_host, "host-west-0"));
  EXPECT_TRUE(move_stream("host-home-1"));
}

TEST_F(RollbackTest, RestartedReplicaTakesNoReadFloorFromAnOldRecord) {
  image_ = registry_.copy_image();
  const simulation::DiskImage disk = get_machine("s0-west").get_disk().copy_image();
  // A crash keeps the incarnation, with which the host serves term 1 again.
  processes_.at("host-home-0")->crash();
  ASSERT_TRUE(move_stream("host-home-1"));
  expect_convergence();
  stop_machines({"s0-home", "s0-east", "host-home-1"});
  replace_disk("s0-west", disk);
  for (const char* name : {"host-east-0", "host-west-0"}) {
    registry_.set_partitioned(get_machine(name), true);
  }
  registry_.restore_image(*image_);
  start_host("host-home-0");
  start_database("s0", "west");
  world_.run_for(10s);
  EXPECT_EQ(get_node("west").role, NodeRole::kLoading);
}

TEST_F(RollbackTest, RecoveryNamesAMemberThatHasNoNodeRecord) {
  registry_.set_partitioned(get_machine("s0-west"), true);
  ASSERT_TRUE(registry_.write({.key = kNodeKeyPrefix + "s0-west"}));
  EXPECT_FALSE(run_command<void>(&Operator::recover_registry, std::set<std::string>{}));
  EXPECT_THAT(progress_, HasSubstr("s0-west has no node record"));
  EXPECT_FALSE(is_rollback_reported());
}

TEST_F(RollbackTest, RecoveryDeletesAStreamWithoutAConfigurationOnlyOnRequest) {
  image_ = registry_.copy_image();
  CreateStreamRequest request = start_databases("s1");
  request.log_host = "host-home-1";
  ASSERT_TRUE(run_command<Configuration>(&Operator::create_stream, request));
  world_.run_for(1s);
  // Every process that has seen the record keeps its configuration in memory.
  stop_machines({"host-home-1", "s1-home", "s1-east", "s1-west"});
  registry_.restore_image(*image_);
  for (const char* name : {"host-home-0", "host-east-0", "host-west-0"}) {
    processes_.at(name)->crash();
    start_host(name);
  }
  EXPECT_FALSE(
      run_command<void>(&Operator::recover_registry, std::set<std::string>{"host-home-1"}));
  EXPECT_THAT(progress_, HasSubstr("delete the stream with --ignore s1"));
  EXPECT_FALSE(get_record("s1").is_deleted);

  EXPECT_TRUE(
      run_command<void>(&Operator::recover_registry, std::set<std::string>{"host-home-1", "s1"}));
  world_.run_for(2s);
  EXPECT_TRUE(get_record("s1").is_deleted);
  EXPECT_FALSE(is_rollback_reported());
}

}  // namespace
}  // namespace walwitness
