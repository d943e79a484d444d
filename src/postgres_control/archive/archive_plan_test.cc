#include "postgres_control/archive/archive_plan.h"

#include <gmock/gmock.h>

#include <sstream>

#include "postgres_control/archive/archive_barrier.h"

namespace walwitness::postgres {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kSegmentBytes = 16 * kMiB;

Lsn get_lsn(uint64_t segment_index) {
  return Lsn{segment_index * kSegmentBytes};
}

std::string get_name(TimelineId timeline, uint64_t segment_index) {
  return get_segment_file_name(timeline, get_lsn(segment_index), kSegmentBytes);
}

/// A primary on timeline 3, which forked from timeline 1 in segment 5 and writes segment 6.
class ArchivePlanTest : public testing::Test {
 protected:
  ArchivePlanTest() {
    primary_.metadata = {
        .segment_bytes = kSegmentBytes, .timeline = 3, .history_files = {{3, "1\t0/5000100\n"}}};
    primary_.start_lsn = get_lsn(3);
    primary_.end_lsn = get_lsn(6) + 100;
    for (const std::string& file : {get_name(1, 3), get_name(1, 4), get_name(3, 5)}) {
      listing_.wal_files.insert(file);
      listing_.status_files.insert(file + ".done");
    }
    archive_.archived_timelines = {2};
    archive_.archived_lsn = archive_.retained_lsn = get_lsn(3);
  }

  /// Makes a plan, and applies its commands to the listing.
  ArchivePlan run_round(uint64_t max_queued_bytes = kGiB) {
    const ArchivePlan plan =
        plan_archiving(primary_, listing_, archive_, max_queued_bytes, /*has_promoted=*/true);
    std::istringstream script(fmt::format("{}", fmt::join(plan.commands, ";")));
    for (std::string command; std::getline(script, command, ';');) {
      std::string program;
      std::string first;
      std::string second;
      std::istringstream(command) >> program >> first >> second;
      if (program == "mv") {
        EXPECT_EQ(listing_.status_files.erase(first), 1) << command;
      }
      if (program == "rm") {
        listing_.status_files.erase(second);
      } else {
        listing_.status_files.insert(second);
      }
    }
    return plan;
  }

  bool is_ready(const std::string& file) const {
    return listing_.status_files.contains(file + ".ready");
  }
  void archive_file(const std::string& file) {
    listing_.status_files.erase(file + ".ready");
    listing_.status_files.insert(file + ".done");
    listing_.has_succeeded = true;
  }
  void fail_file(const std::string& file) {
    listing_.failed_file = file;
    listing_.has_succeeded = false;
  }

  NodeState primary_;
  ArchiveListing listing_;
  ArchiveState archive_;
};

TEST_F(ArchivePlanTest, AdvancesOnlyOverFilesThatThisPrimaryArchived) {
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
  ASSERT_TRUE(is_ready(get_name(1, 3)) && is_ready(get_name(1, 4)));
  archive_file(get_name(1, 4));
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
  archive_file(get_name(1, 3));
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(6));
  archive_.archived_lsn = get_lsn(6);
  run_round();
  EXPECT_EQ(listing_.status_files.size(), 4);
}

TEST_F(ArchivePlanTest, ArchivesTheHistoryFileOfASkippedTimeline) {
  archive_.archived_lsn = get_lsn(5);
  archive_.archived_timelines.clear();
  EXPECT_THAT(plan_archiving(primary_, listing_, archive_, kGiB, /*has_promoted=*/true).commands,
              Contains(HasSubstr("../00000002.history")));
  listing_.wal_files.insert("00000002.history");
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(5));
  EXPECT_TRUE(is_ready("00000002.history"));
}

TEST_F(ArchivePlanTest, SkippedTimelinesAndSegmentsDoNotStarveEachOther) {
  primary_.metadata.timeline = 20;
  primary_.metadata.history_files = {{20, "1\t0/5000100\n"}};
  archive_.archived_timelines.clear();
  for (TimelineId id = 2; id < 20; ++id) listing_.wal_files.insert(get_history_file_name(id));
  for (uint64_t index = 5; index < 9; ++index) {
    listing_.status_files.insert(get_name(20, index) + ".ready");
  }
  const auto queue_timelines = [&] {
    EXPECT_LE(run_round().report.archived_lsn, get_lsn(5));
    std::vector<TimelineId> ids;
    for (TimelineId id = 2; id < 20; ++id) {
      if (is_ready(get_history_file_name(id))) ids.push_back(id);
    }
    return ids;
  };
  EXPECT_THAT(queue_timelines(), IsEmpty());
  archive_file(get_name(1, 3));
  archive_file(get_name(1, 4));
  EXPECT_THAT(queue_timelines(), ElementsAre(19));
  EXPECT_THAT(queue_timelines(), ElementsAre(19));
  archive_file(get_history_file_name(19));
  EXPECT_THAT(queue_timelines(), ElementsAre(18));
  archive_file(get_name(20, 5));
  EXPECT_THAT(queue_timelines(), ElementsAre(12, 13, 14, 15, 16, 17, 18));
}

