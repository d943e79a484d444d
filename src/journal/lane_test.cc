#include "journal/journal_testing.h"
#include "journal/offline_journal.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using simulation::DiskImage;
using simulation::PowerLossMode;

/// Logs 1 and 2 are on different lanes. The write of log 1 is in flight, and was placed first.
class LaneTest : public JournalTest {
 protected:
  void SetUp() override {
    options.spare_bytes = 0;
    start();
    append_durably(1, 1000);
    append_durably(2, 1000);
    run_until_idle();
    delay_write(1, 3000, 10s);
  }

  Lsn get_flush_lsn(uint64_t id) { return get_log(id).get_positions().flush_lsn; }
  void damage_header(uint64_t id, Lsn lsn) {
    const Location location = locate_byte(id, lsn);
    get_disk().flip_bit(location.path, location.offset - sizeof(BatchHeader));
  }
};

TEST_F(LaneTest, AcknowledgesWithoutWaitingForAnotherLane) {
  append_durably(2, 3000);
  EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
  EXPECT_EQ(journal->get_watermark().incarnation, Incarnation{});
  EXPECT_TRUE(has_appended_bytes(2));
  ASSERT_TRUE(flush(1));
  EXPECT_EQ(journal->get_watermark().incarnation, journal->get_incarnation());
}

TEST_F(LaneTest, KeepsBatchesBehindTheHoleOfAnotherLane) {
  append_durably(2, 3000);
  append_durably(2, 3000);
  lose_power(PowerLossMode::kDropAll);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start();
    EXPECT_FALSE(journal->was_recovered_short());
    EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
    EXPECT_EQ(get_flush_lsn(2), Lsn{7000});
    EXPECT_TRUE(has_appended_bytes(2));
    kill_process();
  }
  const auto offline =
      OfflineJournal::open(machine.start_process().get_file_system(), options.directory);
  ASSERT_TRUE(offline);
  EXPECT_EQ((*offline)->verify()->problems, std::vector<std::string>());
}

TEST_F(LaneTest, DetectsTheLossOfABatchThatItsLaneFollowed) {
  append_durably(2, 3000);
  append_durably(2, 3000);
  lose_power(PowerLossMode::kDropAll);
  damage_header(2, Lsn{1000});
  start();
  EXPECT_TRUE(journal->was_recovered_short());
  EXPECT_TRUE(has_error(read(2, Lsn{1000}, Lsn{1001}), ErrorCode::kCorruption));
  EXPECT_TRUE(has_appended_bytes(2, Lsn{4000}));
}

TEST_F(LaneTest, RecoversEachLanesWriteWithBothCutAtEverySector) {
  const DiskImage old_image = get_disk().copy_image();
  append_durably(2, 3000);
  // The manifest must not cover the writes, so only their segment is taken from the later state.
  ASSERT_TRUE(flush(1));
  const auto [path, offset] = locate_byte(1, Lsn{1000});
  const std::string new_content = get_disk().read_file(path);
  const uint64_t first_offset = align_down(offset);
  const uint64_t end_offset = first_offset + 2 * kBlockBytes;
  for (const auto& [lost_begin, lost_end] : list_torn_ranges(first_offset, end_offset)) {
    SCOPED_TRACE(fmt::format("lost=[{}, {})", lost_begin, lost_end));
    DiskImage image = old_image;
    std::string content = new_content;
    std::fill(&content[lost_begin], &content[lost_end], 0);
    image.files[path].write(0, content);
    image.files[path].sync();
    lose_power();
    get_disk().restore_image(image);
    start();
    ASSERT_FALSE(journal->was_recovered_short());
    for (const uint64_t id : {1, 2}) {
      const uint64_t begin = first_offset + (id - 1) * kBlockBytes;
      const bool is_intact =
          content.compare(begin, kBlockBytes, new_content, begin, kBlockBytes) == 0;
      const Lsn expected_lsn{is_intact ? 4000U : 1000U};
      ASSERT_EQ(get_flush_lsn(id), expected_lsn);
      ASSERT_TRUE(has_appended_bytes(id));
      append_record(get_log(id), 77, 3000);
      ASSERT_TRUE(flush(id));
      restart();
      ASSERT_TRUE(read(id, expected_lsn, get_flush_lsn(id)).value_or("") ==
                  generate_bytes(77, expected_lsn, 3000));
    }
  }
}

class LaneWatermarkTest : public LaneTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IntactAndDamaged, LaneWatermarkTest, testing::Bool());

TEST_P(LaneWatermarkTest, ContinuesTheIncarnationOnlyWithEachLanesLastBatch) {
  const bool is_damaged = GetParam();
  const Incarnation incarnation = journal->get_incarnation();
  append_durably(2, 3000);
  if (is_damaged) damage_header(2, Lsn{1000});
  const DiskImage image = get_disk().copy_image();
  kill_process();
  world.run_for(20s);
  get_disk().restore_image(image);
  start();
  EXPECT_EQ(journal->was_recovered_short(), is_damaged);
  EXPECT_EQ(journal->get_incarnation() != incarnation, is_damaged);
  EXPECT_EQ(get_flush_lsn(2), Lsn{is_damaged ? 1000U : 4000U});
}

}  // namespace
}  // namespace walwitness::journal
