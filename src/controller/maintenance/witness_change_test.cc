#include <gmock/gmock.h>

#include "controller/cluster_testing.h"
#include "controller/maintenance/witness_change.h"
#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

/// Primaries append every 5 ms, and pauses are sampled as often.
constexpr Duration kNoPause = 15ms;

class WitnessChangeTest : public ClusterTest {
 protected:
  WitnessChangeTest() {
    start_host("host-home-2");
    world_.run_for(500ms);
  }

  /// Gives s0 the owner host-home-0 and the mirror host-home-1.
  void create_mirrored_stream() {
    ASSERT_TRUE(run_command<void>(&Operator::drain_host, "host-home-2"));
    CreateStreamRequest request = start_databases("s0");
    request.log_host = "host-home-0";
    request.witness_count = 2;
    ASSERT_TRUE(run_command<Configuration>(&Operator::create_stream, request));
    ASSERT_TRUE(run_command<void>(&Operator::cancel_drain, "host-home-2"));
    ASSERT_THAT(list_counted_names(), ElementsAre("host-home-0", "host-home-1"));
    expect_convergence();
    streams_.at("s0").longest_pause = {};
  }
  /// Returns nothing while a witness is joining or leaving.
  std::vector<std::string> list_counted_names() {
    std::vector<std::string> names;
    for (const Member& witness : list_witnesses(get_active())) {
      if (witness.state != WitnessState::kCounted) return {};
      names.push_back(witness.name);
    }
    return names;
  }
  void expect_replacement(const std::string& host, Duration timeout = 3s) {
    EXPECT_TRUE(wait_until(
        [&] { return list_counted_names().size() == 2 && !find_witness(get_active(), host); },
        timeout));
    expect_no_pause();
  }
  void expect_no_pause() {
    expect_convergence();
    EXPECT_EQ(get_active().term, Term{1});
    EXPECT_LE(get_longest_pause(), kNoPause);
    EXPECT_EQ(get_node("east").clear_count + get_node("west").clear_count, 0);
  }
  StreamSummary get_summary() {
    return run_command<ClusterStatus>(&Operator::get_status)->streams.at(0);
  }
  Result<Configuration> set_witness_count(uint64_t witness_count) {
    return run_command<Configuration>(
        &Operator::set_stream, SetStreamRequest{.stream = "s0", .witness_count = witness_count});
  }
};

class WitnessFailureTest : public WitnessChangeTest,
                           public testing::WithParamInterface<const char*> {
 protected:
  WitnessFailureTest() {
    create_mirrored_stream();
    start_leader();
  }
};

TEST_F(WitnessChangeTest, RemovesAMirrorWithOutdatedSlotsWithinThreeSeconds) {
  create_mirrored_stream();
  start_leader();
  partition("host-home-0", "host-home-1");
  for (const char* zone : {"east", "west"}) get_node(zone).crash();
  RpcClient client(start_process("client-home").get_loop(), "host-home-0:1");
  const Configuration active = get_active();
  for (const Member& replica : active.replicas) {
    client.call(BeginResync{active.stream, active.system_id, active.term, replica.name}, 1s,
                [](const auto& response) { EXPECT_TRUE(response); });
  }
  EXPECT_TRUE(wait_until([&] { return !find_witness(get_active(), "host-home-1"); }, 3s));
}

TEST_P(WitnessFailureTest, ReplacesAHostThatLosesPower) {
  get_machine(GetParam()).lose_power();
  expect_replacement(GetParam());
}

TEST_P(WitnessFailureTest, ReplacesAHostThatThePrimaryCannotReach) {
  partition("s0-home", GetParam());
  expect_replacement(GetParam());
}

TEST_P(WitnessFailureTest, ReplacesAHostWhoseDiskIsSlow) {
  get_machine(GetParam()).get_disk().options.latency = {1500ms, 1500ms};
  expect_replacement(GetParam(), 5s);
}

TEST_P(WitnessFailureTest, AddsAHostWithAnEmptyDiskAnew) {
  ASSERT_TRUE(run_command<void>(&Operator::drain_host, "host-home-2"));
  replace_disk(GetParam());
  start_host(GetParam());
  const uint64_t revision = get_active().revision;
  EXPECT_TRUE(wait_until(
      [&] { return get_active().revision > revision && list_counted_names().size() == 2; }));
  EXPECT_GT(find_witness(get_active(), GetParam())->added_revision, revision);
  expect_no_pause();
}

