#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Replica east is current. Replica west is offline at LSN 0.
class BackfillTest : public WitnessTest {
 protected:
  BackfillTest() {
    create_stream(stream_, host_a_);
    advance_east(700'000);
  }

  void advance_east(size_t total_bytes) {
    const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
    commit_records(stream_, *open_writer(stream_), total_bytes);
    expect_whole_log(stream_, *east);
    world_.run_for(10ms);
  }

  SlotState get_west_state(const TestHost& host) {
    return get_slot(stream_, host, "west").slot.state;
  }

  /// Flips a bit of the log byte at `lsn` on the disk of `host`.
  void damage_log(TestHost& host, Lsn lsn) {
    simulation::Disk& disk = host.machine.get_disk();
    for (const std::string& path : disk.list_files()) {
      const size_t offset = disk.read_file(path).find(stream_.log.substr(lsn.value, 32));
      if (offset != std::string::npos) return disk.flip_bit(path, offset);
    }
    FAIL() << "the disk does not hold lsn=" << lsn.value;
  }

  TestHost& host_a_ = start_host(add_host("host-a"));
  TestHost& host_b_ = start_host(add_host("host-b"));
  TestStream& stream_ = add_stream("ledger", {"east", "west"});
};

TEST_F(BackfillTest, ServesSlowReplicaFromPreviousWitness) {
  stream_.start_lsn = stream_.get_end_lsn();
  move_stream(stream_, host_a_, host_b_);
  const auto west = open_reader(stream_, "west");
  advance_east(50'000);
  expect_whole_log(stream_, *west);
  EXPECT_FALSE(get_status(stream_, host_b_).is_backfilling);
  poll_until([&] { return get_status(stream_, host_b_).start_lsn == stream_.get_end_lsn(); });
  poll_until([&] { return get_value(call(host_b_, GetHostStatus{})).live_bytes == 0; });
}

TEST_F(BackfillTest, KeepsBackfilledLogAcrossRestart) {
  move_stream(stream_, host_a_, host_b_);
  poll_until([&] { return !get_status(stream_, host_b_).is_backfilling; });
  host_a_.machine.lose_power();
  stream_.start_lsn = stream_.get_end_lsn();
  restart_host(host_b_);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(BackfillTest, DefersReplicatedLogUntilThePrimariesOfNewTermsHaveConnected) {
  TestStream& other_stream = add_stream("other", {"east"});
  create_stream(other_stream, host_b_);
  const uint64_t missing_bytes = stream_.get_end_lsn().value;
  stream_.start_lsn = stream_.get_end_lsn();
  move_stream(stream_, host_a_, host_b_);
  const auto writer = open_writer(stream_);
  world_.run_for(1s);
  EXPECT_EQ(get_status(stream_, host_b_).missing_bytes, missing_bytes);
  const auto other_writer = open_writer(other_stream);
  world_.run_for(1s);
  EXPECT_EQ(get_status(stream_, host_b_).missing_bytes, 0);
}

TEST_F(BackfillTest, DefersNothingOnceTheReplicasLag) {
  TestStream& other_stream = add_stream("other", {"east"});
  create_stream(other_stream, host_b_);
  stream_.start_lsn = stream_.get_end_lsn();
  move_stream(stream_, host_a_, host_b_);
  commit_records(stream_, *open_writer(stream_), 300'000);
  world_.run_for(1s);
  EXPECT_EQ(get_status(stream_, host_b_).missing_bytes, 0);
}

TEST_F(BackfillTest, FallsBackToDatabaseNode) {
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(BackfillTest, WithholdsAcknowledgementsUntilTheLastReplicaIsCovered) {
  stream_.start_lsn = stream_.get_end_lsn();
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  get_value(begin_resync(stream_, host_b_, "east"));
  const Lsn moved_lsn = stream_.get_end_lsn();
  const auto writer = open_writer(stream_);
  stream_.add_records(1000);
  writer->send_log();
  world_.run_for(1s);
  EXPECT_EQ(get_west_state(host_b_), SlotState::kActive);
  EXPECT_EQ(writer->progress.flush_lsn, moved_lsn);
  world_.get_fabric().heal_all();
  poll_until([&] { return writer->progress.flush_lsn == stream_.get_end_lsn(); });
}

TEST_F(BackfillTest, RetriesUnreachableSourceUntilTheTimeout) {
  stream_.start_lsn = stream_.get_end_lsn();
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  world_.run_for(59min);
  EXPECT_TRUE(get_status(stream_, host_b_).is_backfilling);
  EXPECT_EQ(get_west_state(host_b_), SlotState::kActive);
  world_.run_for(2min);
  EXPECT_EQ(get_west_state(host_b_), SlotState::kBroken);
}

TEST_F(BackfillTest, ResyncsConnectedReplicaThatOnlyLostCurrentReplicaCouldSupply) {
  stream_.start_lsn = stream_.get_end_lsn();
  stream_.configuration.replicas[0].address = "replicas:7001";
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  stream_.configuration.previous_witnesses.clear();
  revise_stream(stream_, host_b_);
  world_.run_for(20s);
  EXPECT_EQ(get_west_state(host_b_), SlotState::kActive);

  const auto west = open_reader(stream_, "west");
  wait_until([&] { return west->error.has_value(); });
  EXPECT_EQ(get_error_code(*west), ErrorCode::kResyncRequired);
}

TEST_F(BackfillTest, BreaksConnectedSlotAtItsCapIfOnlyASilentWitnessHasItsLog) {
  stream_.start_lsn = stream_.get_end_lsn();
  stream_.configuration.retention_cap_bytes = kMiB;
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  const auto west = open_reader(stream_, "west");
  world_.run_for(30s);
  EXPECT_EQ(get_west_state(host_b_), SlotState::kActive);

  commit_records(stream_, *open_writer(stream_), 500'000);
  poll_until([&] { return get_west_state(host_b_) == SlotState::kBroken; });
  EXPECT_EQ(get_slot(stream_, host_b_, "east").slot.state, SlotState::kActive);
}

TEST_F(BackfillTest, KeepsConnectedSlotAtItsCapOnceTheBackfillAdvancesAgain) {
  // One window of requests does not cover the gap.
  advance_east(19'000'000);
  stream_.start_lsn = stream_.get_end_lsn();
  stream_.configuration.retention_cap_bytes = 20 * kMiB;
  simulation::Fabric& fabric = world_.get_fabric();
  fabric.partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  const auto west = open_reader(stream_, "west");
  world_.run_for(30s);

  fabric.heal_all();
  fabric.options.socket_buffer_bytes = 50'000;
  fabric.set_latency(host_a_.machine, host_b_.machine, {50ms, 50ms});
  wait_until([&] { return !west->received.empty(); });
  world_.run_for(300ms);
  ASSERT_TRUE(get_status(stream_, host_b_).is_backfilling);
  commit_records(stream_, *open_writer(stream_), 4'000'000);
  ASSERT_EQ(get_west_state(host_b_), SlotState::kActive);
  expect_whole_log(stream_, *west);
}

TEST_F(BackfillTest, ReplicaOnThePrimarysMachineLetsNoOtherSlotBreak) {
  stream_.configuration.retention_cap_bytes = kMiB;
  stream_.configuration.replicas[0].address = "database:7002";
  revise_stream(stream_, host_a_);
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
  const auto writer = open_writer(stream_);
  stream_.add_records(1'000'000);
  writer->send_log();
  world_.run_for(30s);
  EXPECT_EQ(get_west_state(host_a_), SlotState::kActive);
  EXPECT_THAT(get_status(stream_, host_a_).throttle_reason, testing::HasSubstr("replica west"));
}

TEST_F(BackfillTest, BreaksSlotAtItsCapIfEveryReplicaIsOnThePrimarysMachine) {
  stream_.configuration.retention_cap_bytes = kMiB;
  for (Member& replica : stream_.configuration.replicas) replica.address = "database:7002";
  revise_stream(stream_, host_a_);
  const auto east = open_reader(stream_, "east", stream_.get_end_lsn());
  const auto writer = open_writer(stream_);
  stream_.add_records(500'000);
  writer->send_log();
  poll_until([&] { return get_west_state(host_a_) == SlotState::kBroken; });
}

TEST_F(BackfillTest, JoinsTheLogsOfTwoPreviousWitnesses) {
  TestHost& host_c = start_host(add_host("host-c"));
  stream_.start_lsn = kMaxLsn;
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  advance_east(300'000);
  move_stream(stream_, host_b_, host_c);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(BackfillTest, KeepsOwnOlderLogWhenStreamReturns) {
  stream_.start_lsn = kMaxLsn;
  world_.get_fabric().partition(host_a_.machine, host_b_.machine);
  move_stream(stream_, host_a_, host_b_);
  advance_east(300'000);
  move_stream(stream_, host_b_, host_a_);
  world_.get_fabric().heal_all();
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(BackfillTest, RepairsDamagedRange) {
  damage_log(host_a_, Lsn{300'100});
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(BackfillTest, BreaksSlotInsteadOfSkippingDamage) {
  stream_.start_lsn = stream_.get_end_lsn();
  damage_log(host_a_, Lsn{300'100});
  const auto west = open_reader(stream_, "west");
  wait_until([&] { return west->error.has_value(); });
  EXPECT_EQ(get_error_code(*west), ErrorCode::kResyncRequired);
  EXPECT_LE(west->get_end_lsn(), Lsn{300'100});
  EXPECT_TRUE(stream_.log.starts_with(west->received));
  EXPECT_EQ(get_slot(stream_, host_a_, "east").slot.state, SlotState::kActive);
}

TEST_F(BackfillTest, SealEndsTheLogBeforeUncommittedDamage) {
  const Lsn commit_lsn = stream_.get_end_lsn();
  const auto writer = open_writer(stream_);
  writer->is_committing = false;
  const Lsn end_lsn = stream_.add_records(50'000);
  writer->send_log();
  wait_until([&] { return writer->progress.flush_lsn == end_lsn; });
  stream_.start_lsn = end_lsn;
  world_.run_for(1s);
  restart_host(host_a_);
  damage_log(host_a_, commit_lsn + 20'100);
  ASSERT_FALSE(read_log(stream_, host_a_, commit_lsn + 20'000, end_lsn));

  const SealResponse response = get_value(call(host_a_, Seal{stream_.configuration, Term{2}}));
  EXPECT_FALSE(response.is_log_intact);
  EXPECT_EQ(response.flush_lsn, commit_lsn);
}

TEST_F(BackfillTest, DeletesRetiredLogOnlyAfterItIsUnlistedAndUnused) {
  move_stream(stream_, host_a_, host_b_);
  world_.run_for(2min);
  EXPECT_EQ(get_status(stream_, host_a_).role, WitnessRole::kRetired);
  stream_.configuration.previous_witnesses.clear();
  revise_stream(stream_, host_a_);
  for (int read_count = 0; read_count < 3; ++read_count) {
    world_.run_for(25s);
    EXPECT_EQ(get_value(read_log(stream_, host_a_, Lsn{}, Lsn{1000})).data,
              stream_.log.substr(0, 1000));
  }
  world_.run_for(31s);
  EXPECT_FALSE(is_listed(stream_, host_a_));
  EXPECT_EQ(get_value(call(host_a_, GetHostStatus{})).live_bytes, 0);

  restart_host(host_a_);
  EXPECT_EQ(get_error_code(call(host_a_, Seal{add_stream("ledger", {}).configuration, Term{2}})),
            ErrorCode::kStaleTerm);
}

TEST_F(BackfillTest, EvictsRetiredLogBeforeServingStreamSuffers) {
  const uint64_t usable_bytes = get_value(call(host_a_, GetHostStatus{})).usable_bytes;
  advance_east(usable_bytes / 10 * 4);
  move_stream(stream_, host_a_, host_b_);
  world_.run_for(1s);
  TestStream& serving = add_stream("serving", {"east", "west"});
  serving.configuration.retention_cap_bytes = kGiB;
  create_stream(serving, host_a_);
  const auto east = open_reader(serving, "east");
  commit_records(serving, *open_writer(serving), usable_bytes / 10 * 7, 20'000);
  EXPECT_EQ(get_slot(serving, host_a_, "west").slot.state, SlotState::kActive);
  EXPECT_FALSE(is_listed(stream_, host_a_));
}

}  // namespace
}  // namespace walwitness
