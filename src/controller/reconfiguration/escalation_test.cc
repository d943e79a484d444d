#include <deque>

#include "controller/decision_testing.h"
#include "controller/detection/recovery_policy.h"
#include "controller/reconfiguration/escalation_policy.h"

namespace walwitness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Runs the attempts of one reconfiguration against scripted nodes, without any I/O. The parameter
/// is the result of a probe of a stopped primary.
class EscalationTest : public testing::TestWithParam<ErrorCode> {
 protected:
  EscalationTest() {
    for (const char* zone : {"home", "east", "west"}) {
      add_database(cluster_, zone, zone);
      for (const int index : {0, 1}) add_host(cluster_, fmt::format("host-{}-{}", zone, index));
    }
    snapshot_.databases = {{"home", make_database_status("home", 500)},
                           {"east", make_database_status("east", 400)},
                           {"west", make_database_status("west", 300)}};
    snapshot_.witnesses.emplace("host-home-0", make_stream_status(500));
  }

  void stop_primary() {
    snapshot_.databases.at("home") = make_error(GetParam(), "stopped");
    StreamStatus witness = make_stream_status(500);
    witness.is_primary_connected = false;
    witness.primary_silence = kDefaultFailureTimeout;
    snapshot_.witnesses.at("host-home-0") = witness;
  }
  Result<Configuration> recover_from(Cause cause) {
    return reconfigure(make_recovery_request(record_, cause, true).value());
  }
  Result<Configuration> reconfigure(const ReconfigurationRequest& first_request) {
    EscalationPolicy policy(record_, first_request);
    for (std::optional request = first_request; request;) {
      Attempt attempt(options_, rules_, cluster_, record_, *request, 1, {});
      std::deque<AttemptEvent> events;
      now_ = {};
      while (!attempt.find_result()) {
        for (const AttemptAction& action : attempt.take_actions()) {
          std::visit([&](const auto& alternative) { answer_action(alternative, events); }, action);
        }
        if (events.empty()) {
          now_ = std::exchange(timer_deadline_, std::nullopt).value();
          events.emplace_back(event::TimerExpired{});
        }
        attempt.handle_event(now_, events.front());
        events.pop_front();
      }
      request = policy.plan_next_attempt(*attempt.find_result(), record_);
    }
    return policy.get_result().configuration;
  }

  ClusterState cluster_;
  StreamRecord record_{.active = make_base(), .claimed_term = Term{2}};
  StatusSnapshot snapshot_;
  std::map<std::string, std::string> node_problems_;
  std::set<std::string> unreachable_primaries_;
  /// Reaches every node.
  std::string admitted_host_;
  /// Every primary becomes reachable just before the check of this node.
  std::string repairing_node_;
  /// No database node can copy the log above this.
  Lsn damaged_lsn_ = kMaxLsn;
  int failing_copy_count_ = 0;
  /// No host has space for committed log.
  bool are_hosts_full_ = false;
  /// The primary of each claim.
  std::vector<std::string> claims_;

 private:
  using Events = std::deque<AttemptEvent>;

