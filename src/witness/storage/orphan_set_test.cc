#include "protocol/override_term.h"
#include "witness/storage/offline_stream.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBatchBytes = 20'000;

/// host_ has committed [0, end_lsn_) of term 1, and the replica only [0, fork_lsn_).
class OrphanTest : public WitnessTest {
 protected:
  OrphanTest() {
    create_stream(stream_, start_host(host_));
    start_host(successor_);
    const auto writer = open_writer(stream_);
    fork_lsn_ = commit_records(stream_, *writer, kBatchBytes);
    // The witness learns of the last commit only with the primary's next message.
    writer->is_committing = false;
    end_lsn_ = stream_.add_records(kBatchBytes);
    writer->send_log();
    wait_until([&] { return writer->progress.flush_lsn == end_lsn_; });
    first_log_ = stream_.log;
  }

  /// Starts the next term on `host` at `end_lsn`, and tells no other host.
  void start_next_term(const TestHost& host, Lsn end_lsn, bool is_forced) {
    const Term term{stream_.configuration.term.value + 1};
    Synchronize request = make_synchronize(stream_, term, end_lsn, {{"east", SlotState::kActive}});
    request.witness_sources.clear();
    request.is_forced = is_forced;
    activate_term(stream_, host, request, get_value(synchronize(host, request)).incarnation);
    stream_.configuration.previous_witnesses.clear();
    if (is_forced) set_override_term(stream_.configuration, term);
    get_value(call(host, ApplyConfiguration{stream_.configuration}));
  }

  /// The records differ from those of term 1 at the same positions.
  void commit_other_records() { commit_records(stream_, *open_writer(stream_), kBatchBytes, 500); }

  void override_while_host_is_down(bool is_forced = true) {
    host_.machine.lose_power();
    start_next_term(successor_, fork_lsn_, is_forced);
    commit_other_records();
    start_host(host_);
  }

  void announce_term() { get_value(call(host_, ApplyConfiguration{stream_.configuration})); }
  HostStatus get_host_status() { return get_value(call(host_, GetHostStatus{})); }
  uint64_t get_orphaned_bytes() { return sum_orphaned_bytes(get_host_status().orphans); }

  /// Returns the dropped bytes of each orphan on the disk after a power loss.
  std::vector<std::string> read_orphans(const std::string& directory = "/data") {
    host_.machine.lose_power();
    simulation::Process& process = host_.machine.start_process();
    std::vector<std::string> logs;
    auto journal = get_value(OfflineJournal::open(process.get_file_system(), directory));
    for (const OfflineStream& orphan : list_offline_orphans(*journal)) {
      std::string& log = logs.emplace_back();
      const Lsn start_lsn = std::max(orphan.get_start_lsn(), orphan.get_fork_lsn().value());
      while (start_lsn + log.size() < orphan.get_end_lsn()) {
        log += get_value(orphan.read(start_lsn + log.size(), kMiB)).view();
      }
    }
    journal.reset();
    process.crash();
    start_host(host_);
    return logs;
  }

  void expect_first_orphan(const std::string& directory = "/data") {
    EXPECT_EQ(get_orphaned_bytes(), end_lsn_ - fork_lsn_);
    EXPECT_TRUE(read_orphans(directory) == std::vector{first_log_.substr(fork_lsn_.value)});
    EXPECT_EQ(get_orphaned_bytes(), end_lsn_ - fork_lsn_);
  }

  TestHost& host_ = add_host("host-a", 16 * kMiB);
  TestHost& successor_ = add_host("host-b");
  TestStream& stream_ = add_stream("ledger", {"east"});
  Lsn fork_lsn_;
  Lsn end_lsn_;
  std::string first_log_;
};

