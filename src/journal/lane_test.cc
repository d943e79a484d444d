#include "base/codec.h"
#include "journal/journal_testing.h"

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

TEST_F(LaneTest, WritesTheBatchesOfAllLanesAsOneGroup) {
  const uint64_t group_count = journal->get_statistics().batch_bytes.get_count();
  for (const uint64_t id : {2, 3, 4}) append(id, 3000);
  world.run_for(5s);
  for (const uint64_t id : {1, 2}) EXPECT_EQ(get_flush_lsn(id), Lsn{1000});
  for (const uint64_t id : {1, 2, 3, 4}) ASSERT_TRUE(flush(id));
  EXPECT_EQ(journal->get_statistics().batch_bytes.get_count(), group_count + 2);
  for (const uint64_t id : {1, 2, 3, 4}) EXPECT_TRUE(has_appended_bytes(id));
}

TEST_F(LaneTest, StagesAtOnceAfterAGroupThatEndedBeforeItsDeadline) {
  get_disk().options.latency = {100ms, 100ms};
  for (int index = 0; index < 50; ++index) append_durably(1, 1000);
  // The groups of log 1 now follow each other, and each ends long before the lanes' deadline.
  get_disk().options.latency = {2ms, 2ms};
  for (int index = 0; index < 12; ++index) {
    append(1, 64 * kKiB);
    world.run_for(1ms);
    if (index == 0) append(2, 1000);
  }
  EXPECT_EQ(get_flush_lsn(2), Lsn{2000});
}

TEST_F(LaneTest, AcknowledgesAGroupOnlyAfterAllItsWrites) {
  ASSERT_TRUE(flush(1));
  get_log(2).set_retention_class(RetentionClass::kRetained);
  append_durably(2, 1000);
  get_disk().options.latency = {1ms, 100ms};
  for (int index = 0; index < 20; ++index) {
    append(1, 1000);
    append(2, 1000);
    append(3, 1000);
    ASSERT_TRUE(flush(1 + index % 3));
    const std::array acknowledged_lsns{get_flush_lsn(1), get_flush_lsn(2), get_flush_lsn(3)};
    lose_power(PowerLossMode::kDropAll);
    start();
    ASSERT_FALSE(journal->was_recovered_short());
    for (const uint64_t id : {1, 2, 3}) ASSERT_GE(get_flush_lsn(id), acknowledged_lsns[id - 1]);
    run_until_idle();
    get_log(2).set_retention_class(RetentionClass::kRetained);
  }
}

TEST_F(LaneTest, DetectsTheLossOfABatchThatAnotherFollowed) {
  append_durably(2, 3000);
  append_durably(2, 3000);
  lose_power(PowerLossMode::kDropAll);
  damage_header(2, Lsn{1000});
  start();
  EXPECT_TRUE(journal->was_recovered_short());
  EXPECT_TRUE(has_error(read(2, Lsn{1000}, Lsn{1001}), ErrorCode::kCorruption));
  EXPECT_TRUE(has_appended_bytes(2, Lsn{4000}));
}

TEST_F(LaneTest, RecoversAPrefixOfAGroupThatIsCutAtEverySector) {
  const DiskImage old_image = get_disk().copy_image();
  append(2, 3000);
  world.run_for(1s);
  append(3, 3000);
  // The manifest must not cover the writes, so only their segment is taken from the later state.
  ASSERT_TRUE(flush(3));
  const auto [path, offset] = locate_byte(2, Lsn{1000});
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
    ASSERT_EQ(get_flush_lsn(1), Lsn{4000});
    for (const uint64_t id : {2, 3}) {
      const uint64_t size = (id - 1) * kBlockBytes;
      const bool is_intact =
          content.compare(first_offset, size, new_content, first_offset, size) == 0;
      const Lsn expected_lsn{(id == 2 ? 1000U : 0U) + (is_intact ? 3000U : 0U)};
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

TEST_F(LaneTest, KeepsABatchOfVersion2BehindATornOne) {
  DiskImage image = get_disk().copy_image();
  append_durably(2, 3000);
  const auto [path, offset] = locate_byte(2, Lsn{1000});
  std::string content = get_disk().read_file(path);
  const uint64_t header_offset = align_down(offset);
  auto header = load_unaligned<BatchHeader>(&content[header_offset]);
  header.version = 2;
  header.durable_sequence = header.sequence - 2;
  header.checksum = compute_header_checksum(view_as_bytes(header));
  content.replace(header_offset, sizeof header, view_as_bytes(header));
  content.replace(header_offset - kBlockBytes, kBlockBytes, kBlockBytes, '\0');
  image.files[path].write(0, content);
  image.files[path].sync();
  lose_power();
  get_disk().restore_image(image);
  start();
  EXPECT_FALSE(journal->was_recovered_short());
  EXPECT_EQ(get_flush_lsn(1), Lsn{1000});
  EXPECT_EQ(get_flush_lsn(2), Lsn{4000});
  EXPECT_TRUE(has_appended_bytes(2));
}

/// One log appends continuously. The parameter is the number of lanes that have a log.
class SingleWriterTest : public JournalTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr std::chrono::microseconds kAppendInterval{50};
  static constexpr int64_t kRecordBytes = 200;

  void SetUp() override {
    options.capacity_bytes = kGiB;
    options.segment_bytes = 16 * kMiB;
    options.spare_bytes = 0;
    start();
    for (uint64_t id = 0; id < GetParam(); ++id) append_durably(id, 1000);
  }

  /// Appends for `duration`. Returns the mean time until a record is durable, by Little's law.
  std::chrono::microseconds measure_mean_latency(Duration duration) {
    const int64_t append_count = duration / kAppendInterval;
    int64_t pending_count = 0;
    for (int64_t index = 0; index < append_count; ++index) {
      append(0, kRecordBytes);
      world.run_for(kAppendInterval);
      const LogPositions& positions = get_log(0).get_positions();
      pending_count +=
          static_cast<int64_t>(positions.write_lsn - positions.flush_lsn) / kRecordBytes;
    }
    return kAppendInterval * pending_count / append_count;
  }
};
INSTANTIATE_TEST_SUITE_P(OneAndThreeLanes, SingleWriterTest, testing::Values(1, 3));

// The limit is 1.5 writes: half of the running one, and the record's own.
TEST_P(SingleWriterTest, WaitsForLittleMoreThanTheLimit) {
  get_disk().options.latency = {1ms, 1ms};
  measure_mean_latency(100ms);
  EXPECT_LT(measure_mean_latency(100ms).count(), 1700);
}

TEST_P(SingleWriterTest, DoesNotFallAWriteBehindWhileGroupsEndBeforeTheirDeadline) {
  get_disk().options.latency = {100ms, 100ms};
  for (int index = 0; index < 50; ++index) append_durably(0, 1000);
  get_disk().options.latency = {1ms, 1ms};
  measure_mean_latency(500us);
  // This batch is queued at once, so the next group starts without the lane.
  append(0, 64 * kKiB);
  measure_mean_latency(4ms);
  EXPECT_LT(measure_mean_latency(20ms).count(), 1700);
}

class LaneWatermarkTest : public LaneTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IntactAndDamaged, LaneWatermarkTest, testing::Bool());

TEST_P(LaneWatermarkTest, ContinuesTheIncarnationOnlyWithTheLastBatch) {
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
