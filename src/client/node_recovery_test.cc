#include "client/node_testing.h"
#include "client/snapshot_messages.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class NodeRecoveryTest : public NodeTest {
 protected:
  using NodeTest::NodeTest;

  void request_resync(const ListDatabase& replica) {
    ASSERT_TRUE(call(get_member(replica), RequestResync{"stream", active_.term}));
  }

  /// Flips a bit of a record in the local log.
  static void corrupt_record(ListDatabase& database, const std::string& payload) {
    simulation::Disk& disk = database.machine.get_disk();
    size_t match_count = 0;
    for (const std::string& path : disk.list_files()) {
      const size_t offset = disk.read_file(path).find(payload.substr(0, 32));
      if (!path.starts_with("/data/log/") || offset == std::string::npos) continue;
      disk.flip_bit(path, offset);
      ++match_count;
    }
    ASSERT_EQ(match_count, 1);
  }

  /// Commits a record that no checkpoint covers, and enough log to close its segment.
  std::string commit_old_record() {
    for (ListDatabase* database : databases_) {
      database->options.checkpoint_interval_bytes = kGiB;
      EXPECT_TRUE(database->start());
    }
    promote(first_);
    commit_records(100, 3000);
    wait_for_convergence();
    return expected_records_.at(5);
  }
};

TEST_F(NodeRecoveryTest, WritesManyTimesItsLogCapacityAndRestartsFromCheckpoint) {
  commit_records(3 * kLogCapacityBytes / 100000, 100000);
  for (ListDatabase* database : databases_) {
    database->machine.lose_power();
    ASSERT_TRUE(database->start());
  }
  EXPECT_FALSE(first_.records.empty());
  promote(first_);
  wait_for_convergence();
  EXPECT_EQ(second_.clear_count, 0);
}

TEST_F(NodeRecoveryTest, PrimaryIsFullUntilItsLastReplicaReturns) {
  second_.crash();
  third_.crash();
  while (!first_.node->is_full()) commit_records(1, 100000);
  world_.run_for(5s);
  EXPECT_EQ(get_status(first_).start_lsn, Lsn{});
  EXPECT_EQ(first_.space_event_count, 0);

  ASSERT_TRUE(second_.start());
  ASSERT_TRUE(world_.run_until([&] { return first_.space_event_count > 0; }));
  commit_records(1);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, LogLeavesSpaceForTheNextCheckpoint) {
  simulation::Disk& disk = first_.machine.get_disk();
  disk.options.capacity_bytes = 20 * kMiB;
  second_.crash();
  third_.crash();
  while (!first_.node->is_full()) commit_records(1, 100000);
  ASSERT_TRUE(second_.start());
  // Two checkpoints of this size do not fit beside all the segments that the log has used.
  while (expected_records_.size() < 90) {
    ASSERT_TRUE(world_.run_until([&] { return !first_.node->is_full(); }));
    commit_records(1, 100000);
    world_.run_for(100ms);
  }
  world_.run_for(10s);
  EXPECT_GT(disk.read_file("/data/checkpoint").size(), 8 * kMiB);
}

TEST_F(NodeRecoveryTest, PrimaryOnAFullFileSystemHoldsWritesUntilSpaceReturns) {
  simulation::Disk& disk = first_.machine.get_disk();
  const uint64_t capacity_bytes = std::exchange(disk.options.capacity_bytes, disk.get_used_bytes());
  third_.crash();
  second_.crash();
  while (!first_.node->is_full()) {
    append_record(std::string(10000, 'x'));
    world_.run_for(10ms);
  }
  ASSERT_GT(disk.counters.no_space_count, 0);
  append_record(std::string(kLogCapacityBytes / 5, 'x'));
  world_.run_for(5s);
  EXPECT_EQ(first_.space_event_count, 0);

  disk.options.capacity_bytes = capacity_bytes;
  ASSERT_TRUE(world_.run_until([&] { return first_.space_event_count > 0; }));
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, IdlePrimaryNoticesSpaceThatReturnedBeforeItWasAsked) {
  third_.crash();
  second_.crash();
  commit_records(30, 100000);
  simulation::Disk& disk = first_.machine.get_disk();
  const uint64_t capacity_bytes = std::exchange(disk.options.capacity_bytes, disk.get_used_bytes());
  world_.run_for(15s);
  // The maintenance after this commit lowers the log's limit below its size.
  commit_records(1);
  world_.run_for(15s);
  disk.options.capacity_bytes = capacity_bytes;
  world_.run_for(15s);

  EXPECT_TRUE(world_.run_until([&] { return !first_.node->is_full(); }));
}

