#include <gmock/gmock.h>

#include "base/codec.h"
#include "journal/journal_testing.h"
#include "journal/manifest.h"
#include "journal/short_recovery.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using simulation::DiskImage;
using simulation::kSectorBytes;
using testing::ElementsAre;

class RecoveryTest : public JournalTest {
 protected:
  /// Writes every segment at least once, with batches that will be stale.
  void recycle_all_segments() {
    for (int index = 0; index < 400; ++index) {
      append_durably(9, 3000);
      release_all(9);
    }
    ASSERT_TRUE(flush(9));
  }

  /// Restarts the machine, so that no watermark exists.
  void start_from(const DiskImage& image) {
    lose_power();
    get_disk().restore_image(image);
    start();
  }

  Lsn get_flush_lsn(uint64_t id) { return get_log(id).get_positions().flush_lsn; }

  /// Returns the offset of the header of the batch whose first payload starts at `location`.
  static uint64_t get_header_offset(const Location& location) {
    return location.offset - sizeof(BatchHeader);
  }

  /// Appends three batches to log 1, and one after each of them to log 2.
  void append_alternately() {
    for (int index = 0; index < 3; ++index) {
      append_durably(1, 1000);
      append_durably(2, 1000);
    }
  }
};

TEST_F(RecoveryTest, BatchRecoveredAfterFailedWritesSurvivesPowerLoss) {
  start();
  for (int round = 0; round < 300; ++round) {
    release_all(1);
    append_durably(1, 100);
    get_disk().options.write_error_probability = 1;
    append(1, 100);
    ASSERT_FALSE(flush(1));
    kill_process();
    ASSERT_FALSE(try_start());
    get_disk().options.write_error_probability = 0;
    restart();
    const Lsn flush_lsn = get_flush_lsn(1);
    append_durably(1, 100);

    lose_power(simulation::PowerLossMode::kDropAll);
    start();
    ASSERT_TRUE(read(1, Lsn{flush_lsn.value - 100}, flush_lsn + 100)) << "round=" << round;
  }
}

class TornWriteTest : public RecoveryTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(FreshAndRecycled, TornWriteTest, testing::Bool());

