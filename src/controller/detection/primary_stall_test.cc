#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class PrimaryStallTest : public ClusterTest {
 protected:
  PrimaryStallTest() {
    create_streams();
    record_bytes_ = 32 * kKiB;
  }
  simulation::Disk& get_disk(const std::string& zone) {
    return get_machine("s0-" + zone).get_disk();
  }
  void fill_disk(const std::string& zone) {
    get_disk(zone).options.capacity_bytes = get_disk(zone).get_used_bytes();
  }
  void free_disk(const std::string& zone) {
    get_disk(zone).options.capacity_bytes = simulation::DiskOptions().capacity_bytes;
  }
  StreamSummary get_summary() {
    return run_command<ClusterStatus>(&Operator::get_status).value().streams.at(0);
  }
  void expect_commits_on(const std::string& zone) {
    record_bytes_ = 100;
    EXPECT_TRUE(wait_until([&] { return get_node(zone).role == NodeRole::kPrimary; }));
    const size_t expected_count = streams_.at("s0").committed_records.size() + 100;
    EXPECT_TRUE(wait_until([&] { return get_node(zone).records.size() > expected_count; }));
  }
  void wait_for_promotion() {
    ASSERT_TRUE(wait_until([&] { return get_active().term > Term{1}; }, 25s));
    EXPECT_THAT(get_record().activation_summary, HasSubstr("cause=primary_stalled"));
  }
};

TEST_F(PrimaryStallTest, PromotesTheReplicaWhoseDiskHasSpace) {
  start_leader();
  fill_disk("home");
  fill_disk("east");
  wait_for_promotion();
  expect_commits_on("west");
  free_disk("home");
  free_disk("east");
  expect_convergence();
  EXPECT_EQ(get_record().claimed_term, Term{2});
}

TEST_F(PrimaryStallTest, PromotesAReplicaIfWritesHang) {
  start_leader();
  get_disk("home").options.latency = {1h, 1h};
  wait_for_promotion();
  expect_commits_on(get_zone(get_active().primary.name));
  EXPECT_LT(get_longest_pause(), 10s);
  EXPECT_NE(get_active().primary.name, "s0-home");
}

TEST_F(PrimaryStallTest, KeepsAPrimaryWhoseDiskIsSlow) {
  start_leader();
  record_bytes_ = 100;
  get_disk("home").options.latency = {3s, 3s};
  world_.run_for(30s);
  EXPECT_EQ(get_record().claimed_term, Term{1});
}

TEST_F(PrimaryStallTest, ClaimsNoTermUntilSomeDiskHasSpace) {
  const Controller& controller = start_leader();
  for (const char* zone : {"home", "east", "west"}) fill_disk(zone);
  world_.run_for(60s);
  EXPECT_EQ(get_summary().state, "primary_stalled");
  EXPECT_EQ(get_record().claimed_term, Term{1});
  EXPECT_GT(controller.get_statistics().reconfigurations[Cause::kPrimaryStalled].refused_count, 0);
  free_disk("east");
  wait_for_promotion();
  expect_commits_on("east");
}

TEST_F(PrimaryStallTest, ResumesWithoutAutoFailoverOnceSpaceIsFreed) {
  controller_options_.is_auto_failover_enabled = false;
  start_leader();
  fill_disk("home");
  world_.run_for(30s);
  EXPECT_EQ(get_summary().state, "primary_stalled");
  free_disk("home");
  expect_commits_on("home");
  world_.run_for(2s);
  EXPECT_EQ(get_summary().state, "serving");
  EXPECT_EQ(get_record().claimed_term, Term{1});
}

TEST_F(PrimaryStallTest, OperatorCanPromoteAReplica) {
  fill_disk("home");
  world_.run_for(30s);
  EXPECT_EQ(get_summary().state, "primary_stalled");
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  expect_commits_on("east");
}

TEST_F(PrimaryStallTest, LogThatIsFullBecauseReplicasLagIsOnlyThrottled) {
  start_leader();
  for (const char* name : {"s0-east", "s0-west"}) partition(name, "host-home-0");
  world_.run_for(30s);
  const StreamSummary summary = get_summary();
  EXPECT_EQ(summary.state, "serving");
  EXPECT_THAT(summary.status.throttle_reason, HasSubstr("the primary's log is full"));
  EXPECT_EQ(get_record().claimed_term, Term{1});
  world_.get_fabric().heal_all();
  expect_commits_on("home");
  world_.run_for(2s);
  EXPECT_THAT(get_summary().status.throttle_reason, IsEmpty());
  EXPECT_EQ(get_record().claimed_term, Term{1});
}

TEST_F(PrimaryStallTest, NewTermsAddNothingToAStreamThatWaitsAtALoweredCap) {
  ASSERT_TRUE(run_command<Configuration>(&Operator::set_stream, SetStreamRequest{"s0", 2 * kMiB}));
  world_.run_for(200ms);
  for (const char* zone : {"east", "west"}) get_node(zone).process->pause();
  for (const char* host : {"host-home-1", "host-home-0", "host-home-1"}) {
    world_.run_for(10s);
    ASSERT_TRUE(move_stream(host));
  }
  world_.run_for(10s);
  const std::vector<ReplicaSummary> replicas = get_summary().replicas;
  const uint64_t lag_bytes = std::min(replicas.at(0).lag_bytes, replicas.at(1).lag_bytes);
  EXPECT_GE(lag_bytes, 2 * kMiB - 2 * record_bytes_);
  EXPECT_LE(lag_bytes, 2 * kMiB + 2 * record_bytes_);
  for (const char* zone : {"east", "west"}) get_node(zone).process->resume();
  expect_convergence();
}

TEST_F(PrimaryStallTest, NewTermsCommitNoWritesThatArriveWhileNoReplicaIsActive) {
  record_bytes_ = 100;
  for (const char* name : {"s0-east", "s0-west"}) {
    ASSERT_TRUE(run_command<Configuration>(&Operator::remove_replica,
                                           ReplicaRequest{"s0", name, /*force=*/true}));
  }
  // The first term commits the writes that were accepted while a replica was active.
  ASSERT_TRUE(move_stream("host-home-1"));
  world_.run_for(2s);
  const size_t record_count = get_node("home").records.size();
  ASSERT_TRUE(move_stream("host-home-0"));
  world_.run_for(2s);
  EXPECT_EQ(get_node("home").records.size(), record_count);

  ASSERT_TRUE(run_command<Configuration>(&Operator::add_replica, ReplicaRequest{"s0", "s0-east"}));
  expect_commits_on("home");
}

}  // namespace
}  // namespace walwitness