TEST_F(OrphanTest, ReturningHostKeepsTheDroppedLogUntilItIsDiscarded) {
  override_while_host_is_down();
  announce_term();
  EXPECT_TRUE(read_log(stream_, host_, {}, fork_lsn_));
  EXPECT_FALSE(read_log(stream_, host_, fork_lsn_, fork_lsn_ + 500));
  world_.run_for(10min);
  EXPECT_EQ(get_host_status().live_bytes, end_lsn_ - fork_lsn_);
  expect_first_orphan();

  EXPECT_EQ(get_value(call(host_, DiscardOrphanedLog{"other"})).byte_count, 0);
  EXPECT_EQ(get_value(call(host_, DiscardOrphanedLog{"ledger"})).byte_count, end_lsn_ - fork_lsn_);
  world_.run_for(1s);
  EXPECT_EQ(get_host_status().live_bytes, 0);
  EXPECT_THAT(read_orphans(), testing::IsEmpty());
}

TEST_F(OrphanTest, OrdinaryTermTruncatesTheUncommittedLog) {
  override_while_host_is_down(/*is_forced=*/false);
  announce_term();
  EXPECT_EQ(get_orphaned_bytes(), 0);
}

TEST_F(OrphanTest, CommittedLogIsKeptAlthoughNoOverrideIsRecorded) {
  fork_lsn_ = Lsn{1000};
  override_while_host_is_down(/*is_forced=*/false);
  announce_term();
  expect_first_orphan();
}

TEST_F(OrphanTest, HostCanMissTheTermOfTheOverride) {
  override_while_host_is_down();
  start_next_term(successor_, stream_.get_end_lsn(), /*is_forced=*/false);
  announce_term();
  expect_first_orphan();
}

TEST_F(OrphanTest, WitnessOfTheOverrideKeepsItsLogAndServesTheNewOne) {
  start_next_term(host_, fork_lsn_, /*is_forced=*/true);
  commit_other_records();
  restart_host(host_);
  commit_other_records();
  expect_whole_log(stream_, *open_reader(stream_, "east"));
  world_.run_for(1min);
  EXPECT_EQ(get_status(stream_, host_).start_lsn, stream_.get_end_lsn());
  expect_first_orphan();
}

