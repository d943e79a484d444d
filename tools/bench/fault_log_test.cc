#include "tools/bench/fault_log.h"

#include <gmock/gmock.h>

#include "tools/checker/checker.h"

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint64_t kOldWitnessIndex = 1;
constexpr uint64_t kNewWitnessIndex = 2;

/// host-0 stops at 10 s, Unix time 1010. Its term is last confirmed at 11 s, and replaced at 11.5
/// s.
class FaultLogTest : public testing::Test {
 protected:
  FaultLogTest() {
    history_.promotions = {
        {Term{1}, 0, TimePoint(1s), kOldWitnessIndex, TimePoint(1s), TimePoint(11s)},
        {Term{2}, 0, TimePoint(11500ms), kNewWitnessIndex, TimePoint(11200ms), TimePoint(20s)}};
  }

  void add_commit(Duration send_time, Duration reply_time) {
    history_.writes.push_back({.send_time = TimePoint(send_time),
                               .reply_time = TimePoint(reply_time),
                               .sequence = history_.writes.size() + 1,
                               .outcome = checker::WriteOutcome::kAcknowledged});
  }

  Json analyze_fault(const std::string& node, bool is_outage = true) {
    const Json fault = {{"action", "pause"},
                        {"nodes", {node}},
                        {"begin_unix_s", 1010},
                        {"end_unix_s", 1013.0},
                        {"is_outage", is_outage}};
    FaultLogAnalysis analysis(
        parse_fault_log(Json{{"version", 1}, {"faults", {fault}}}.dump(), "log").value());
    analysis.add_history(history_);
    return analysis.build_report().at(0);
  }

  uint64_t count_commits_without_witness() const {
    return checker::check_history(history_)
        .violation_counts[checker::ViolationKind::kCommitWithoutWitness];
  }

  checker::StreamHistory history_{.stream = "stream-0",
                                  .node_names = {"primary", "host-0", "host-1"},
                                  .unix_epoch = TimePoint(-1000s)};
};

TEST_F(FaultLogTest, ReportsCommitWhileConfirmedWitnessWasDown) {
  add_commit(10200ms, 10300ms);
  EXPECT_EQ(analyze_fault("host-0")["checked_outage_s"], 1.0);
  EXPECT_EQ(count_commits_without_witness(), 1);
}

TEST_F(FaultLogTest, AcceptsCommitsSentBeforeFaultOrAcknowledgedAfterLastConfirmation) {
  add_commit(9900ms, 10100ms);
  add_commit(10200ms, 11100ms);
  add_commit(12s, 12100ms);
  analyze_fault("host-0");
  EXPECT_EQ(count_commits_without_witness(), 0);
}

TEST_F(FaultLogTest, AcceptsCommitDuringFaultThatIsNoOutage) {
  add_commit(10200ms, 10300ms);
  analyze_fault("host-0", false);
  EXPECT_EQ(count_commits_without_witness(), 0);
}

TEST_F(FaultLogTest, MeasuresGapAndClaimToCommitOfAffectedStream) {
  add_commit(9800ms, 9900ms);
  for (Duration time = 11600ms; time < 16s; time += 100ms) add_commit(time - 1ms, time);
  const Json row = analyze_fault("host-0");
  EXPECT_EQ(row["affected_streams"], 1);
  EXPECT_EQ(row["longest_commit_gap_us"], 1700000);
  EXPECT_EQ(row["claim_to_commit_us"], 400000);
}

TEST_F(FaultLogTest, ReportsInfiniteGapIfCommitsNeverResume) {
  add_commit(9800ms, 9900ms);
  EXPECT_EQ(analyze_fault("host-0")["longest_commit_gap_us"], kInfiniteMicroseconds);
}

TEST_F(FaultLogTest, MeasuresLatencyOfUnaffectedStream) {
  add_commit(9s, 9900ms);
  add_commit(10200ms, 10201ms);
  const Json row = analyze_fault("other-host");
  EXPECT_EQ(row["affected_streams"], 0);
  EXPECT_NEAR(row["unaffected_p99_us"].get<double>(), 1000, 20);
  EXPECT_EQ(count_commits_without_witness(), 0);
}

TEST(FaultLogParserTest, NamesTheCauseOfInvalidInput) {
  const auto get_error = [](const std::string& text) {
    return parse_fault_log(text, "log").error().message;
  };
  EXPECT_THAT(get_error("{"), HasSubstr("parse error"));
  EXPECT_THAT(get_error(R"({"version": 2})"), HasSubstr("version=2"));
  EXPECT_THAT(get_error(R"({"version": 1, "faults": [{"begin_unix_s": 2}]})"),
              testing::AllOf(HasSubstr("faults[0]"), HasSubstr("end_unix_s")));
  EXPECT_THAT(get_error(R"({"version": 1, "faults": [{"begin_unix_s": 2, "end_unix_s": 1}]})"),
              HasSubstr("begin_unix_s=2 <= end_unix_s=1"));
}

}  // namespace
}  // namespace walwitness::bench
