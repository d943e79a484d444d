#include "controller/reconfiguration/seal_rules.h"

#include "controller/decision_testing.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

class SealRulesTest : public testing::Test {
 protected:
  Result<SealOutcome> decide(SealPolicy policy = {}, const NextPrimary& primary = {}) const {
    return decide_log_end(base_, responses_, snapshot_, policy, primary);
  }
  void seal_primary(SealResponse response) { responses_["home"] = std::move(response); }
  void seal_witness(SealResponse response) { responses_["host-home-0"] = std::move(response); }
  void probe_replicas() {
    for (const Member& replica : base_.replicas) {
      snapshot_.databases.emplace(replica.name, make_database_status(replica.name, 100));
    }
  }

  Configuration base_ = make_base();
  SealResponses responses_;
  StatusSnapshot snapshot_;
};

TEST_F(SealRulesTest, WitnessWithItsIncarnationSuffices) {
  seal_witness(make_seal_response(500));
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, PrimaryWithItsIncarnationSuffices) {
  seal_primary(make_seal_response(600));
  EXPECT_EQ(decide().value().end_lsn, Lsn{600});
}

TEST_F(SealRulesTest, OffloadedLogShowsThatBothDisksAreOld) {
  probe_replicas();
  seal_witness(make_seal_response(500, kRestarted));
  seal_primary(make_seal_response(500, kRestarted));
  snapshot_.offload_record = {.offload = {7, {{base_.term, Lsn{100}, Lsn{500}, Lsn{500}}}}};
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});
  snapshot_.offload_record->offload.runs[0].end_lsn = Lsn{501};
  EXPECT_THAT(decide({.trust_disk = true}), has_error(ErrorCode::kDataLoss, "object store"));
  EXPECT_EQ(decide({.allow_data_loss = true}).value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, RestartedPrimaryKeepsTheLongerLog) {
  seal_witness(make_seal_response(500));
  seal_primary(make_seal_response(600, kRestarted));
  EXPECT_EQ(decide().value().end_lsn, Lsn{600});
  seal_primary(make_seal_response(200, kRestarted));
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, RestartedPrimaryMustHaveBeenComparedWithEachSealedWitness) {
  seal_primary(make_seal_response(600, kRestarted));
  responses_["home"].uncompared_witnesses = {"host-home-0"};
  EXPECT_EQ(decide({.trust_disk = true}).value().end_lsn, Lsn{600});
  seal_witness(make_seal_response(500, kRestarted));
  EXPECT_THAT(decide({.trust_disk = true}), has_error(ErrorCode::kUnavailable, "be compared"));
}

TEST_F(SealRulesTest, RestartedPrimaryMustHaveBeenComparedWithEachSealedReplica) {
  seal_primary(make_seal_response(600, kRestarted));
  responses_["home"].uncompared_replicas = {"east"};
  EXPECT_EQ(decide({.allow_data_loss = true}).value().end_lsn, Lsn{600});
  responses_["east"] = make_seal_response(500, kRestarted);
  EXPECT_THAT(decide({.allow_data_loss = true}), has_error(ErrorCode::kUnavailable, "be compared"));
}

TEST_F(SealRulesTest, RefusalNamesTheFailedDeviceOfAWitness) {
  snapshot_.witnesses[base_.witness.name] = StreamStatus{.role = WitnessRole::kStale,
                                                         .incarnation = base_.witness.incarnation,
                                                         .unprotected_reason = "write error"};
  EXPECT_THAT(predict_log_end(base_, snapshot_, {}),
              has_error(ErrorCode::kUnavailable, "(write error), but may have its log"));
}

TEST_F(SealRulesTest, LogWithAnUncertainEndCountsOnlyOnceTheOtherMemberAnswers) {
  probe_replicas();
  SealResponse uncertain = make_seal_response(500, kRestarted);
  uncertain.is_end_uncertain = true;
  for (const auto& [name, other] : {std::pair{"home", "host-home-0"}, {"host-home-0", "home"}}) {
    responses_ = {{name, uncertain}};
    EXPECT_THAT(decide({.trust_disk = true}), has_error(ErrorCode::kUnavailable, "last write"));
    EXPECT_EQ(decide({.allow_data_loss = true}).value().end_lsn, Lsn{500});
    responses_[other] = {.incarnation = kRestarted, .is_log_intact = false};
    EXPECT_EQ(decide().value().end_lsn, Lsn{500});
    responses_[other] = uncertain;
    EXPECT_EQ(decide().value().end_lsn, Lsn{500});
  }
}

