#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// `spare_witness_` is a counted mirror.
class NodeMirrorTest : public NodeTest {
 protected:
  void SetUp() override {
    NodeTest::SetUp();
    commit_records(5);
    const auto table = call(active_.witness, GetSlotTable{"stream", SystemId{7}, Term{1}}).value();
    Member mirror = get_member(spare_witness_);
    const Synchronize request{.base = active_,
                              .term = active_.term,
                              .end_lsn = table.commit_lsn,
                              .witness_sources = {active_.witness},
                              .slots = table.slots,
                              .is_joining = true};
    mirror.incarnation = call(mirror, request).value().incarnation;
    mirror.added_revision = active_.revision + 1;
    active_.mirrors = {mirror};
    publish_revision();
    world_.run_for(1s);
    commit_records(5);
    wait_for_convergence();
  }

  void isolate_owner_from_primary() { fabric_.partition(first_.machine, witness_); }

  Lsn fence_owner() {
    active_.witness.state = WitnessState::kLeaving;
    publish_revision();
    return call(active_.primary, FenceWitnesses{active_}).value().barrier_lsn;
  }

  void drop_owner() {
    active_.witness = std::exchange(active_.mirrors, {}).front();
    publish_revision();
  }
};

TEST_F(NodeMirrorTest, CommitsWithoutOwnerAndReplicasFollowNextOne) {
  isolate_owner_from_primary();
  commit_records(20);
  EXPECT_EQ(second_.records.size(), 10);

  EXPECT_EQ(fence_owner(), first_.node->get_status().applied_lsn);
  drop_owner();
  commit_records(5);
  wait_for_convergence();
  EXPECT_EQ(first_.node->get_status().term, Term{1});
}

TEST_F(NodeMirrorTest, OwnerSkipsAndFeedsReplicasFromBackfill) {
  isolate_owner_from_primary();
  commit_records(20, kMaxLagBytes / 4);
  fabric_.heal_all();
  commit_records(1);
  wait_for_convergence();
  EXPECT_EQ(second_.clear_count, 0);
}

TEST_F(NodeMirrorTest, FencesWitnessesOnlyAsServingPrimaryOfNewestRevision) {
  const Configuration earlier = active_;
  fence_owner();
  EXPECT_EQ(call(active_.primary, FenceWitnesses{earlier}).error().code, ErrorCode::kConflict);
  EXPECT_EQ(call(active_.primary, Seal{earlier, Term{2}}).error().code, ErrorCode::kStaleTerm);
  EXPECT_EQ(call(get_member(second_), FenceWitnesses{active_}).error().code,
            ErrorCode::kWrongIncarnation);
  ASSERT_TRUE(first_.start());
  EXPECT_EQ(call(active_.primary, FenceWitnesses{active_}).error().code,
            ErrorCode::kWrongIncarnation);
  seal(active_.primary);
  EXPECT_EQ(call(active_.primary, FenceWitnesses{active_}).error().code, ErrorCode::kStaleTerm);
}

TEST_F(NodeMirrorTest, RestartedReplicaTakesNoReadFloorFromLeavingOwner) {
  fence_owner();
  // Only a sealed witness accepts readers while it is leaving.
  seal(active_.witness);
  ASSERT_TRUE(second_.start());
  world_.run_for(5s);
  EXPECT_EQ(second_.role, NodeRole::kLoading);
}

TEST_F(NodeMirrorTest, ReplicaServesNoReadsBeyondOwnersLog) {
  isolate_owner_from_primary();
  commit_records(5);
  const Lsn commit_lsn = first_.node->get_status().applied_lsn;
  const Synchronize copy{.base = active_,
                         .term = active_.term,
                         .end_lsn = commit_lsn,
                         .witness_sources = active_.mirrors};
  ASSERT_TRUE(call(get_member(second_), copy).value().is_complete);
  world_.run_for(1s);
  EXPECT_EQ(second_.role, NodeRole::kLoading);

  fabric_.heal_all();
  wait_for_convergence();
}

}  // namespace
}  // namespace walwitness
