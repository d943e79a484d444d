#include "controller/reconfiguration/handover.h"

#include "controller/decision_testing.h"

namespace walwitness {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::UnorderedElementsAre;

Slot make_slot(const std::string& name, uint64_t lsn, SlotState state = SlotState::kActive) {
  return {name, state, Lsn{lsn}};
}

auto has_name(const std::string& name) {
  return Field(&Member::name, name);
}

class HandoverTest : public testing::Test {
 protected:
  HandoverTest() { get_witness().slots = {make_slot("east", 800), make_slot("west", 700)}; }

  SealResponse& get_witness() { return responses_.at("host-home-0"); }
  SealedLog get_log() const { return {base_, snapshot_, responses_, {Lsn{1000}, Lsn{900}}}; }
  Synchronize plan(const std::string& primary, uint64_t max_blocking_copy_bytes = 500) const {
    return plan_synchronization(get_log(), primary, max_blocking_copy_bytes);
  }

  Configuration base_ = make_base();
  StatusSnapshot snapshot_;
  SealResponses responses_ = {{"host-home-0", make_seal_response(1000)}};
};

TEST_F(HandoverTest, OldPrimaryGetsAnActiveSlotAtTheCommitLsn) {
  EXPECT_THAT(plan("east").slots, ElementsAre(make_slot("home", 900), make_slot("west", 700)));
}

TEST_F(HandoverTest, WitnessStartsAtAReachableReplicaOnlyIfThatIsCheap) {
  EXPECT_EQ(plan("east").start_lsn, Lsn{900});
  snapshot_.databases.emplace("west", make_database_status("west", 690));
  EXPECT_EQ(plan("east").start_lsn, Lsn{700});
  EXPECT_EQ(plan("east", 299).start_lsn, Lsn{900});
}

TEST_F(HandoverTest, SlotsComeFromThePrimaryIfTheWitnessRestarted) {
  responses_["home"] = make_seal_response(1000);
  responses_["home"].slots = {make_slot("east", 850), make_slot("west", 100, SlotState::kBroken)};
  EXPECT_THAT(plan("home").slots, ElementsAre(make_slot("east", 800), make_slot("west", 700)));
  get_witness().incarnation = kRestarted;
  EXPECT_EQ(plan("home").slots, responses_["home"].slots);
}

class OffloadHandoverTest : public HandoverTest {
 protected:
  OffloadHandoverTest() {
    responses_["home"] = make_seal_response(1000);
    responses_["home"].start_lsn = Lsn{600};
    get_witness().offload = make_offloaded_log(700);
    snapshot_.offload_record = {.offload = make_offloaded_log(600),
                                .slots = {make_slot("east", 750), make_slot("west", 200)}};
  }

