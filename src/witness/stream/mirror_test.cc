#include "witness/storage/stream_metadata.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// A stream with the replicas "near" and "far" on `owner_`.
class MirrorTest : public WitnessTest {
 protected:
  MirrorTest() {
    configuration_.retention_cap_bytes = kMiB;
    create_stream(stream_, owner_);
    owner_writer_ = open_writer(stream_);
    commit_records(stream_, *owner_writer_, 10000);
  }

  GetSlotTable make_table_request() const { return {"orders", kSystemId, configuration_.term}; }

  Synchronize make_join() {
    const GetSlotTableResponse table = get_value(call(owner_, make_table_request()));
    Synchronize request =
        make_synchronize(stream_, configuration_.term, table.commit_lsn, table.slots);
    request.is_joining = true;
    return request;
  }

  void list_mirror(Incarnation incarnation) {
    configuration_.mirrors = {{"mirror", "mirror:7000", incarnation, configuration_.revision + 1}};
    revise_both();
  }

  void add_mirror() {
    list_mirror(get_value(synchronize(mirror_, make_join())).incarnation);
    mirror_writer_ = open_mirror_writer();
    ASSERT_EQ(mirror_writer_->error, std::nullopt);
  }

  void revise_both() {
    revise_stream(stream_, mirror_);
    get_value(call(owner_, ApplyConfiguration{configuration_}));
  }

  std::unique_ptr<TestWriter> open_mirror_writer(Lsn start_lsn = {}) {
    OpenWriter request = make_open_writer(stream_);
    request.added_revision = find_witness(configuration_, "mirror")->added_revision;
    request.start_lsn = start_lsn;
    auto writer = std::make_unique<TestWriter>(loop_, "mirror:7000", request, stream_.log);
    wait_until([&] { return writer->is_answered(); });
    return writer;
  }

  void commit_on_both(size_t total_bytes) {
    const Lsn end_lsn = commit_records(stream_, *owner_writer_, total_bytes);
    mirror_writer_->send_log();
    wait_until([&] { return mirror_writer_->commit_lsn == end_lsn; });
  }

  void drop_owner() {
    configuration_.witness = std::exchange(configuration_.mirrors, {}).front();
    revise_stream(stream_, mirror_);
  }

  bool has_log(const TestHost& host, Lsn begin_lsn, Lsn end_lsn) {
    const auto response = read_log(stream_, host, begin_lsn, end_lsn);
    return response && response->data == stream_.log.substr(begin_lsn.value, end_lsn - begin_lsn);
  }

  TestHost& owner_ = start_host(add_host("owner"));
  TestHost& mirror_ = start_host(add_host("mirror"));
  TestStream& stream_ = add_stream("orders", {"near", "far"});
  Configuration& configuration_ = stream_.configuration;
  std::unique_ptr<TestWriter> owner_writer_;
  std::unique_ptr<TestWriter> mirror_writer_;
};

TEST_F(MirrorTest, ReportsNoConnectedReplicaWhileTheOwnerIsSilent) {
  add_mirror();
  const auto reader = open_reader(stream_, "near");
  poll_until([&] { return get_slot(stream_, mirror_, "near").is_connected; });
  owner_.machine.lose_power();
  world_.run_for(3s);
  EXPECT_FALSE(get_slot(stream_, mirror_, "near").is_connected);
}

TEST_F(MirrorTest, JoinsWithoutInterruptingOwnerAndSurvivesRestart) {
  add_mirror();
  commit_on_both(5000);
  restart_host(mirror_);

  EXPECT_EQ(owner_writer_->error, std::nullopt);
  EXPECT_EQ(get_status(stream_, mirror_).role, WitnessRole::kServing);
  const SealResponse seal = get_value(call(mirror_, Seal{configuration_, Term{2}}));
  EXPECT_TRUE(seal.is_log_intact);
  EXPECT_EQ(seal.flush_lsn, stream_.get_end_lsn());
  EXPECT_TRUE(has_log(mirror_, {}, stream_.get_end_lsn()));
}

