#include <gtest/gtest-spi.h>

#include <ranges>

#include "client/load_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kKB = 1000;
constexpr uint64_t kMB = 1000 * kKB;

/// One host at about a hundredth of the production rates, with 570 segments.
class FullHostTest : public LoadTest {
 protected:
  void start_single_host(uint64_t device_bytes_per_second) {
    stream_options_.window_budget_bytes = 6 * kMiB;
    start_load_host(
        "host", {.capacity_bytes = 150 * kMB, .segment_bytes = 256 * kKiB, .spare_bytes = kMiB},
        simulation::SerialDevice{35us, 80us, device_bytes_per_second, device_bytes_per_second});
  }

  /// Streams 0 to 6 lose both replicas, and those of 0 to 2 return. Streams 7 and 8 keep theirs.
  void run_partial_return() {
    start_single_host(14 * kMB);
    for (int index = 0; index < 9; ++index) add_load_stream(800 * kKB);
    start_load();
    const auto offline = std::views::take(loads_, 7);
    for (LoadStream& load : offline) {
      for (LoadReplica& replica : load.replicas) replica.disconnect();
    }
    world_.run_for(12s);
    // Their releases leave every segment half live.
    for (LoadStream& load : std::views::take(loads_, 3)) {
      for (LoadReplica& replica : load.replicas) replica.connect();
    }
    world_.run_for(20s);
  }

  size_t count_broken_slots() {
    size_t broken_count = 0;
    for (const StreamStatus& stream : get_value(call(hosts_[0], GetHostStatus{})).streams) {
      for (const SlotStatus& entry : stream.slots)
        broken_count += entry.slot.state == SlotState::kBroken;
    }
    return broken_count;
  }
};

TEST_F(FullHostTest, StreamsWithCurrentReplicasDoNotWaitForCompaction) {
  run_partial_return();
  EXPECT_GT(loads_[6].max_commit_delay / 1ms, 2000) << "the journal did not run out of segments";
  for (const LoadStream& load : std::views::drop(loads_, 7))
    EXPECT_LT(load.max_commit_delay / 1ms, 1000);
  // Breaking one of two slots at the same position would free nothing.
  EXPECT_EQ(count_broken_slots(), 0);
}

/// Expected to fail: below their caps, lagging streams wait for compaction on a saturated device.
TEST_F(FullHostTest, StreamsWhoseReplicasReturnDoNotWaitForCompaction) {
  run_partial_return();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(loads_[0].max_commit_delay / 1ms, 1000), "max_commit_delay");
}

TEST_F(FullHostTest, BreaksSlotsInsteadOfWaitingForCompaction) {
  start_single_host(11 * kMB);
  // The slots of these break at their cap, and leave the segments of a journal that is far from
  // full less than half live.
  for (int index = 0; index < 4; ++index) add_load_stream(1250 * kKB, 16 * kMB);
  for (int index = 0; index < 4; ++index) add_load_stream(900 * kKB);
  start_load();
  for (LoadStream& load : loads_) load.replicas[0].disconnect();
  world_.run_for(26s);

  EXPECT_GT(count_broken_slots(), 4);
  for (const LoadStream& load : loads_) EXPECT_LT(load.max_commit_delay / 1ms, 500);
}

/// The devices have bandwidth to spare, but miss the latency objective beside any read.
class BackfillLoadTest : public LoadTest {
 protected:
  BackfillLoadTest() {
    stream_options_.window_budget_bytes = 4 * kMiB;
    writer_options_.max_lag_bytes = kMiB;
    for (const char* name : {"owner", "mirror"}) {
      start_load_host(name,
                      {.capacity_bytes = 600 * kMB, .segment_bytes = 8 * kMiB, .spare_bytes = 0},
                      simulation::SerialDevice{1500us, 2500us, 200 * kMB, 200 * kMB});
    }
  }

  TestHost& get_owner() { return hosts_[0]; }
};

