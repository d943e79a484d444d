#include "controller/offload_testing.h"
#include "operator/evacuation/evacuation_plan.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

class EvacuationTest : public ClusterTest {
 protected:
  static constexpr int kStreamCount = 4;

  /// s0 and s1 commit through host-home-0, and the others through host-home-1.
  void SetUp() override {
    append_interval_ = 20ms;
    create_streams(kStreamCount);
    for (const char* stream : {"s2", "s3"}) {
      ASSERT_TRUE(run_command<Configuration>(&Operator::move_stream, stream, "host-home-1"));
    }
    expect_convergence();
  }

  Result<std::vector<StreamEvacuation>> evacuate(const EvacuateRequest& request) {
    return run_command<std::vector<StreamEvacuation>>(&Operator::evacuate, request);
  }
  void lose_primaries() {
    for (const auto& [name, stream] : streams_) get_machine(name + "-home").lose_power();
  }
  /// Waits until the replicas have every commit, so that the check of their records still applies.
  void lose_hosts(const std::vector<std::string>& hosts) {
    world_.run_for(200ms);
    for (const std::string& host : hosts) get_machine(host).lose_power();
  }
  void expect_primaries_in(const std::string& zone) {
    for (const auto& [name, stream] : streams_) {
      EXPECT_EQ(get_active(name).primary.name, fmt::format("{}-{}", name, zone));
      EXPECT_EQ(get_zone(get_active(name).witness.name), zone);
    }
    expect_convergence();
  }
  static size_t count_failures(const std::vector<StreamEvacuation>& evacuations) {
    return std::ranges::count_if(evacuations, [](const auto& entry) { return !entry.status; });
  }
};

TEST_F(EvacuationTest, MovesEveryPrimaryOutOfTheZoneAndBack) {
  start_leader();
  const auto evacuations = evacuate({.zone = "home", .allow_data_loss = true}).value();
  ASSERT_EQ(evacuations.size(), kStreamCount);
  for (const StreamEvacuation& entry : evacuations) {
    EXPECT_TRUE(entry.status) << progress_;
    EXPECT_EQ(entry.primary, get_active(entry.stream).primary.name);
    EXPECT_NE(get_zone(entry.primary), "home");
    EXPECT_EQ(entry.data_loss, "");
    EXPECT_EQ(get_override_term(get_active(entry.stream)), Term{});
  }
  expect_convergence();
  EXPECT_THAT(evacuate({.zone = "home"}).value(), testing::IsEmpty());
  EXPECT_EQ(count_failures(evacuate({.target_zone = "home"}).value()), 0);
  expect_primaries_in("home");
}

TEST_F(EvacuationTest, DryRunNamesTheTargetsAndChangesNothing) {
  const Term claimed_term = get_record().claimed_term;
  const auto evacuations =
      evacuate({.zone = "home", .target_zone = "west", .is_dry_run = true}).value();
  ASSERT_EQ(evacuations.size(), kStreamCount);
  EXPECT_EQ(evacuations[0].primary, "s0-west");
  EXPECT_EQ(evacuations[0].log_host, "host-west-0");
  EXPECT_EQ(evacuations[0].data_loss, "");
  lose_primaries();
  lose_hosts({"host-home-0"});
  const auto forced =
      evacuate({.zone = "home", .is_dry_run = true, .allow_data_loss = true}).value();
  EXPECT_THAT(forced[0].data_loss, HasSubstr("any commits after lsn="));
  EXPECT_EQ(forced[2].data_loss, "");
  EXPECT_EQ(get_record().claimed_term, claimed_term);
}

