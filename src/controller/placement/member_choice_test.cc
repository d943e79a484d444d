#include "controller/placement/member_choice.h"

#include "controller/decision_testing.h"
#include "controller/detection/recovery_policy.h"

namespace walwitness {
namespace {

class MemberChoiceTest : public testing::Test {
 protected:
  MemberChoiceTest() {
    for (const std::string zone : {"home", "east", "west"}) {
      add_host(cluster_, "host-" + zone + "-0");
      add_database(cluster_, zone, zone);
    }
    snapshot_.witnesses.emplace("host-home-0", make_stream_status(1000));
    snapshot_.databases = {{"home", make_error(ErrorCode::kTimeout, "silent")},
                           {"east", make_database_status("east", 800)},
                           {"west", make_database_status("west", 900)}};
  }
  Result<MemberChoice> choose() const {
    return choose_members(request_, base_, snapshot_, cluster_);
  }
  std::string describe_choice() const {
    const MemberChoice choice = choose().value();
    return choice.primary.name + " " + choice.witness.name;
  }
  DatabaseStatus& get_database(const std::string& name) { return *snapshot_.databases.at(name); }
  /// No node has the log below `lsn` except as its own state.
  void release_log(uint64_t lsn) {
    (*snapshot_.witnesses.at("host-home-0"))->start_lsn = Lsn{lsn};
    for (auto& [name, status] : snapshot_.databases) {
      if (status) status->start_lsn = std::min(Lsn{lsn}, status->flush_position.lsn);
    }
  }