TEST_F(BackfillLoadTest, ReplicasCatchUpBeforeTheCapAfterAnOutageOfTheOwner) {
  for (int index = 0; index < 4; ++index) add_load_stream(5 * kMB, 20 * kMB);
  start_load();
  get_owner().process->crash();
  world_.run_for(1500ms);
  start_host(get_owner());

  const TimePoint restart_time = world_.get_time();
  Duration max_replica_delay{};
  poll_until([&] {
    Duration delay{};
    for (const LoadStream& load : loads_) delay = std::max(delay, load.get_replica_delay(0));
    max_replica_delay = std::max(max_replica_delay, delay);
    return delay < 100ms;
  });
  // The throttle begins at 3 s.
  EXPECT_LT(max_replica_delay / 1ms, 2800);
  EXPECT_LT((world_.get_time() - restart_time) / 1ms, 6000);
  for (const LoadStream& load : loads_) EXPECT_LT(load.max_commit_delay / 1ms, 200);
}

/// Eight streams each have 8 MB for an offline replica, in shared segments.
class PacedReadTest : public LoadTest {
 protected:
  PacedReadTest() {
    stream_options_.window_budget_bytes = 8 * kMiB;
    start_load_host("host",
                    {.capacity_bytes = 2 * kGiB,
                     .segment_bytes = 64 * kMiB,
                     .spare_bytes = 0,
                     .scrub_bytes_per_second = 0},
                    std::nullopt);
    for (int index = 0; index < 8; ++index) add_load_stream(2 * kMB);
    start_load();
    for (LoadStream& load : loads_) load.replicas[0].disconnect();
    world_.run_for(4s);
    // Commits now miss their objective, so the pace falls to its minimum.
    hosts_[0].machine.get_disk().options.latency = {5ms, 5ms};
  }

  /// Requests `part_count` parts of the backlog of s0 at once, as a LogFetcher does.
  void request_parts(RpcClient& client, uint64_t part_count) {
    const Configuration& active = loads_[0].stream.configuration;
    const Lsn begin_lsn = loads_[0].replicas[0].applied_lsn;
    for (Lsn lsn = begin_lsn; lsn < begin_lsn + part_count * kPartBytes; lsn += kPartBytes) {
      client.call(ReadLog{active.stream, kSystemId, active.history, lsn, lsn + kPartBytes}, 1h,
                  [this, lsn](const Result<ReadLogResponse>& response) {
                    EXPECT_TRUE(response);
                    response_times_[lsn] = world_.get_time();
                  });
    }
  }

  static constexpr uint64_t kPartBytes = 256 * kKiB;
  std::map<Lsn, TimePoint> response_times_;
};

TEST_F(PacedReadTest, PacedCopyGetsItsFirstPartEarly) {
  RpcClient client(loop_, hosts_[0].options.listen_address);
  const TimePoint start_time = world_.get_time();
  request_parts(client, 16);
  wait_until([&] { return response_times_.size() == 16; });
  EXPECT_LT((response_times_.begin()->second - start_time) / 1ms,
            (world_.get_time() - start_time) / 1ms / 4);
}

TEST_F(PacedReadTest, DropsTheReadsOfAClosedConnection) {
  const simulation::DiskCounters& counters = hosts_[0].machine.get_disk().counters;
  const uint64_t initial_bytes = counters.read_bytes;
  {
    RpcClient client(loop_, hosts_[0].options.listen_address);
    request_parts(client, 28);
    world_.run_for(10ms);
  }
  world_.run_for(5s);
  EXPECT_LT(counters.read_bytes - initial_bytes, 6 * kPartBytes);
}

TEST_F(PacedReadTest, CopyOfASealedStreamDoesNotWaitForPacedReadsOfTheSameBlocks) {
  for (LoadStream& load : loads_) load.replicas[0].connect();
  world_.run_for(1s);
  const Configuration& active = loads_[0].stream.configuration;
  get_value(call(hosts_[0], Seal{active, Term{2}}));
  const Lsn begin_lsn = loads_[0].replicas[0].applied_lsn;

  const TimePoint start_time = world_.get_time();
  ASSERT_TRUE(read_log(loads_[0].stream, hosts_[0], begin_lsn, begin_lsn + kMiB));
  EXPECT_LT((world_.get_time() - start_time) / 1ms, 200);
}

}  // namespace
}  // namespace walwitness
