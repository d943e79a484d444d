#include "controller/reconfiguration/archive_handover.h"

#include "controller/decision_testing.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

class ArchiveHandoverTest : public testing::Test {
 protected:
  SealedLog get_log() const { return {base_, snapshot_, responses_, {Lsn{1000}, Lsn{900}}}; }
  ArchiveState choose_state() const { return plan_synchronization(get_log(), "east", 0).archive; }
  void add_database(const std::string& name, bool has_archive) {
    DatabaseStatus status = make_database_status(name, 1000);
    status.has_archive = has_archive;
    status.start_lsn = Lsn{500};
    snapshot_.databases.emplace(name, status);
  }

  const ArchiveState known_state_{.archived_lsn = Lsn{300},
                                  .retained_lsn = Lsn{300},
                                  .gap_begin_lsn = Lsn{100},
                                  .gap_end_lsn = Lsn{200}};
  Configuration base_ = make_base();
  StatusSnapshot snapshot_;
  SealResponses responses_;
};

TEST_F(ArchiveHandoverTest, TakesTheProbedStateOfAWitnessThatIsNotSealed) {
  snapshot_.witnesses.emplace(base_.witness.name, StreamStatus{.archive = known_state_});
  EXPECT_EQ(choose_state(), known_state_);
}

TEST_F(ArchiveHandoverTest, TakesTheStateOfAPreviousWitnessIfTheWitnessHasLostItsDisk) {
  responses_[base_.witness.name] = {.is_log_intact = false};
  base_.previous_witnesses = {{"previous"}};
  snapshot_.witnesses.emplace("previous", StreamStatus{.archive = known_state_});
  EXPECT_EQ(choose_state(), known_state_);
}

TEST_F(ArchiveHandoverTest, TakesTheNewerPositionOfTheSealedPrimary) {
  snapshot_.witnesses.emplace(base_.witness.name, StreamStatus{.archive = known_state_});
  responses_["home"] = make_seal_response(1000);
  responses_["home"].archive.archived_lsn = Lsn{600};
  EXPECT_EQ(choose_state().archived_lsn, Lsn{600});
  EXPECT_TRUE(choose_state().has_gap());
}

TEST_F(ArchiveHandoverTest, KeepsTheRecordedPositionWithoutAnyWitness) {
  add_database("east", /*has_archive=*/true);
  kArchivedLsnField.set_value(base_, Lsn{300});
  EXPECT_EQ(choose_state(), (ArchiveState{.archived_lsn = Lsn{300}, .retained_lsn = Lsn{300}}));
  Configuration next;
  record_archived_lsn(next, get_log());
  EXPECT_EQ(kArchivedLsnField.get_value(next), Lsn{300});
}

TEST_F(ArchiveHandoverTest, CountsTheWholeTermAsUnarchivedWithoutARecordedPosition) {
  add_database("east", /*has_archive=*/true);
  base_.history.back().start_lsn = Lsn{400};
  EXPECT_EQ(choose_state().archived_lsn, Lsn{400});
}

TEST_F(ArchiveHandoverTest, HasNoPositionIfThePrimaryDoesNotArchive) {
  add_database("home", /*has_archive=*/false);
  add_database("east", /*has_archive=*/true);
  kArchivedLsnField.set_value(base_, Lsn{300});
  Configuration next = base_;
  record_archived_lsn(next, get_log());
  EXPECT_FALSE(kArchivedLsnField.has_value(next));
}

TEST_F(ArchiveHandoverTest, RefusesASwitchoverOfAnArchivingPrimaryWithoutItsWitness) {
  add_database("home", /*has_archive=*/false);
  EXPECT_TRUE(check_archive_backlog(base_, snapshot_));
  snapshot_.databases.at("home")->has_archive = true;
  EXPECT_EQ(check_archive_backlog(base_, snapshot_).error().code, ErrorCode::kUnavailable);
  snapshot_.witnesses.emplace(base_.witness.name, StreamStatus{.archive = known_state_});
  EXPECT_TRUE(check_archive_backlog(base_, snapshot_));
}

}  // namespace
}  // namespace walwitness