TEST_P(TornWriteTest, RecoversAPrefixOfVersion1WithTheLastWritesCutAtEverySector) {
  options.spare_bytes = 0;
  start();
  if (GetParam()) recycle_all_segments();
  restart();
  append_durably(1, 1000);
  run_until_idle();
  const DiskImage old_image = get_disk().copy_image();
  get_disk().options.latency = {1ms, 1ms};
  append(1, 9000);
  world.run_for(100us);
  append(1, 5000);
  ASSERT_TRUE(flush(1));
  const auto [path, offset] = locate_byte(1, Lsn{1000});
  std::string new_content = get_disk().read_file(path);
  const uint64_t first_offset = align_down(offset);
  const uint64_t second_offset = first_offset + align_up(9000);
  const uint64_t end_offset = second_offset + align_up(5000);
  ASSERT_EQ(locate_byte(1, Lsn{10'000}).offset, second_offset + sizeof(BatchHeader));
  // Version 1 could have both writes in flight.
  for (const uint64_t header_offset : {first_offset, second_offset}) {
    auto header = load_unaligned<BatchHeader>(&new_content[header_offset]);
    header.version = 1;
    header.durable_sequence =
        load_unaligned<BatchHeader>(&new_content[first_offset]).durable_sequence;
    header.checksum = compute_header_checksum(view_as_bytes(header));
    new_content.replace(header_offset, sizeof header, view_as_bytes(header));
  }

  for (const auto& [lost_begin, lost_end] : list_torn_ranges(first_offset, end_offset)) {
    SCOPED_TRACE(fmt::format("lost=[{}, {})", lost_begin, lost_end));
    DiskImage image = old_image;
    std::string content = new_content;
    image.files[path].read(lost_begin, {&content[lost_begin], lost_end - lost_begin});
    image.files[path].write(0, content);
    image.files[path].sync();
    const auto is_intact = [&](uint64_t begin, uint64_t payload_bytes) {
      const uint64_t size = sizeof(BatchHeader) + payload_bytes + sizeof(Entry);
      return content.compare(begin, size, new_content, begin, size) == 0;
    };
    Lsn expected_lsn{1000};
    if (is_intact(first_offset, 9000))
      expected_lsn += is_intact(second_offset, 5000) ? 14'000 : 9000;

    start_from(image);
    ASSERT_EQ(get_flush_lsn(1), expected_lsn);
    ASSERT_TRUE(has_appended_bytes(1));
    ASSERT_FALSE(journal->was_recovered_short());

    // The intact batch behind a torn one must not come back after further writes and crashes.
    append_record(get_log(1), 77, 9000);
    ASSERT_TRUE(flush(1));
    restart();
    ASSERT_EQ(get_flush_lsn(1), expected_lsn + 9000);
    ASSERT_TRUE(read(1, expected_lsn, expected_lsn + 9000).value_or("") ==
                generate_bytes(77, expected_lsn, 9000));
    ASSERT_TRUE(damaged_ranges.empty());
  }
}

TEST_F(RecoveryTest, ContinuesTheIncarnationOnlyIfTheWatermarkIsReached) {
  start();
  append_durably(1, 1000);
  const Incarnation first = journal->get_incarnation();
  const DiskImage old_image = get_disk().copy_image();
  restart();
  EXPECT_EQ(journal->get_incarnation(), first);

  append_durably(1, 1000);
  options.trusted_watermark = journal->get_watermark();
  const DiskImage current_image = get_disk().copy_image();
  start_from(current_image);
  EXPECT_EQ(journal->get_incarnation(), first);
  start_from(old_image);
  EXPECT_NE(journal->get_incarnation(), first);
  EXPECT_TRUE(journal->was_recovered_short());

  options.trusted_watermark.reset();
  start_from(current_image);
  EXPECT_NE(journal->get_incarnation(), first);
  EXPECT_FALSE(journal->was_recovered_short());
}

TEST_F(RecoveryTest, KeepsTheTrustedWatermarkOfARefusedStart) {
  start();
  append_durably(1, 1000);
  const Watermark watermark = journal->get_watermark();
  lose_power();
  options.trusted_watermark = watermark;
  options.check_metadata = [](LogId, std::string_view) -> Status {
    return make_error(ErrorCode::kInvalidArgument, "the start is refused");
  };
  ASSERT_FALSE(try_start());
  options.trusted_watermark.reset();
  options.check_metadata = {};
  restart();
  EXPECT_EQ(journal->get_incarnation(), watermark.incarnation);
}

TEST_F(RecoveryTest, RefusesAWatermarkOfAnotherIncarnation) {
  start();
  append_durably(1, 1000);
  const Watermark watermark = journal->get_watermark();
  options.trusted_watermark = {Incarnation{watermark.incarnation.value + 2}, 1};
  start_from(get_disk().copy_image());
  EXPECT_NE(journal->get_incarnation(), watermark.incarnation);
  EXPECT_NE(journal->get_incarnation(), options.trusted_watermark->incarnation);
}

TEST_F(RecoveryTest, IsNotShortBecauseOfAnotherJournalsWatermark) {
  start();
  append_durably(1, 1000);
  const Incarnation incarnation = journal->get_incarnation();
  kill_process();
  const DiskImage image = get_disk().copy_image();
  get_disk().restore_image({});
  start();
  kill_process();
  get_disk().restore_image(image);
  start();
  EXPECT_FALSE(journal->was_recovered_short());
  EXPECT_NE(journal->get_incarnation(), incarnation);
  EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
}

TEST_F(RecoveryTest, IsShortOnACopyFromAnEarlierIncarnation) {
  start();
  append_durably(1, 1000);
  const DiskImage old_image = get_disk().copy_image();
  start_from(old_image);
  append_durably(1, 1000);
  kill_process();
  get_disk().restore_image(old_image);
  start();
  EXPECT_TRUE(journal->was_recovered_short());
}

TEST_F(RecoveryTest, RemembersAShortRecoveryUntilItIsAcknowledged) {
  start();
  append_durably(1, 1000);
  const Incarnation incarnation = journal->get_incarnation();
  kill_process();
  get_disk().restore_image({});
  start();
  EXPECT_NE(journal->get_incarnation(), incarnation);
  EXPECT_TRUE(journal->was_recovered_short());
  restart();
  EXPECT_TRUE(journal->was_recovered_short());
  append_durably(1, 1000);
  restart();
  EXPECT_TRUE(journal->was_recovered_short());
  // The same holds for a batch that a checkpoint covers.
  append_durably(1, 1000);
  bool is_checkpoint_durable = false;
  journal->write_checkpoint([&] { is_checkpoint_durable = true; });
  world.run_for(100ms);
  ASSERT_TRUE(is_checkpoint_durable);
  restart();
  EXPECT_TRUE(journal->was_recovered_short());
  acknowledge_short_recovery(*journal);
  world.run_for(100ms);
  restart();
  EXPECT_FALSE(journal->was_recovered_short());
}

TEST_F(RecoveryTest, RemembersTheLogsOfADamagedLastWriteUntilThatIsAcknowledged) {
  start();
  append_durably(2, 1000);
  append_durably(1, 1000);
  lose_power();
  const auto [path, offset] = locate_byte(1, Lsn{500});
  DiskImage image = get_disk().copy_image();
  image.files[path].write(offset, "damage");
  image.files[path].sync();
  get_disk().restore_image(image);
  start();
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_TRUE(is_log_end_uncertain(*journal, LogId{1}));
    EXPECT_FALSE(is_log_end_uncertain(*journal, LogId{2}));
    EXPECT_FALSE(journal->was_recovered_short());
    restart();
  }
  acknowledge_short_recovery(*journal);
  world.run_for(100ms);
  restart();
  EXPECT_FALSE(may_have_recovered_short(*journal));
}

TEST_F(RecoveryTest, ReportsAFlippedBitInAnOldPayloadAndKeepsTheRest) {
  start();
  append_alternately();
  const Incarnation incarnation = journal->get_incarnation();
  const Location location = locate_byte(1, Lsn{1500});
  get_disk().flip_bit(location.path, location.offset);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart();
    EXPECT_TRUE(has_appended_bytes(1, Lsn{0}, Lsn{1000}));
    EXPECT_TRUE(has_error(read(1, Lsn{1000}, Lsn{1001}), ErrorCode::kCorruption));
    EXPECT_EQ(get_flush_lsn(1), Lsn{3000});
    EXPECT_TRUE(has_appended_bytes(1, Lsn{2000}));
    EXPECT_TRUE(has_appended_bytes(2));
    EXPECT_THAT(damaged_ranges, ElementsAre(LogRange{LogId{1}, Lsn{1000}, Lsn{2000}}));
    EXPECT_EQ(journal->get_incarnation(), incarnation);
  }
}

TEST_F(RecoveryTest, DetectsAFlippedBitInEveryByteOfTheLastBatch) {
  start();
  append_durably(1, 1000);
  append_durably(1, 100);
  options.trusted_watermark = journal->get_watermark();
  const Location location = locate_byte(1, Lsn{1000});
  const DiskImage image = get_disk().copy_image();
  for (uint64_t index = 0; index < sizeof(BatchHeader) + 100 + sizeof(Entry); ++index) {
    DiskImage damaged_image = image;
    damaged_image.files[location.path].flip_bit(get_header_offset(location) + index, index % 8);
    start_from(damaged_image);
    ASSERT_TRUE(journal->was_recovered_short()) << "index=" << index;
    ASSERT_NE(journal->get_incarnation(), options.trusted_watermark->incarnation);
    ASSERT_TRUE(has_appended_bytes(1, Lsn{0}, Lsn{1000}));
    ASSERT_FALSE(read(1, Lsn{1000}, Lsn{1001}));
  }
}

TEST_F(RecoveryTest, ReportsALostBatchAsAHoleWithoutAWatermark) {
  start();
  append_alternately();
  const Location location = locate_byte(1, Lsn{1000});
  get_disk().flip_bit(location.path, get_header_offset(location) + 20);
  start_from(get_disk().copy_image());
  EXPECT_TRUE(journal->was_recovered_short());
  EXPECT_EQ(get_flush_lsn(1), Lsn{3000});
  EXPECT_EQ(get_flush_lsn(2), Lsn{3000});
  EXPECT_TRUE(has_appended_bytes(1, Lsn{2000}));
  EXPECT_TRUE(has_appended_bytes(2));
  EXPECT_THAT(damaged_ranges, ElementsAre(LogRange{LogId{1}, Lsn{1000}, Lsn{2000}}));
}

TEST_F(RecoveryTest, EndsALogAtALostTruncation) {
  start();
  append_durably(1, 1000);
  get_log(1).truncate(Lsn{500});
  append_record(get_log(1), 77, 500);
  ASSERT_TRUE(flush(1));
  append_record(get_log(1), 77, 1000);
  ASSERT_TRUE(flush(1));
  append_durably(2, 1000);
  const Location location = locate_byte(77, Lsn{500});
  get_disk().flip_bit(location.path, get_header_offset(location));
  restart();
  // Continuing would join the discarded bytes [500, 1000) to their successors' replacements.
  EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_EQ(get_flush_lsn(2), Lsn{1000});
  EXPECT_TRUE(journal->was_recovered_short());
}

TEST_F(RecoveryTest, ScrubFindsDamageInAClosedSegment) {
  options.scrub_interval = 1s;
  start();
  for (int index = 0; index < 10; ++index) append_alternately();
  const Location location = locate_byte(2, Lsn{4200});
  get_disk().flip_bit(location.path, location.offset);
  ASSERT_TRUE(world.run_until([&] { return !damaged_ranges.empty(); }));
  world.run_for(3s);
  EXPECT_THAT(damaged_ranges, ElementsAre(LogRange{LogId{2}, Lsn{4000}, Lsn{5000}}));
  EXPECT_EQ(journal->get_statistics().damaged_range_count, 1);
}

TEST_F(RecoveryTest, CompactionKeepsDamagedBytesUnreadable) {
  options.scrub_bytes_per_second = 0;
  start();
  for (int index = 0; index < 10; ++index) append_alternately();
  const Location location = locate_byte(2, Lsn{4200});
  get_disk().flip_bit(location.path, location.offset);
  release_all(1);
  // Compaction starts once the spare segments are used.
  append_durably(3, 5 * options.segment_bytes);
  recycle_all_segments();
  ASSERT_TRUE(world.run_until([&] { return !damaged_ranges.empty(); }));
  run_until_idle();
  restart();
  EXPECT_TRUE(has_appended_bytes(2, Lsn{0}, Lsn{4000}));
  EXPECT_TRUE(has_appended_bytes(2, Lsn{5000}));
  EXPECT_THAT(damaged_ranges, ElementsAre(LogRange{LogId{2}, Lsn{4000}, Lsn{5000}}));
}

TEST_F(RecoveryTest, RebuildsADamagedIndex) {
  start();
  append_durably(1, 200'000);
  run_until_idle();
  const std::string path = locate_byte(1, Lsn{0}).path;
  const std::string content = get_disk().read_file(path);
  get_disk().flip_bit(path, align_down(content.find_last_not_of('\0')) + 8);
  restart();
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_TRUE(damaged_ranges.empty());
}

TEST_F(RecoveryTest, IgnoresPayloadsThatImitateBatches) {
  start();
  // This batch has little padding, so that its copy is not compressed.
  append_durably(1, 3900);
  const Location location = locate_byte(1, Lsn{0});
  const std::string batch = get_disk().read_file(location.path).substr(0, kBlockBytes);
  // The copy is block-aligned in the file, and recovery searches there once the header is torn.
  get_log(1).append(Bytes(std::string(kBlockBytes - sizeof(BatchHeader), 'x') + batch), {});
  ASSERT_TRUE(flush(1));
  ASSERT_TRUE(get_disk().read_file(location.path).substr(2 * kBlockBytes, kBlockBytes) == batch);
  get_disk().overwrite_file(location.path, kBlockBytes, std::string(kSectorBytes, '\0'));
  start_from(get_disk().copy_image());
  EXPECT_EQ(get_flush_lsn(1), Lsn{3900});
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_EQ(journal->get_statistics().recovery_problem_count, 0);
}

// Only the manifest's version keeps release 0.3.0 from taking compressed payloads for damage.
TEST_F(RecoveryTest, UpgradesBothManifestCopiesBeforeTheFirstBatch) {
  start();
  append_durably(1, 1000);
  kill_process();
  const std::array paths{Manifest::get_path(options.directory, 0),
                         Manifest::get_path(options.directory, 1)};
  for (const std::string& path : paths) {
    // Each record's generation depends on the checksum of the previous header.
    const std::string content = get_disk().read_file(path);
    uint64_t generation = load_unaligned<ManifestHeader>(content.data()).generation;
    for (uint64_t offset = 0; offset < content.size();) {
      auto header = load_unaligned<ManifestHeader>(&content[offset]);
      if (header.magic != ManifestHeader::kMagic) break;
      header.version = 2;
      header.generation = generation;
      header.checksum = compute_header_checksum(view_as_bytes(header));
      get_disk().overwrite_file(path, offset, view_as_bytes(header));
      generation += header.checksum;
      offset += header.total_bytes;
    }
  }
  start();
  lose_power(simulation::PowerLossMode::kDropAll);
  const ManifestHeader current_header;
  const std::string_view magic_and_version = view_as_bytes(current_header).substr(4, 8);
  for (const std::string& path : paths)
    EXPECT_NE(get_disk().read_file(path).find(magic_and_version), std::string::npos);
  start();
  EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(RecoveryTest, RefusesAnUnknownFormatVersion) {
  start();
  kill_process();
  const std::string path = Manifest::get_path(options.directory, 0);
  auto header = load_unaligned<ManifestHeader>(get_disk().read_file(path).data());
  header.version = kFormatVersion + 1;
  header.checksum = compute_header_checksum(view_as_bytes(header));
  get_disk().overwrite_file(path, 0, view_as_bytes(header));
  EXPECT_TRUE(has_error(try_start(), ErrorCode::kUnsupportedVersion));
}

}  // namespace
}  // namespace walwitness::journal
