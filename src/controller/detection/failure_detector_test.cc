#include "controller/detection/failure_detector.h"

#include "controller/backoff.h"
#include "controller/decision_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Feeds the detector as a controller would, every 200 ms.
class FailureDetectorTest : public testing::Test {
 protected:
  /// Returns the first verdict within `duration`.
  Diagnosis observe_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 200ms;
      report_.primary_silence = is_link_up_ ? 0ms : report_.primary_silence + 200ms;
      if (primary_) primary_->witness_silence = report_.primary_silence;
      host_ = is_host_reachable_ ? HostContact{} : HostContact{host_.silence + 200ms, true};
      if (is_host_reachable_) detector_.record_report(now_, &report_);
      if (detector_.is_probe_due(now_, host_)) {
        ++probe_count_;
        detector_.record_probe(now_, primary_);
      }
      const Diagnosis diagnosis = detector_.diagnose(now_, host_);
      if (diagnosis.cause || !diagnosis.blocking_reason.empty()) return diagnosis;
    }
    return {};
  }
  void silence_primary() { primary_ = make_error(ErrorCode::kTimeout, "silent"); }

  TimePoint now_{1h};
  FailureDetector detector_{DetectionTimes(1s), make_base(), now_};
  StreamStatus report_ = make_stream_status(500);
  Result<DatabaseStatus> primary_ = make_database_status("home", 500);
  HostContact host_;
  bool is_link_up_ = true;
  bool is_host_reachable_ = true;
  int probe_count_ = 0;
};

TEST_F(FailureDetectorTest, LinkThatIsStillBeingSetUpHasNotFailed) {
  report_.is_primary_connected = is_link_up_ = false;
  EXPECT_FALSE(observe_for(3600ms).cause);
  EXPECT_EQ(observe_for(1s).cause, Cause::kLinkFailed);
}

TEST_F(FailureDetectorTest, PromotionIsJudgedByTheWorkOfItsRecovery) {
  report_.is_primary_connected = is_link_up_ = false;
  primary_->term = Term{};
  for (int count = 1; count <= 300; ++count) {
    primary_->recovery_work_count = count;
    ASSERT_FALSE(observe_for(200ms).cause);
  }
  EXPECT_FALSE(observe_for(3600ms).cause);
  EXPECT_EQ(observe_for(1s).cause, Cause::kPrimaryFailed);
}

TEST_F(FailureDetectorTest, RecoveryThatOnlyRetriesMakesNoProgress) {
  report_.is_primary_connected = is_link_up_ = false;
  primary_->term = Term{};
  Diagnosis diagnosis;
  for (int count = 1; count <= 25; ++count) {
    primary_->recovery_work_count = count % 2 == 0 ? count : 0;
    diagnosis = observe_for(200ms);
  }
  EXPECT_EQ(diagnosis.cause, Cause::kPrimaryFailed);
}

TEST_F(FailureDetectorTest, LinkGetsItsSetupTimeoutAfterALongPromotion) {
  report_.is_primary_connected = is_link_up_ = false;
  const Term term = std::exchange(primary_->term, Term{});
  for (int count = 1; count <= 50; ++count) {
    primary_->recovery_work_count = count;
    ASSERT_FALSE(observe_for(200ms).cause);
  }
  primary_->term = term;
  EXPECT_FALSE(observe_for(3600ms).cause);
  EXPECT_EQ(observe_for(1s).cause, Cause::kLinkFailed);
}

TEST_F(FailureDetectorTest, NewPostgresPrimaryMayAnswerLateUntilItsWitnessHasHeardIt) {
  Configuration configuration = make_base();
  configuration.database = DatabaseKind::kPostgres;
  const auto begin_term = [&](bool is_connected, size_t other_term_count = 39) {
    detector_ = FailureDetector(DetectionTimes(1s), configuration, now_);
    detector_.mark_term_new(other_term_count, /*is_machine_answering=*/false);
    report_.primary_silence = {};
    report_.is_primary_connected = is_connected;
  };
  is_link_up_ = false;
  silence_primary();
  begin_term(/*is_connected=*/false);
  EXPECT_FALSE(observe_for(3600ms).cause);
  EXPECT_EQ(observe_for(1s).cause, Cause::kPrimaryFailed);

  begin_term(/*is_connected=*/false, /*other_term_count=*/0);
  EXPECT_EQ(detector_.get_probe_timeout(), 1s);
  EXPECT_FALSE(observe_for(800ms).cause);
  EXPECT_EQ(observe_for(600ms).cause, Cause::kPrimaryFailed) << "nothing else loads its machine";

  begin_term(/*is_connected=*/false);
  detector_.mark_term_new(39, /*is_machine_answering=*/true);
  EXPECT_FALSE(observe_for(15600ms).cause);
  EXPECT_EQ(observe_for(1s).cause, Cause::kPrimaryFailed);

  begin_term(/*is_connected=*/true);
  EXPECT_EQ(observe_for(1200ms).cause, Cause::kPrimaryFailed);

  begin_term(/*is_connected=*/false);
  primary_ = make_error(ErrorCode::kUnavailable, "connection refused");
  EXPECT_EQ(observe_for(1200ms).cause, Cause::kPrimaryFailed);
}

TEST_F(FailureDetectorTest, RefusalByLoadIsNoFailure) {
  is_link_up_ = false;
  primary_ = make_error(ErrorCode::kLimitExceeded, "too many connections");
  for (int count = 0; count < 100; ++count) ASSERT_FALSE(observe_for(200ms).cause);
}

