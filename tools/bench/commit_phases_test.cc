#include "tools/bench/commit_phases.h"

#include <gmock/gmock.h>

namespace walwitness::bench {
namespace {

using enum TraceEvent;

TimePoint make_time(int microseconds) {
  return TimePoint(std::chrono::microseconds(microseconds));
}

TEST(CommitPhasesTest, FollowsACommitThroughItsOwnBatchAndGroup) {
  const ThreadTraces traces = {
      {1,
       {{kWriterOpened, 7, 42, 0, make_time(1)},
        {kLogReceived, 7, 100, 0, make_time(9)},
        {kLogReceived, 8, 500, 0, make_time(10)},
        {kLogStaged, 7, 199, 1, make_time(12)},
        {kLogReceived, 7, 200, 0, make_time(13)},
        {kLogStaged, 7, 230, 2, make_time(16)},
        {kLogAcknowledged, 7, 100, 0, make_time(21)},
        {kLogAcknowledged, 7, 200, 0, make_time(31)}}},
      {2,
       {{kGroupWritten, 0, 1, 8000, make_time(20)}, {kGroupWritten, 0, 3, 5000, make_time(25)}}}};
  const std::vector<TracedCommit> commits = {
      {SystemId{42}, Lsn{200}, make_time(10), make_time(11), make_time(38)},
      {SystemId{42}, Lsn{201}, make_time(10), make_time(11), make_time(99)}};
  std::vector<int> medians_us;
  for (const Json& row : build_phase_table(commits, traces)) {
    EXPECT_EQ(row["samples"], 1);
    medians_us.push_back(row["p50_us"]);
  }
  EXPECT_THAT(medians_us, testing::ElementsAre(1, 2, 3, 4, 5, 6, 7, 28));
}

}  // namespace
}  // namespace walwitness::bench