  Configuration base_ = make_base();
  StatusSnapshot snapshot_;
  ClusterState cluster_;
  ReconfigurationRequest request_{.may_promote = true, .may_place = true};
};

TEST_F(MemberChoiceTest, ReplicaWithADiskProblemIsTheLastChoiceAndNeverEndsAStall) {
  get_database("west").disk_problem = "full";
  EXPECT_EQ(describe_choice(), "east host-east-0");
  get_database("east").disk_problem = "full";
  EXPECT_EQ(describe_choice(), "west host-west-0");
  request_.cause = Cause::kPrimaryStalled;
  EXPECT_THAT(choose().error().message, testing::HasSubstr("west would stall too: full"));
}

TEST_F(MemberChoiceTest, ReplicaThatWouldLoseASlotWaitsOnlyForASilentOne) {
  get_database("west").promotion_loss = "it lacks a slot";
  EXPECT_EQ(describe_choice(), "east host-east-0");
  get_database("east").promotion_loss = "it lacks a slot";
  EXPECT_EQ(describe_choice(), "west host-west-0");
  snapshot_.databases.at("east") = make_error(ErrorCode::kTimeout, "silent");
  EXPECT_THAT(choose(), has_error(ErrorCode::kUnavailable, "it lacks a slot; wait for east"));
  request_.policy.allow_data_loss = true;
  EXPECT_EQ(describe_choice(), "west host-west-0");
}

TEST_F(MemberChoiceTest, ClusterManagerCannotElectAReplicaThatLosesASlotWhichAnotherKeeps) {
  base_.settings[kLeaderKeySetting] = "/service/ledger/leader";
  request_ = {.cause = Cause::kPromote, .assignments = {{"west"}}, .may_place = true};
  get_database("west").promotion_loss = "it lacks a slot";
  EXPECT_THAT(choose(), has_error(ErrorCode::kUnavailable, "it lacks a slot; wait for east"));
  get_database("east").promotion_loss = "it lacks a slot";
  EXPECT_EQ(describe_choice(), "west host-west-0");
  get_database("east").promotion_loss = "";
  get_database("east").unusable_reason = "it needs a rewind";
  EXPECT_EQ(describe_choice(), "west host-west-0");
  get_database("east").unusable_reason = "";
  (*snapshot_.witnesses.at("host-home-0"))->readiness.emplace().replicas = {
      {"east", "it has the tag nofailover"}};
  EXPECT_EQ(describe_choice(), "west host-west-0");
}

TEST_F(MemberChoiceTest, PromotesTheMostAdvancedReplicaWithAWitnessInItsZone) {
  EXPECT_EQ(describe_choice(), "west host-west-0");
}

TEST_F(MemberChoiceTest, SkipsAReplicaThatIsUnusableOrOnAnAbandonedBranch) {
  get_database("west").unusable_reason = "resyncing";
  EXPECT_EQ(describe_choice(), "east host-east-0");
  get_database("east").commit_position.term = Term{1};
  EXPECT_THAT(choose(), has_error(ErrorCode::kUnavailable, "not in the stream's history; west is"));
}

TEST_F(MemberChoiceTest, CountsOnlyTheLogBeforeAnUncommittedBranch) {
  get_database("west").flush_position = {Term{1}, Lsn{990}};
  get_database("west").commit_position = {Term{1}, Lsn{100}};
  EXPECT_EQ(describe_choice(), "east host-east-0");
}

TEST_F(MemberChoiceTest, RefusesAReplicaThatCannotGetTheLog) {
  release_log(850);
  request_ = {.assignments = {{"east"}}, .may_place = true};
  EXPECT_THAT(choose(), has_error(ErrorCode::kLogNotRetained, "from lsn=800 to lsn=1000"));
  get_database("west").start_lsn = Lsn{700};
  EXPECT_EQ(describe_choice(), "east host-east-0");
}

TEST_F(MemberChoiceTest, ReplacesAnAsynchronousPrimaryOnlyIfDataLossIsAllowed) {
  (*snapshot_.witnesses.at("host-home-0"))->is_primary_asynchronous = true;
  EXPECT_THAT(choose(), has_error(ErrorCode::kUnavailable, "commits that the witness lacks"));
  request_.policy.allow_data_loss = true;
  EXPECT_EQ(describe_choice(), "west host-west-0");
}

TEST_F(MemberChoiceTest, PrefersAReplicaWhoseZoneHasAHost) {
  cluster_.set_draining("host-west-0", true);
  EXPECT_EQ(describe_choice(), "east host-east-0");
  cluster_.set_draining("host-east-0", true);
  EXPECT_TRUE(choose().value().is_placement_temporary);
}

TEST_F(MemberChoiceTest, RestartedPrimaryStaysUnlessItsStateIsLost) {
  request_ = *make_recovery_request({base_}, Cause::kPrimaryRestarted, true);
  snapshot_.databases.at("home") = make_database_status("home", 950, kRestarted);
  release_log(800);
  cluster_.set_draining("host-home-0", true);
  EXPECT_EQ(describe_choice(), "home host-home-0");
  get_database("home") = make_database_status("home", 0, kRestarted);
  EXPECT_EQ(describe_choice(), "west host-west-0");
  request_ = *make_recovery_request({base_}, Cause::kPrimaryRestarted, false);
  EXPECT_THAT(choose(), has_error(ErrorCode::kLogNotRetained, "home needs the log from lsn=0"));
}

TEST_F(MemberChoiceTest, UnfinishedChangeFallsBackToTheActiveMembers) {
  snapshot_.databases.at("home") = make_database_status("home", 1000);
  const StreamRecord record{base_, Term{3}, PendingConfiguration{"east", "host-east-0", "promote"}};
  request_ = *make_recovery_request(record, Cause::kUnfinished, false);
  EXPECT_EQ(describe_choice(), "east host-east-0");
  cluster_.record_host_status("host-east-0", make_error(ErrorCode::kTimeout, "silent"));
  EXPECT_EQ(describe_choice(), "home host-home-0");
}

TEST(RecoveryPolicyTest, LeavesFailoverToTheOperatorIfDisabled) {
  for (const Cause cause : {Cause::kPrimaryFailed, Cause::kWitnessFailed, Cause::kLinkFailed}) {
    EXPECT_TRUE(make_recovery_request({make_base()}, cause, true));
    EXPECT_FALSE(make_recovery_request({make_base()}, cause, false));
  }
}

}  // namespace
}  // namespace walwitness
