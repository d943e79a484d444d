#include "protocol/object_history.h"
#include "protocol/override_term.h"
#include "witness/offload/offload_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class OffloadHandoverTest : public OffloadTest {
 protected:
  OffloadHandoverTest() { start_host(successor_); }

  /// Starts the next term on `successor_` without any answer of `host_`.
  void replace_destroyed_host(Lsn east_lsn, std::optional<Lsn> verified_lsn = {}) {
    host_.machine.lose_power();
    Synchronize request = make_synchronize(
        stream_, Term{2}, stream_.get_end_lsn(),
        {{"east", SlotState::kActive, east_lsn}, {"west", SlotState::kActive, {}}});
    request.commit_lsn = request.end_lsn;
    request.witness_sources.clear();
    request.verified_lsn = verified_lsn;
    if (verified_lsn) {
      Configuration next = stream_.configuration;
      next.term = request.term;
      next.history.push_back({request.term, request.end_lsn});
      record_unverified_log(next, *verified_lsn, Lsn{});
      stream_.configuration.settings = next.settings;
    }
    start_term(stream_, successor_, request);
    publish_stream(stream_);
  }

  TestHost& successor_ = add_offloading_host("host-b");
};

TEST_F(OffloadHandoverTest, SuccessorFindsTheObjectsThatTheRegistryDoesNotList) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  commit_steadily(3 * kCapacityBytes);
  wait_for_uploads(host_);
  stream_.start_lsn = Lsn{stream_.log.size() - 2 * kObjectBytes};
  const uint64_t put_count = server_.put_count;
  replace_destroyed_host(stream_.get_end_lsn());
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());

  expect_whole_log(stream_, *open_reader(stream_, "west"));
  EXPECT_LE(server_.put_count, put_count + 1);
}