TEST_F(MirrorTest, IsStaleWithoutJoiningSynchronize) {
  Synchronize copy = make_join();
  copy.is_joining = false;
  list_mirror(get_value(synchronize(mirror_, copy)).incarnation);

  EXPECT_EQ(get_error_code(*open_mirror_writer()), ErrorCode::kWrongIncarnation);
  EXPECT_FALSE(get_value(call(mirror_, Seal{configuration_, Term{2}})).is_log_intact);
}

TEST_F(MirrorTest, IsIntactWhenListedAfterItsCopyWasDeleted) {
  const Incarnation incarnation = get_value(synchronize(mirror_, make_join())).incarnation;
  poll_until([&] { return !is_listed(stream_, mirror_); });
  restart_host(mirror_);
  list_mirror(incarnation);

  poll_until([&] { return has_log(mirror_, {}, stream_.get_end_lsn()); });
  EXPECT_TRUE(get_value(call(mirror_, Seal{configuration_, Term{2}})).is_log_intact);
}

TEST_F(MirrorTest, RefusesJoinWhenListedOrSealed) {
  const Synchronize delayed = make_join();
  add_mirror();
  EXPECT_EQ(call(mirror_, delayed).error().code, ErrorCode::kConflict);
  get_value(call(mirror_, Seal{configuration_, Term{2}}));
  EXPECT_EQ(call(mirror_, delayed).error().code, ErrorCode::kStaleTerm);
}

TEST_F(MirrorTest, RefusesWriterOfAnotherMembership) {
  add_mirror();
  ++configuration_.mirrors[0].added_revision;
  EXPECT_EQ(get_error_code(*open_mirror_writer()), ErrorCode::kUnavailable);
  EXPECT_EQ(mirror_writer_->error, std::nullopt);
}

TEST_F(MirrorTest, RefusesAnotherIncarnationForOneMembership) {
  add_mirror();
  ++configuration_.revision;
  ++configuration_.mirrors[0].incarnation.value;
  EXPECT_EQ(call(owner_, ApplyConfiguration{configuration_}).error().code, ErrorCode::kConflict);
}