TEST_F(EvacuationTest, GivesUpCommitsOnlyOnRequestAndOnlyWithoutAnotherWay) {
  lose_primaries();
  lose_hosts({"host-home-0"});
  const auto lossless = evacuate({.zone = "home", .target_zone = "east"}).value();
  ASSERT_EQ(lossless.size(), kStreamCount);
  EXPECT_THAT(lossless[0].status,
              has_error(ErrorCode::kDataLoss, "--allow-data-loss would promote s0-east"));
  EXPECT_EQ(count_failures(lossless), 2);
  EXPECT_EQ(get_active("s0").primary.name, "s0-home");
  const auto forced =
      evacuate({.zone = "home", .target_zone = "east", .allow_data_loss = true}).value();
  ASSERT_EQ(forced.size(), 2);
  EXPECT_THAT(forced[0].data_loss, HasSubstr("any commits after lsn="));
  EXPECT_EQ(get_override_term(get_active("s0")), get_active("s0").term);
  EXPECT_EQ(get_override_term(get_active("s2")), Term{});
  expect_primaries_in("east");
}

TEST_F(EvacuationTest, UsesNoOverrideWhileThePrimaryAnswers) {
  lose_hosts({"host-home-0", "host-home-1"});
  const auto evacuations =
      evacuate({.zone = "home", .target_zone = "east", .allow_data_loss = true}).value();
  EXPECT_EQ(count_failures(evacuations), 0) << progress_;
  for (const auto& [name, stream] : streams_)
    EXPECT_EQ(get_override_term(get_active(name)), Term{});
  expect_primaries_in("east");
}

TEST_F(EvacuationTest, WaitsForTheLostMachinesOnce) {
  lose_primaries();
  lose_hosts({"host-home-0", "host-home-1"});
  const TimePoint start_time = world_.get_time();
  const auto evacuations =
      evacuate({.zone = "home", .concurrency = 1, .allow_data_loss = true}).value();
  EXPECT_EQ(count_failures(evacuations), 0) << progress_;
  EXPECT_LT(world_.get_time() - start_time, 3s + kStreamCount * 900ms) << progress_;
  expect_convergence();
}

TEST_F(EvacuationTest, OverrideFollowsRefusedConnectionsAtOnce) {
  for (const auto& [name, stream] : streams_) get_node("home", name).crash();
  world_.run_for(200ms);
  for (const char* host : {"host-home-0", "host-home-1"}) processes_.at(host)->crash();
  const auto evacuations = evacuate({.zone = "home", .allow_data_loss = true}).value();
  EXPECT_EQ(count_failures(evacuations), 0) << progress_;
  EXPECT_THAT(progress_, HasSubstr("6 nodes do not answer"));
  expect_convergence();
}

TEST_F(EvacuationTest, OverrideWaitsForAReplicaThatAnsweredTheSurvey) {
  for (const char* stream : {"s0", "s1"}) partition("host-home-0", std::string(stream) + "-east");
  world_.run_for(500ms);
  lose_primaries();
  lose_hosts({"host-home-0", "host-home-1"});
  std::optional<std::vector<StreamEvacuation>> evacuations;
  operator_->evacuate({.zone = "home", .allow_data_loss = true},
                      [&](const auto& result) { evacuations = result.value(); });
  ASSERT_TRUE(
      world_.run_until([&] { return progress_.find("streams to evacuate") != std::string::npos; }));
  get_node("west").process->pause();
  world_.run_for(2s);
  get_node("west").process->resume();
  ASSERT_TRUE(wait_until([&] { return evacuations.has_value(); }));
  EXPECT_EQ(count_failures(*evacuations), 0) << progress_;
  // Compares s0-east with the longer log of s0-west.
  expect_convergence();
}

TEST_F(EvacuationTest, ListsAStreamWithoutATargetAndMovesTheOthers) {
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s1", "s1-west"}));
  get_node("west", "s2").crash();
  const auto evacuations =
      evacuate({.zone = "home", .target_zone = "west", .allow_data_loss = true}).value();
  EXPECT_THAT(evacuations[1].status,
              has_error(ErrorCode::kInvalidArgument, "no replica to promote in zone west"));
  EXPECT_THAT(evacuations[2].status.error().message, HasSubstr("s2-west is unreachable"));
  EXPECT_EQ(count_failures(evacuations), 2);
  EXPECT_EQ(get_active("s2").primary.name, "s2-home");
  EXPECT_EQ(get_active("s3").primary.name, "s3-west");
}