TEST_F(SealRulesTest, LogWithAnUncertainEndDoesNotCountBelowTheLogBehindTheOthersDamage) {
  probe_replicas();
  for (const auto& [name, other] : {std::pair{"home", "host-home-0"}, {"host-home-0", "home"}}) {
    responses_ = {{name, make_seal_response(500, kRestarted)},
                  {other, make_seal_response(300, kRestarted)}};
    responses_[name].is_end_uncertain = true;
    responses_[other].is_log_intact = false;
    responses_[other].tail_start_lsn = Lsn{400};
    responses_[other].tail_end_lsn = Lsn{500};
    EXPECT_EQ(decide().value().end_lsn, Lsn{500});
    responses_[other].tail_end_lsn = Lsn{600};
    EXPECT_THAT(decide(), has_error(ErrorCode::kDataLoss, "last write"));
    EXPECT_EQ(decide({.allow_data_loss = true}, {"east"}).value().end_lsn, Lsn{600});
  }
}

TEST_F(SealRulesTest, RestartedMemberAloneNeedsTrustDisk) {
  for (const std::string name : {"home", "host-home-0"}) {
    responses_ = {{name, make_seal_response(500, kRestarted)}};
    EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "--trust-disk"));
    const SealOutcome outcome = decide({.trust_disk = true}).value();
    EXPECT_EQ(outcome.end_lsn, Lsn{500});
    EXPECT_EQ(outcome.data_loss, "");
  }
}

TEST_F(SealRulesTest, TwoRestartedMembersGiveTheLongerLog) {
  seal_primary(make_seal_response(300, kRestarted));
  seal_witness(make_seal_response(500, kRestarted));
  probe_replicas();
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, TwoRestartedMembersNeedEveryReplicaOrTrustDisk) {
  seal_primary(make_seal_response(300, kRestarted));
  seal_witness(make_seal_response(500, kRestarted));
  snapshot_.databases.emplace("east", make_database_status("east", 200));
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "wait for replica west"));
  EXPECT_EQ(decide({.trust_disk = true}).value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, RestartedPrimaryWaitsForAReplicaThatWasNotCompared) {
  seal_primary(make_seal_response(300, kRestarted));
  seal_witness({.is_log_intact = false});
  probe_replicas();
  EXPECT_TRUE(decide());
  responses_["home"].uncompared_replicas = {"west"};
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "wait for replica west"));
  EXPECT_TRUE(decide({.trust_disk = true}));
}

TEST_F(SealRulesTest, CurrentLogReportAnswersForASilentReplica) {
  seal_primary(make_seal_response(300, kRestarted));
  seal_witness(make_seal_response(500, kRestarted));
  snapshot_.databases.emplace("east", make_database_status("east", 200));
  snapshot_.witnesses.emplace("host-home-0",
                              std::optional(StreamStatus{.incarnation = kRestarted}));
  snapshot_.log_reports["west"] = {base_.term, Lsn{500}, {kRestarted.value}};
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});

  for (const LogReport& report :
       {LogReport{base_.term, Lsn{501}, {kRestarted.value}},
        LogReport{base_.term, Lsn{500}, {kRestarted.value + 1}},
        LogReport{Term{base_.term.value - 1}, Lsn{500}, {kRestarted.value}}}) {
    snapshot_.log_reports["west"] = report;
    EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "wait for replica west"));
  }
}

TEST_F(SealRulesTest, PredictsTheWaitForAStandbyThatIsReplaying) {
  DatabaseStatus primary = make_database_status("home", 500);
  primary.incarnation = kRestarted;
  snapshot_.databases.emplace("home", primary);
  StreamStatus witness = make_stream_status(500);
  witness.incarnation = kRestarted;
  snapshot_.witnesses.emplace("host-home-0", std::optional(witness));
  probe_replicas();
  EXPECT_TRUE(predict_log_end(base_, snapshot_, {}));
  snapshot_.databases.at("west")->is_in_recovery = true;
  snapshot_.databases.at("west")->is_replaying = true;
  EXPECT_THAT(predict_log_end(base_, snapshot_, {}),
              has_error(ErrorCode::kUnavailable, "wait for replica west"));
}

