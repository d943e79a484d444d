#include "postgres_control/node/witness_plans.h"

#include <gmock/gmock.h>

#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr char kBothListed[] = "ANY 1 (walwitness_3, walwitness_3_4, walwitness_3_revision_5)";

Configuration make_configuration(uint64_t revision, WitnessState owner, WitnessState mirror) {
  return {.term = Term{3},
          .revision = revision,
          .witness = {.name = "a", .state = owner},
          .mirrors = {{.name = "b", .added_revision = 4, .state = mirror}}};
}

NodeState make_primary(const std::string& names) {
  NodeState state{.required_term = Term{3}, .promised_term = Term{3}};
  state.required_list = state.promised_list = parse_witness_list(names);
  state.slots = {{"walwitness_3", Lsn{0x2000000}}, {"walwitness_retention", Lsn{0x1000000}}};
  state.free_slot_count = state.available_sender_count = 8;
  return state;
}

std::string format_expected_list(const Configuration& configuration, const std::string& names) {
  return format_witness_list(get_expected_list(configuration, make_primary(names)));
}

constexpr WitnessState kCounted = WitnessState::kCounted;
constexpr WitnessState kJoining = WitnessState::kJoining;
constexpr WitnessState kLeaving = WitnessState::kLeaving;

TEST(WitnessPlanTest, ListsOnlyCountedWitnesses) {
  EXPECT_EQ(format_expected_list(make_configuration(4, kCounted, kJoining), "walwitness_3"),
            "walwitness_3");
  EXPECT_EQ(format_expected_list(make_configuration(5, kCounted, kCounted), "walwitness_3"),
            kBothListed);
  EXPECT_EQ(format_expected_list(make_configuration(6, kLeaving, kCounted), kBothListed),
            "ANY 1 (walwitness_3_4, walwitness_3_revision_6)");
}

TEST(WitnessPlanTest, OtherEditsCauseNoReload) {
  EXPECT_THAT(
      plan_witness_list(make_configuration(9, kCounted, kCounted), make_primary(kBothListed)),
      IsEmpty());
}

TEST(WitnessPlanTest, DelayedAddIsRefusedAfterARemovalThatChangedNoName) {
  Configuration removal = make_configuration(6, kCounted, kLeaving);
  std::string names = format_expected_list(removal, "walwitness_3");
  removal.mirrors.clear();
  ++removal.revision;
  names = format_expected_list(removal, names);
  EXPECT_TRUE(
      has_superseding_witnesses(make_configuration(5, kCounted, kCounted), make_primary(names)));
  EXPECT_FALSE(has_superseding_witnesses(removal, make_primary(names)));
}

TEST(WitnessPlanTest, RevisionIsKnownFromTheFileOrFromASlot) {
  const Configuration delayed{.term = Term{3}, .revision = 2, .witness = {"a"}};
  NodeState state = make_primary("walwitness_3");
  EXPECT_FALSE(has_superseding_witnesses(delayed, state));
  state.promised_list = parse_witness_list(kBothListed);
  EXPECT_TRUE(has_superseding_witnesses(delayed, state));
  state = make_primary("");
  state.slots["walwitness_3_4"] = Lsn{0x2000000};
  EXPECT_TRUE(has_superseding_witnesses(delayed, state));
}

TEST(WitnessPlanTest, SameRevisionWithOtherWitnessesIsRefused) {
  const NodeState state = make_primary(kBothListed);
  EXPECT_FALSE(has_superseding_witnesses(make_configuration(5, kCounted, kCounted), state));
  EXPECT_TRUE(has_superseding_witnesses(make_configuration(5, kCounted, kLeaving), state));
}

TEST(WitnessPlanTest, AddedSlotKeepsTheMostWalAndASealDropsEverySlot) {
  NodeState state = make_primary(kBothListed);
  EXPECT_THAT(plan_primary_slots(state.required_list, state),
              ElementsAre(make_create_slot_statement("walwitness_3_4", "walwitness_retention")));
  state.slots["walwitness_3_4"] = Lsn{0x3000000};
  EXPECT_THAT(plan_handover(state, /*is_primary=*/true),
              ElementsAre(make_create_slot_statement(kHandoverSlotName, "walwitness_3_4") + "; " +
                          make_drop_slot_statement("walwitness_3") + "; " +
                          make_drop_slot_statement("walwitness_3_4")));
}

TEST(WitnessPlanTest, MirrorNeedsTheModuleSlotsAndSenders) {
  const Configuration configuration{.term = Term{3}, .witness = {"a"}};
  NodeState state = make_primary("walwitness_3");
  const auto describe_problem = [&](bool has_module) {
    return describe_mirror_problem(configuration, state, has_module);
  };
  EXPECT_EQ(describe_problem(true), "");
  EXPECT_THAT(describe_problem(false), HasSubstr("not attached"));
  state.available_sender_count = 3;
  EXPECT_THAT(describe_problem(true), HasSubstr("max_wal_senders"));
  state.free_slot_count = 1;
  EXPECT_THAT(describe_problem(true), HasSubstr("max_replication_slots"));
}

}  // namespace
}  // namespace walwitness::postgres
