#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using RepairTest = ClusterTest;

TEST_F(RepairTest, PromotesTheLastCopyAlthoughItAwaitsAResync) {
  create_streams();
  for (const char* donor : {"s0-home", "s0-west"}) partition(donor, "s0-east");
  append_interval_ = 1h;
  world_.run_for(2s);
  const Records expected_records = get_node("home").records;
  ASSERT_TRUE(run_command<void>(&Operator::resync_replica, ReplicaRequest{"s0", "s0-east"}));
  for (const char* name : {"s0-home", "s0-west"}) replace_disk(name);

  const Result<Configuration> promoted = promote({"s0", "s0-east"});

  ASSERT_TRUE(promoted) << promoted.error().message;
  EXPECT_EQ(get_node("east").role, NodeRole::kPrimary);
  EXPECT_EQ(get_node("east").records, expected_records);
}

TEST_F(RepairTest, PlacesNoStreamOnAHostWhoseDrainBeginsDuringTheMove) {
  start_leader();
  create_streams();
  for (const auto move : {&Operator::move_stream, &Operator::move_stream_in_new_term}) {
    const std::string key = kDrainKeyPrefix + std::string("host-east-0");
    std::optional<Result<Configuration>> result;
    // The command warns of the other zone after it has read the registry.
    progress_.clear();
    (operator_->*move)("s0", "host-east-0", [&](auto value) { result = std::move(value); });
    ASSERT_TRUE(world_.run_until([&] { return !progress_.empty(); }));
    ASSERT_TRUE(
        world_.get_registry_server().write({key, encode_record(DrainRecord{"host-east-0"})}));

    ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
    ASSERT_FALSE(*result);
    EXPECT_THAT(result->error().message, testing::HasSubstr("host-east-0 is draining"));
    EXPECT_EQ(get_active().revision, 0);
    ASSERT_TRUE(world_.get_registry_server().write({key}));
  }
}

TEST_F(RepairTest, FailoverDoesNotWaitForAMoveThatNeedsThePrimary) {
  start_leader();
  create_streams();
  operator_->move_stream_in_new_term("s0", "host-home-1", [](const auto&) {});
  ASSERT_TRUE(world_.run_until([&] { return get_record().pending.has_value(); }));
  get_node("home").process->pause();
  EXPECT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }, 3s));
  expect_convergence();
}

/// The record fits in the database nodes' logs, but not in the journal of "host-home-small".
class OversizedRecordTest : public ClusterTest {
 protected:
  void append_oversized_record() {
    host_capacity_bytes_ = 6 * kMiB;
    start_host("host-home-small");
    start_leader();
    create_streams(1, "host-home-small");
    ListDatabase& primary = get_node("home");
    primary.process->run_in_process(
        [&] { ASSERT_TRUE(primary.node->append(world_.get_random().draw_bytes(kRecordBytes))); });
  }
  void drain_large_hosts() {
    for (const char* host : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
      ASSERT_TRUE(world_.get_registry_server().write(
          {kDrainKeyPrefix + host, encode_record(DrainRecord{host})}));
    }
  }
  bool is_record_committed() {
    return std::ranges::count(get_node("home").records, kRecordBytes, &std::string::size) > 0;
  }

  static constexpr size_t kRecordBytes = 7 * kMiB;
};

TEST_F(OversizedRecordTest, CommitsThroughAHostWithSpace) {
  append_oversized_record();
  EXPECT_TRUE(wait_until([&] { return is_record_committed(); }));
  expect_convergence();
}

TEST_F(OversizedRecordTest, IsAbandonedIfNoHostHasSpace) {
  drain_large_hosts();
  append_oversized_record();
  EXPECT_TRUE(wait_until([&] { return get_node("home").abandoned_lsn.has_value(); }));
  expect_convergence();
  EXPECT_FALSE(is_record_committed());
}

TEST_F(OversizedRecordTest, RetryIsRefusedForAMinuteWithoutANewTerm) {
  drain_large_hosts();
  append_oversized_record();
  ListDatabase& primary = get_node("home");
  ASSERT_TRUE(
      wait_until([&] { return primary.abandoned_lsn && primary.role == NodeRole::kPrimary; }));
  const Term term = get_active().term;
  const auto retry_record = [&] {
    Result<Lsn> end_lsn;
    primary.process->run_in_process(
        [&] { end_lsn = primary.node->append(std::string(kRecordBytes, 'x')); });
    return end_lsn;
  };

  const Result<Lsn> end_lsn = retry_record();

  ASSERT_FALSE(end_lsn);
  EXPECT_THAT(end_lsn.error().message, testing::HasSubstr("no log host had space"));
  expect_convergence();
  EXPECT_EQ(get_active().term, term);
  world_.run_for(1min);
  EXPECT_TRUE(retry_record());
}

}  // namespace
}  // namespace walwitness