TEST_F(OrphanTest, DiscardLeavesTheLogThatTheStreamShares) {
  start_next_term(host_, fork_lsn_, /*is_forced=*/true);
  commit_other_records();
  get_value(call(host_, DiscardOrphanedLog{"ledger"}));
  world_.run_for(1s);
  EXPECT_EQ(get_host_status().live_bytes, stream_.log.size());
  restart_host(host_);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(OrphanTest, SurvivesTheReturnOfTheStreamAndASecondOverride) {
  override_while_host_is_down();
  start_next_term(host_, stream_.get_end_lsn(), /*is_forced=*/false);
  commit_other_records();
  const std::string second_log = stream_.log;
  const Lsn second_fork_lsn{5000};
  start_next_term(host_, second_fork_lsn, /*is_forced=*/true);
  commit_records(stream_, *open_writer(stream_), kBatchBytes, 250);
  restart_host(host_);
  commit_other_records();
  expect_whole_log(stream_, *open_reader(stream_, "east"));
  world_.run_for(1min);
  EXPECT_TRUE(read_orphans() == (std::vector{first_log_.substr(fork_lsn_.value),
                                             second_log.substr(second_fork_lsn.value)}));
}

TEST_F(OrphanTest, SurvivesTheDeletionOfTheStream) {
  has_registry_ = true;
  override_while_host_is_down();
  publish_record({.active = stream_.configuration, .claimed_term = Term{3}, .is_deleted = true});
  world_.run_for(1min);
  EXPECT_FALSE(is_listed(stream_, host_));
  expect_first_orphan();
}

TEST_F(OrphanTest, WholeLogIsKeptIfTheStreamWasCreatedAgainMeanwhile) {
  host_.machine.lose_power();
  const simulation::DiskImage image = host_.machine.get_disk().copy_image();
  Term term{4};
  for (const TestHost* witness : {&host_, &successor_}) {
    host_.machine.lose_power();
    host_.machine.get_disk().restore_image(image);
    start_host(host_);
    add_stream("ledger", {"east"}).configuration.system_id = SystemId{++term.value};
    set_override_term(stream_.configuration, Term{2});
    create_stream(stream_, *witness, term);
    announce_term();
    EXPECT_TRUE(read_orphans() == std::vector{first_log_}) << witness->options.name;
  }
}

TEST_F(OrphanTest, SecondCopyOnAReturnedDeviceIsKept) {
  host_.machine.lose_power();
  host_.options.data_directories = {"/other"};
  start_next_term(start_host(host_), fork_lsn_, /*is_forced=*/true);
  host_.options.data_directories = {"/other", "/data"};
  restart_host(host_);
  const auto writer = open_writer(stream_);
  world_.run_for(1min);
  expect_first_orphan();
  EXPECT_EQ(get_value(call(host_, DiscardOrphanedLog{"ledger"})).byte_count, end_lsn_ - fork_lsn_);
}

TEST_F(OrphanTest, LowersTheCapOfOtherStreamsAndIsNotEvicted) {
  end_lsn_ = commit_records(stream_, *open_writer(stream_), 4 * kMiB);
  first_log_ = stream_.log;
  override_while_host_is_down();
  announce_term();
  TestStream& other = add_stream("other", {"east"});
  other.configuration.retention_cap_bytes = kGiB;
  create_stream(other, host_);
  const auto writer = open_writer(other);
  other.add_records(16 * kMiB);
  writer->send_log();
  world_.run_for(1min);
  EXPECT_NE(get_status(other, host_).throttle_reason, "");
  const uint64_t cap_bytes = get_status(other, host_).host_cap_bytes;
  expect_first_orphan();

  get_value(call(host_, DiscardOrphanedLog{"ledger"}));
  start_term(other, host_,
             make_synchronize(other, Term{2}, get_status(other, host_).flush_lsn, {}));
  world_.run_for(1s);
  EXPECT_GT(get_status(other, host_).host_cap_bytes, cap_bytes + 3 * kMiB);
}

class OrphanPowerLossTest : public OrphanTest, public testing::WithParamInterface<int> {
 protected:
  /// Cuts the power before the disk's write number GetParam(), if `request` causes that many.
  template <typename Request>
  void interrupt_request(const Request& request) {
    simulation::Disk& disk = host_.machine.get_disk();
    disk.set_mutation_trigger(GetParam(), [this] { host_.machine.lose_power(); });
    RpcClient client(loop_, host_.options.listen_address);
    client.call(request, 1min, [](const auto&) {});
    world_.run_for(1min);
    disk.set_mutation_trigger(0, {});
    restart_host(host_);
  }
};
INSTANTIATE_TEST_SUITE_P(EachWrite, OrphanPowerLossTest, testing::Range(0, 24));

TEST_P(OrphanPowerLossTest, TransitionKeepsTheLog) {
  override_while_host_is_down();
  interrupt_request(ApplyConfiguration{stream_.configuration});
  announce_term();
  expect_first_orphan();
}

TEST_P(OrphanPowerLossTest, SynchronizationKeepsTheLog) {
  Synchronize request = make_synchronize(stream_, Term{2}, fork_lsn_, {});
  request.is_forced = true;
  interrupt_request(request);
  start_next_term(host_, fork_lsn_, /*is_forced=*/true);
  commit_other_records();
  expect_whole_log(stream_, *open_reader(stream_, "east"));
  expect_first_orphan();
}

TEST_P(OrphanPowerLossTest, DiscardNeverRevivesTheDroppedLog) {
  start_next_term(host_, fork_lsn_, /*is_forced=*/true);
  commit_other_records();
  interrupt_request(DiscardOrphanedLog{"ledger"});
  const Result<ReadLogResponse> response = read_log(stream_, host_, {}, stream_.get_end_lsn());
  EXPECT_TRUE(get_value(response).data == stream_.log);
}

}  // namespace
}  // namespace walwitness