TEST_F(FailureDetectorTest, PrimaryThatRefusesCredentialsIsRunning) {
  is_link_up_ = false;
  primary_ = make_error(ErrorCode::kPermissionDenied, "wrong password");
  EXPECT_FALSE(observe_for(4s).cause);
  EXPECT_TRUE(observe_for(1s).is_primary_running);
}

TEST_F(FailureDetectorTest, PrimaryThatNeverAppliesItsTermFailsOnceItStopsReplaying) {
  report_.is_primary_connected = is_link_up_ = false;
  primary_->term = Term{1};
  for (int count = 0; count < 100; ++count) {
    ++primary_->replay_lsn.value;
    ASSERT_FALSE(observe_for(200ms).cause);
  }
  const Diagnosis diagnosis = observe_for(5s);
  EXPECT_EQ(diagnosis.cause, Cause::kPrimaryFailed);
  EXPECT_TRUE(diagnosis.is_primary_running);
}

TEST_F(FailureDetectorTest, NeverProbesAPrimaryThatTheWitnessHears) {
  silence_primary();
  EXPECT_EQ(observe_for(10s).cause, std::nullopt);
  EXPECT_EQ(probe_count_, 0);
}

TEST_F(FailureDetectorTest, SilentUnreachablePrimaryFailsAfterTheTimeout) {
  is_link_up_ = false;
  silence_primary();
  EXPECT_EQ(observe_for(800ms).cause, std::nullopt);
  EXPECT_EQ(observe_for(200ms).cause, Cause::kPrimaryFailed);
}

TEST_F(FailureDetectorTest, ClosedConnectionRevealsARestartAtOnce) {
  report_.is_primary_connected = false;
  primary_->incarnation = kRestarted;
  const Diagnosis diagnosis = observe_for(200ms);
  EXPECT_EQ(diagnosis.cause, Cause::kPrimaryRestarted);
  EXPECT_FALSE(diagnosis.is_inferred);
}

TEST_F(FailureDetectorTest, SilentReachablePrimaryMeansALinkFailure) {
  is_link_up_ = false;
  EXPECT_EQ(observe_for(1s).cause, std::nullopt);
  EXPECT_EQ(observe_for(400ms).cause, Cause::kLinkFailed);
}

TEST_F(FailureDetectorTest, PrimaryThatResumesIsNotALinkFailure) {
  is_link_up_ = false;
  silence_primary();
  EXPECT_EQ(observe_for(800ms).cause, std::nullopt);
  primary_ = make_database_status("home", 500);
  EXPECT_EQ(observe_for(400ms).cause, std::nullopt);
  is_link_up_ = true;
  EXPECT_EQ(observe_for(5s).cause, std::nullopt);
}

TEST_F(FailureDetectorTest, SilentHostFailsOnlyIfThePrimaryMissesItToo) {
  is_host_reachable_ = false;
  EXPECT_EQ(observe_for(10s).cause, std::nullopt);
  is_link_up_ = false;
  EXPECT_EQ(observe_for(2s).cause, Cause::kWitnessFailed);
}

TEST_F(FailureDetectorTest, HostThatReturnsWithinASecondKeepsTheStream) {
  is_host_reachable_ = is_link_up_ = false;
  EXPECT_EQ(observe_for(1200ms).cause, std::nullopt);
  is_host_reachable_ = is_link_up_ = true;
  EXPECT_EQ(observe_for(5s).cause, std::nullopt);
}

TEST_F(FailureDetectorTest, ControllerThatReachesNeitherMemberConcludesNothing) {
  is_host_reachable_ = false;
  silence_primary();
  const Diagnosis diagnosis = observe_for(10s);
  EXPECT_EQ(diagnosis.cause, std::nullopt);
  EXPECT_EQ(diagnosis.blocking_reason, "the primary and the witness are unreachable");
}

TEST_F(FailureDetectorTest, StaleWitnessNeedsThePrimary) {
  report_ = make_stream_status(500, kRestarted);
  EXPECT_EQ(observe_for(200ms).cause, Cause::kWitnessStale);
  silence_primary();
  EXPECT_EQ(observe_for(200ms).blocking_reason,
            "the witness is stale and the primary is unreachable");
}

TEST_F(FailureDetectorTest, IgnoresAnswersToRequestsOfAnEarlierTerm) {
  const StreamStatus stale = make_stream_status(500, kRestarted);
  detector_.record_report(now_ - 1ms, &stale);
  EXPECT_FALSE(detector_.is_suspected({}));
  detector_.record_report(now_, &stale);
  detector_.record_probe(now_ - 1ms, make_database_status("home", 500, kRestarted));
  EXPECT_EQ(detector_.diagnose(now_, {}).cause, std::nullopt);
}

TEST_F(FailureDetectorTest, OldEvidenceGivesNoVerdict) {
  is_link_up_ = false;
  silence_primary();
  EXPECT_EQ(observe_for(2s).cause, Cause::kPrimaryFailed);
  EXPECT_EQ(detector_.diagnose(now_ + 1100ms, {}).cause, std::nullopt);
}

TEST(BackoffTest, DoublesUpToItsLimitAndDecays) {
  Backoff backoff(1s, 4s, 10s);
  TimePoint now{1h};
  const auto measure_delay = [&] {
    backoff.record_event(now);
    const TimePoint start_time = now;
    while (!backoff.is_ready(now)) now += 1s;
    return now - start_time;
  };
  for (const Duration expected : {1s, 2s, 4s, 4s}) EXPECT_EQ(measure_delay(), expected);
  now += 20s;
  EXPECT_EQ(measure_delay(), 2s);
  now += 1000h;
  EXPECT_EQ(measure_delay(), 1s);
}

}  // namespace
}  // namespace walwitness