TEST_F(OffloadHandoverTest, SuccessorWaitsForAStoreThatIsDown) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  commit_steadily(2 * kCapacityBytes);
  stream_.start_lsn = Lsn{stream_.log.size() - 4 * kObjectBytes};
  server_.options.is_down = true;
  restart_host(successor_);
  replace_destroyed_host(stream_.get_end_lsn());
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
  writer_ = open_writer(stream_);
  commit_steadily(kMiB);
  world_.run_for(30s);
  EXPECT_EQ(get_state("west", &successor_), SlotState::kActive);

  server_.options.is_down = false;
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadHandoverTest, SuccessorWaitsForTheRegistry) {
  world_.get_registry_server().set_partitioned(successor_.machine, true);
  offload_backlog(2 * kCapacityBytes);
  publish_offload_record(stream_, host_);
  stream_.start_lsn = Lsn{stream_.log.size() - 4 * kObjectBytes};
  replace_destroyed_host(stream_.get_end_lsn());
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
  world_.run_for(10s);
  EXPECT_EQ(get_state("west", &successor_), SlotState::kActive);

  world_.get_registry_server().set_partitioned(successor_.machine, false);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadHandoverTest, SuccessorCopiesNoOffloadedLogWhenEveryReplicaLags) {
  publish_offload_record(stream_, host_);
  commit_steadily(3 * kCapacityBytes);
  wait_for_uploads(host_);
  publish_offload_record(stream_, host_);
  stream_.start_lsn = Lsn{stream_.log.size() - kObjectBytes};
  replace_destroyed_host(Lsn{});
  EXPECT_LT(get_host_status(successor_).live_bytes, 2 * kObjectBytes);
  EXPECT_EQ(get_status(stream_, successor_).unprotected_reason, "");

  writer_ = open_writer(stream_);
  commit_steadily(2 * kCapacityBytes);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadHandoverTest, MirrorReleasesByTheOwnersRunsAndTakesOver) {
  Configuration& active = stream_.configuration;
  const GetSlotTableResponse table =
      get_value(call(host_, GetSlotTable{"ledger", kSystemId, active.term}));
  Synchronize join = make_synchronize(stream_, active.term, table.commit_lsn, table.slots);
  join.is_joining = true;
  active.mirrors = {
      {"host-b", "host-b:7000", get_value(synchronize(successor_, join)).incarnation, 1}};
  revise_stream(stream_, successor_);
  publish_stream(stream_);
  OpenWriter request = make_open_writer(stream_);
  request.added_revision = 1;
  TestWriter mirror_writer(loop_, "host-b:7000", request, stream_.log);
  publish_offload_record(stream_, host_);
  east_ = open_reader(stream_, "east");
  while (stream_.log.size() < 3 * kCapacityBytes) {
    commit_steadily(1);
    mirror_writer.send_log();
  }
  wait_for_uploads(successor_);
  EXPECT_LT(get_host_status(successor_).live_bytes, kCapacityBytes / 16);
  EXPECT_EQ(server_.objects.size(), stream_.log.size() / kObjectBytes + 1);
  EXPECT_EQ(get_status(stream_, successor_).needed_lsn, Lsn{});

  host_.machine.lose_power();
  release_database_log();
  active.witness = std::exchange(active.mirrors, {}).front();
  revise_stream(stream_, successor_);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadHandoverTest, KeepsTheLogOfTermsBeyondTheRunLimitOnTheDevice) {
  publish_offload_record(stream_, host_);
  for (size_t index = 0; index < OffloadState::kMaxRunCount + 2; ++index) {
    commit_steadily(1);
    world_.run_for(1s);
    const Term term{stream_.configuration.term.value + 1};
    const SealResponse seal = get_value(call(host_, Seal{stream_.configuration, term}));
    start_term(stream_, host_, make_synchronize(stream_, term, seal.flush_lsn, seal.slots));
    publish_stream(stream_);
    writer_ = open_writer(stream_);
  }
  world_.run_for(1s);
  const uint64_t put_count = server_.put_count;
  world_.run_for(10s);
  EXPECT_EQ(server_.put_count, put_count);
  EXPECT_THAT(get_status(stream_, host_).offload_error, testing::HasSubstr("limit of 64 runs"));
  release_database_log();
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(OffloadHandoverTest, DeletesOnlyBelowTheFloorOfTheRegistry) {
  offload_backlog(kMiB);
  const size_t object_count = count_objects();
  expect_whole_log(stream_, *open_reader(stream_, "west"));
  poll_until([&] { return get_status(stream_, host_).offloaded_bytes == 0; });
  world_.run_for(2h);
  EXPECT_EQ(count_objects(), object_count);

  publish_offload_record(stream_, {kSystemId, Term{1}, Lsn{3 * kObjectBytes - 1}});
  EXPECT_EQ(count_objects(), object_count - 2);
  publish_offload_record(stream_, host_);
  EXPECT_EQ(count_objects(), 0);

  // The request of a former owner can arrive this late.
  server_.objects[get_key(1)] = Bytes("late");
  world_.run_for(host_.options.stream.object_sweep_interval);
  EXPECT_EQ(count_objects(), 0);
}

TEST_F(OffloadHandoverTest, AnyHostDeletesTheObjectsOfADeletedStream) {
  offload_backlog(kMiB);
  host_.machine.lose_power();
  publish_record({.active = stream_.configuration, .claimed_term = Term{2}, .is_deleted = true});
  wait_until([&] { return count_objects() == 0; });
}

TEST_F(OffloadHandoverTest, OffloadsAfterAnOverrideBelowTheFloor) {
  publish_offload_record(stream_, {kSystemId, Term{1}, Lsn{kGiB}});
  commit_steadily(1);
  set_override_term(stream_.configuration, Term{2});
  replace_destroyed_host(Lsn{});
  writer_ = open_writer(stream_);
  commit_steadily(kMiB);
  EXPECT_GT(count_objects(), 10);
  world_.run_for(successor_.options.stream.object_sweep_interval + 1s);
  release_database_log();
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

class OldPrimaryDiskTest : public OffloadHandoverTest {
 protected:
  /// Continues the stream with a primary whose log differs from the objects' above `fork_lsn`.
  void continue_from_old_disk(Lsn fork_lsn, size_t replaced_bytes) {
    stream_.log.resize(fork_lsn.value);
    stream_.add_records(replaced_bytes, 500);
    replace_destroyed_host(Lsn{}, fork_lsn);
    writer_ = open_writer(stream_);
    commit_steadily(kMiB);
    expect_whole_log(stream_, *open_reader(stream_, "west"));
    poll_until([&] { return !get_host_status(successor_).orphans.empty(); });
    EXPECT_EQ(get_host_status(successor_).orphans.front().start_lsn, fork_lsn);
  }
};

TEST_F(OldPrimaryDiskTest, UsesNoObjectOfLogThatAnOverrideReplaces) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  set_override_term(stream_.configuration, Term{2});
  continue_from_old_disk(Lsn{300'000}, 200'000);
}

TEST_F(OldPrimaryDiskTest, UsesNoObjectThatContinuesBeyondItsTermWithoutAnOverride) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  continue_from_old_disk(Lsn{300'000}, 1000);
}

TEST_F(OldPrimaryDiskTest, UsesNoObjectThatThePrimaryHasWrittenPastWithoutAnOverride) {
  offload_backlog(kMiB);
  publish_offload_record(stream_, host_);
  continue_from_old_disk(Lsn{300'000}, kMiB);
}

TEST_F(OffloadHandoverTest, KeepsWhatAnOverrideDropsUntilItIsDiscarded) {
  offload_backlog(kMiB);
  const Lsn stored_lsn{count_objects() * kObjectBytes};
  publish_offload_record(stream_, host_);
  const Lsn fork_lsn{300'000};
  stream_.log.resize(fork_lsn.value);
  set_override_term(stream_.configuration, Term{2});
  replace_destroyed_host(Lsn{});
  writer_ = open_writer(stream_);
  // The new branch has other records at the same positions.
  commit_records(stream_, *writer_, 5000, 500);
  commit_steadily(2 * kMiB);
  const auto east = open_reader(stream_, "east");
  expect_whole_log(stream_, *open_reader(stream_, "west"));
  poll_until([&] { return get_status(stream_, successor_).offloaded_bytes == 0; });
  publish_offload_record(stream_, successor_);

  EXPECT_EQ(count_objects(), (stored_lsn - fork_lsn) / kObjectBytes + 1);
  const std::vector<OrphanStatus> orphans = get_host_status(successor_).orphans;
  ASSERT_EQ(orphans.size(), 1);
  EXPECT_EQ(orphans[0].start_lsn, fork_lsn);
  EXPECT_EQ(orphans[0].end_lsn, stored_lsn);
  EXPECT_TRUE(orphans[0].is_offloaded);

  EXPECT_EQ(get_value(call(successor_, DiscardOrphanedLog{"ledger"})).byte_count,
            stored_lsn - fork_lsn);
  wait_until([&] { return count_objects() == 0; });
}

}  // namespace
}  // namespace walwitness