TEST_F(ArchivePlanTest, QueuesTheFirstSkippedTimelineAfterAllHigherOnes) {
  primary_.metadata.timeline = 4;
  primary_.metadata.history_files = {{4, "1\t0/5000100\n"}};
  archive_.archived_timelines.clear();
  for (TimelineId id = 2; id <= 4; ++id) listing_.wal_files.insert(get_history_file_name(id));
  listing_.status_files.insert("00000004.history.ready");
  for (const char* file : {"00000003.history", "00000004.history"}) {
    run_round();
    ASSERT_TRUE(is_ready(file));
    EXPECT_FALSE(is_ready("00000002.history"));
    archive_file(file);
  }
  run_round();
  EXPECT_TRUE(is_ready("00000002.history"));
}

TEST_F(ArchivePlanTest, HeldTimelineLeavesTheQueueOfAnEarlierTerm) {
  primary_.metadata.timeline = 4;
  primary_.metadata.history_files = {{4, "1\t0/5000100\n"}};
  archive_.archived_timelines.clear();
  for (TimelineId id = 2; id <= 4; ++id) listing_.wal_files.insert(get_history_file_name(id));
  listing_.status_files.insert({"00000002.history.ready", "00000004.history.ready"});
  run_round();
  EXPECT_TRUE(is_ready("00000003.history"));
  EXPECT_FALSE(is_ready("00000002.history"));
}

TEST_F(ArchivePlanTest, KeepsItsBarrierUntilEachInheritedFileIsArchivedOrRefused) {
  const std::string barrier = get_archive_barrier_name(3);
  listing_.status_files.insert({barrier, get_archive_barrier_name(2)});
  const auto has_barrier_after_round = [&] {
    run_round();
    return listing_.status_files.contains(barrier);
  };
  EXPECT_TRUE(has_barrier_after_round());
  EXPECT_FALSE(listing_.status_files.contains(get_archive_barrier_name(2)));
  fail_file(get_name(1, 3));
  EXPECT_TRUE(has_barrier_after_round());
  // The success can be the end of an outage, so the deferred file is tried again.
  archive_file(get_name(1, 4));
  EXPECT_TRUE(has_barrier_after_round());
  EXPECT_TRUE(has_barrier_after_round());
  fail_file(get_name(1, 3));
  EXPECT_FALSE(has_barrier_after_round());
}

TEST_F(ArchivePlanTest, CopiesASegmentThatACheckpointRemovedWhileItWasQueued) {
  run_round();
  listing_.wal_files.erase(get_name(1, 3));
  listing_.status_files.erase(get_name(1, 3) + ".ready");
  const ArchivePlan plan = run_round();
  ASSERT_EQ(plan.copies.size(), 1);
  EXPECT_EQ(plan.copies[0].name, get_name(1, 3));
  EXPECT_EQ(plan.report.archived_lsn, get_lsn(3));
}

TEST_F(ArchivePlanTest, ReportsAGapOnlyBelowTheWitnessLogAndBoundsTheCopies) {
  archive_.archived_lsn = get_lsn(0);
  archive_.retained_lsn = get_lsn(1);
  const ArchivePlan plan = run_round(/*max_queued_bytes=*/0);
  EXPECT_EQ(plan.report.gap_begin_lsn, get_lsn(0));
  EXPECT_EQ(plan.report.gap_end_lsn, get_lsn(1));
  EXPECT_EQ(plan.report.archived_lsn, get_lsn(1));
  EXPECT_EQ(plan.copies.size(), 1);
}

TEST_F(ArchivePlanTest, QueuesEveryInheritedSegmentIfThePositionIsLost) {
  archive_ = {.archived_timelines = {2}};
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
  EXPECT_TRUE(is_ready(get_name(1, 3)));
}

