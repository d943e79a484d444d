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