TEST_F(SealRulesTest, ReplayingStandbyDoesNotBlockAPrimaryThatHasNotRestarted) {
  DatabaseStatus primary = make_database_status("home", 500);
  primary.incarnation = kConfigured;
  snapshot_.databases.emplace("home", primary);
  probe_replicas();
  snapshot_.databases.at("west")->is_in_recovery = true;
  snapshot_.databases.at("west")->is_replaying = true;
  EXPECT_EQ(predict_log_end(base_, snapshot_, {}).value_or(SealOutcome{}).end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, DamagedMemberIsNotCurrentEvenWithTrustDisk) {
  seal_witness({.incarnation = kConfigured, .is_log_intact = false, .flush_lsn = Lsn{500}});
  EXPECT_THAT(decide({.trust_disk = true}),
              has_error(ErrorCode::kUnavailable, "--allow-data-loss"));
  seal_primary({.incarnation = kRestarted, .is_log_intact = false});
  EXPECT_THAT(decide({.trust_disk = true}), has_error(ErrorCode::kDataLoss, "flush_lsn=500"));
}

TEST_F(SealRulesTest, RefusesLogBelowTheStartOfTheTerm) {
  seal_primary(make_seal_response(40, kRestarted));
  seal_witness(make_seal_response(60, kRestarted));
  EXPECT_THAT(decide(), has_error(ErrorCode::kDataLoss, "term 2 starts at lsn=100"));
}

TEST_F(SealRulesTest, RefusesLogBelowWhatAReplicaHasCommitted) {
  seal_witness(make_seal_response(500, kRestarted));
  snapshot_.databases.emplace("east", make_database_status("east", 700));
  EXPECT_THAT(decide({.trust_disk = true}),
              has_error(ErrorCode::kUnavailable, "east has commit_lsn=700"));
  seal_primary(make_seal_response(400, kRestarted));
  EXPECT_THAT(decide(), has_error(ErrorCode::kDataLoss, "restarted and has flush_lsn=500"));
}

TEST_F(SealRulesTest, RefusesIntactLogThatTheDamagedMemberShowsToBeOld) {
  seal_primary(make_seal_response(200, kRestarted));
  seal_witness({kRestarted, false, Lsn{0}, Lsn{500}, Lsn{450}});
  EXPECT_THAT(decide(), has_error(ErrorCode::kDataLoss, "host-home-0 has commit_lsn=450"));
}

TEST_F(SealRulesTest, IgnoresReplicasOfAnotherBranchOrDatabase) {
  seal_witness(make_seal_response(500));
  DatabaseStatus on_branch = make_database_status("east", 700);
  on_branch.commit_position.term = Term{1};
  DatabaseStatus foreign = make_database_status("west", 900);
  foreign.system_id = SystemId{8};
  snapshot_.databases = {{"east", on_branch}, {"west", foreign}};
  EXPECT_EQ(decide().value().end_lsn, Lsn{500});
}

TEST_F(SealRulesTest, DataLossSelectsTheLongestSurvivingLog) {
  responses_ = {{"east", make_seal_response(300)}, {"west", make_seal_response(400)}};
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "--allow-data-loss"));
  const SealOutcome outcome = decide({.allow_data_loss = true}).value();
  EXPECT_EQ(outcome.end_lsn, Lsn{400});
  EXPECT_THAT(outcome.data_loss, HasSubstr("home did not answer"));
}

TEST_F(SealRulesTest, AllowingDataLossLosesNothingIfAMemberIsCurrent) {
  responses_ = {{"host-home-0", make_seal_response(500)}, {"east", make_seal_response(300)}};
  const SealOutcome outcome = decide({.allow_data_loss = true}).value();
  EXPECT_EQ(outcome.end_lsn, Lsn{500});
  EXPECT_EQ(outcome.data_loss, "");
}

TEST_F(SealRulesTest, ReplacedPrimaryExtendsTheLogOnlyIfTheWitnessIsNotCurrent) {
  const auto get_end_lsn = [&](const std::string& primary) {
    return decide({}, {primary, base_.database == DatabaseKind::kPostgres}).value().end_lsn;
  };
  seal_primary(make_seal_response(600));
  seal_witness(make_seal_response(500));
  EXPECT_EQ(get_end_lsn("home"), Lsn{600});
  EXPECT_EQ(get_end_lsn("east"), Lsn{500});
  base_.database = DatabaseKind::kPostgres;
  EXPECT_EQ(get_end_lsn("home"), Lsn{500});
  seal_witness(make_seal_response(500, kRestarted));
  EXPECT_EQ(get_end_lsn("east"), Lsn{600});
}

