#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint64_t kCapBytes = kMiB;

class RetentionTest : public WitnessTest {
 protected:
  RetentionTest() {
    stream_.configuration.retention_cap_bytes = kCapBytes;
    create_stream(stream_, host_);
    writer_ = open_writer(stream_);
  }

  SlotState get_state(const std::string& replica) {
    return get_slot(stream_, host_, replica).slot.state;
  }

  TestHost& host_ = start_host(add_host("host-a", 32 * kMiB));
  TestStream& stream_ = add_stream("ledger", {"east", "west"});
  std::unique_ptr<TestWriter> writer_;
};

TEST_F(RetentionTest, BreaksSlotPastTheCapUntilItResyncs) {
  const auto east = open_reader(stream_, "east");
  const auto west = open_reader(stream_, "west");
  west->is_reporting = false;
  commit_records(stream_, *writer_, kCapBytes - 1000);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
  EXPECT_EQ(get_slot(stream_, host_, "west").headroom_bytes, kCapBytes - stream_.log.size());

  const Lsn end_lsn = commit_records(stream_, *writer_, 2000);
  poll_until([&] { return get_status(stream_, host_).start_lsn == end_lsn; });
  EXPECT_EQ(get_error_code(*west), ErrorCode::kResyncRequired);
  restart_host(host_);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "west", end_lsn)), ErrorCode::kResyncRequired);

  EXPECT_EQ(get_value(begin_resync(stream_, host_, "west")).pinned_lsn, end_lsn);
  EXPECT_EQ(get_state("west"), SlotState::kResyncing);
  EXPECT_TRUE(open_reader(stream_, "west", end_lsn)->is_open);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
}

TEST_F(RetentionTest, ThrottlesGraduallyForTheLastReplicaAndNoOtherStream) {
  TestStream& other = add_stream("other", {});
  create_stream(other, host_);
  stream_.add_records(3 * kCapBytes);
  world_.run_for(500ms);
  EXPECT_GT(writer_->sent_lsn, Lsn{kCapBytes / 4 * 3});
  EXPECT_LT(writer_->sent_lsn, Lsn{kCapBytes / 8 * 7});
  world_.run_for(20s);
  EXPECT_EQ(writer_->sent_lsn, Lsn{kCapBytes});
  EXPECT_THAT(get_status(stream_, host_).throttle_reason, HasSubstr("replica east lags"));
  EXPECT_EQ(get_state("east"), SlotState::kActive);
  EXPECT_EQ(get_state("west"), SlotState::kActive);

  commit_records(other, *open_writer(other), 40 * kMiB, 100'000);
  EXPECT_EQ(get_status(other, host_).throttle_reason, "");

  const auto west = open_reader(stream_, "west");
  expect_whole_log(stream_, *west);
  EXPECT_EQ(get_state("east"), SlotState::kBroken);
  poll_until([&] { return get_status(stream_, host_).throttle_reason.empty(); });
}

TEST_F(RetentionTest, PreparedRemovalLastsUntilTheNextConfiguration) {
  const Configuration outdated = stream_.configuration;
  const auto prepare_removal = [&](const std::string& replica) {
    return get_error_code(call(host_, PrepareRemoval{stream_.configuration, replica}));
  };
  EXPECT_EQ(prepare_removal("north"), ErrorCode::kNotFound);
  EXPECT_EQ(prepare_removal("east"), ErrorCode::kUnavailable);
  get_value(begin_resync(stream_, host_, "east"));
  EXPECT_EQ(prepare_removal("east"), ErrorCode::kUnavailable);
  const auto west = open_reader(stream_, "west");
  // The witness learns of this revision from the request.
  ++stream_.configuration.revision;
  EXPECT_EQ(prepare_removal("east"), std::nullopt);
  EXPECT_EQ(get_error_code(call(host_, PrepareRemoval{outdated, "east"})), ErrorCode::kConflict);
  restart_host(host_);
  EXPECT_TRUE(get_status(stream_, host_).has_prepared_removal);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "east")), ErrorCode::kUnavailable);

  revise_stream(stream_, host_);
  EXPECT_FALSE(get_status(stream_, host_).has_prepared_removal);
  EXPECT_TRUE(open_reader(stream_, "east")->is_open);
}