TEST_F(EvacuationTest, RefusesAnUnknownOrContradictoryScope) {
  EXPECT_THAT(evacuate({}), has_error(ErrorCode::kInvalidArgument, "--zone"));
  EXPECT_THAT(evacuate({.zone = "hone"}), has_error(ErrorCode::kNotFound, "[east, home, west]"));
  EXPECT_THAT(evacuate({.zone = "home", .target_zone = "south"}),
              has_error(ErrorCode::kNotFound, "zone south"));
  EXPECT_THAT(evacuate({.zone = "home", .target_zone = "home"}),
              has_error(ErrorCode::kInvalidArgument, "are both home"));
}

TEST_F(EvacuationTest, DryRunAndRealRunRefuseATargetThatFailsTheReadinessCheck) {
  partition("s0-east", "host-home-0");
  for (const bool is_dry_run : {true, false}) {
    const auto evacuations =
        evacuate({.zone = "home", .target_zone = "east", .is_dry_run = is_dry_run}).value();
    EXPECT_EQ(count_failures(evacuations), 1) << progress_;
    EXPECT_THAT(evacuations[0].status, has_error(ErrorCode::kUnavailable, "s0-east is not ready"));
    EXPECT_EQ(get_active("s0").primary.name, "s0-home");
  }
}

TEST_F(OffloadClusterTest, DryRunAndEvacuationAgreeWhileTheObjectStoreIsDown) {
  const auto evacuate = [&](bool is_dry_run) {
    const EvacuateRequest request{
        .zone = "home", .is_dry_run = is_dry_run, .allow_data_loss = true};
    return run_command<std::vector<StreamEvacuation>>(&Operator::evacuate, request).value().at(0);
  };
  offload_backlog();
  processes_.at("controller-west")->crash();
  server_.options.is_down = true;
  for (const char* name : {"s0-home", "s0-east"}) get_machine(name).lose_power();
  get_node("west").process->resume();
  world_.run_for(10s);
  const Term claimed_term = get_record().claimed_term;
  for (const bool is_dry_run : {true, false}) {
    EXPECT_THAT(evacuate(is_dry_run).status,
                has_error(ErrorCode::kUnavailable, "s0-west needs offloaded log"));
  }
  EXPECT_EQ(get_record().claimed_term, claimed_term);

  server_.options.is_down = false;
  world_.run_for(5s);
  for (const bool is_dry_run : {true, false}) {
    const StreamEvacuation evacuation = evacuate(is_dry_run);
    EXPECT_EQ(evacuation.primary, "s0-west") << progress_;
    EXPECT_EQ(evacuation.data_loss, "");
  }
  expect_convergence();
}

TEST(EvacuationPlanTest, WeighsACopyAgainstTheLoadOfAMachine) {
  StatusSnapshot snapshot;
  snapshot.databases = {{"east", make_database_status("east", 400)},
                        {"west", make_database_status("west", 399)}};
  const auto list_targets = [&](size_t east_count) {
    return list_costlier_targets({{"east", east_count}, {"west", 2}}, make_base(), snapshot);
  };
  EXPECT_THAT(list_targets(5), testing::ElementsAre("west"));
  EXPECT_THAT(list_targets(20), testing::ElementsAre("east"));
  snapshot.databases.clear();
  EXPECT_THAT(list_targets(2), testing::IsEmpty());
  EXPECT_THAT(list_targets(3), testing::ElementsAre("east"));
}

class InterruptedEvacuationTest : public EvacuationTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedEvacuationTest, RepetitionFinishesWithoutAController) {
  operator_->evacuate({.zone = "home", .target_zone = "east", .concurrency = 2},
                      [](const auto&) {});
  world_.run_for(GetParam() * 1ms);
  start_operator();
  EXPECT_EQ(count_failures(evacuate({.zone = "home", .target_zone = "east"}).value()), 0)
      << progress_;
  expect_primaries_in("east");
}

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedEvacuationTest, testing::Range(300, 1200, 150));

}  // namespace
}  // namespace walwitness
