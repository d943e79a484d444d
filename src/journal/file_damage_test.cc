#include "journal/journal_testing.h"
#include "journal/offline_journal.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using simulation::DiskImage;

constexpr uint64_t kLogCount = 3;

/// Damages each file of a journal in turn, and checks that every byte is right or reported.
class FileDamageTest : public JournalTest {
 protected:
  void SetUp() override {
    options.compaction_delay = 10ms;
    start();
    for (int round = 0; round < 150; ++round) {
      for (uint64_t id = 0; id < kLogCount; ++id) {
        append(id, id == 0 ? 300 : 3000);
        const Lsn flush_lsn = get_log(id).get_positions().flush_lsn;
        if (id != 0) get_log(id).release(Lsn{flush_lsn - Lsn{60'000}});
        get_log(id).put_metadata(std::to_string(round));
      }
      for (uint64_t id = 0; id < kLogCount; ++id) ASSERT_TRUE(flush(id));
      if (round % 10 == 7) old_images_.push_back(get_disk().copy_image());
    }
    ASSERT_GT(journal->get_statistics().compacted_bytes, 0);
    for (uint64_t id = 0; id < kLogCount; ++id)
      end_lsns_[id] = get_log(id).get_positions().flush_lsn;
    options.trusted_watermark = journal->get_watermark();
    lose_power();
    image_ = get_disk().copy_image();
  }

  Result<std::unique_ptr<OfflineJournal>> open_offline() {
    process = &machine.start_process();
    return OfflineJournal::open(process->get_file_system(), options.directory);
  }

  /// Returns true if the journal reported a loss.
  bool check_recovery(const DiskImage& image) {
    lose_power();
    get_disk().restore_image(image);
    start();
    for (uint64_t id = 0; id < kLogCount; ++id) get_log(id);
    world.run_for(3s);  // The scrub covers every recovered segment.
    const bool is_short = journal->was_recovered_short();
    EXPECT_EQ(journal->get_incarnation() != options.trusted_watermark->incarnation, is_short);
    std::vector<LogRange> ranges = damaged_ranges;
    std::ranges::sort(ranges);
    for (uint64_t id = 0; id < kLogCount; ++id) {
      if (!is_short) {
        EXPECT_EQ(get_log(id).get_positions().flush_lsn, end_lsns_[id]);
        EXPECT_EQ(get_log(id).get_metadata(), "149");
      }
      Lsn lsn;
      for (const LogRange& range : ranges) {
        if (range.log_id != LogId{id}) continue;
        EXPECT_TRUE(has_appended_bytes(id, lsn, range.begin_lsn));
        EXPECT_TRUE(has_error(read(id, range.begin_lsn, range.end_lsn), ErrorCode::kCorruption));
        lsn = range.end_lsn;
      }
      EXPECT_TRUE(has_appended_bytes(id, lsn));
    }
    // The journal must be fully usable again.
    for (int index = 0; index < 30; ++index) {
      append_durably(9, 40'000);
      release_all(9);
    }
    return is_short || !ranges.empty();
  }

  static bool is_manifest(const std::string& path) {
    return path.find("manifest") != std::string::npos;
  }

  DiskImage image_;
  std::vector<DiskImage> old_images_;
  std::map<uint64_t, Lsn> end_lsns_;
};

TEST_F(FileDamageTest, DetectsEachDeletedFile) {
  EXPECT_FALSE(check_recovery(image_));
  int loss_count = 0;
  for (const auto& [path, inode] : image_.files) {
    SCOPED_TRACE(path);
    DiskImage image = image_;
    image.files.erase(path);
    const bool has_loss = check_recovery(image);
    EXPECT_GT(journal->get_statistics().recovery_problem_count, 0);
    EXPECT_FALSE(has_loss && is_manifest(path));
    loss_count += has_loss ? 1 : 0;
  }
  EXPECT_GE(loss_count, 4);
}

TEST_F(FileDamageTest, DetectsEachFileReplacedByAnOlderCopy) {
  int loss_count = 0;
  for (const DiskImage& old_image : old_images_) {
    for (const auto& [path, old_inode] : old_image.files) {
      SCOPED_TRACE(path);
      DiskImage image = image_;
      image.files[path] = old_inode;
      const bool has_loss = check_recovery(image);
      ASSERT_FALSE(has_loss && is_manifest(path));
      loss_count += has_loss ? 1 : 0;
    }
  }
  EXPECT_GE(loss_count, 20);
}

TEST_F(FileDamageTest, DetectsAFlippedBitInEachBlock) {
  int loss_count = 0;
  for (const auto& [path, inode] : image_.files) {
    for (const uint64_t block_offset : inode.list_written_pages()) {
      const uint64_t offset = block_offset + world.get_random().draw_element({9, 70, 1000});
      SCOPED_TRACE(fmt::format("{} offset={}", path, offset));
      DiskImage image = image_;
      image.files[path].flip_bit(offset, 3);
      const bool has_loss = check_recovery(image);
      ASSERT_FALSE(has_loss && is_manifest(path));
      loss_count += has_loss ? 1 : 0;
    }
  }
  EXPECT_GE(loss_count, 20);
}

TEST_F(FileDamageTest, DetectsEachFileCutShort) {
  for (const auto& [path, inode] : image_.files) {
    SCOPED_TRACE(path);
    std::string content(10'000, '\0');
    inode.read(0, content);
    DiskImage image = image_;
    image.files[path] = {};
    image.files[path].write(0, content);
    image.files[path].sync();
    ASSERT_FALSE(check_recovery(image) && is_manifest(path));
  }
}

TEST_F(FileDamageTest, OfflineJournalIsCompleteOrShortAfterAnyTruncationOrErasure) {
  start();
  for (int index = 0; index < 40; ++index) append_durably(1, 5000);
  const Lsn end_lsn = get_log(1).get_positions().flush_lsn;
  lose_power();
  const DiskImage crashed_image = get_disk().copy_image();
  start();
  append_durably(1, 1);
  world.run_for(1100ms);
  lose_power();
  const DiskImage idle_image = get_disk().copy_image();

  // Erasing the last writes before a crash restores an earlier state, which nothing can detect.
  for (const auto& [intact_image, is_erased] :
       {std::pair(&crashed_image, false), {&idle_image, false}, {&idle_image, true}}) {
    int short_count = 0;
    for (const auto& [path, inode] : intact_image->files) {
      for (uint64_t size = 0; size < inode.get_size(); size += kBlockBytes) {
        SCOPED_TRACE(fmt::format("{} size={} is_erased={}", path, size, is_erased));
        DiskImage image = *intact_image;
        for (auto& [other_path, file] : image.files) {
          if (other_path != path && !(is_manifest(path) && is_manifest(other_path))) continue;
          std::string content(size, '\0');
          file.read(0, content);
          if (is_erased) content.resize(file.get_size());
          file = {};
          file.write(0, content);
          file.sync();
        }
        lose_power();
        get_disk().restore_image(image);
        const auto offline = open_offline();
        if (!offline || (*offline)->get_summary().is_short) {
          ++short_count;
        } else {
          ASSERT_GE((*offline)->list_logs().at(1).positions.flush_lsn, end_lsn);
        }
      }
    }
    EXPECT_GT(short_count, 0);
  }
}

TEST_F(FileDamageTest, StartsEmptyWithoutBothManifestCopies) {
  options.trusted_watermark.reset();
  get_disk().delete_file(Manifest::get_path(options.directory, 0));
  get_disk().delete_file(Manifest::get_path(options.directory, 1));
  EXPECT_TRUE(has_error(open_offline(), ErrorCode::kCorruption));
  start();
  EXPECT_TRUE(journal->was_recovered_short());
  EXPECT_TRUE(journal->list_recovered_logs().empty());
  append_durably(1, 300'000);
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(FileDamageTest, OfflineJournalReadsEveryLogAndWritesNothing) {
  const uint64_t write_count = get_disk().counters.write_count;
  const auto offline = open_offline();
  ASSERT_TRUE(offline);
  ASSERT_EQ((*offline)->list_logs().size(), kLogCount);
  for (const auto& [id, positions, metadata] : (*offline)->list_logs()) {
    EXPECT_EQ(positions.flush_lsn, end_lsns_[id.value]);
    EXPECT_EQ(metadata, "149");
    for (Lsn lsn = positions.start_lsn; lsn < positions.flush_lsn;) {
      const Result<Bytes> data = (*offline)->read(id, lsn, 7000);
      ASSERT_TRUE(data);
      ASSERT_TRUE(data->view() == generate_bytes(id.value, lsn, data->size()));
      lsn += data->size();
    }
    EXPECT_TRUE(
        has_error((*offline)->read(id, positions.flush_lsn, 1), ErrorCode::kLogNotRetained));
  }
  const auto verification = (*offline)->verify();
  ASSERT_TRUE(verification);
  EXPECT_GT(verification->batch_count, 20);
  EXPECT_EQ(verification->problems, std::vector<std::string>());
  EXPECT_TRUE(verification->damaged_ranges.empty());
  EXPECT_EQ(get_disk().counters.write_count, write_count);
  EXPECT_TRUE(has_error(try_start(), ErrorCode::kAlreadyExists));
}

TEST_F(FileDamageTest, OfflineVerificationNamesTheDamagedRange) {
  const Lsn lsn{end_lsns_[1] - Lsn{48'000}};
  const Location location = locate_byte(1, lsn);
  get_disk().flip_bit(location.path, location.offset);
  const auto offline = open_offline();
  ASSERT_TRUE(offline);
  const auto verification = (*offline)->verify();
  ASSERT_TRUE(verification);
  EXPECT_EQ(verification->problems.size(), 1);
  ASSERT_EQ(verification->damaged_ranges.size(), 1);
  const LogRange range = verification->damaged_ranges[0];
  EXPECT_EQ(range.log_id, LogId{1});
  EXPECT_EQ(range.begin_lsn, lsn);
  EXPECT_LE(range.end_lsn, lsn + 3000);
  EXPECT_TRUE(has_error((*offline)->read(LogId{1}, lsn, 1), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace walwitness::journal