  static OffloadState make_offloaded_log(uint64_t end_lsn) {
    return {7, {{Term{1}, Lsn{100}, Lsn{end_lsn}, Lsn{end_lsn}}}};
  }
  void destroy_witness() { responses_.erase("host-home-0"); }
};

TEST_F(OffloadHandoverTest, SealedWitnessSupersedesTheRecord) {
  get_witness().slots[0] = make_slot("east", 150);
  EXPECT_EQ(plan("home").offload, make_offloaded_log(700));
  EXPECT_EQ(plan("home").slots, get_witness().slots);
}

TEST_F(OffloadHandoverTest, RecordReplacesADestroyedWitness) {
  destroy_witness();
  EXPECT_EQ(plan("home").offload, make_offloaded_log(600));
  EXPECT_EQ(plan("home").slots, snapshot_.offload_record->slots);
}

TEST_F(OffloadHandoverTest, RecordRaisesOnlyTheActiveSlotsOfThePrimarysReport) {
  destroy_witness();
  responses_["home"].slots = {make_slot("east", 800), make_slot("west", 150)};
  EXPECT_THAT(plan("home").slots, ElementsAre(make_slot("east", 800), make_slot("west", 200)));
  responses_["home"].slots[1].state = SlotState::kBroken;
  EXPECT_EQ(plan("home").slots, responses_["home"].slots);
}

TEST_F(OffloadHandoverTest, RecordedResyncKeepsItsPinAndRecordedBreakIsNotFinal) {
  destroy_witness();
  snapshot_.offload_record->slots = {make_slot("east", 150, SlotState::kBroken),
                                     make_slot("west", 200, SlotState::kResyncing)};
  EXPECT_THAT(plan("home").slots, ElementsAre(make_slot("east", 600, SlotState::kResyncing),
                                              make_slot("west", 200, SlotState::kResyncing)));
}

TEST_F(OffloadHandoverTest, UnreportedReplicaCatchesUpFromTheRecordedRuns) {
  destroy_witness();
  snapshot_.offload_record->slots.clear();
  DatabaseStatus primary = make_database_status("home", 1000);
  primary.start_lsn = Lsn{600};
  snapshot_.databases.emplace("home", primary);
  snapshot_.databases.emplace("west", make_database_status("west", 200));
  EXPECT_EQ(plan("home").slots.front(), make_slot("west", 200));
  snapshot_.offload_record.reset();
  EXPECT_EQ(plan("home").slots.back().state, SlotState::kResyncing);
}

TEST_F(HandoverTest, MetadataComesFromThePrimaryIfTheWitnessHasNoLogOfTheTerm) {
  responses_["home"] = make_seal_response(1000);
  responses_["home"].adapter_metadata = "primary";
  get_witness().adapter_metadata = "witness";
  get_witness().flush_lsn = Lsn{900};
  base_.history.back().start_lsn = Lsn{899};
  EXPECT_EQ(plan("home").adapter_metadata, "witness");
  base_.history.back().start_lsn = Lsn{900};
  EXPECT_EQ(plan("home").adapter_metadata, "primary");
}

TEST_F(HandoverTest, WitnessHoldsWhatActivationCommitsEvenWithoutAnActiveSlot) {
  for (Slot& slot : get_witness().slots) slot.state = SlotState::kBroken;
  EXPECT_EQ(plan("home").start_lsn, Lsn{900});
}

TEST_F(HandoverTest, ReplicaWithoutAKnownPositionPinsTheRetainedLog) {
  get_witness().slots = {make_slot("east", 800)};
  get_witness().start_lsn = Lsn{600};
  EXPECT_THAT(plan("home").slots,
              ElementsAre(make_slot("east", 800), make_slot("west", 600, SlotState::kResyncing)));
  snapshot_.databases.emplace("west", make_database_status("west", 750));
  EXPECT_THAT(plan("home").slots, ElementsAre(make_slot("east", 800), make_slot("west", 750)));
}

TEST_F(HandoverTest, ReplicaThatLostItsDiskIsNotActive) {
  StreamStatus witness = make_stream_status(1000);
  witness.start_lsn = Lsn{700};
  snapshot_.witnesses.emplace("host-home-0", witness);
  snapshot_.databases.emplace("east", make_database_status("east", 0));
  const Synchronize request = plan("home");
  EXPECT_THAT(request.slots,
              ElementsAre(make_slot("east", 800, SlotState::kResyncing), make_slot("west", 700)));
  EXPECT_EQ(request.start_lsn, Lsn{700});
}

TEST_F(HandoverTest, OldPrimaryWithAnOldDiskIsNotActive) {
  StreamStatus witness = make_stream_status(1000);
  witness.start_lsn = Lsn{700};
  snapshot_.witnesses.emplace("host-home-0", witness);
  snapshot_.databases.emplace("home", make_database_status("home", 200, kRestarted));
  responses_["home"] = make_seal_response(200, kRestarted);
  for (const bool is_log_intact : {false, true}) {
    responses_["home"].is_log_intact = is_log_intact;
    EXPECT_THAT(plan("east").slots,
                ElementsAre(make_slot("west", 700), make_slot("home", 700, SlotState::kResyncing)));
  }
}

TEST_F(HandoverTest, ReplicaThatFinishedItsResyncAfterAnsweringKeepsItsPosition) {
  DatabaseStatus status = make_database_status("west", 0);
  status.unusable_reason = "resyncing";
  snapshot_.databases.emplace("west", status);
  EXPECT_EQ(plan("home").slots[1], make_slot("west", 700, SlotState::kResyncing));
}

TEST_F(HandoverTest, ReplicaThatAdvancedSinceTheSnapshotStaysActive) {
  snapshot_.witnesses.emplace("host-home-0", make_stream_status(600));
  snapshot_.databases.emplace("east", make_database_status("east", 550));
  EXPECT_EQ(plan("home").slots[0], make_slot("east", 800));
}

TEST_F(HandoverTest, ReplicaBeyondTheEndIsBroken) {
  get_witness().slots[0].flush_lsn = Lsn{1200};
  EXPECT_EQ(plan("home").slots[0], make_slot("east", 1000, SlotState::kBroken));
}

TEST_F(HandoverTest, SourcesAreTheNodesThatAnsweredWithTheLongestLogFirst) {
  base_.previous_witnesses = {{"host-dead-0", "host-dead-0:1"}};
  snapshot_.databases = {{"east", make_database_status("east", 800)},
                         {"west", make_database_status("west", 850)},
                         {"home", make_error(ErrorCode::kTimeout, "silent")}};
  Synchronize request;
  set_sources(request, get_log(), "host-east-0");
  EXPECT_THAT(request.witness_sources, ElementsAre(has_name("host-home-0")));
  EXPECT_THAT(request.database_sources, ElementsAre(has_name("west"), has_name("east")));
  set_sources(request, get_log(), "west");
  EXPECT_THAT(request.database_sources, ElementsAre(has_name("east")));
}

TEST_F(HandoverTest, SlotsBelowMissingLogStopCountingAsActive) {
  Synchronize request = plan("east");
  request.start_lsn = request.commit_lsn;
  deactivate_slots_below_start(request, get_log());
  EXPECT_THAT(request.slots,
              ElementsAre(make_slot("home", 900), make_slot("west", 900, SlotState::kResyncing)));
}

TEST_F(HandoverTest, SlotsStayActiveIfAWitnessThatDidNotAnswerMayHoldTheMissingLog) {
  base_.previous_witnesses = {{"host-home-1", "a"}};
  const auto get_slots = [&] {
    Synchronize request = plan("home");
    request.start_lsn = request.commit_lsn;
    deactivate_slots_below_start(request, get_log());
    return request.slots;
  };
  const auto active_slots = ElementsAre(make_slot("east", 800), make_slot("west", 700));
  EXPECT_THAT(get_slots(), active_slots);
  snapshot_.witnesses.emplace("host-home-1", make_error(ErrorCode::kTimeout, "silent"));
  EXPECT_THAT(get_slots(), active_slots);
  snapshot_.witnesses.at("host-home-1") = std::optional<StreamStatus>();
  EXPECT_THAT(get_slots(), testing::Each(Field(&Slot::state, SlotState::kResyncing)));

  responses_.emplace("home", get_witness());
  responses_.erase("host-home-0");
  EXPECT_THAT(get_slots(), active_slots);
}

TEST_F(HandoverTest, NextConfigurationListsTheOldMembers) {
  base_.previous_witnesses = {{"host-east-0", "a"}, {"host-home-1", "b"}};
  const Configuration next = build_next_configuration(
      base_, Term{5}, {"east", "east:1", kRestarted}, {"host-east-0", "a", kRestarted}, Lsn{1000});
  EXPECT_TRUE(validate_configuration(next));
  EXPECT_EQ(next.history.back(), (Timeline{Term{5}, Lsn{1000}}));
  EXPECT_THAT(next.replicas, UnorderedElementsAre(has_name("home"), has_name("west")));
  EXPECT_EQ(find_member(next.replicas, "home")->incarnation, Incarnation{});
  EXPECT_THAT(next.previous_witnesses,
              ElementsAre(has_name("host-home-0"), has_name("host-home-1")));
}

}  // namespace
}  // namespace walwitness
