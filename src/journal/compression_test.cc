#include "journal/journal_testing.h"
#include "journal/offline_journal.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

/// SimulatedJournal::append salts the bytes with the log's id.
constexpr uint64_t kLogId = kCompressibleSalt;

class CompressionTest : public JournalTest {
 protected:
  CompressionTest() { options.spare_bytes = 0; }

  Result<OfflineJournal::Verification> verify_offline() {
    kill_process();
    ASSIGN_OR_RETURN(
        const auto offline,
        OfflineJournal::open(machine.start_process().get_file_system(), options.directory));
    return offline->verify();
  }
};

TEST_F(CompressionTest, WritesFewerBytesButCountsTheLogAtItsFullSize) {
  options.capacity_bytes = 64 * kMiB;
  options.segment_bytes = 4 * kMiB;
  start();
  append_durably(kLogId, 10 * kMiB);
  const JournalStatistics statistics = journal->get_statistics();
  EXPECT_EQ(statistics.appended_bytes, 10 * kMiB);
  EXPECT_LT(statistics.batch_bytes.get_sum(), 7 * kMiB);
  EXPECT_EQ(journal->get_space().live_bytes, 10 * kMiB);
  EXPECT_TRUE(has_appended_bytes(kLogId));
  lose_power();
  start();
  EXPECT_TRUE(has_appended_bytes(kLogId));
  EXPECT_TRUE(has_appended_bytes(kLogId, Lsn{70'001}, Lsn{70'004}));
  const auto verification = verify_offline();
  ASSERT_TRUE(verification);
  EXPECT_TRUE(verification->problems.empty());
  EXPECT_TRUE(verification->damaged_ranges.empty());
}

TEST_F(CompressionTest, ReportsTheWholeRangeOfADamagedPayload) {
  options.scrub_interval = 100ms;
  start();
  append_durably(kLogId, 3000);
  // The nonzero bytes of a compressed payload are adjacent.
  const std::string marker = "a marker without zeros";
  const std::string payload = std::string(1000, '\0') + marker + std::string(978, '\0');
  get_log(kLogId).append(Bytes(payload), {Lsn{5000}, Lsn{3000}});
  ASSERT_TRUE(flush(kLogId));
  append_durably(kLogId, 3000);
  for (const std::string& path : get_disk().list_files()) {
    const size_t offset = get_disk().read_file(path).find(marker);
    if (offset != std::string::npos) get_disk().flip_bit(path, offset - 10);
  }
  world.run_for(3s);
  const std::vector<LogRange> expected_ranges{{LogId{kLogId}, Lsn{3000}, Lsn{5000}}};
  EXPECT_EQ(damaged_ranges, expected_ranges);
  EXPECT_TRUE(has_error(read(kLogId, Lsn{4999}, Lsn{5000}), ErrorCode::kCorruption));
  EXPECT_TRUE(has_appended_bytes(kLogId, Lsn{0}, Lsn{3000}));
  EXPECT_TRUE(has_appended_bytes(kLogId, Lsn{5000}));
  const auto verification = verify_offline();
  ASSERT_TRUE(verification);
  EXPECT_EQ(verification->damaged_ranges, expected_ranges);
}

TEST_F(CompressionTest, StoresSimilarRecordsAsDeltasAndRestoresAnyRangeOfThem) {
  start();
  append_durably(kLogId, 8);
  // No byte after a record's length is 0, so only the deltas can shrink it.
  std::string records;
  for (char index = 1; index <= 100; ++index) {
    records += std::string("\x50\0\0\0", 4) + index + std::string(75, 'x');
  }
  const Lsn end_lsn{8 + records.size()};
  const uint64_t earlier_bytes = journal->get_statistics().batch_bytes.get_sum();
  get_log(kLogId).append(Bytes(records), {end_lsn, Lsn{8}});
  ASSERT_TRUE(flush(kLogId));
  EXPECT_EQ(journal->get_statistics().batch_bytes.get_sum() - earlier_bytes, kBlockBytes);
  for (const bool is_recovered : {false, true}) {
    if (is_recovered) {
      lose_power();
      start();
    }
    for (const size_t offset : {0, 4321}) {
      const auto data = read(kLogId, Lsn{8 + offset}, end_lsn);
      ASSERT_TRUE(data);
      EXPECT_TRUE(*data == records.substr(offset)) << "offset=" << offset;
    }
  }
}

TEST(CompressedExtentTest, SplitsAnExtentBeforeItsSizeOverflows) {
  Catalog catalog;
  Entry entry{.log_id = LogId{1}, .payload_bytes = kMaxPayloadBytes};
  entry.compressed_word_count = kMaxPayloadBytes / 8 / Entry::kWordBytes;
  for (uint32_t offset = 0; entry.lsn < Lsn{5 * kGiB}; offset += entry.get_stored_bytes()) {
    catalog.apply_entry(entry, 0, offset, {});
    entry.lsn += entry.payload_bytes;
  }
  EXPECT_TRUE(catalog.list_holes(LogId{1}).empty());
  EXPECT_EQ(catalog.get_segment(0).live_bytes, 5 * kGiB);
}

}  // namespace
}  // namespace walwitness::journal