TEST_F(MirrorTest, LeavesReplicasAndSlotsToOwner) {
  add_mirror();
  TestReader reader(loop_, "mirror:7000", OpenReader{"orders", kSystemId, Term{1}, "near"});
  wait_until([&] { return reader.is_answered(); });

  EXPECT_EQ(get_error_code(reader), ErrorCode::kUnavailable);
  EXPECT_EQ(begin_resync(stream_, mirror_, "far").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call(mirror_, PrepareRemoval{configuration_, "far"}).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(call(mirror_, make_table_request()).error().code, ErrorCode::kUnavailable);
}

TEST_F(MirrorTest, ReleasesLogBehindOwnersSlots) {
  add_mirror();
  const auto near = open_reader(stream_, "near");
  commit_on_both(5000);
  world_.run_for(3s);
  EXPECT_EQ(get_slot(stream_, mirror_, "near").slot.flush_lsn, stream_.get_end_lsn());
  EXPECT_EQ(get_status(stream_, mirror_).start_lsn, Lsn{});
  EXPECT_EQ(get_status(stream_, mirror_).slot_revision, configuration_.revision);

  const auto far = open_reader(stream_, "far");
  poll_until([&] { return get_status(stream_, mirror_).start_lsn == stream_.get_end_lsn(); });
}

TEST_F(MirrorTest, OwnerReportsNoSlotPositionThatACrashUndoes) {
  const auto get_reported_lsn = [&] {
    return find_slot(get_value(call(owner_, make_table_request())).slots, "near")->flush_lsn;
  };
  const auto reader = open_reader(stream_, "near");
  // The first position is saved at once, and the second only after slot_save_interval.
  for (int round = 0; round < 2; ++round) {
    const Lsn end_lsn = commit_records(stream_, *owner_writer_, 1000);
    poll_until([&] { return get_slot(stream_, owner_, "near").slot.flush_lsn == end_lsn; });
    if (round == 0) poll_until([&] { return get_reported_lsn() == end_lsn; });
  }
  const Lsn reported_lsn = get_reported_lsn();
  restart_host(owner_);
  EXPECT_EQ(get_reported_lsn(), reported_lsn);
}

TEST_F(MirrorTest, WithholdsAcknowledgementsWhileNoReplicaIsActive) {
  add_mirror();
  for (const char* replica : {"near", "far"}) get_value(begin_resync(stream_, owner_, replica));
  world_.run_for(2s);
  const Lsn acknowledged_lsn = stream_.get_end_lsn();
  stream_.add_records(1000);
  mirror_writer_->send_log();
  world_.run_for(1s);
  EXPECT_EQ(mirror_writer_->progress.flush_lsn, acknowledged_lsn);
  EXPECT_EQ(mirror_writer_->progress.cap_lsn, Lsn{});
}

TEST_F(MirrorTest, CopiesTheFirstActiveSlotOfAnIdleStreamPromptly) {
  add_mirror();
  for (const char* replica : {"near", "far"}) get_value(begin_resync(stream_, owner_, replica));
  for (int poll_phase = 0; poll_phase < 10; ++poll_phase) {
    world_.run_for(2s + poll_phase * 100ms);
    ASSERT_EQ(get_slot(stream_, mirror_, "near").slot.state, SlotState::kResyncing);
    auto reader = open_reader(stream_, "near", stream_.get_end_lsn());
    poll_until([&] { return get_slot(stream_, owner_, "near").slot.state == SlotState::kActive; });
    world_.run_for(300ms);
    ASSERT_EQ(get_slot(stream_, mirror_, "near").slot.state, SlotState::kActive);
    reader.reset();
    get_value(begin_resync(stream_, owner_, "near"));
  }
}

TEST_F(MirrorTest, StopsAtCapWithoutBreakingSlotsWhileOwnerIsDown) {
  add_mirror();
  owner_.process->crash();
  stream_.add_records(2 * kMiB);
  mirror_writer_->send_log();
  world_.run_for(30s);

  EXPECT_GT(mirror_writer_->commit_lsn, Lsn{kMiB - 1000});
  EXPECT_LE(mirror_writer_->commit_lsn, Lsn{kMiB});
  for (const SlotStatus& entry : get_status(stream_, mirror_).slots) {
    EXPECT_EQ(entry.slot.state, SlotState::kActive);
  }
}

TEST_F(MirrorTest, ReleasesLogPastItsOwnCapButKeepsSlotActive) {
  mirror_.process->crash();
  mirror_.options.journal.capacity_bytes = 8 * kMiB;
  mirror_.options.data_directories = {"/small"};
  start_host(mirror_);
  configuration_.retention_cap_bytes = 16 * kMiB;
  add_mirror();
  const auto near = open_reader(stream_, "near");

  for (int round = 0; round < 100; ++round) commit_on_both(100000);

  EXPECT_GT(get_status(stream_, mirror_).start_lsn, Lsn{kMiB});
  EXPECT_EQ(get_slot(stream_, mirror_, "far").slot.state, SlotState::kActive);
  EXPECT_FALSE(get_status(stream_, mirror_).is_backfilling);
  expect_whole_log(stream_, *open_reader(stream_, "far"));
}

TEST_F(MirrorTest, KeepsLogThatLaggingOwnerCanPin) {
  configuration_.require_replica = false;
  add_mirror();
  commit_on_both(2 * kMiB);
  poll_until([&] { return get_slot(stream_, mirror_, "far").slot.state == SlotState::kBroken; });
  const Lsn owner_lsn = stream_.get_end_lsn();
  owner_writer_.reset();
  commit_records(stream_, *mirror_writer_, 100000);
  world_.run_for(3s);
  EXPECT_EQ(get_status(stream_, mirror_).start_lsn, owner_lsn);
}

TEST_F(MirrorTest, KeepsLogAboveOwnerWhenRevisionRemovesOnlyActiveSlotOfItsCopy) {
  add_mirror();
  auto near = open_reader(stream_, "near");
  for (int round = 0; round < 15; ++round) commit_on_both(100000);
  poll_until([&] {
    return get_slot(stream_, mirror_, "far").slot.state == SlotState::kBroken &&
           get_slot(stream_, mirror_, "near").slot.flush_lsn == stream_.get_end_lsn();
  });
  const Lsn owner_lsn = stream_.get_end_lsn();
  owner_writer_.reset();
  stream_.add_records(3 * kMiB / 2, /*record_bytes=*/3 * kMiB / 2);
  mirror_writer_->send_log();
  wait_until([&] { return mirror_writer_->commit_lsn == stream_.get_end_lsn(); });

  // The owner may have activated "far" at owner_lsn, and then permitted the removal of "near".
  owner_.process->pause();
  configuration_.replicas.erase(configuration_.replicas.begin());
  revise_stream(stream_, mirror_);
  const Lsn commit_lsn = stream_.get_end_lsn();
  stream_.add_records(kMiB);
  mirror_writer_->send_log();
  world_.run_for(3s);
  EXPECT_EQ(get_status(stream_, mirror_).start_lsn, owner_lsn);
  EXPECT_LE(get_status(stream_, mirror_).flush_lsn, commit_lsn + kMiB / 4);
}

TEST_F(MirrorTest, SkipsAndAcknowledgesBeforeGapIsBackfilled) {
  add_mirror();
  mirror_writer_.reset();
  const Lsn skip_lsn = commit_records(stream_, *owner_writer_, 50000);
  stream_.start_lsn = kMaxLsn;
  owner_.process->pause();
  stream_.add_records(1000);

  mirror_writer_ = open_mirror_writer(skip_lsn);
  world_.run_for(500ms);
  EXPECT_EQ(get_status(stream_, mirror_).flush_lsn, stream_.get_end_lsn());
  EXPECT_EQ(get_status(stream_, mirror_).start_lsn, skip_lsn);
  EXPECT_EQ(mirror_writer_->progress.flush_lsn, stream_.get_end_lsn());

  owner_.process->resume();
  poll_until([&] { return has_log(mirror_, {}, stream_.get_end_lsn()); });
}

TEST_F(MirrorTest, WithholdsAcknowledgementsForGapOnceItIsTheOnlyWitness) {
  add_mirror();
  mirror_writer_.reset();
  const Lsn skip_lsn = commit_records(stream_, *owner_writer_, 50000);
  stream_.start_lsn = kMaxLsn;
  owner_.process->pause();
  mirror_writer_ = open_mirror_writer(skip_lsn);
  configuration_.previous_witnesses = {configuration_.witness};
  drop_owner();

  stream_.add_records(1000);
  world_.run_for(1s);
  EXPECT_LE(mirror_writer_->progress.flush_lsn, skip_lsn);
  stream_.start_lsn = {};
  wait_until([&] { return mirror_writer_->commit_lsn == stream_.get_end_lsn(); });
}

TEST_F(MirrorTest, KeepsAcknowledgedLogThroughCrashAfterSkip) {
  configuration_.require_replica = false;
  add_mirror();
  for (int round = 0; round < 200; ++round) {
    mirror_writer_.reset();
    const Lsn skip_lsn = commit_records(stream_, *owner_writer_, 1000);
    stream_.add_records(1000);
    OpenWriter request = make_open_writer(stream_);
    request.added_revision = configuration_.mirrors[0].added_revision;
    request.start_lsn = skip_lsn;
    mirror_writer_ = std::make_unique<TestWriter>(loop_, "mirror:7000", request, stream_.log);
    // A new revision saves the metadata at about the time of the skip.
    ++configuration_.revision;
    RpcClient client(loop_, "mirror:7000");
    client.call(ApplyConfiguration{configuration_}, 1s, [](const auto&) {});
    world_.run_for(round * 10us);
    const Lsn acknowledged_lsn = mirror_writer_->progress.flush_lsn;
    restart_host(mirror_);
    ASSERT_EQ(get_status(stream_, mirror_).role, WitnessRole::kServing);
    ASSERT_GE(get_status(stream_, mirror_).flush_lsn, acknowledged_lsn);
  }
}

TEST_F(MirrorTest, OwnerCatchesUpWithReplicaThatSnapshotTookPastItsCap) {
  add_mirror();
  mirror_writer_.reset();
  for (const char* replica : {"near", "far"}) get_value(begin_resync(stream_, owner_, replica));
  configuration_.replicas.pop_back();
  revise_both();
  const Lsn snapshot_lsn = stream_.add_records(8 * kMiB);

  EXPECT_EQ(get_error_code(*open_reader(stream_, "near", snapshot_lsn)), ErrorCode::kLogGap);
  poll_until([&] { return open_reader(stream_, "near", snapshot_lsn)->is_open; });
}

TEST_F(MirrorTest, StaysIntactWhenSynchronizedAfterRestartAndLag) {
  add_mirror();
  mirror_writer_.reset();
  const auto near = open_reader(stream_, "near");
  commit_records(stream_, *owner_writer_, 50000);
  world_.run_for(1s);
  mirror_.machine.lose_power();
  start_host(mirror_);
  ASSERT_EQ(get_status(stream_, mirror_).role, WitnessRole::kStale);

  const SealResponse seal = get_value(call(owner_, Seal{configuration_, Term{2}}));
  Synchronize request = make_synchronize(stream_, Term{2}, seal.flush_lsn + 1000, seal.slots);
  request.commit_lsn = seal.commit_lsn;
  EXPECT_FALSE(synchronize(mirror_, request));

  EXPECT_TRUE(get_value(call(mirror_, Seal{configuration_, Term{3}})).is_log_intact);
}

TEST_F(MirrorTest, IsIntactWhenAnAbandonedClaimRefilledItAboveItsCommitLsn) {
  add_mirror();
  const auto near = open_reader(stream_, "near");
  commit_on_both(5000);
  world_.run_for(1s);
  mirror_.machine.lose_power();
  mirror_.machine.get_disk().restore_image({});
  start_host(mirror_);
  const SealResponse owner_seal = get_value(call(owner_, Seal{configuration_, Term{2}}));
  ASSERT_FALSE(get_value(call(mirror_, Seal{configuration_, Term{2}})).is_log_intact);
  get_value(synchronize(
      mirror_, make_synchronize(stream_, Term{2}, owner_seal.flush_lsn, owner_seal.slots)));

  const SealResponse seal = get_value(call(mirror_, Seal{configuration_, Term{3}}));
  ASSERT_GT(seal.start_lsn, seal.commit_lsn);
  EXPECT_TRUE(seal.is_log_intact);
  EXPECT_EQ(seal.flush_lsn, stream_.get_end_lsn());
}

TEST_F(WitnessTest, SavesNoMetadataWhileNewHeadRunIsNotDurable) {
  std::unique_ptr<LogStore> log = create_memory_log_store(loop_);
  const LogStore& stored = *log;
  MetadataStore store(std::move(log), {}, [] {}, [](const Error&) {});
  store.get_metadata().runs.head = 7;
  store.hold_saves();
  store.save();
  world_.run_for(1s);
  EXPECT_EQ(stored.get_metadata(), "");

  store.release_saves();
  wait_until([&] { return !store.is_saving(); });
  EXPECT_EQ(store.get_durable_head(), 7);
}

TEST_F(MirrorTest, RefusesSkipWithoutMirrors) {
  OpenWriter request = make_open_writer(stream_);
  request.start_lsn = stream_.get_end_lsn() + 1000;
  EXPECT_EQ(get_error_code(*open_writer(stream_, request)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_status(stream_, owner_).flush_lsn, stream_.get_end_lsn());
}

TEST_F(MirrorTest, FreezesSlotsOfLeavingOwner) {
  add_mirror();
  const auto near = open_reader(stream_, "near");
  configuration_.witness.state = WitnessState::kLeaving;
  revise_both();
  poll_until([&] { return get_status(stream_, mirror_).slot_revision == configuration_.revision; });

  EXPECT_EQ(get_error_code(*owner_writer_), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "far")), ErrorCode::kUnavailable);
  EXPECT_EQ(begin_resync(stream_, owner_, "far").error().code, ErrorCode::kUnavailable);
  expect_whole_log(stream_, *near);
  EXPECT_EQ(get_value(call(owner_, Seal{configuration_, Term{2}})).flush_lsn,
            stream_.get_end_lsn());
}