TEST_F(RetentionTest, BrokenSlotIsRemovedWithoutASubstitute) {
  auto west = open_reader(stream_, "west");
  commit_records(stream_, *writer_, 2 * kCapBytes);
  poll_until([&] { return get_state("east") == SlotState::kBroken; });
  west.reset();
  restart_host(host_);

  EXPECT_EQ(get_error_code(call(host_, PrepareRemoval{stream_.configuration, "west"})),
            ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(call(host_, PrepareRemoval{stream_.configuration, "east"})),
            std::nullopt);
}

TEST_F(RetentionTest, AppliesNewCapAndOptOutWhileRunning) {
  stream_.add_records(2 * kCapBytes);
  world_.run_for(20s);
  stream_.configuration.retention_cap_bytes = 4 * kCapBytes;
  revise_stream(stream_, host_);
  commit_records(stream_, *writer_, 1000);
  EXPECT_EQ(get_status(stream_, host_).effective_cap_bytes, 4 * kCapBytes);

  stream_.configuration.require_replica = false;
  revise_stream(stream_, host_);
  commit_records(stream_, *writer_, 3 * kCapBytes);
  EXPECT_EQ(get_state("east"), SlotState::kBroken);
  EXPECT_EQ(get_state("west"), SlotState::kBroken);
  EXPECT_THAT(get_status(stream_, host_).unprotected_reason, HasSubstr("no replica is active"));
}

TEST_F(RetentionTest, WithholdsAcknowledgementsWhileNoSlotIsActive) {
  get_value(begin_resync(stream_, host_, "east"));
  get_value(begin_resync(stream_, host_, "west"));
  stream_.add_records(5000);
  writer_->confirm_sequence = 1;
  world_.run_for(5s);
  EXPECT_EQ(writer_->progress.flush_lsn, Lsn{});
  EXPECT_EQ(writer_->progress.confirm_sequence, 1);
  EXPECT_THAT(get_status(stream_, host_).throttle_reason, HasSubstr("no replica is active"));
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(RetentionTest, PassesRecordsLargerThanTheCapWithoutBreakingConnectedReplicas) {
  const auto east = open_reader(stream_, "east");
  const auto west = open_reader(stream_, "west");
  commit_records(stream_, *writer_, 15 * kCapBytes, 5 * kCapBytes);
  expect_whole_log(stream_, *east);
  expect_whole_log(stream_, *west);
  EXPECT_EQ(get_state("east"), SlotState::kActive);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
}

TEST_F(RetentionTest, PassesLargestRecordThroughSmallWindowAndCap) {
  TestHost& host = add_host("host-b", 256 * kMiB);
  host.options.stream.max_window_bytes = 64 * kKiB;
  TestStream& stream = add_stream("large", {"east"});
  stream.configuration.retention_cap_bytes = kCapBytes;
  create_stream(stream, start_host(host));
  const auto east = open_reader(stream, "east");
  commit_records(stream, *open_writer(stream), 1, get_max_record_size(kMaxRecordBytes));
  expect_whole_log(stream, *east);
}

TEST_F(RetentionTest, RefusesRecordLargerThanTheDevice) {
  stream_.add_records(40 * kMiB, 40 * kMiB);
  wait_until([&] { return writer_->error.has_value(); });
  EXPECT_EQ(get_error_code(*writer_), ErrorCode::kNoSpace);
  stream_.log.clear();
  commit_records(stream_, *open_writer(stream_), 5000);
}

TEST_F(RetentionTest, ServesReplicaBelowItsSlotOnlyWhileTheLogIsStored) {
  const Lsn end_lsn = commit_records(stream_, *writer_, 100'000);
  const auto catch_up = [&](const std::string& replica) {
    const auto reader = open_reader(stream_, replica);
    expect_whole_log(stream_, *reader);
    world_.run_for(2s);
  };
  catch_up("east");
  EXPECT_EQ(get_slot(stream_, host_, "east").slot.flush_lsn, end_lsn);
  catch_up("east");
  catch_up("west");
  world_.run_for(10ms);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "east")), ErrorCode::kResyncRequired);
  EXPECT_EQ(get_state("east"), SlotState::kBroken);
}

TEST_F(RetentionTest, LateOpenReaderDoesNotBreakConnectedReplica) {
  const auto east = open_reader(stream_, "east");
  const auto west = open_reader(stream_, "west");
  commit_records(stream_, *writer_, 100'000);
  world_.run_for(2s);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "east")), ErrorCode::kUnavailable);
  EXPECT_TRUE(east->is_open);
  EXPECT_EQ(get_state("east"), SlotState::kActive);
}