TEST_F(SealRulesTest, DropsOnlyLogThatAMemberShowsToBeUncommitted) {
  const auto get_end_lsn = [&] {
    return decide({}, {"home", base_.database == DatabaseKind::kPostgres, true}).value().end_lsn;
  };
  seal_primary({kConfigured, true, Lsn{}, Lsn{600}, Lsn{500}});
  EXPECT_EQ(get_end_lsn(), Lsn{600}) << "the witness did not answer";
  seal_witness({kRestarted, true, Lsn{}, Lsn{450}, Lsn{450}});
  EXPECT_EQ(get_end_lsn(), Lsn{600}) << "the witness lacks committed log";
  seal_witness({kRestarted, false, Lsn{}, Lsn{520}, Lsn{450}});
  EXPECT_EQ(get_end_lsn(), Lsn{600}) << "the witness's log is damaged";
  seal_witness({kRestarted, true, Lsn{}, Lsn{520}, Lsn{450}});
  EXPECT_EQ(get_end_lsn(), Lsn{520});
  base_.database = DatabaseKind::kPostgres;
  EXPECT_EQ(get_end_lsn(), Lsn{600}) << "PostgreSQL does not report every commit";
  base_.database = DatabaseKind::kNative;
  responses_["home"].incarnation = kRestarted;
  probe_replicas();
  EXPECT_EQ(get_end_lsn(), Lsn{600}) << "both members restarted";
  responses_["host-home-0"].incarnation = kConfigured;
  EXPECT_EQ(get_end_lsn(), Lsn{520});
}

TEST_F(SealRulesTest, DataLossEndsTheLogBeforeAGap) {
  const SealPolicy policy{.allow_data_loss = true};
  seal_witness({kConfigured, true, Lsn{450}, Lsn{500}, Lsn{500}});
  responses_["east"] = make_seal_response(300);
  const SealOutcome outcome = decide(policy, {"east"}).value();
  EXPECT_EQ(outcome.end_lsn, Lsn{300});
  EXPECT_EQ(outcome.commit_lsn, Lsn{300});
  EXPECT_THAT(outcome.data_loss, HasSubstr("east cannot get the log up to lsn=500"));
}

TEST_F(SealRulesTest, PredictionToleratesCommitsBetweenTwoAnswers) {
  snapshot_.witnesses.emplace("host-home-0", make_stream_status(500));
  snapshot_.databases.emplace("east", make_database_status("east", 520));
  EXPECT_EQ(predict_log_end(base_, snapshot_, {}).value().end_lsn, Lsn{520});
}

class MirroredSealRulesTest : public SealRulesTest,
                              public testing::WithParamInterface<WitnessState> {
 protected:
  MirroredSealRulesTest() { base_.mirrors = {{"mirror", "mirror:1", kConfigured, 1, GetParam()}}; }
};

TEST_P(MirroredSealRulesTest, UncertainEndCountsIfAnIntactWitnessCoversTheLogBehindTheDamage) {
  probe_replicas();
  seal_primary(make_seal_response(500, kRestarted));
  responses_["home"].is_end_uncertain = true;
  seal_witness(make_seal_response(600));
  responses_["mirror"] = make_seal_response(300, kRestarted);
  responses_["mirror"].is_log_intact = false;
  responses_["mirror"].tail_start_lsn = Lsn{400};
  responses_["mirror"].tail_end_lsn = Lsn{600};
  EXPECT_EQ(decide().value().end_lsn, Lsn{600});
  responses_["mirror"].tail_end_lsn = Lsn{700};
  EXPECT_EQ(decide().has_value(), GetParam() == WitnessState::kJoining);
}