TEST_F(NodeRecoveryTest, OfflineReplicaDoesNotStopTheOther) {
  third_.crash();
  commit_records(2 * kLogCapacityBytes / 100000, 100000);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, RefusesRecordThatCannotFitInLocalLog) {
  EXPECT_EQ(first_.node->append(std::string(kLogCapacityBytes / 2, 'x')).error().code,
            ErrorCode::kLimitExceeded);
  commit_records(3, kLogCapacityBytes / 5);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, RecoversFromLossOrCorruptionOfEachFile) {
  commit_until_log_is_released();
  wait_for_convergence();
  simulation::Disk& disk = third_.machine.get_disk();
  third_.crash();
  const simulation::DiskImage image = disk.copy_image();
  for (const std::string& path : disk.list_files()) {
    for (const bool is_deleted : {true, false}) {
      SCOPED_TRACE(path);
      third_.crash();
      disk.restore_image(image);
      const size_t size = disk.read_file(path).size();
      if (is_deleted) disk.delete_file(path);
      if (!is_deleted && size > 0) disk.flip_bit(path, std::min<size_t>(size - 1, 5000));
      ASSERT_TRUE(third_.start());
      wait_for_records(third_);
    }
  }
}

TEST_F(NodeRecoveryTest, ContinuesFromCheckpointWithoutLog) {
  commit_until_log_is_released();
  first_.crash();
  simulation::Disk& disk = first_.machine.get_disk();
  for (const std::string& path : disk.list_files()) {
    if (path != "/data/checkpoint") disk.delete_file(path);
  }
  ASSERT_TRUE(first_.start());
  EXPECT_GT(first_.node->get_status().applied_lsn, Lsn{});
  EXPECT_EQ(first_.node->get_status().flush_lsn, first_.node->get_status().applied_lsn);
  EXPECT_FALSE(call(active_.primary, Seal{active_, Term{2}}).value().is_log_intact);

  promote(second_);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, ResyncsIfCheckpointIsOlderThanLog) {
  commit_until_log_is_released();
  simulation::Disk& disk = third_.machine.get_disk();
  const std::string old_checkpoint = disk.read_file("/data/checkpoint");
  for (int round = 0; round < 3; ++round) commit_until_log_is_released();
  third_.crash();
  disk.overwrite_file("/data/checkpoint", 0, old_checkpoint);

  ASSERT_TRUE(third_.start());
  EXPECT_TRUE(third_.records.empty());
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, PrimaryWithCorruptCheckpointIsUnusableUntilItResyncs) {
  commit_until_log_is_released();
  first_.crash();
  first_.machine.get_disk().flip_bit("/data/checkpoint", 5000);
  ASSERT_TRUE(first_.start());
  EXPECT_THAT(get_status(first_).unusable_reason, HasSubstr("checkpoint is unusable"));
  EXPECT_TRUE(first_.records.empty());
  seal(active_.witness);
  EXPECT_EQ(get_error_code(synchronize(active_.primary, claimed_term_)),
            ErrorCode::kResyncRequired);

  promote(second_);
  wait_for_convergence();
  EXPECT_EQ(get_status(first_).unusable_reason, "");
}

TEST_F(NodeRecoveryTest, PrimaryWithCorruptLogIsUnusableUntilItFollows) {
  const std::string payload = commit_old_record();
  world_.run_for(5s);
  for (ListDatabase* database : databases_) database->crash();
  corrupt_record(first_, payload);
  ASSERT_TRUE(first_.start());
  world_.run_for(1s);
  EXPECT_THAT(get_status(first_).unusable_reason, HasSubstr("is unreadable"));
  seal(active_.witness);
  EXPECT_EQ(get_error_code(synchronize(active_.primary, claimed_term_)), ErrorCode::kCorruption);

  ASSERT_TRUE(second_.start());
  promote(second_);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, SealCombinesTwoDamagedLogs) {
  const std::string payload = commit_old_record();
  world_.run_for(5s);
  const Lsn end_lsn = first_.node->get_status().applied_lsn;
  for (ListDatabase* database : databases_) database->crash();
  corrupt_record(first_, expected_records_.at(60));
  corrupt_record(second_, payload);
  ASSERT_TRUE(second_.start());
  ASSERT_TRUE(world_.run_until([&] { return get_status(second_).has_complete_state; }));

  ASSERT_TRUE(first_.start());
  seal(get_member(second_));
  EXPECT_EQ(end_lsn_, end_lsn);
  promote(second_);
  wait_for_convergence();
  EXPECT_EQ(first_.clear_count + second_.clear_count, 0);
}