TEST_F(MirrorTest, BecomesOwnerWithoutClosingWriter) {
  add_mirror();
  drop_owner();
  get_value(call(owner_, ApplyConfiguration{configuration_}));
  commit_records(stream_, *mirror_writer_, 5000);

  expect_whole_log(stream_, *open_reader(stream_, "near"));
  EXPECT_EQ(get_error_code(*owner_writer_), ErrorCode::kUnavailable);
  EXPECT_EQ(get_status(stream_, owner_).role, WitnessRole::kRetired);
  EXPECT_TRUE(has_log(owner_, {}, Lsn{10000}));
}

TEST_F(MirrorTest, ServesReplicaThatItsCopyShowsAsBroken) {
  add_mirror();
  auto near = open_reader(stream_, "near");
  for (int round = 0; round < 12; ++round) commit_on_both(100000);
  poll_until([&] { return get_slot(stream_, mirror_, "far").slot.state == SlotState::kBroken; });
  const Lsn resynced_lsn = stream_.get_end_lsn();
  owner_.process->crash();
  commit_records(stream_, *mirror_writer_, 5000);

  drop_owner();
  get_value(begin_resync(stream_, mirror_, "near"));
  world_.run_for(2s);

  expect_whole_log(stream_, *open_reader(stream_, "far", resynced_lsn));
}