TEST_P(MirroredSealRulesTest, WithoutThePrimaryEveryWitnessMustBeCurrent) {
  seal_witness(make_seal_response(500));
  EXPECT_THAT(decide({.trust_disk = true}), has_error(ErrorCode::kUnavailable, "mirror did not"));
  responses_["mirror"] = make_seal_response(600, kRestarted);
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "--trust-disk"));
  responses_["mirror"] = {.incarnation = kRestarted, .is_log_intact = false};
  EXPECT_FALSE(decide());
  EXPECT_EQ(decide({.trust_disk = true}).has_value(), GetParam() == WitnessState::kJoining);
  responses_["mirror"] = make_seal_response(600);
  EXPECT_EQ(decide({}, {"east"}).value().end_lsn, Lsn{600});
}

TEST_P(MirroredSealRulesTest, RestartedPrimaryNeedsEveryAnswer) {
  seal_primary(make_seal_response(400, kRestarted));
  seal_witness(make_seal_response(500));
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "--trust-disk"));
  responses_["mirror"] = {.incarnation = kRestarted, .is_log_intact = false};
  responses_["home"].is_log_intact = false;
  if (GetParam() == WitnessState::kJoining) {
    EXPECT_EQ(decide().value().end_lsn, Lsn{500});
    responses_["host-home-0"].is_log_intact = false;
  }
  EXPECT_THAT(decide(), has_error(ErrorCode::kDataLoss, "--allow-data-loss"));
  seal_witness(make_seal_response(500));
  responses_["mirror"] = make_seal_response(600, kRestarted);
  snapshot_.databases.emplace("east", make_database_status("east", 300));
  EXPECT_THAT(decide(), has_error(ErrorCode::kUnavailable, "wait for replica west"));
  snapshot_.databases.emplace("west", make_database_status("west", 300));
  EXPECT_EQ(decide().value().end_lsn, Lsn{600});
}

TEST_P(MirroredSealRulesTest, DropsLogOnlyIfEveryWitnessAnswersAndOneCoversTheCommits) {
  const NextPrimary primary{.name = "home", .may_drop_uncommitted_log = true};
  seal_primary({kConfigured, true, Lsn{}, Lsn{700}, Lsn{600}});
  seal_witness(make_seal_response(600));
  EXPECT_EQ(decide({}, primary).value().end_lsn, Lsn{700});
  responses_["mirror"] = make_seal_response(400, kRestarted);
  seal_witness(make_seal_response(500));
  EXPECT_EQ(decide({}, primary).value().end_lsn, Lsn{700});
  seal_witness(make_seal_response(600));
  EXPECT_EQ(decide({}, primary).value().end_lsn, Lsn{600});
  EXPECT_EQ(decide({}, {"east", /*writes_without_term=*/true}).value().end_lsn, Lsn{700});
}

INSTANTIATE_TEST_SUITE_P(EachState, MirroredSealRulesTest,
                         testing::Values(WitnessState::kCounted, WitnessState::kJoining,
                                         WitnessState::kLeaving));

TEST(SealedRangesTest, WitnessesThatBothSkippedJointlyHoldTheLogFromTheBestSlot) {
  Configuration base = make_base();
  base.mirrors = {{"mirror", "mirror:1", kConfigured, 1}};
  StatusSnapshot snapshot;
  SealResponses responses;
  const auto set_log = [&](const std::string& name, uint64_t start_lsn, uint64_t flush_lsn) {
    StreamStatus status = make_stream_status(flush_lsn);
    status.start_lsn = Lsn{start_lsn};
    status.slots = {
        {.slot = {.replica = "east", .state = SlotState::kActive, .flush_lsn = Lsn{200}}}};
    snapshot.witnesses.insert_or_assign(name, status);
    responses[name] = {kConfigured, true, status.start_lsn, status.flush_lsn};
  };
  const auto find_end = [&](uint64_t replica_lsn) {
    return find_reachable_end(Lsn{replica_lsn},
                              list_sealed_ranges(base, responses, snapshot, kMaxLsn));
  };
  set_log("mirror", 500, 600);
  EXPECT_EQ(find_end(200), Lsn{200});
  set_log("host-home-0", 0, 0);
  EXPECT_EQ(find_end(200), Lsn{200});
  set_log("host-home-0", 300, 500);
  EXPECT_EQ(find_end(200), Lsn{600});
  EXPECT_EQ(find_end(199), Lsn{199});
  EXPECT_EQ(find_reachable_end(Lsn{200}, list_log_ranges(base, snapshot)), Lsn{600});
}

}  // namespace
}  // namespace walwitness
