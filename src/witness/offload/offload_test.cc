#include "witness/offload/offload_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST_F(OffloadTest, KeepsABacklogOfSeveralJournalsAcrossARestart) {
  offload_backlog(4 * kCapacityBytes);
  EXPECT_LT(get_host_status(host_).live_bytes, kCapacityBytes / 16);
  const StreamStatus status = get_status(stream_, host_);
  EXPECT_EQ(status.start_lsn, Lsn{});
  EXPECT_EQ(status.offload.runs.size(), 1);
  EXPECT_GE(status.effective_cap_bytes / 4 * 3, uint64_t{60'000'000} * 7200);
  EXPECT_EQ(status.throttle_reason + status.unprotected_reason + status.offload_error, "");

  release_database_log();
  restart_host(host_);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
  EXPECT_LE(server_.get_count, count_objects() + 10);
}

TEST_F(OffloadTest, PrefetchesOnlyAfterAReadHasWaitedForTheStore) {
  constexpr Duration kLatency = 100ms;
  offload_backlog(64 * kObjectBytes);
  server_.options.latency = {kLatency, kLatency};
  const uint64_t get_count = server_.get_count;
  const TimePoint start_time = world_.get_time();
  const auto west = open_reader(stream_, "west");
  world_.run_for(kLatency * 3 / 2);
  // One object, and possibly the marker.
  EXPECT_LE(server_.get_count - get_count, 2);
  expect_whole_log(stream_, *west);
  EXPECT_LT(world_.get_time() - start_time, 2 * kLatency * count_objects() / 4);
}

TEST_F(OffloadTest, UploadsNothingWhileTheReplicasAreCurrent) {
  publish_offload_record(stream_, host_);
  const auto east = open_reader(stream_, "east");
  const auto west = open_reader(stream_, "west");
  commit_steadily(kCapacityBytes);
  EXPECT_EQ(count_objects(), 0);
}

TEST_F(OffloadTest, UploadsNothingUntilTheRegistryHasItsRecord) {
  commit_steadily(kMiB);
  EXPECT_EQ(count_objects(), 0);
  EXPECT_THAT(get_status(stream_, host_).offload_error, HasSubstr("waits for its record in etcd"));
  publish_offload_record(stream_, host_);
  wait_for_uploads(host_);
}

TEST_F(OffloadTest, UploadsNoUncommittedLog) {
  offload_backlog(kMiB);
  const size_t object_count = count_objects();
  writer_->is_committing = false;
  stream_.add_records(3 * kObjectBytes);
  world_.run_for(5s);
  EXPECT_EQ(get_status(stream_, host_).flush_lsn, stream_.get_end_lsn());
  EXPECT_EQ(count_objects(), object_count);
}

TEST_F(OffloadTest, UploadsFromMemoryOnceTheLagHasBegun) {
  offload_backlog(kMiB);
  const uint64_t read_bytes = host_.machine.get_disk().counters.read_bytes;
  commit_steadily(4 * kMiB);
  wait_for_uploads(host_);
  EXPECT_LT(host_.machine.get_disk().counters.read_bytes - read_bytes, kMiB / 2);
}

TEST_F(OffloadTest, UploadsTheFirstObjectFromMemoryOnlyForABusyStream) {
  publish_offload_record(stream_, host_);
  const auto east = open_reader(stream_, "east");
  const auto count_outage_reads = [&](Duration idle_duration) {
    auto west = open_reader(stream_, "west", get_slot(stream_, host_, "west").slot.flush_lsn);
    commit_steadily(4 * kObjectBytes);
    poll_until(
        [&] { return get_slot(stream_, host_, "west").slot.flush_lsn == stream_.get_end_lsn(); });
    west.reset();
    // Too little for a lag, like the log since a PostgreSQL standby's segment start.
    commit_records(stream_, *writer_, 1000, 1000);
    world_.run_for(idle_duration);
    const uint64_t read_bytes = host_.machine.get_disk().counters.read_bytes;
    const uint64_t offloaded_bytes = get_status(stream_, host_).offloaded_bytes;
    commit_steadily(4 * kObjectBytes);
    poll_until([&] { return get_status(stream_, host_).offloaded_bytes > offloaded_bytes; });
    return host_.machine.get_disk().counters.read_bytes - read_bytes;
  };
  EXPECT_EQ(count_outage_reads(1s), 0);
  EXPECT_GT(count_outage_reads(10s), 0);
}

