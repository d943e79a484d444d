#include "postgres_agent/repair_policy.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

using enum RepairAction::Kind;

constexpr Membership kMemberships[] = {Membership::kUnknown, Membership::kNone,
                                       Membership::kPrimary, Membership::kReplica,
                                       Membership::kManaged};

TEST(RepairPolicyTest, ChangesDataOnlyOfAReplicaThatNoOperatorShutDown) {
  for (const Membership membership : kMemberships) {
    for (const ServerState server :
         {ServerState::kRunning, ServerState::kStopping, ServerState::kShutDown,
          ServerState::kStopped, ServerState::kNoData}) {
      for (const bool is_standby : {false, true}) {
        const auto kind = choose_repair({server, is_standby, membership, "broken", false, 9}).kind;
        EXPECT_EQ(kind == kRejoin || kind == kReplaceData, membership == Membership::kReplica &&
                                                               server != ServerState::kShutDown &&
                                                               server != ServerState::kStopping);
        const bool may_start = server == ServerState::kStopped &&
                               membership != Membership::kManaged &&
                               membership != Membership::kNone;
        EXPECT_TRUE(kind != kStart || may_start);
      }
    }
  }
}

TEST(RepairPolicyTest, StartsAStandbyButNoPrimaryWithoutTheRegistry) {
  EXPECT_EQ(choose_repair({ServerState::kStopped, true, Membership::kUnknown}).kind, kStart);
  EXPECT_EQ(choose_repair({ServerState::kStopped, false, Membership::kUnknown}).kind, kWait);
  EXPECT_EQ(choose_repair({ServerState::kStopped, false, Membership::kPrimary}).kind, kStart);
}

TEST(RepairPolicyTest, RejoinsAStoppedStandbyWithADefect) {
  EXPECT_EQ(choose_repair({ServerState::kStopped, true, Membership::kReplica, "diverged"}).kind,
            kRejoin);
}

TEST(RepairPolicyTest, ReplacesTheDataOfAFailingStandbyOnce) {
  NodeObservation node{ServerState::kStopped, true, Membership::kReplica, "", false, 2};
  EXPECT_EQ(choose_repair(node).kind, kStart);
  node.start_count = 3;
  EXPECT_EQ(choose_repair(node).kind, kReplaceData);
  node.has_replaced_data = true;
  EXPECT_EQ(choose_repair(node).kind, kStart);
}

TEST(RepairPolicyTest, StartsAFailingStandbyWhileNoPrimaryCouldReplaceItsData) {
  NodeObservation node{ServerState::kStopped, true, Membership::kReplica, "", false, 3};
  node.has_primary = false;
  EXPECT_EQ(choose_repair(node).kind, kStart);
}

}  // namespace
}  // namespace walwitness::postgres
