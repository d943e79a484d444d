#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using NodeRolesTest = NodeTest;

TEST_F(NodeRolesTest, ConfirmationWaitsUntilEveryCommitIsApplied) {
  fabric_.block(witness_, first_.machine);
  for (int index = 0; index < 8; ++index) append_record(std::string(100'000, 'x'));
  world_.run_for(50ms);
  std::optional<size_t> visible_count;
  first_.node->confirm_term([&](const Status& status) {
    EXPECT_TRUE(status);
    visible_count = first_.records.size();
  });
  world_.run_for(50ms);
  // The acknowledgements and the confirmation arrive together.
  first_.process->pause();
  fabric_.heal_all();
  world_.run_for(500ms);
  first_.process->resume();
  ASSERT_TRUE(world_.run_until([&] { return visible_count.has_value(); }));
  EXPECT_EQ(*visible_count, expected_records_.size());
}

TEST_F(NodeRolesTest, AppliesNothingThatOnlyOneNodeStores) {
  commit_records(3);
  fabric_.partition(first_.machine, witness_);
  append_record("debit");
  world_.run_for(5s);
  EXPECT_EQ(first_.records.size(), 3);
  EXPECT_EQ(second_.node->append("credit").error().code, ErrorCode::kNotPrimary);

  fabric_.heal_all();
  wait_for_convergence();
}

TEST_F(NodeRolesTest, CandidateHoldsRequestsUntilItsClaimIsDecided) {
  commit_records(3);
  seal(active_.witness);
  ASSERT_TRUE(synchronize(get_member(second_), claimed_term_));
  EXPECT_EQ(second_.role, NodeRole::kSealed);
  EXPECT_EQ(third_.role, NodeRole::kReplica);

  promote(third_);
  wait_for_convergence();
  EXPECT_TRUE(world_.run_until([&] { return second_.role == NodeRole::kReplica; }));
}

TEST_F(NodeRolesTest, PromotedReplicaAppliesWitnessTailOnlyAfterActivation) {
  fabric_.partition(second_.machine, witness_);
  commit_records(3);
  world_.run_for(100ms);
  fabric_.block(witness_, first_.machine);
  append_record("only on the witness");
  world_.run_for(100ms);
  first_.machine.lose_power();
  fabric_.heal_all();

  seal(active_.witness);
  ASSERT_TRUE(synchronize(get_member(second_), claimed_term_));
  world_.run_for(1s);
  EXPECT_EQ(second_.node->get_status().flush_lsn, end_lsn_);
  EXPECT_LE(second_.records.size(), 3);
  EXPECT_EQ(second_.role, NodeRole::kSealed);

  activate(second_, witness_);
  EXPECT_EQ(second_.records, expected_records_);
  commit_records(1);
  wait_for_convergence();
}

TEST_F(NodeRolesTest, SealedPrimaryCarriesUncommittedRecordsToNewWitness) {
  commit_records(3);
  witness_.lose_power();
  append_record("uncommitted");
  std::optional<Status> confirmation;
  first_.node->confirm_term([&](Status status) { confirmation = std::move(status); });

  seal(active_.primary);
  EXPECT_EQ(first_.role, NodeRole::kSealed);
  EXPECT_EQ(get_error_code(confirmation.value()), ErrorCode::kNotPrimary);
  EXPECT_EQ(first_.node->append("refused").error().code, ErrorCode::kNotPrimary);
  EXPECT_EQ(first_.records.size(), 3);

  activate(first_, spare_witness_);
  commit_records(1);
  wait_for_convergence();
  EXPECT_EQ(first_.abandoned_lsn, std::nullopt);
}

TEST_F(NodeRolesTest, DeposedPrimaryAppliesSurvivorsAndAbandonsItsBranch) {
  commit_records(3);
  fabric_.block(witness_, first_.machine);
  const Lsn survivor_lsn = append_record("survives");
  world_.run_for(100ms);
  fabric_.block(first_.machine, witness_);
  world_.get_registry_server().set_partitioned(first_.machine, true);
  ASSERT_TRUE(first_.node->append("abandoned"));
  promote(second_);
  commit_records(3);

  std::optional<Status> confirmation;
  first_.node->confirm_term([&](Status status) { confirmation = std::move(status); });
  fabric_.heal_all();
  ASSERT_TRUE(world_.run_until([&] { return confirmation.has_value(); }));
  EXPECT_EQ(get_error_code(*confirmation), ErrorCode::kNotPrimary);
  EXPECT_EQ(first_.role, NodeRole::kSealed);

  world_.get_registry_server().heal_all();
  wait_for_convergence();
  EXPECT_EQ(first_.role, NodeRole::kReplica);
  EXPECT_EQ(first_.abandoned_lsn, survivor_lsn);
  EXPECT_EQ(first_.clear_count, 0);
}

/// The parameter is the number of records that the primary has applied.
class PrunedTermTest : public NodeRolesTest, public testing::WithParamInterface<size_t> {};

TEST_P(PrunedTermTest, DeposedPrimaryLeavesOutcomeOfItsRecordsUnknown) {
  commit_records(GetParam());
  world_.run_for(100ms);
  fabric_.block(witness_, first_.machine);
  append_record("survives");
  world_.run_for(100ms);
  world_.get_registry_server().set_partitioned(first_.machine, true);
  promote(second_);
  commit_records(3);

  Configuration pruned = active_;
  pruned.history = prune_history(pruned.history, 1);
  ASSERT_TRUE(call(get_member(first_), ApplyConfiguration{pruned}));
  fabric_.heal_all();
  world_.get_registry_server().heal_all();
  wait_for_convergence();
  EXPECT_EQ(first_.abandoned_lsn, std::nullopt);
  EXPECT_EQ(first_.clear_count, 1);
}

INSTANTIATE_TEST_SUITE_P(AppliedCounts, PrunedTermTest, testing::Values(0, 3));

TEST_F(NodeRolesTest, RestartedPrimaryWaitsForReconfiguration) {
  // The local log ends at the term's start, so only the incarnation shows that a record was lost.
  first_.machine.get_disk().options.latency = {100s, 100s};
  append_record("only on the witness");
  world_.run_for(100ms);
  first_.machine.get_disk().options = {};
  first_.machine.lose_power(simulation::PowerLossMode::kDropAll);
  ASSERT_TRUE(first_.start());
  ASSERT_TRUE(call(active_.primary, ApplyConfiguration{active_}));
  world_.run_for(5s);
  EXPECT_EQ(first_.role, NodeRole::kLoading);
  EXPECT_NE(get_status(first_).incarnation, active_.primary.incarnation);

  promote(first_);
  commit_records(1);
  wait_for_convergence();
}

TEST_F(NodeRolesTest, ReplicaOnOldDiskServesNothingBelowWhatItServed) {
  commit_records(3);
  wait_for_convergence();
  const simulation::DiskImage image = third_.machine.get_disk().copy_durable_image();
  const Configuration old_configuration = active_;
  // The old witness keeps serving its term, with a flush_lsn that is too low for a read floor.
  world_.get_registry_server().set_partitioned(witness_, true);
  fabric_.partition(first_.machine, witness_);
  seal(active_.primary);
  activate(first_, spare_witness_);
  commit_records(3);
  wait_for_convergence();

  third_.machine.lose_power();
  third_.machine.get_disk().restore_image(image);
  world_.get_registry_server().set_partitioned(third_.machine, true);
  ASSERT_TRUE(third_.start());
  ASSERT_TRUE(call(get_member(third_), ApplyConfiguration{old_configuration}));
  world_.run_for(5s);
  EXPECT_EQ(third_.role, NodeRole::kLoading);

  world_.get_registry_server().heal_all();
  wait_for_convergence();
}

TEST_F(NodeRolesTest, RecomputesReadFloorThatNewTermAbandons) {
  commit_records(3);
  first_.machine.get_disk().options.latency = {100s, 100s};
  ASSERT_TRUE(first_.node->append("only on the witness"));
  world_.run_for(100ms);
  ASSERT_TRUE(third_.start());
  world_.run_for(1s);
  EXPECT_EQ(third_.role, NodeRole::kLoading);

  first_.machine.lose_power(simulation::PowerLossMode::kDropAll);
  witness_.lose_power();
  seal(get_member(second_));
  activate(second_, spare_witness_);
  wait_for_convergence();
}

TEST_F(NodeRolesTest, OfflineReplicaFollowsTwentyPromotions) {
  third_.crash();
  for (int index = 0; index < 20; ++index) {
    commit_records(index % 3);
    promote(index % 2 == 0 ? second_ : first_);
  }
  ASSERT_TRUE(third_.start());
  wait_for_convergence();
  EXPECT_EQ(third_.clear_count, 0);
}

TEST_F(NodeRolesTest, PromiseSurvivesPowerLossAndRefusesOlderTerms) {
  const Member member = get_member(second_);
  ASSERT_TRUE(call(member, Seal{active_, Term{5}}));
  second_.machine.lose_power(simulation::PowerLossMode::kDropAll);
  ASSERT_TRUE(second_.start());

  EXPECT_TRUE(call(member, Seal{active_, Term{5}}));
  EXPECT_EQ(get_error_code(call(member, Seal{active_, Term{4}})), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(synchronize(member, Term{4})), ErrorCode::kStaleTerm);
}

TEST_F(NodeRolesTest, LateRequestsDoNotDisturbNewerTerm) {
  const Configuration base = active_;
  promote(second_);
  commit_records(2);

  EXPECT_EQ(get_error_code(call(active_.primary, Seal{base, active_.term})), ErrorCode::kStaleTerm);
  for (const Term term : {base.term, active_.term}) {
    EXPECT_EQ(get_error_code(call(active_.primary, Synchronize{base, term})),
              ErrorCode::kStaleTerm);
  }
  EXPECT_TRUE(call(active_.primary, ApplyConfiguration{base}));
  EXPECT_TRUE(call(active_.primary, ApplyConfiguration{active_}));
  commit_records(2);
  wait_for_convergence();
}

TEST_F(NodeRolesTest, DoesNotServeTermBelowItsPromise) {
  seal(active_.witness);
  Configuration next = active_;
  next.term = claimed_term_;
  next.history = extend_history(next.history, {claimed_term_, end_lsn_});
  ASSERT_TRUE(synchronize(active_.primary, claimed_term_));
  ASSERT_TRUE(call(active_.primary, Seal{next, Term{9}}));
  ASSERT_TRUE(call(active_.primary, ApplyConfiguration{next}));
  EXPECT_EQ(first_.role, NodeRole::kSealed);
}

TEST_F(NodeRolesTest, CopiesCommittedLogBeforeClaimWithoutFencing) {
  fabric_.partition(second_.machine, witness_);
  commit_records(50, 20000);
  end_lsn_ = first_.node->get_status().applied_lsn;
  sealed_member_ = active_.primary;

  EXPECT_TRUE(synchronize(get_member(second_), active_.term).value().is_complete);
  wait_for_records(second_);
  EXPECT_EQ(get_status(second_).promised_term, active_.term);

  fabric_.heal_all();
  commit_records(1);
  wait_for_convergence();
}

TEST_F(NodeRolesTest, RemovedReplicaAndDeletedStreamStopServing) {
  commit_records(3);
  active_.replicas.pop_back();
  publish_revision();
  ASSERT_TRUE(world_.run_until([&] { return third_.role == NodeRole::kLoading; }));

  publish_record(true);
  ASSERT_TRUE(world_.run_until(
      [&] { return first_.role == NodeRole::kLoading && second_.role == NodeRole::kLoading; }));
  EXPECT_EQ(get_error_code(call(active_.primary, ApplyConfiguration{active_})),
            ErrorCode::kStaleTerm);
}

TEST_F(NodeRolesTest, RefusesRequestsForAnotherDatabase) {
  commit_records(1);
  Configuration base = active_;
  base.system_id = SystemId{8};
  EXPECT_EQ(get_error_code(call(active_.primary, Seal{base, Term{2}})), ErrorCode::kWrongSystemId);
  EXPECT_EQ(get_error_code(call(active_.primary, ReadLog{"stream", SystemId{8}})),
            ErrorCode::kWrongSystemId);
  EXPECT_EQ(get_error_code(call(active_.primary, GetDatabaseStatus{"other"})),
            ErrorCode::kNotFound);
  commit_records(1);
}

TEST_F(NodeRolesTest, ReportsDiskFailureAndCommitsNothing) {
  commit_records(1);
  first_.machine.get_disk().options.write_error_probability = 1;
  ASSERT_TRUE(first_.node->append("debit"));
  world_.run_for(5s);

  EXPECT_EQ(first_.failure.value().code, ErrorCode::kIoError);
  EXPECT_EQ(first_.role, NodeRole::kLoading);
  EXPECT_EQ(first_.records, expected_records_);
  EXPECT_THAT(get_status(first_).unusable_reason, HasSubstr(first_.failure->message));
}

/// The parameter counts the disk operations between the new configuration and the power loss.
class DeposedPrimaryTest : public NodeTest, public testing::WithParamInterface<int> {
 protected:
  DeposedPrimaryTest() : NodeTest(GetParam()) {}
};

TEST_P(DeposedPrimaryTest, NeverAppliesItsBranchAfterPowerLoss) {
  commit_records(3);
  fabric_.partition(first_.machine, witness_);
  world_.get_registry_server().set_partitioned(first_.machine, true);
  ASSERT_TRUE(first_.node->append(std::string(100, 'x')));
  promote(second_);
  commit_records(3);
  promote(third_);

  first_.machine.get_disk().set_mutation_trigger(GetParam() % 4,
                                                 [&] { first_.machine.lose_power(); });
  fabric_.heal_all();
  world_.get_registry_server().heal_all();
  while (first_.process->is_alive()) commit_records(1);
  ASSERT_TRUE(first_.start());
  wait_for_convergence();
}

INSTANTIATE_TEST_SUITE_P(AtEachWrite, DeposedPrimaryTest, testing::Range(0, 8));

}  // namespace
}  // namespace walwitness