TEST_F(OffloadTest, CommitsWhileTheStoreIsDownAndResumesByItself) {
  offload_backlog(2 * kCapacityBytes);
  server_.options.is_down = true;
  const TimePoint start_time = world_.get_time();
  commit_steadily(kCapacityBytes / 4);
  EXPECT_LT(world_.get_time() - start_time, 2s);
  const StreamStatus status = get_status(stream_, host_);
  EXPECT_THAT(status.offload_error, HasSubstr("it is down"));
  EXPECT_LT(status.effective_cap_bytes, 3 * kCapacityBytes);
  EXPECT_GT(get_host_status(host_).live_bytes, kCapacityBytes / 4);

  server_.options = {.throttle_probability = 0.2, .lost_reply_probability = 0.1};
  wait_for_uploads(host_);
  poll_until([&] { return get_host_status(host_).live_bytes < kCapacityBytes / 16; });
  EXPECT_EQ(get_status(stream_, host_).offload_error, "");
  server_.options.lost_reply_probability = 0;
  release_database_log();
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadTest, CurrentReplicaNeedsNoStore) {
  offload_backlog(kMiB);
  const Lsn east_lsn = stream_.get_end_lsn();
  east_.reset();
  commit_steadily(1);
  wait_for_uploads(host_);
  ASSERT_GT(get_status(stream_, host_).offload.runs.back().end_lsn, east_lsn);
  server_.options.is_down = true;
  expect_whole_log(stream_, *open_reader(stream_, "east", east_lsn));
}

TEST_F(OffloadTest, HostCapLimitsWhatTheStoreDoesNotTake) {
  offload_backlog(2 * kCapacityBytes);
  server_.options.are_puts_blocked = true;
  commit_steadily(kCapacityBytes);
  EXPECT_EQ(get_state("west"), SlotState::kBroken);
  poll_until([&] { return get_status(stream_, host_).offloaded_bytes == 0; });
}

