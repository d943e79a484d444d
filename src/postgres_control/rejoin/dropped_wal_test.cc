#include "postgres_control/rejoin/dropped_wal.h"

#include <gmock/gmock.h>

#include "io/local_files.h"
#include "postgres/wal_format.h"
#include "postgres/wal_testing.h"

namespace walwitness::postgres {
namespace {

using testing::HasSubstr;

/// The fork follows the first record, which is also the last checkpoint.
class DroppedWalTest : public testing::Test {
 protected:
  static constexpr uint64_t kSegmentBytes = kTestLayout.segment_bytes;

  DroppedWalTest() { std::filesystem::create_directories(directory_); }
  ~DroppedWalTest() override { std::filesystem::remove_all(directory_); }

  void add_commit(size_t record_bytes = 40) {
    builder_.add_record(record_bytes, kTransactionResourceManager);
  }
  std::filesystem::path get_path(size_t index) const {
    return directory_ /
           get_segment_file_name(1, WalBuilder::kBeginLsn + index * kSegmentBytes, kSegmentBytes);
  }
  /// Applies `damage` to the log before it is split into segments.
  void write_segments(const std::function<void(std::string&)>& damage = [](std::string&) {}) {
    std::string log(builder_.get_log());
    damage(log);
    log.resize((log.size() / kSegmentBytes + 1) * kSegmentBytes);
    for (size_t index = 0; index < log.size() / kSegmentBytes; ++index) {
      ASSERT_TRUE(write_file(get_path(index), log.substr(index * kSegmentBytes, kSegmentBytes)));
    }
  }
  DroppedWal read_wal(DroppedWalLimits limits = {}) const {
    return read_dropped_wal(directory_, data_, fork_lsn_, limits).value();
  }
  bool has_no_loss() const {
    const DroppedWal wal = read_wal();
    return wal.records.empty() && wal.problem.empty();
  }

  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("dropped-wal-{}", ::getpid());
  WalBuilder builder_;
  const Lsn fork_lsn_ = builder_.add_record(100, kTransactionResourceManager);
  ControlData data_{.metadata = {.system_id = kTestLayout.system_id,
                                 .segment_bytes = kSegmentBytes,
                                 .page_bytes = kTestLayout.page_bytes,
                                 .timeline = 1},
                    .checkpoint_lsn = WalBuilder::kBeginLsn + 40};
};

TEST_F(DroppedWalTest, FindsNoLossInOtherRecords) {
  write_segments();
  EXPECT_TRUE(has_no_loss());
  builder_.add_record(20000);
  builder_.add_switch();
  write_segments();
  EXPECT_TRUE(has_no_loss());
}

TEST_F(DroppedWalTest, ListsCommitsAndMessagesInLaterSegmentsAndAfterAnAbandonedRecord) {
  builder_.add_record(kSegmentBytes);
  builder_.add_abandoned_record();
  add_commit(20000);
  const Lsn end_lsn = builder_.add_record(60, kMessageResourceManager);
  write_segments();
  const DroppedWal wal = read_wal();
  EXPECT_EQ(wal.problem, "");
  ASSERT_EQ(wal.records.size(), 2);
  EXPECT_EQ(wal.records[0].record.kind, TransactionRecord::Kind::kCommit);
  EXPECT_EQ(wal.records[1].record.kind, TransactionRecord::Kind::kMessage);
  EXPECT_EQ(wal.records[1].end_lsn, end_lsn);
  EXPECT_EQ(read_wal({.max_record_count = 1}).records.size(), 1);
}

TEST_F(DroppedWalTest, NoDamagedByteHidesACommit) {
  builder_.fill_to(WalBuilder::kBeginLsn + (kTestLayout.page_bytes - 64));
  builder_.add_record(120);
  add_commit();
  const size_t size = builder_.get_log().size();
  for (size_t offset = size - 200; offset < size; ++offset) {
    write_segments([&](std::string& log) { log[offset] ^= 0x10; });
    EXPECT_FALSE(has_no_loss()) << "offset=" << offset;
  }
}

TEST_F(DroppedWalTest, ReportsAMissingPageOrSegment) {
  builder_.add_record(2 * kSegmentBytes);
  add_commit();
  write_segments([](std::string& log) { log.replace(8192, 8192, 8192, '\0'); });
  EXPECT_THAT(read_wal().problem, HasSubstr("further data at 0/104000"));
  EXPECT_EQ(read_wal({.is_server_running = true}).problem, "");
  write_segments();
  std::filesystem::remove(get_path(1));
  EXPECT_THAT(read_wal().problem, HasSubstr("further data at 0/300000"));
  std::filesystem::remove(get_path(0));
  EXPECT_THAT(read_wal().problem, HasSubstr("no valid record at 0/100000"));
}

TEST_F(DroppedWalTest, ReportsWalThatEndsBeforeTheCheckpoint) {
  data_.checkpoint_lsn = builder_.add_switch();
  write_segments();
  EXPECT_THAT(read_wal().problem, HasSubstr("has reached 0/200000"));
}

TEST_F(DroppedWalTest, AcceptsARecordThatWasNeverCompleteAndARecycledSegment) {
  builder_.add_record(20000);
  write_segments([](std::string& log) { log.resize(16384); });
  std::filesystem::copy_file(get_path(0), get_path(1));
  EXPECT_TRUE(has_no_loss());
}

TEST_F(DroppedWalTest, AcceptsTheCopiesOfAPageThatAPromotionLeaves) {
  builder_.add_record(10000);
  builder_.add_record(100);
  write_segments([](std::string& log) {
    log.resize(16384);
    log += log.substr(0, 8192) + log.substr(0, 8192);
  });
  EXPECT_TRUE(has_no_loss());
}

TEST_F(DroppedWalTest, AcceptsOldBytesAfterTheEndOnlyOnAStandby) {
  write_segments([](std::string& log) { log += "the rest of a recycled page"; });
  EXPECT_FALSE(has_no_loss());
  data_.was_standby = true;
  EXPECT_TRUE(has_no_loss());
  add_commit();
  write_segments([](std::string& log) { log.back() ^= 1; });
  EXPECT_FALSE(has_no_loss());
}

}  // namespace
}  // namespace walwitness::postgres