TEST_P(WitnessFailureTest, PromotionWaitsForTheHostThatMayHaveCommittedAlone) {
  const std::string other =
      GetParam() == std::string("host-home-0") ? "host-home-1" : "host-home-0";
  partition("s0-home", other);
  world_.run_for(200ms);
  processes_[GetParam()]->pause();
  get_machine("s0-home").lose_power();
  world_.run_for(5s);
  EXPECT_EQ(get_active().term, Term{1});
  EXPECT_THAT(get_summary().status.unprotected_reason, HasSubstr(GetParam()));
  processes_[GetParam()]->resume();
  expect_convergence();
  EXPECT_TRUE(wait_until([&] { return list_counted_names().size() == 2; }));
}

TEST_P(WitnessFailureTest, BlockedRemovalDeposesNoPrimaryThatCommits) {
  partition("s0-home", "controller-west");
  partition("s0-home", GetParam());
  world_.run_for(15s);
  EXPECT_EQ(get_active().primary.name, "s0-home");
  world_.get_fabric().heal_all();
  EXPECT_TRUE(wait_until([&] { return list_counted_names().size() == 2; }));
}

TEST_P(WitnessFailureTest, DrainOfARunningHostPausesNothing) {
  ASSERT_TRUE(run_command<void>(&Operator::drain_host, GetParam()));
  expect_replacement(GetParam());
}

INSTANTIATE_TEST_SUITE_P(OwnerAndMirror, WitnessFailureTest,
                         testing::Values("host-home-0", "host-home-1"));

TEST_F(WitnessChangeTest, MoveOfTheOnlyWitnessPausesNothing) {
  create_streams();
  start_leader();
  for (const char* host : {"host-home-1", "host-home-0", "host-home-2"}) {
    ASSERT_TRUE(move_stream(host)) << progress_;
    EXPECT_THAT(list_counted_names(), ElementsAre(host));
  }
  expect_no_pause();
  EXPECT_TRUE(wait_until([&] { return get_active().previous_witnesses.empty(); }));
}

TEST_F(WitnessChangeTest, MoveCopiesTheBacklogOfStoppedReplicasFirst) {
  operator_options_.reconfiguration.max_blocking_copy_bytes = 4 * kKiB;
  start_operator();
  create_streams();
  start_leader();
  for (const char* zone : {"east", "west"}) get_node(zone).process->pause();
  world_.run_for(1s);
  ASSERT_TRUE(move_stream("host-home-1")) << progress_;
  EXPECT_THAT(progress_, HasSubstr("copying committed log to host-home-1"));
  for (const char* name : {"s0-home", "host-home-0"}) replace_disk(name);
  for (const char* zone : {"east", "west"}) get_node(zone).process->resume();
  expect_convergence();
}

TEST_F(WitnessChangeTest, MoveToAHostThatThePrimaryCannotReachChangesNothing) {
  create_streams();
  start_leader();
  partition("s0-home", "host-home-1");
  EXPECT_FALSE(move_stream("host-home-1"));
  EXPECT_EQ(get_active().revision, 0);
  expect_no_pause();
}

TEST_F(WitnessChangeTest, MoveMakesTheTargetTheOwnerAndKeepsTheMirror) {
  create_mirrored_stream();
  ASSERT_TRUE(move_stream("host-home-2")) << progress_;
  EXPECT_THAT(list_counted_names(), ElementsAre("host-home-2", "host-home-1"));
  expect_no_pause();
}

TEST_F(WitnessChangeTest, StreamSetChangesTheCountWithoutAController) {
  create_streams();
  EXPECT_EQ(set_witness_count(2).value().mirrors.size(), 1);
  EXPECT_EQ(set_witness_count(1).value().mirrors.size(), 0);
  EXPECT_THAT(list_counted_names(), ElementsAre("host-home-0"));
  EXPECT_THAT(set_witness_count(3), has_error(ErrorCode::kInvalidArgument, "witness_count=3"));
  expect_no_pause();
}

TEST_F(WitnessChangeTest, DrainKeepsOneWitnessIfNoOtherHostIsLeft) {
  create_mirrored_stream();
  start_leader();
  for (const char* host : {"host-home-2", "host-east-0", "host-west-0", "host-home-0"}) {
    ASSERT_TRUE(run_command<void>(&Operator::drain_host, host)) << progress_;
  }
  EXPECT_THAT(get_summary().witness_problem, HasSubstr("1 of 2 log hosts"));
  ASSERT_TRUE(run_command<void>(&Operator::cancel_drain, "host-home-0"));
  EXPECT_TRUE(wait_until([&] { return !has_problem(get_summary()); }, 10s));
  EXPECT_THAT(list_counted_names(), ElementsAre("host-home-1", "host-home-0"));
  expect_no_pause();
}