TEST_F(ArchivePlanTest, RepeatsNothingAfterTheLossOfTheWitness) {
  archive_.archived_lsn = get_lsn(6);
  run_round();
  archive_ = {.archived_timelines = {2}};
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(6));
  EXPECT_FALSE(is_ready(get_name(1, 3)));
}

TEST_F(ArchivePlanTest, ReportsAGapToANewWitnessUntilAReset) {
  archive_.archived_lsn = get_lsn(6);
  archive_.add_gap(get_lsn(1), get_lsn(3));
  run_round();
  archive_ = {.archived_lsn = get_lsn(1), .retained_lsn = get_lsn(1)};
  const ArchiveState report = run_round().report;
  EXPECT_EQ(report.gap_begin_lsn, get_lsn(1));
  EXPECT_EQ(report.gap_end_lsn, get_lsn(3));
  archive_.reset_lsn = get_lsn(6);
  EXPECT_FALSE(run_round().report.has_gap());
  archive_.reset_lsn = {};
  EXPECT_FALSE(run_round().report.has_gap());
}

TEST_F(ArchivePlanTest, NextPrimaryRepeatsOnlyTheFileThatLagged) {
  listing_.wal_files.insert("00000003.history");
  listing_.status_files.insert("00000003.history.done");
  run_round();
  archive_file(get_name(1, 4));
  archive_ = run_round().report;
  primary_.metadata.timeline = 4;
  primary_.metadata.history_files[4] = "1\t0/5000100\n3\t0/6000050\n";
  // pg_rewind copies the status files of its source.
  listing_.status_files = {get_name(1, 4) + ".ready"};
  run_round();
  EXPECT_TRUE(is_ready(get_name(1, 3)));
  for (const std::string& file : {get_name(1, 4), get_name(3, 5), get_history_file_name(3)}) {
    EXPECT_FALSE(is_ready(file)) << file;
  }
}

TEST_F(ArchivePlanTest, DefersAFailingFileUntilAnotherSucceeds) {
  const std::string file = get_name(1, 3);
  run_round();
  for (int round = 0; round < 10; ++round) {
    // A checkpoint queues a file without a status again.
    listing_.status_files.insert(file + ".ready");
    fail_file(file);
    EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
    EXPECT_FALSE(is_ready(file));
  }
  archive_file(get_name(1, 4));
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
  EXPECT_TRUE(is_ready(file));
}

TEST_F(ArchivePlanTest, NeverCountsAFileThatFailsBetweenSuccesses) {
  const std::string file = get_name(1, 3);
  run_round();
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(is_ready(file));
    listing_.status_files.insert(get_name(3, 6) + ".ready");
    fail_file(file);
    run_round();
    ASSERT_FALSE(is_ready(file));
    archive_file(get_name(1, 4));
    archive_file(get_name(3, 6));
    const ArchivePlan plan = run_round();
    ASSERT_EQ(plan.report.archived_lsn, get_lsn(3));
    ASSERT_THAT(plan.refused_files, ElementsAre(file));
    ASSERT_THAT(plan.report.describe_problem(), HasSubstr(file));
  }
  archive_file(file);
  const ArchivePlan plan = run_round();
  EXPECT_EQ(plan.report.archived_lsn, get_lsn(6));
  EXPECT_THAT(plan.report.describe_problem(), IsEmpty());
}

TEST_F(ArchivePlanTest, AbandonsARefusedFileOnlyAfterAResetInThisTimeline) {
  run_round();
  archive_file(get_name(1, 4));
  fail_file(get_name(1, 3));
  archive_.reset_lsn = get_lsn(5) + 0x100;
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(3));
  archive_.reset_lsn = get_lsn(6);
  EXPECT_EQ(run_round().report.archived_lsn, get_lsn(6));
}

TEST_F(ArchivePlanTest, ReportsTheRefusalOfItsOwnHistoryFileAndKeepsItQueued) {
  listing_.status_files.insert("00000003.history.ready");
  fail_file("00000003.history");
  run_round();
  EXPECT_EQ(run_round().report.refused_file, "00000003.history");
  EXPECT_TRUE(is_ready("00000003.history"));
}

TEST_F(ArchivePlanTest, IgnoresNamesThatAreNotWalFiles) {
  archive_.archived_lsn = get_lsn(6);
  run_round();
  listing_.status_files.insert(
      {"walwitness_position_$(id)", "$(id).ready", "$(id).walwitness_00000001_queued0"});
  fail_file("$(id)");
  EXPECT_THAT(run_round().commands, IsEmpty());
}

}  // namespace
}  // namespace walwitness::postgres