TEST_F(NodeRecoveryTest, ClaimOfLogBehindTheDamageDiscardsNothing) {
  const std::string payload = commit_old_record();
  world_.run_for(5s);
  for (ListDatabase* database : databases_) database->crash();
  corrupt_record(second_, payload);
  ASSERT_TRUE(second_.start());
  ASSERT_TRUE(world_.run_until([&] { return get_status(second_).has_complete_state; }));

  seal(active_.witness);
  EXPECT_EQ(get_error_code(synchronize(get_member(second_), claimed_term_)),
            ErrorCode::kCorruption);
  EXPECT_EQ(second_.node->get_status().flush_lsn, end_lsn_);
}

TEST_F(NodeRecoveryTest, SealEndsTheLogBeforeUncommittedDamage) {
  commit_records(3);
  const Lsn commit_lsn = first_.node->get_status().applied_lsn;
  fabric_.partition(first_.machine, witness_);
  for (int index = 0; index < 100; ++index) append_record(world_.get_random().draw_bytes(3000));
  world_.run_for(1s);
  first_.crash();
  corrupt_record(first_, expected_records_.at(5));
  ASSERT_TRUE(first_.start());
  for (int minute = 0; minute < 60 && get_status(first_).unusable_reason.empty(); ++minute) {
    world_.run_for(1min);
  }
  ASSERT_THAT(get_status(first_).unusable_reason, HasSubstr("is damaged"));

  const SealResponse response = call(active_.primary, Seal{active_, Term{2}}).value();
  EXPECT_FALSE(response.is_log_intact);
  EXPECT_EQ(response.flush_lsn, commit_lsn);
}

TEST_F(NodeRecoveryTest, CheckpointsPastDamageThatItHasApplied) {
  corrupt_record(first_, commit_old_record());
  ASSERT_TRUE(world_.run_until([&] { return first_.get_snapshot_count() > 0; }, 1h));
  world_.run_for(1s);
  ASSERT_TRUE(first_.start());
  promote(first_);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, RefusesAndKeepsDirectoryOfAnotherDatabase) {
  commit_records(3);
  wait_for_convergence();
  third_.options.stream = "other";
  EXPECT_THAT(third_.start().error().message, HasSubstr("belongs to stream stream"));

  third_.options.stream = "stream";
  active_.system_id = SystemId{8};
  publish_revision();
  ASSERT_TRUE(third_.start());
  ASSERT_TRUE(world_.run_until([&] { return third_.failure.has_value(); }));
  EXPECT_EQ(third_.failure->code, ErrorCode::kWrongSystemId);

  world_.get_registry_server().set_available(false);
  ASSERT_TRUE(third_.start());
  EXPECT_TRUE(world_.run_until([&] { return third_.records == expected_records_; }));
}

TEST_F(NodeRecoveryTest, OutlivesARestoredRecordOfAnotherDatabase) {
  const Configuration restored = active_;
  promote(second_);
  commit_records(3);
  wait_for_convergence();
  const auto publish_foreign = [&](Configuration configuration) {
    configuration.system_id = SystemId{8};
    ASSERT_TRUE(world_.get_registry_server().write(
        {kStreamKeyPrefix + "stream",
         encode_record(StreamRecord{configuration, configuration.term})}));
    world_.run_for(1s);
  };
  publish_foreign(active_);
  commit_records(1);

  publish_foreign(restored);
  ASSERT_TRUE(third_.start());
  world_.run_for(1s);
  publish_revision();
  wait_for_convergence();
  for (const auto* node : {&first_, &second_, &third_}) EXPECT_FALSE(node->failure);
}

TEST_F(NodeRecoveryTest, EmptyReplicaResyncsFromOtherReplicaUnderLoad) {
  commit_until_log_is_released();
  third_.machine.lose_power();
  third_.machine.get_disk().restore_image({});
  fabric_.set_latency(third_.machine, second_.machine, {15ms, 15ms});
  ASSERT_TRUE(third_.start());
  while (third_.role == NodeRole::kLoading) commit_records(1);
  wait_for_convergence();

  EXPECT_EQ(third_.clear_count, 1);
  // The primary sent only its status, which is smaller than one of the snapshot's records.
  EXPECT_LT(fabric_.get_sent_bytes(first_.machine, third_.machine), 2000);
  EXPECT_EQ(get_slot(third_).state, SlotState::kActive);
}