TEST_F(MirrorTest, KeepsSlotBrokenThatLeavingOwnerReported) {
  add_mirror();
  auto near = open_reader(stream_, "near");
  for (int round = 0; round < 12; ++round) commit_on_both(100000);
  configuration_.witness.state = WitnessState::kLeaving;
  revise_both();
  poll_until([&] { return get_status(stream_, mirror_).slot_revision == configuration_.revision; });
  drop_owner();
  EXPECT_EQ(get_slot(stream_, mirror_, "far").slot.state, SlotState::kBroken);
}

TEST_F(MirrorTest, RefusesSealWhoseBaseOmitsMirror) {
  const Configuration rolled_back = configuration_;
  add_mirror();
  EXPECT_EQ(call(owner_, Seal{rolled_back, Term{2}}).error().code, ErrorCode::kStaleTerm);
  commit_on_both(1000);
}

TEST_F(MirrorTest, RejoinsAfterDrop) {
  add_mirror();
  const Incarnation incarnation = std::exchange(configuration_.mirrors, {})[0].incarnation;
  revise_both();
  commit_records(stream_, *owner_writer_, 5000);
  list_mirror(incarnation);
  EXPECT_EQ(get_status(stream_, mirror_).role, WitnessRole::kStale);

  configuration_.mirrors.clear();
  revise_both();
  add_mirror();
  commit_on_both(1000);
  EXPECT_TRUE(has_log(mirror_, {}, stream_.get_end_lsn()));
}

TEST_F(MirrorTest, BecomesWitnessOfNextTermAfterLagging) {
  add_mirror();
  mirror_writer_.reset();
  const auto near = open_reader(stream_, "near");
  const auto far = open_reader(stream_, "far");
  const Lsn end_lsn = commit_records(stream_, *owner_writer_, 50000);
  stream_.start_lsn = end_lsn;
  poll_until([&] { return get_status(stream_, owner_).start_lsn == end_lsn; });

  const SealResponse seal = get_value(call(owner_, Seal{configuration_, Term{2}}));
  Synchronize request = make_synchronize(stream_, Term{2}, seal.flush_lsn, seal.slots);
  request.commit_lsn = seal.commit_lsn;
  configuration_.mirrors.clear();
  start_term(stream_, mirror_, request);

  commit_records(stream_, *open_writer(stream_), 1000);
  expect_whole_log(stream_, *open_reader(stream_, "near", end_lsn));
}

}  // namespace
}  // namespace walwitness
