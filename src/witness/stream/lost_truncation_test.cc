#include "witness/storage/offline_stream.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Each test restarts `host_` once for every block that it wrote after mark_disk, with that block
/// corrupt.
class LostTruncationTest : public WitnessTest {
 protected:
  LostTruncationTest() {
    create_stream(stream_, host_);
    branch_lsn_ = commit_records(stream_, *open_writer(stream_), 20'000);
  }

  /// Returns the end of about `total_bytes` that are acknowledged, but not known to be committed.
  Lsn append_records(size_t total_bytes, size_t record_bytes = 1000) {
    const auto writer = open_writer(stream_);
    writer->is_committing = false;
    const Lsn end_lsn = stream_.add_records(total_bytes, record_bytes);
    wait_until([&] { return writer->progress.flush_lsn == end_lsn; });
    return end_lsn;
  }

  /// Starts the next term on `witness` at branch_lsn_, and announces it to `host_`.
  void start_branch(const TestHost& witness) {
    branches_.push_back(stream_);
    const Term term{stream_.configuration.term.value + 1};
    start_term(stream_, witness,
               make_synchronize(stream_, term, branch_lsn_, {{"east", SlotState::kActive, Lsn{}}}));
    get_value(call(host_, ApplyConfiguration{stream_.configuration}));
  }

  void mark_disk() {
    // Saves the commit mark and the slots.
    world_.run_for(1s);
    for (const std::string& path : disk_.list_files()) old_contents_[path] = disk_.read_file(path);
  }

  /// Returns the path and offset of each segment block that has changed since mark_disk.
  std::vector<std::pair<std::string, size_t>> list_new_blocks() const {
    std::vector<std::pair<std::string, size_t>> blocks;
    for (const auto& [path, old_content] : old_contents_) {
      if (path.find("segment") == std::string::npos) continue;
      const std::string content(disk_.read_file(path));
      for (size_t offset = 0; offset < old_content.size(); offset += journal::kBlockBytes) {
        if (content.compare(offset, journal::kBlockBytes, old_content, offset,
                            journal::kBlockBytes) != 0) {
          blocks.emplace_back(path, offset);
        }
      }
    }
    return blocks;
  }

  /// Calls `check` while `host_` is stopped.
  void corrupt_each_new_block(const std::function<void()>& check) {
    host_.process->crash();
    const simulation::DiskImage image = disk_.copy_image();
    const auto blocks = list_new_blocks();
    ASSERT_GE(blocks.size(), 2);
    for (const auto& [path, offset] : blocks) {
      SCOPED_TRACE(fmt::format("path={} offset={}", path, offset));
      disk_.restore_image(image);
      disk_.flip_bit(path, offset);
      check();
    }
  }

  /// Expects that `host_` returns no byte under a history to which that byte does not belong.
  void expect_consistent_log_after_damage() {
    branches_.push_back(stream_);
    corrupt_each_new_block([&] {
      expect_consistent_offline_log();
      for (int start_count = 0; start_count < 2; ++start_count) {
        start_host(host_);
        EXPECT_TRUE(read_log(stream_, host_, Lsn{branch_lsn_.value - kProbeBytes}, branch_lsn_));
        for (const TestStream& branch : branches_) expect_consistent_log(branch);
        const StreamStatus status = get_status(stream_, host_);
        EXPECT_LE(status.flush_lsn, get_branch(status.term).get_end_lsn());
        EXPECT_LE(status.commit_lsn, get_branch(status.term).get_end_lsn());
        host_.process->crash();
      }
    });
  }

  void expect_consistent_log(const TestStream& branch) {
    const auto response = read_log(branch, host_, branch_lsn_, branch_lsn_ + kProbeBytes);
    EXPECT_TRUE(!response || response->data == branch.log.substr(branch_lsn_.value, kProbeBytes))
        << "term=" << branch.configuration.term.value;
  }

  void expect_consistent_offline_log() {
    simulation::Process& process = host_.machine.start_process();
    auto journal = get_value(OfflineJournal::open(process.get_loop().get_file_system(), "/data"));
    for (const OfflineStream& stream : get_value(list_offline_streams(*journal))) {
      const TestStream& branch = get_branch(stream.get_metadata().configuration.term);
      const Result<Bytes> data = stream.read(branch_lsn_, kProbeBytes);
      EXPECT_TRUE(!data || data->view() == branch.log.substr(branch_lsn_.value, data->size()))
          << "offline read";
    }
    journal.reset();
    process.crash();
  }

  const TestStream& get_branch(Term term) const { return branches_.at(term.value - 1); }

  static constexpr size_t kProbeBytes = 300;

  TestHost& host_ = start_host(add_host("host-a"));
  TestHost& other_host_ = start_host(add_host("host-b"));
  simulation::Disk& disk_ = host_.machine.get_disk();
  TestStream& stream_ = add_stream("ledger", {"east"});
  Lsn branch_lsn_;
  /// The stream at the end of each term.
  std::vector<TestStream> branches_;
  std::map<std::string, std::string> old_contents_;
};

TEST_F(LostTruncationTest, DoesNotRestoreAbandonedLog) {
  append_records(5000);
  mark_disk();
  start_branch(other_host_);
  expect_consistent_log_after_damage();
}

TEST_F(LostTruncationTest, DoesNotRestoreDiscardedCommits) {
  commit_records(stream_, *open_writer(stream_), 5000);
  commit_records(stream_, *open_writer(stream_), 5000);
  mark_disk();
  start_branch(other_host_);
  expect_consistent_log_after_damage();
}

TEST_F(LostTruncationTest, DoesNotRestoreAbandonedLogOfFormerHeadWithoutCommitMark) {
  start_branch(other_host_);
  // Each copy starts a new head, so the run of the first becomes an archive with fetched log only.
  append_records(2000);
  for (int copy_count = 0; copy_count < 2; ++copy_count) {
    const Lsn start_lsn = append_records(1000);
    const Lsn end_lsn = append_records(2000);
    if (copy_count == 0) branch_lsn_ = start_lsn + 1000;
    get_value(synchronize(host_, make_synchronize(stream_, Term{2}, end_lsn,
                                                  {{"east", SlotState::kActive, start_lsn}})));
  }
  mark_disk();
  start_branch(other_host_);
  expect_consistent_log_after_damage();
}

TEST_F(LostTruncationTest, DoesNotServeLogOfNewerTermUnderOlderHistory) {
  append_records(5000);
  mark_disk();
  // The second branch removes the timeline of the first from the history.
  for (const size_t record_bytes : {300, 400}) {
    start_branch(host_);
    commit_records(stream_, *open_writer(stream_), 1200, record_bytes);
  }
  expect_consistent_log_after_damage();
}

TEST_F(LostTruncationTest, FormerHeadEndsAtARecordBoundaryAfterBackfill) {
  start_branch(other_host_);
  const Lsn start_lsn = append_records(5000);
  const Lsn end_lsn = append_records(2000);
  const std::string whole_log = stream_.log;
  mark_disk();
  // The first copy starts a new head. The second backfills from the end of the former one.
  get_value(synchronize(host_, make_synchronize(stream_, Term{2}, end_lsn,
                                                {{"east", SlotState::kActive, start_lsn}})));
  Synchronize request = make_synchronize(stream_, Term{2}, end_lsn, {{"east", SlotState::kActive}});
  // With two sources that end inside a record, the backfill copies up to their last byte.
  request.witness_sources = request.database_sources;
  stream_.log.resize(branch_lsn_.value + 2500);
  ASSERT_FALSE(synchronize(host_, request));
  world_.run_for(10ms);

  corrupt_each_new_block([&] {
    start_host(host_);
    const Lsn flush_lsn = get_value(call(host_, Seal{stream_.configuration, Term{3}})).flush_lsn;
    const std::string_view log = std::string_view(whole_log).substr(0, flush_lsn.value);
    EXPECT_EQ(get_value(create_native_scanner(Lsn{})->scan(log)), flush_lsn);
    host_.process->crash();
  });
}

TEST_F(LostTruncationTest, IntactJournalKeepsLogThatWasCopiedAtCreation) {
  TestStream& stream = add_stream("attached", {"east"});
  const Synchronize request = make_synchronize(stream, Term{1}, stream.add_records(5000),
                                               {{"east", SlotState::kActive, Lsn{}}});
  activate_term(stream, host_, request, get_value(synchronize(host_, request)).incarnation);
  restart_host(host_);
  get_value(call(host_, ApplyConfiguration{stream.configuration}));
  restart_host(host_);
  expect_whole_log(stream, *open_reader(stream, "east"));
}

TEST_F(LostTruncationTest, KeepsAcknowledgedLogAboveTheCommitMark) {
  TestStream& neighbor = add_stream("neighbor", {"east"});
  create_stream(neighbor, host_);
  start_branch(host_);
  const Lsn end_lsn = append_records(5000);
  mark_disk();
  for (int batch = 0; batch < 2; ++batch) commit_records(neighbor, *open_writer(neighbor), 1000);

  corrupt_each_new_block([&] {
    start_host(host_);
    const SealResponse seal = get_value(call(host_, Seal{stream_.configuration, Term{3}}));
    EXPECT_FALSE(seal.is_log_intact);
    EXPECT_EQ(seal.flush_lsn, end_lsn);
    EXPECT_TRUE(read_log(stream_, host_, Lsn{}, end_lsn));
    host_.process->crash();
  });
}

}  // namespace
}  // namespace walwitness