TEST_F(WitnessChangeTest, MirrorInAnotherZoneReturns) {
  create_mirrored_stream();
  start_leader();
  for (const char* host : {"host-home-1", "host-home-2"}) get_machine(host).lose_power();
  expect_replacement("host-home-1");
  start_host("host-home-2");
  EXPECT_TRUE(wait_until([&] {
    return list_counted_names().size() == 2 && find_witness(get_active(), "host-home-2");
  }));
  EXPECT_THAT(list_counted_names(), ElementsAre("host-home-0", "host-home-2"));
  expect_no_pause();
}

TEST_F(WitnessChangeTest, AdditionsOfAHostThatNeverCatchesUpBackOff) {
  create_mirrored_stream();
  for (const char* host : {"host-home-2", "host-east-0", "host-west-0"}) {
    ASSERT_TRUE(run_command<void>(&Operator::drain_host, host));
  }
  start_leader();
  auto& latency = get_machine("host-home-1").get_disk().options.latency;
  const auto fast_latency = std::exchange(latency, {1500ms, 1500ms});
  // The disk is slow only while the host is counted, so its removal ends each addition.
  std::set<uint64_t> added_revisions;
  world_.get_registry_server().on_change = [&](const RegistryEntry&) {
    const bool is_counted = list_counted_names().size() == 2;
    latency = is_counted ? simulation::DurationRange{1500ms, 1500ms} : fast_latency;
    if (is_counted) added_revisions.insert(get_active().mirrors.at(0).added_revision);
  };
  world_.run_for(40s);
  world_.get_registry_server().on_change = {};
  EXPECT_GE(added_revisions.size(), 3);
  EXPECT_LE(added_revisions.size(), 6);
}

TEST_F(WitnessChangeTest, LossOfBothHostsTakesANewTerm) {
  create_mirrored_stream();
  start_leader();
  for (const char* host : {"host-home-0", "host-home-1"}) get_machine(host).lose_power();
  start_host("host-home-3");
  expect_convergence();
  EXPECT_TRUE(wait_until([&] { return list_counted_names().size() == 2; }));
  EXPECT_THAT(list_counted_names(), UnorderedElementsAre("host-home-2", "host-home-3"));
}

TEST_F(WitnessChangeTest, RolledBackRegistryCannotHideAMirror) {
  create_streams();
  simulation::RegistryServer& registry = world_.get_registry_server();
  for (const char* name : {"host-home-0", "host-east-0", "host-west-0"}) {
    registry.set_partitioned(get_machine(name), true);
  }
  const simulation::RegistryServer::Image image = registry.copy_image();
  const std::string mirror = set_witness_count(2).value().mirrors.at(0).name;
  partition("s0-home", "host-home-0");
  world_.run_for(200ms);
  for (const char* name : {"s0-home", "host-home-1", "host-home-2"}) get_machine(name).lose_power();
  registry.restore_image(image);
  EXPECT_THAT(promote({"s0"}), has_error(ErrorCode::kConflict, "registry recover"));
  for (uint64_t cap_bytes = kMiB; cap_bytes <= 4 * kMiB; cap_bytes += kMiB) {
    ASSERT_TRUE(
        run_command<Configuration>(&Operator::set_stream, SetStreamRequest{"s0", cap_bytes}));
  }

  for (const char* name : {"host-home-1", "host-home-2"}) start_host(name);
  start_database("s0", "home");
  registry.heal_all();
  world_.get_fabric().heal_all();
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{})) << progress_;
  EXPECT_TRUE(find_witness(get_active(), mirror));
  start_leader();
  expect_convergence();
}

TEST(WitnessRevisionTest, LostCountOrDropIsNewerThanADelayedEditAndSettings) {
  constexpr uint64_t kSettingCount = 100;
  StreamRecord lost{.active = make_base()};
  StreamRecord restored = lost;
  list_joining_witness(lost, {"mirror"}, 1);
  count_joining_witnesses(lost);
  list_joining_witness(restored, {"other"}, 2);
  restored.active.revision += kSettingCount;
  EXPECT_TRUE(is_newer(lost.active, restored.active));

  restored = lost;
  mark_leaving_witness(lost, "mirror", 3);
  drop_leaving_witnesses(lost, "host-home-0");
  mark_leaving_witness(restored, "host-home-0", 4);
  restored.active.revision += kSettingCount;
  EXPECT_TRUE(is_newer(lost.active, restored.active));
}