  template <typename Action>
  void answer_action(const Action&, Events&) {}
  void answer_action(const action::CancelRequests&, Events& events) { events.clear(); }
  void answer_action(const action::SetTimer& action, Events&) {
    timer_deadline_ = action.delay ? std::optional(now_ + *action.delay) : std::nullopt;
  }
  void answer_action(const action::PollMarks&, Events& events) {
    events.emplace_back(event::MarksPolled{});
  }
  void answer_action(const action::ProbeNodes&, Events& events) {
    events.emplace_back(event::SnapshotChanged{snapshot_, true});
  }
  void answer_action(const action::CheckCandidate& action, Events& events) {
    if (action.primary.name == repairing_node_) unreachable_primaries_.clear();
    const bool is_unreachable =
        unreachable_primaries_.contains(action.primary.name) && action.host != admitted_host_;
    events.emplace_back(event::CandidateChecked{
        {node_problems_[action.primary.name], is_unreachable ? "login failed" : ""}});
  }
  void answer_action(const action::ClaimTerm& action, Events& events) {
    ++record_.claimed_term.value;
    record_.pending = action.pending;
    claims_.push_back(action.pending.primary);
    events.emplace_back(event::TermClaimed{record_});
  }
  void answer_action(const action::SealNode& action, Events& events) {
    events.emplace_back(event::NodeSealed{
        action.node, predict_seal_responses(record_.active, snapshot_).at(action.node.name)});
  }
  void answer_action(const action::CopyLog& action, Events& events) {
    event::LogCopied copied{action.node.name, kConfigured};
    if (snapshot_.databases.contains(action.node.name)) {
      if (action.request.end_lsn > damaged_lsn_) {
        copied.incarnation = make_error(ErrorCode::kLogNotRetained, "damaged");
      } else if (failing_copy_count_-- > 0) {
        copied.incarnation = make_error(ErrorCode::kTimeout, "stalled");
      }
    } else if (are_hosts_full_ && action.request.start_lsn < action.request.commit_lsn) {
      copied.incarnation = make_error(ErrorCode::kNoSpace, "full");
    }
    events.emplace_back(copied);
  }
  void answer_action(const action::ActivateTerm& action, Events& events) {
    record_.active = action.next;
    record_.pending.reset();
    events.emplace_back(event::TermActivated{});
  }
  void answer_action(const action::NotifyMembers&, Events& events) {
    events.emplace_back(event::MembersNotified{});
  }

  const ReconfigurationOptions options_;
  const DatabaseRules rules_;
  TimePoint now_;
  std::optional<TimePoint> timer_deadline_;
};

INSTANTIATE_TEST_SUITE_P(RefusingAndSilent, EscalationTest,
                         testing::Values(ErrorCode::kUnavailable, ErrorCode::kTimeout));

TEST_P(EscalationTest, MassFailoverChecksOnlyAReplicaWithoutAPassingFinding) {
  stop_primary();
  const StreamRecord first_record = record_;
  node_problems_["east"] = "only a new check finds this";
  const auto fail_over = [&](bool is_mass_failover) {
    record_ = first_record;
    ReconfigurationRequest request =
        make_recovery_request(record_, Cause::kPrimaryFailed, true).value();
    request.is_mass_failover = is_mass_failover;
    return reconfigure(request).value().primary.name;
  };
  EXPECT_EQ(fail_over(true), "west");

  StreamStatus& witness = **snapshot_.witnesses.at("host-home-0");
  witness.readiness.emplace();
  for (const char* name : {"east", "west"}) {
    witness.readiness->replicas.push_back({.name = name, .log_host = "host-that-was-lost"});
  }
  EXPECT_EQ(fail_over(false), "west");
  EXPECT_EQ(fail_over(true), "east");
}

TEST_P(EscalationTest, FailoverSkipsAnUnreadyReplicaWithoutAClaim) {
  stop_primary();
  node_problems_["east"] = "bad configuration file";
  EXPECT_EQ(recover_from(Cause::kPrimaryFailed).value().primary.name, "west");
  EXPECT_THAT(claims_, ElementsAre("west"));
}

TEST_P(EscalationTest, ForcedPromotionOmitsTheReadinessCheck) {
  stop_primary();
  node_problems_["east"] = "bad configuration file";
  ReconfigurationRequest request =
      make_recovery_request(record_, Cause::kPrimaryFailed, true).value();
  request.policy.trust_disk = true;
  EXPECT_EQ(reconfigure(request).value().primary.name, "east");
}

TEST_P(EscalationTest, FailoverTriesUnreadyReplicasIfNoneIsReady) {
  stop_primary();
  node_problems_ = {{"east", "replay is paused"}, {"west", "replay is paused"}};
  failing_copy_count_ = 1;
  EXPECT_EQ(recover_from(Cause::kPrimaryFailed).value().primary.name, "west");
  EXPECT_THAT(claims_, ElementsAre("east", "west"));
}

TEST_P(EscalationTest, FailoverKeepsTheWitnessIfTheReplicaAdmitsNoOtherHost) {
  stop_primary();
  unreachable_primaries_ = {"east", "west"};
  admitted_host_ = "host-home-0";
  EXPECT_EQ(recover_from(Cause::kPrimaryFailed).value().witness.name, "host-home-0");
  EXPECT_THAT(claims_, ElementsAre("east"));
}