TEST_F(RetentionTest, ResyncMayExceedTheStreamCap) {
  const auto east = open_reader(stream_, "east");
  const Lsn pinned_lsn = get_value(begin_resync(stream_, host_, "west")).pinned_lsn;
  commit_records(stream_, *writer_, 3 * kCapBytes);
  const auto west = open_reader(stream_, "west", pinned_lsn);
  expect_whole_log(stream_, *west);
  world_.run_for(1s);

  west->is_reporting = false;
  commit_records(stream_, *writer_, kCapBytes + 2000);
  poll_until([&] { return get_state("west") == SlotState::kBroken; });
}

TEST_F(RetentionTest, HostCapBreaksTheLargestStreamAndKeepsSpaceFree) {
  std::vector<std::unique_ptr<TestSession>> sessions;
  const uint64_t usable_bytes = get_value(call(host_, GetHostStatus{})).usable_bytes;
  const auto fill_stream = [&](const std::string& name, uint64_t size) -> TestStream& {
    TestStream& stream = add_stream(name, {"east", "west"});
    stream.configuration.retention_cap_bytes = kGiB;
    create_stream(stream, host_);
    sessions.push_back(open_reader(stream, "east"));
    commit_records(stream, *open_writer(stream), size, 20'000);
    return stream;
  };
  const TestStream& large = fill_stream("large", usable_bytes / 10 * 6);
  EXPECT_EQ(get_slot(large, host_, "west").slot.state, SlotState::kActive);
  const TestStream& small = fill_stream("small", usable_bytes / 10 * 3);

  EXPECT_EQ(get_slot(large, host_, "west").slot.state, SlotState::kBroken);
  expect_whole_log(small, *open_reader(small, "west"));
}

TEST_F(RetentionTest, ThrottledStreamsLeaveSpaceForOthers) {
  std::vector<std::unique_ptr<TestWriter>> writers;
  for (const std::string name : {"first", "second", "third"}) {
    TestStream& stream = add_stream(name, {"east"});
    stream.configuration.retention_cap_bytes = kGiB;
    create_stream(stream, host_);
    stream.add_records(24 * kMiB, 50'000);
    writers.push_back(open_writer(stream));
  }
  world_.run_for(30s);
  EXPECT_THAT(get_status(streams_.at("first"), host_).throttle_reason, HasSubstr("host cap"));

  const auto east = open_reader(stream_, "east");
  const auto west = open_reader(stream_, "west");
  commit_records(stream_, *writer_, 20 * kMiB, 10'000);
  expect_whole_log(stream_, *west);
  EXPECT_LE(host_.machine.get_disk().counters.peak_used_bytes, 32 * kMiB);
}

TEST_F(RetentionTest, EstimatesTimeUntilTheCap) {
  const auto east = open_reader(stream_, "east");
  for (int step = 0; step < 30; ++step) {
    commit_records(stream_, *writer_, 10'000);
    world_.run_for(98ms);
  }
  const Duration headroom = get_slot(stream_, host_, "west").headroom_duration.value();
  EXPECT_GT(headroom, 6s);
  EXPECT_LT(headroom, 9s);
  EXPECT_NEAR(get_status(stream_, host_).ingest_bytes_per_second, 100'000, 15'000);
}

TEST_F(RetentionTest, ReportsAConnectedReplicaThatDoesNotGainAndTheBytesSentToEach) {
  TestHost& host = start_host(add_host("host-b", 256 * kMiB));
  TestStream& stream = add_stream("large", {"east", "west", "offline"});
  create_stream(stream, host);
  const auto east = open_reader(stream, "east");
  const auto west = open_reader(stream, "west");
  west->is_reporting = false;
  const auto writer = open_writer(stream);
  commit_records(stream, *writer, 33 * kMiB, 100'000);
  EXPECT_FALSE(get_slot(stream, host, "west").is_falling_behind);

  world_.run_for(15s);

  EXPECT_TRUE(get_slot(stream, host, "west").is_falling_behind);
  EXPECT_FALSE(get_slot(stream, host, "east").is_falling_behind);
  EXPECT_FALSE(get_slot(stream, host, "offline").is_falling_behind);
  EXPECT_EQ(get_slot(stream, host, "east").sent_bytes, stream.log.size());
  EXPECT_EQ(get_slot(stream, host, "offline").sent_bytes, 0);
  west->is_reporting = true;
  world_.run_for(3s);
  EXPECT_FALSE(get_slot(stream, host, "west").is_falling_behind);
}

}  // namespace
}  // namespace walwitness
