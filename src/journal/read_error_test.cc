#include <gmock/gmock.h>

#include "journal/journal_testing.h"
#include "journal/offline_journal.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using simulation::DiskImage;
using testing::ElementsAre;

class ReadErrorTest : public JournalTest {
 protected:
  void make_unreadable(const Location& location) {
    get_disk().find_inode(location.path)->unreadable_pages.insert(align_down(location.offset));
  }
  void make_all_readable() {
    for (const std::string& path : get_disk().list_files()) {
      get_disk().find_inode(path)->unreadable_pages.clear();
      get_disk().find_inode(path)->is_unopenable = false;
    }
  }
  void append_records(uint64_t id, int count, uint64_t size) {
    for (int index = 0; index < count; ++index) append_durably(id, size);
  }
  /// Returns the readable prefix of log 1, and whether the journal may lack its end.
  std::pair<Lsn, bool> read_offline() {
    process = &machine.start_process();
    const auto offline = OfflineJournal::open(process->get_file_system(), options.directory);
    CHECK(offline, "cannot open the journal: {}", offline.error());
    EXPECT_TRUE((*offline)->verify());
    Lsn lsn;
    while (const Result<Bytes> data = (*offline)->read(LogId{1}, lsn, kMiB)) lsn += data->size();
    return {lsn, (*offline)->get_summary().is_short};
  }
};

TEST_F(ReadErrorTest, CostsOnlyTheUnreadablePayloadAndOnlyWhileItIsUnreadable) {
  start();
  append_records(1, 40, 1000);
  make_unreadable(locate_byte(1, Lsn{5000}));
  EXPECT_TRUE(has_appended_bytes(1, Lsn{0}, Lsn{5000}));
  EXPECT_TRUE(has_error(read(1, Lsn{5000}, Lsn{6000}), ErrorCode::kIoError));
  EXPECT_TRUE(has_appended_bytes(1, Lsn{6000}));
  EXPECT_THAT(damaged_ranges, ElementsAre(LogRange{LogId{1}, Lsn{5000}, Lsn{6000}}));
  append_durably(1, 1000);
  make_all_readable();
  EXPECT_TRUE(has_appended_bytes(1));
}

struct SweepCase {
  bool has_watermark;
  /// The manifest covers every batch.
  bool is_idle;
};
class ReadErrorSweepTest : public ReadErrorTest, public testing::WithParamInterface<SweepCase> {};
INSTANTIATE_TEST_SUITE_P(Restarts, ReadErrorSweepTest,
                         testing::Values(SweepCase{false, false}, SweepCase{false, true},
                                         SweepCase{true, false}, SweepCase{true, true}));

TEST_P(ReadErrorSweepTest, NoUnreadableBlockOrFileLosesLogForGood) {
  start();
  append_records(1, 18, 1000);
  append_records(1, 2, 9000);
  get_log(1).put_metadata("last");
  append_durably(1, 9000);
  if (GetParam().is_idle) world.run_for(2s);
  const Lsn end_lsn = get_log(1).get_positions().flush_lsn;
  const Watermark watermark = journal->get_watermark();
  lose_power();
  const DiskImage image = get_disk().copy_image();

  int start_count = 0;
  int refusal_count = 0;
  for (const auto& [path, inode] : image.files) {
    const bool is_manifest = path.find("manifest") != std::string::npos;
    // The offset at the end of a file stands for an error of `open`.
    for (uint64_t offset = 0; offset <= inode.get_size(); offset += kBlockBytes) {
      SCOPED_TRACE(fmt::format("{} offset={}", path, offset));
      lose_power();
      get_disk().restore_image(image);
      const bool is_open_error = offset == inode.get_size();
      if (is_open_error) get_disk().find_inode(path)->is_unopenable = true;
      if (!is_open_error) make_unreadable({path, offset});
      const auto [readable_lsn, is_short] = read_offline();
      ASSERT_TRUE(!is_manifest || (readable_lsn == end_lsn && !is_short));

      if (GetParam().has_watermark) options.trusted_watermark = watermark;
      const Status status = try_start();
      if (!is_open_error) ++(status ? start_count : refusal_count);
      ASSERT_TRUE(status || is_short || readable_lsn < end_lsn || is_open_error);
      if (status) {
        ASSERT_FALSE(journal->was_recovered_short());
        ASSERT_EQ(journal->get_incarnation() == watermark.incarnation, GetParam().has_watermark);
        append_durably(2, 1000);
        world.run_for(3s);
      }
      make_all_readable();
      restart();
      ASSERT_FALSE(journal->was_recovered_short());
      ASSERT_EQ(get_log(1).get_positions().flush_lsn, end_lsn);
      ASSERT_EQ(get_log(1).get_metadata(), "last");
      ASSERT_TRUE(has_appended_bytes(1));
    }
  }
  EXPECT_GT(start_count, 50);
  // Without a watermark, the next block of each of three active segments could hold a batch.
  if (GetParam().is_idle) {
    EXPECT_LE(refusal_count, GetParam().has_watermark ? 0 : 3);
  }
}