TEST_P(EscalationTest, PlannedChangeOfAServingStreamNeedsReadyMembers) {
  node_problems_["home"] = "bad configuration file";
  EXPECT_THAT(reconfigure({.cause = Cause::kMove, .assignments = {{"home", "host-home-1"}}}),
              has_error(ErrorCode::kUnavailable, "bad configuration file"));
  EXPECT_THAT(claims_, IsEmpty());
}

TEST_P(EscalationTest, PrimaryThatNoHostReachesIsReplacedOnlyByANodeThatOneReaches) {
  unreachable_primaries_ = {"home", "east", "west"};
  EXPECT_THAT(recover_from(Cause::kLinkFailed), has_error(ErrorCode::kUnavailable, "login failed"));
  EXPECT_THAT(claims_, IsEmpty());

  unreachable_primaries_.erase("west");
  EXPECT_EQ(recover_from(Cause::kLinkFailed).value().primary.name, "west");
  EXPECT_THAT(claims_, ElementsAre("west"));
}

TEST_P(EscalationTest, RepairBetweenTheChecksOfThePrimaryAndItsSuccessorDeposesNobody) {
  unreachable_primaries_ = {"home", "east", "west"};
  repairing_node_ = "east";
  EXPECT_THAT(recover_from(Cause::kLinkFailed),
              has_error(ErrorCode::kConflict, "admit each other"));
  EXPECT_THAT(claims_, IsEmpty());
}

TEST_P(EscalationTest, RunningPrimaryIsNotReplacedByAnUnreadyReplica) {
  node_problems_ = {{"east", "login failed"}, {"west", "login failed"}};
  ReconfigurationRequest request = *make_recovery_request(record_, Cause::kPrimaryFailed, true);
  request.is_primary_running = true;
  EXPECT_FALSE(reconfigure(request));
  EXPECT_THAT(claims_, IsEmpty());
}

TEST_P(EscalationTest, OnlyAllowedDataLossEndsTheLogBeforeADamagedRange) {
  stop_primary();
  damaged_lsn_ = Lsn{400};
  ReconfigurationRequest request{.may_promote = true, .may_place = true};
  EXPECT_THAT(reconfigure(request), has_error(ErrorCode::kLogNotRetained, "damaged"));

  request.policy.allow_data_loss = true;
  const Configuration next = reconfigure(request).value();
  EXPECT_EQ(next.primary.name, "east");
  EXPECT_EQ(next.history.back().start_lsn, Lsn{400});
}

TEST_P(EscalationTest, AllowedDataLossDropsNoCommitWithWhichTheMembersCanContinue) {
  damaged_lsn_ = Lsn{400};
  EXPECT_THAT(
      reconfigure({.may_promote = true, .may_place = true, .policy = {.allow_data_loss = true}}),
      has_error(ErrorCode::kLogNotRetained, "with which primary home can continue"));
  EXPECT_EQ(record_.active.primary.name, "home");
}

TEST_P(EscalationTest, AllowedDataLossDropsLogOnlyAfterTwoFailedCopies) {
  stop_primary();
  const StreamRecord first_record = record_;
  for (const auto& [failure_count, end_lsn] : {std::pair{1, Lsn{500}}, {2, Lsn{400}}}) {
    record_ = first_record;
    failing_copy_count_ = failure_count;
    const Result<Configuration> next = reconfigure(
        {.assignments = {{"east", ""}}, .may_place = true, .policy = {.allow_data_loss = true}});
    EXPECT_EQ(next.value().history.back().start_lsn, end_lsn);
  }
}

TEST_P(EscalationTest, ForcedPromotionDefersABacklogThatFitsNoHost) {
  stop_primary();
  are_hosts_full_ = true;
  const Result<Configuration> next = reconfigure({.cause = Cause::kPromote,
                                                  .assignments = {{"east", ""}},
                                                  .may_place = true,
                                                  .policy = {.trust_disk = true}});
  ASSERT_TRUE(next) << next.error().message;
  EXPECT_EQ(next->primary.name, "east");
  EXPECT_GT(claims_.size(), 1);
}

}  // namespace
}  // namespace walwitness