/// Resumes the removal of an unreachable owner. Returns the step that follows the report of a
/// mirror that has skipped to LSN 500, and whose only slot is at `slot_lsn`. Its cap is 600 bytes.
Step confirm_owner_removal(SlotState slot_state, bool is_copy_current, Lsn slot_lsn = Lsn{500},
                           bool require_replica = true) {
  StreamRecord record{.active = make_base()};
  record.active.require_replica = require_replica;
  record.claimed_term = record.active.term;
  list_joining_witness(record, {"host-home-1", "host-home-1:1", kConfigured}, 1);
  count_joining_witnesses(record);
  StreamStatus status = make_stream_status(1000);
  status.slot_revision = record.active.revision;
  mark_leaving_witness(record, "host-home-0", 3);
  status.revision = record.active.revision;
  if (is_copy_current) status.slot_revision = record.active.revision;
  status.start_lsn = Lsn{500};
  status.commit_lsn = status.flush_lsn;
  status.effective_cap_bytes = 600;
  status.is_mirror = true;
  status.slots = {{.slot = {"east", slot_state, slot_lsn}}};
  StatusSnapshot snapshot;
  snapshot.witnesses.emplace("host-home-1", std::optional(status));

  const ReconfigurationOptions options;
  const ClusterState cluster;
  WitnessChange change(options, cluster, record, {.unreachable_nodes = {"host-home-0"}}, 5, {});
  change.handle_event({}, event::TimerExpired{});
  change.handle_event({}, event::MarksPolled{});
  change.handle_event({}, event::PrimaryFenced{FenceWitnessesResponse{.barrier_lsn = Lsn{1000}}});
  change.handle_event({}, event::SnapshotChanged{snapshot, /*is_complete=*/true});
  return change.get_step();
}

TEST(WitnessDropTest, WaitsWhileAnOutdatedCopyOfTheSlotsShowsNoneActive) {
  EXPECT_EQ(confirm_owner_removal(SlotState::kBroken, /*is_copy_current=*/false), Step::kConfirm);
  EXPECT_EQ(confirm_owner_removal(SlotState::kBroken, /*is_copy_current=*/true), Step::kDrop);
  EXPECT_EQ(confirm_owner_removal(SlotState::kActive, /*is_copy_current=*/false), Step::kDrop);
}

TEST(WitnessDropTest, WaitsForTheLogOfASlotUnlessItMayBreakAndIsPastTheCap) {
  const auto confirm_removal = [](Lsn slot_lsn, bool require_replica) {
    return confirm_owner_removal(SlotState::kActive, /*is_copy_current=*/true, slot_lsn,
                                 require_replica);
  };
  EXPECT_EQ(confirm_removal(Lsn{399}, /*require_replica=*/true), Step::kConfirm);
  EXPECT_EQ(confirm_removal(Lsn{400}, /*require_replica=*/false), Step::kConfirm);
  EXPECT_EQ(confirm_removal(Lsn{399}, /*require_replica=*/false), Step::kDrop);
}

/// Waits for 20 s for a mirror that backfills a gap. Returns true if the wait goes on.
bool waits_for_backfill(uint64_t bytes_per_second) {
  StreamRecord record{.active = make_base()};
  record.claimed_term = record.active.term;
  list_joining_witness(record, {"host-home-1", "host-home-1:1", kConfigured}, 1);
  count_joining_witnesses(record);
  StreamStatus status = make_stream_status(1000);
  status.revision = record.active.revision;
  status.is_primary_connected = true;
  status.start_lsn = Lsn{500};
  status.missing_bytes = 500;
  status.slots = {{.slot = {"east", SlotState::kActive, Lsn{499}}}};

  const ReconfigurationOptions options;
  const ClusterState cluster;
  WitnessChange change(options, cluster, record,
                       {.unreachable_nodes = {"host-home-0"}, .removed_witness = "host-home-0"}, 5,
                       {});
  for (TimePoint now; now < TimePoint{} + 20s && !change.find_result(); now += 1s) {
    StatusSnapshot snapshot;
    snapshot.witnesses.emplace("host-home-1", std::optional(status));
    change.handle_event(now, event::TimerExpired{});
    change.handle_event(now, event::SnapshotChanged{snapshot, /*is_complete=*/true});
    status.missing_bytes -= bytes_per_second;
  }
  return !change.find_result() && change.get_step() == Step::kCatchUp;
}