TEST_F(ReadErrorTest, ReadsABlockAgainThatWasUnreadableAtTheStart) {
  start();
  append_records(1, 5, 1000);
  world.run_for(2s);
  make_unreadable(locate_byte(1, Lsn{2000}));
  restart();
  EXPECT_TRUE(has_error(read(1, Lsn{2000}, Lsn{3000}), ErrorCode::kIoError));
  make_all_readable();
  for (int attempt = 0; attempt < 15 && !has_appended_bytes(1); ++attempt) world.run_for(1s);
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(ReadErrorTest, DoesNotTakeAnUnreadableManifestForALostOne) {
  start();
  append_durably(1, 1000);
  kill_process();
  get_disk().delete_file(Manifest::get_path(options.directory, 0));
  make_unreadable({Manifest::get_path(options.directory, 1), 0});
  EXPECT_TRUE(has_error(try_start(), ErrorCode::kIoError));
  make_all_readable();
  restart();
  EXPECT_EQ(get_log(1).get_positions().flush_lsn, Lsn{1000});
}

TEST_F(ReadErrorTest, DoesNotStartOnADeviceThatReadsNothing) {
  start();
  append_durably(1, 1000);
  kill_process();
  get_disk().options.read_error_probability = 1;
  EXPECT_TRUE(has_error(try_start(), ErrorCode::kIoError));
}

TEST_F(ReadErrorTest, ReportsWithoutAReaderWhileTheDeviceReadsNothing) {
  options.scrub_bytes_per_second = 0;
  start();
  append_durably(1, 1000);
  get_disk().options.read_error_probability = 1;
  world.run_for(14s);
  EXPECT_TRUE(journal->check_read_progress()) << "the error may still be transient";
  world.run_for(8s);
  EXPECT_TRUE(has_error(journal->check_read_progress(), ErrorCode::kUnavailable));
  get_disk().options.read_error_probability = 0;
  world.run_for(7s);
  EXPECT_TRUE(journal->check_read_progress());
  append_durably(1, 1000);
}

TEST_F(ReadErrorTest, ReadCheckToleratesAnUnreadableSectorInEitherManifest) {
  start();
  append_durably(1, 1000);
  for (size_t copy_index = 0; copy_index < Manifest::kCopyCount; ++copy_index) {
    world.run_for(2s);
    make_unreadable({Manifest::get_path(options.directory, copy_index), 0});
    world.run_for(30s);
    EXPECT_FALSE(journal->get_failure());
    EXPECT_TRUE(journal->check_read_progress());
    append_durably(1, 1000);
    make_all_readable();
  }
}

TEST_F(ReadErrorTest, CompactionKeepsUnreadableBytes) {
  options.scrub_bytes_per_second = 0;
  start();
  for (int index = 0; index < 30; ++index) {
    append_durably(1, 1000);
    append_durably(2, 1000);
  }
  make_unreadable(locate_byte(2, Lsn{4200}));
  release_all(1);
  append_durably(3, 5 * options.segment_bytes);
  for (int index = 0; index < 400; ++index) {
    append_durably(9, 3000);
    release_all(9);
  }
  ASSERT_TRUE(world.run_until([&] { return !damaged_ranges.empty(); }));
  world.run_for(10s);
  EXPECT_GT(journal->get_statistics().compacted_bytes, 0);
  make_all_readable();
  restart();
  EXPECT_TRUE(has_appended_bytes(2));
}

TEST_F(ReadErrorTest, ReplacesSegmentsThatCannotBeOpened) {
  start();
  append_durably(1, 1000);
  for (SegmentId id = 0; id < 3; ++id) {
    get_disk().find_inode(get_segment_path(options.directory, id))->is_unopenable = true;
  }
  for (int index = 0; index < 100; ++index) {
    release_all(1);
    append_durably(1, 30'000);
  }
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_EQ(journal->get_statistics().recovery_problem_count, 3);
}

TEST_F(ReadErrorTest, FailsIfNoSegmentCanBeOpened) {
  start();
  for (SegmentId id = 0; id < 100; ++id) {
    const std::string path = get_segment_path(options.directory, id);
    if (!get_disk().find_inode(path)) get_disk().put_file(path, {});
    get_disk().find_inode(path)->is_unopenable = true;
  }
  append(1, 600'000);
  EXPECT_TRUE(has_error(flush(1), ErrorCode::kIoError));
}

}  // namespace
}  // namespace walwitness::journal
