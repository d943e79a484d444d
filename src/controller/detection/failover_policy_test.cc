#include "protocol/failover_policy.h"

#include "base/result_testing.h"
#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

class FailoverPolicyTest : public ClusterTest {
 protected:
  FailoverPolicyTest() {
    append_interval_ = 50ms;
    start_leader();
    create_streams();
  }

  Result<Configuration> set_stream(SetStreamRequest request) {
    request.stream = "s0";
    Result<Configuration> active = run_command<Configuration>(&Operator::set_stream, request);
    world_.run_for(1s);
    return active;
  }
  ClusterStatus get_status() { return run_command<ClusterStatus>(&Operator::get_status).value(); }
  std::string fail_primary() {
    get_node("home").crash();
    world_.run_for(15s);
    return get_active().primary.name;
  }
  /// Without the events, which name the settings that were changed.
  std::string read_record_text() {
    StreamRecord record = get_record();
    record.recent_events.clear();
    return encode_record(record);
  }
};

TEST_F(FailoverPolicyTest, PauseKeepsThePrimaryUntilItEnds) {
  ASSERT_TRUE(set_stream({.is_auto_failover_enabled = false}));
  const StreamSummary summary = get_status().streams.at(0);
  EXPECT_FALSE(summary.is_auto_failover_enabled);
  EXPECT_EQ(summary.status.unprotected_reason, "");
  EXPECT_EQ(fail_primary(), "s0-home");
  ASSERT_TRUE(set_stream({.is_auto_failover_enabled = true}));
  EXPECT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }));
}

TEST_F(FailoverPolicyTest, PauseLetsThePrimaryRestartAndTheWitnessBeReplaced) {
  ASSERT_TRUE(set_stream({.is_auto_failover_enabled = false}));
  fail_primary();
  ASSERT_TRUE(get_node("home").start());
  expect_convergence();
  get_machine("host-home-0").lose_power();
  expect_convergence();
  EXPECT_EQ(get_active().primary.name, "s0-home");
  EXPECT_EQ(get_active().witness.name, "host-home-1");
  EXPECT_FALSE(is_auto_failover_enabled(get_active()));
}

class PriorityTest : public FailoverPolicyTest, public testing::WithParamInterface<const char*> {};

TEST_P(PriorityTest, HigherPriorityIsPromoted) {
  ASSERT_TRUE(set_stream({.priorities = {{GetParam(), 2}}}));
  EXPECT_EQ(fail_primary(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Replicas, PriorityTest, testing::Values("s0-east", "s0-west"));

TEST_F(FailoverPolicyTest, ReadinessOutranksPriority) {
  ASSERT_TRUE(set_stream({.priorities = {{"s0-east", 2}}}));
  partition("s0-east", "host-home-0");
  world_.run_for(10s);
  EXPECT_EQ(fail_primary(), "s0-west");
}

TEST_F(FailoverPolicyTest, OnlyAnOperatorPromotesPriorityZero) {
  ASSERT_TRUE(set_stream({.priorities = {{"s0-east", 0}, {"s0-west", 0}}}));
  EXPECT_THAT(get_status().streams.at(0).status.unprotected_reason, HasSubstr("priority is 0"));
  EXPECT_EQ(fail_primary(), "s0-home");
  EXPECT_TRUE(promote({"s0"}));
  expect_convergence();
}

TEST_F(FailoverPolicyTest, RemovalOfAReplicaDeletesItsPriority) {
  ASSERT_TRUE(set_stream({.priorities = {{"s0-east", 7}}}));
  EXPECT_THAT(read_record_text(), HasSubstr("failover.priority"));
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-east"}));
  EXPECT_THAT(read_record_text(), testing::Not(HasSubstr("failover.priority")));
}

TEST_F(FailoverPolicyTest, RefusesAnUnknownNode) {
  EXPECT_EQ(get_error_code(set_stream({.priorities = {{"s0-north", 2}}})), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace walwitness