TEST_F(NodeRecoveryTest, BrokenReplicaKeepsOldStateUntilDonorIsReachable) {
  active_.retention_cap_bytes = kMiB;
  publish_revision();
  commit_records(3);
  wait_for_convergence();
  fabric_.partition(third_.machine, witness_);
  commit_records(40, 100000);
  EXPECT_EQ(get_slot(third_).state, SlotState::kBroken);

  fabric_.heal_all();
  fabric_.partition(third_.machine, first_.machine);
  fabric_.partition(third_.machine, second_.machine);
  world_.run_for(10s);
  EXPECT_EQ(third_.role, NodeRole::kLoading);
  EXPECT_EQ(third_.clear_count, 0);
  EXPECT_THAT(get_status(third_).unusable_reason, HasSubstr("resync_required"));

  fabric_.heal(third_.machine, first_.machine);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, ResyncSurvivesDonorFailure) {
  commit_records(50, 100000);
  request_resync(third_);
  ASSERT_TRUE(world_.run_until(
      [&] { return fabric_.get_sent_bytes(second_.machine, third_.machine) > kMiB; }));
  second_.machine.lose_power();
  wait_for_convergence();
  EXPECT_EQ(third_.clear_count, 1);
}

TEST_F(NodeRecoveryTest, LastCopyThatAwaitsResyncCanStillBePromoted) {
  commit_records(3);
  wait_for_convergence();
  first_.machine.lose_power();
  second_.machine.lose_power();
  request_resync(third_);
  world_.run_for(5s);

  promote(third_);
  EXPECT_EQ(third_.records, expected_records_);
}

TEST_F(NodeRecoveryTest, ResyncsIfItAppliedLogThatNewHistoryAbandons) {
  commit_records(3);
  wait_for_convergence();
  fabric_.partition(second_.machine, witness_);
  commit_records(100, 2000);
  wait_for_records(third_);
  world_.run_for(1s);
  first_.machine.lose_power();
  witness_.lose_power();
  // The loss of both copies is the one case in which reads go backward.
  expected_records_.resize(3);
  first_.max_readable_count = third_.max_readable_count = 0;

  seal(get_member(second_));
  EXPECT_EQ(get_error_code(synchronize(get_member(third_), claimed_term_)), ErrorCode::kDataLoss);
  fabric_.partition(first_.machine, second_.machine);
  fabric_.partition(first_.machine, third_.machine);
  activate(second_, spare_witness_);
  ASSERT_TRUE(first_.start());
  world_.run_for(1s);
  EXPECT_THAT(get_status(first_).unusable_reason, HasSubstr("diverges"));
  // This start finds a checkpoint of the abandoned branch under the new history.
  ASSERT_TRUE(first_.start());
  EXPECT_TRUE(first_.records.empty());
  fabric_.heal_all();
  ASSERT_TRUE(world_.run_until([&] { return first_.clear_count > 0 && third_.clear_count > 0; }));
  commit_records(3);
  wait_for_convergence();
}

TEST_F(NodeRecoveryTest, DonorExpiresAbandonedSnapshot) {
  commit_records(3);
  const OpenSnapshot request{"stream", active_.system_id, "third"};
  const uint64_t snapshot_id = call(active_.primary, request).value().snapshot_id;
  EXPECT_EQ(first_.get_snapshot_count(), 1);
  EXPECT_EQ(get_error_code(call(active_.primary, ReadSnapshot{"third", snapshot_id, 1})),
            ErrorCode::kInvalidArgument);

  world_.run_for(ReadSnapshot::kIdleTimeout);
  EXPECT_EQ(first_.get_snapshot_count(), 0);
  EXPECT_EQ(get_error_code(call(active_.primary, ReadSnapshot{"third", snapshot_id, 0})),
            ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(
                call(active_.primary, OpenSnapshot{"stream", active_.system_id, "third", kMaxLsn})),
            ErrorCode::kUnavailable);
}

TEST_F(NodeRecoveryTest, ResyncSurvivesPowerLossAtEachDiskOperation) {
  commit_until_log_is_released();
  simulation::Disk& disk = third_.machine.get_disk();
  for (uint64_t mutation_count = 0;; ++mutation_count) {
    SCOPED_TRACE(mutation_count);
    const int clear_count = third_.clear_count;
    request_resync(third_);
    disk.set_mutation_trigger(mutation_count, [&] { third_.machine.lose_power(); });
    commit_records(2);
    ASSERT_TRUE(world_.run_until(
        [&] { return !third_.process->is_alive() || third_.role == NodeRole::kReplica; }));
    disk.set_mutation_trigger(0, {});
    const bool is_interrupted = !third_.process->is_alive();
    ASSERT_TRUE(third_.start());
    ASSERT_NO_FATAL_FAILURE(wait_for_convergence());
    ASSERT_GT(third_.clear_count, clear_count);
    if (is_interrupted) continue;
    EXPECT_GT(mutation_count, 4);
    break;
  }
}

}  // namespace
}  // namespace walwitness