TEST_F(OffloadTest, StreamCapCountsBothTiers) {
  stream_.configuration.retention_cap_bytes = 2 * kCapacityBytes;
  revise_stream(stream_, host_);
  offload_backlog(2 * kCapacityBytes - 200'000);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
  commit_steadily(200'000);
  EXPECT_EQ(get_state("west"), SlotState::kBroken);
}

TEST_F(OffloadTest, LastReplicaThrottlesNothingAndIsProtectedOnlyWithTheStore) {
  publish_offload_record(stream_, host_);
  commit_steadily(4 * kCapacityBytes);
  EXPECT_EQ(get_status(stream_, host_).throttle_reason, "");
  EXPECT_EQ(get_status(stream_, host_).unprotected_reason, "");

  server_.options.is_down = true;
  poll_until([&] { return !get_status(stream_, host_).unprotected_reason.empty(); });
  EXPECT_THAT(get_status(stream_, host_).unprotected_reason, HasSubstr("offloaded log"));
  EXPECT_THAT(get_host_status(host_).object_store_error, HasSubstr("it is down"));
  // The device fills, and the last replica then holds the commits back as it does without a store.
  stream_.add_records(kCapacityBytes);
  world_.run_for(30s);
  EXPECT_THAT(get_status(stream_, host_).throttle_reason, HasSubstr("near the host cap"));
  EXPECT_EQ(get_state("west"), SlotState::kActive);

  server_.options.is_down = false;
  wait_until([&] { return writer_->commit_lsn == stream_.get_end_lsn(); });
}

TEST_F(OffloadTest, ReportsAHungStoreWithinTenSeconds) {
  publish_offload_record(stream_, host_);
  commit_steadily(kMiB);
  wait_for_uploads(host_);
  server_.options.latency = {60s, 60s};
  world_.run_for(9s);
  const StreamStatus status = get_status(stream_, host_);
  EXPECT_THAT(status.unprotected_reason, HasSubstr("offloaded log"));
  EXPECT_LT(status.effective_cap_bytes, 2 * kCapacityBytes);
  EXPECT_THAT(get_host_status(host_).object_store_error, HasSubstr("has not answered for 5s"));
}

TEST_F(OffloadTest, FindsMissingObjectsThatNoReplicaHasRead) {
  publish_offload_record(stream_, host_);
  commit_steadily(2 * kMiB);
  wait_for_uploads(host_);
  publish_offload_record(stream_, host_);
  const size_t object_count = count_objects();
  server_.objects.erase(get_key(3));
  server_.objects.erase(get_key(20));
  world_.run_for(30s);
  EXPECT_EQ(count_objects(), object_count);

  release_database_log();
  EXPECT_EQ(get_status(stream_, host_).unprotected_reason, "");
  server_.objects.erase(get_key(9));
  world_.run_for(10s);
  EXPECT_NE(get_status(stream_, host_).unprotected_reason, "");
}

TEST_F(OffloadTest, StoreThatAppearsEmptyAtBothAttemptsBreaksNoSlot) {
  offload_backlog(kMiB);
  release_database_log();
  // Only the first read of the marker arrives while the store has its objects.
  server_.options.latency = {10ms, 10ms};
  server_.options.appears_empty = true;
  const uint64_t get_count = server_.get_count;
  const auto toggle_store = [&](const auto& repeat) -> void {
    if (server_.get_count == get_count) return world_.schedule(1ms, [=] { repeat(repeat); });
    world_.schedule(20ms, [&] { server_.options.appears_empty = false; });
    world_.schedule(40ms, [&] { server_.options.appears_empty = true; });
  };
  toggle_store(toggle_store);
  const auto west = open_reader(stream_, "west");
  world_.run_for(10s);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
}

TEST_F(OffloadTest, DamagedDownloadsBreakNoSlot) {
  offload_backlog(kMiB);
  release_database_log();
  server_.options.transfer_error_probability = 0.7;
  const auto west = open_reader(stream_, "west");
  world_.run_for(30s);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
  server_.options.transfer_error_probability = 0;
  expect_whole_log(stream_, *west);
}

TEST_F(OffloadTest, RepairsMissingAndDamagedObjectsFromTheDatabase) {
  offload_backlog(kMiB);
  server_.objects.erase(get_key(3));
  std::string damaged(server_.objects.at(get_key(9)).view());
  damaged[damaged.size() / 2] ^= 1;
  server_.objects[get_key(9)] = Bytes(damaged);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadTest, BreaksTheSlotAtAnObjectThatNoSourceCanReplace) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  release_database_log();
  server_.objects.erase(get_key(9));
  const auto west = open_reader(stream_, "west");
  wait_until([&] { return west->error.has_value(); });
  EXPECT_EQ(get_error_code(*west), ErrorCode::kResyncRequired);
  EXPECT_FALSE(west->has_seen_gap);
  EXPECT_LE(west->received.size(), 9 * kObjectBytes);
}

TEST_F(OffloadTest, BreaksNoSlotWhileTheStoreAppearsEmpty) {
  offload_backlog(kMiB);
  release_database_log();
  server_.options.appears_empty = true;
  const auto west = open_reader(stream_, "west");
  world_.run_for(20s);
  restart_host(host_);
  world_.run_for(20s);
  EXPECT_EQ(get_state("west"), SlotState::kActive);
  server_.options.appears_empty = false;
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadTest, KeepsTheSlotsWhenRestartedWithoutTheStore) {
  offload_backlog(2 * kCapacityBytes);
  release_database_log();
  ObjectStore* store = std::exchange(host_.options.object_store, nullptr);
  restart_host(host_);
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
  const auto west = open_reader(stream_, "west");
  world_.run_for(10s);
  EXPECT_THAT(get_status(stream_, host_).offload_error, HasSubstr("--object-store"));

  host_.options.object_store = store;
  restart_host(host_);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadTest, ReadersWaitForMemoryExceptThoseOfASealedStream) {
  host_.options.stream.download_budget_bytes = 1;
  restart_host(host_);
  writer_ = open_writer(stream_);
  offload_backlog(kMiB);
  const Lsn end_lsn{8 * kObjectBytes};
  TimePoint start_time = world_.get_time();
  EXPECT_EQ(get_value(read_log(stream_, host_, Lsn{}, end_lsn)).data,
            stream_.log.substr(0, end_lsn.value));
  EXPECT_GT(world_.get_time() - start_time, 700ms);

  get_value(call(host_, Seal{stream_.configuration, Term{2}}));
  start_time = world_.get_time();
  EXPECT_EQ(get_value(read_log(stream_, host_, Lsn{}, end_lsn)).data,
            stream_.log.substr(0, end_lsn.value));
  EXPECT_LT(world_.get_time() - start_time, 300ms);
}

TEST_F(OffloadTest, RestartsWithTwoHoursOfBacklogInEachOf40Streams) {
  constexpr Lsn kEndLsn{432'000'000'000 / kObjectGridBytes * kObjectGridBytes};
  host_.options.stream.object_bytes = kObjectGridBytes;
  restart_host(host_);
  poll_until([&] { return get_host_status(host_).object_store_id != 0; });
  const OffloadState offload{get_host_status(host_).object_store_id,
                             {{Term{1}, Lsn{}, kEndLsn, kEndLsn}}};
  for (int index = 0; index < 40; ++index) {
    TestStream& stream = add_stream(fmt::format("stream-{}", index), {"west"});
    const Synchronize request{.base = stream.configuration,
                              .term = Term{1},
                              .start_lsn = kEndLsn,
                              .end_lsn = kEndLsn,
                              .slots = {{"west", SlotState::kActive, Lsn{}}}};
    Configuration& active = stream.configuration;
    active.witness = {"host-a", "host-a:7000", get_value(synchronize(host_, request)).incarnation};
    active.term = Term{1};
    active.history = {{Term{1}, kEndLsn}};
    for (Lsn lsn; lsn < kEndLsn; lsn += kObjectGridBytes) {
      server_.objects[format_object_key(
          {kClusterId, active.stream, kSystemId, Term{1}, lsn, lsn + kObjectGridBytes})];
    }
    publish_offload_record(stream, {kSystemId, Term{1}, Lsn{}, offload});
    publish_stream(stream);
  }
  const auto sum_offloaded_bytes = [&] {
    uint64_t byte_count = 0;
    for (const StreamStatus& status : get_host_status(host_).streams) {
      if (status.role == WitnessRole::kServing && !status.is_backfilling)
        byte_count += status.offloaded_bytes;
    }
    return byte_count;
  };
  poll_until([&] { return sum_offloaded_bytes() == 40 * kEndLsn.value; });

  // A restart needs nothing from the store.
  server_.options.is_down = true;
  const TimePoint start_time = world_.get_time();
  restart_host(host_);
  EXPECT_EQ(sum_offloaded_bytes(), 40 * kEndLsn.value);
  EXPECT_LT(world_.get_time() - start_time, 1s);
}

}  // namespace
}  // namespace walwitness