TEST(WitnessCatchUpTest, WaitsAsLongAsTheBackfillAdvances) {
  EXPECT_TRUE(waits_for_backfill(/*bytes_per_second=*/10));
  EXPECT_FALSE(waits_for_backfill(/*bytes_per_second=*/0));
}

/// host-home-1 loses its disk after its copy, while the edit that lists it is delayed.
class DelayedJoinTest : public WitnessChangeTest {
 protected:
  DelayedJoinTest() {
    create_streams();
    start_leader();
    replace_disk("host-home-1");
    start_host("host-home-1");
    world_.run_for(1s);
  }

  void write_join() {
    StreamRecord record = get_record();
    list_joining_witness(record, {"host-home-1", "host-home-1:1", kConfigured}, 1);
    ASSERT_TRUE(
        world_.get_registry_server().write({kStreamKeyPrefix + "s0", encode_record(record)}));
  }
};

TEST_F(DelayedJoinTest, CommitsResumeAfterThePrimaryLostItsDisk) {
  write_join();
  replace_disk("s0-home");
  start_database("s0", "home");
  expect_convergence();
  EXPECT_GT(get_active().term, Term{1});
}

TEST_F(DelayedJoinTest, ReplacementOfASilentPrimaryNeedsTrustDisk) {
  write_join();
  get_machine("s0-home").lose_power();
  world_.run_for(10s);
  EXPECT_EQ(get_active().term, Term{1});
  ASSERT_TRUE(promote({.stream = "s0", .trust_disk = true})) << progress_;
  expect_convergence();
}

TEST_F(DelayedJoinTest, HostIsDroppedWithoutEverBeingCounted) {
  write_join();
  world_.get_registry_server().on_change = [this](const RegistryEntry&) {
    for (const Member& mirror : get_active().mirrors)
      EXPECT_EQ(mirror.state, WitnessState::kJoining);
  };
  EXPECT_TRUE(wait_until([&] { return get_active().mirrors.empty(); }));
  expect_convergence();
  EXPECT_EQ(get_active().primary.name, "s0-home");
}

TEST_F(WitnessChangeTest, HostThatPromisedALostClaimJoinsInANewTerm) {
  create_streams();
  for (const char* name : {"host-home-1", "host-home-2", "host-east-0", "host-west-0"}) {
    RpcClient client(processes_["operator-home"]->get_loop(), std::string(name) + ":1");
    bool is_sealed = false;
    client.call(Seal{get_active(), Term{2}}, 1s,
                [&](const auto& response) { is_sealed = response.has_value(); });
    ASSERT_TRUE(wait_until([&] { return is_sealed; }));
  }
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{})) << progress_;
  EXPECT_EQ(set_witness_count(2).value().mirrors.size(), 0);
  start_leader();
  EXPECT_TRUE(wait_until([&] { return list_counted_names().size() == 2; }));
  EXPECT_GT(get_active().term, Term{2});
  expect_convergence();
}

/// The parameter is the number of edits of a move after which it is interrupted.
class InterruptedMoveTest : public WitnessChangeTest, public testing::WithParamInterface<int> {
 protected:
  InterruptedMoveTest() {
    create_streams();
    start_leader();
    operator_->move_stream("s0", "host-home-1", [](const auto&) {});
    for (int edit_count = 0; edit_count < GetParam(); ++edit_count) {
      const uint64_t revision = get_active().revision;
      EXPECT_TRUE(world_.run_until([&] { return get_active().revision > revision; }));
    }
    processes_["operator-home"]->crash();
  }
};

TEST_P(InterruptedMoveTest, ControllerFinishesIt) {
  EXPECT_TRUE(wait_until([&] { return list_counted_names().size() == 1; }));
  EXPECT_EQ(get_active().witness.name, "host-home-1");
  expect_no_pause();
}

TEST_P(InterruptedMoveTest, ReplicaReplacesALostPrimary) {
  world_.run_for(200ms);
  replace_disk("s0-home");
  expect_convergence();
  EXPECT_LT(get_longest_pause(), 2500ms);
}

TEST_P(InterruptedMoveTest, StreamSurvivesTheLossOfTheTarget) {
  replace_disk("host-home-1");
  EXPECT_TRUE(wait_until([&] {
    return list_counted_names().size() == 1 && get_active().witness.name != "host-home-1";
  }));
  expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(EachEdit, InterruptedMoveTest, testing::Range(1, 5));

}  // namespace
}  // namespace walwitness
