#include "postgres/wal_scanner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/result_testing.h"
#include "postgres/wal_testing.h"

namespace walwitness::postgres {
namespace {

using testing::HasSubstr;

constexpr Lsn kBeginLsn = WalBuilder::kBeginLsn;
constexpr Lsn kSecondSegmentLsn = kBeginLsn + kTestLayout.segment_bytes;
constexpr uint64_t kPageBytes = kTestLayout.page_bytes;

/// Returns each distinct result of scanning `log` byte by byte.
std::vector<Lsn> list_record_ends(Lsn begin_lsn, std::string_view log) {
  WalScanner scanner(kTestLayout, begin_lsn);
  std::vector<Lsn> record_ends;
  for (size_t offset = 0; offset < log.size(); ++offset) {
    const Lsn end_lsn = get_value(scanner.scan(log.substr(offset, 1)));
    if (end_lsn == (record_ends.empty() ? begin_lsn : record_ends.back())) continue;
    EXPECT_EQ(end_lsn, begin_lsn + (offset + 1)) << "a record ends with its last padding byte";
    record_ends.push_back(end_lsn);
  }
  return record_ends;
}

std::string get_scan_error(std::string_view log, WalLayout layout = kTestLayout) {
  const Result<Lsn> result = WalScanner(layout, kBeginLsn).scan(log);
  return result ? "" : result.error().message;
}

TEST(WalScannerTest, FindsEveryRecordEndWhereverPagesInterruptRecords) {
  std::mt19937 random(1);
  WalBuilder builder;
  while (builder.get_end_lsn() < kSecondSegmentLsn + 100000) {
    builder.add_record(24 + random() % (random() % 50 == 0 ? 30000 : 40));
  }
  EXPECT_EQ(list_record_ends(kBeginLsn, builder.get_log()), builder.get_record_ends());
  EXPECT_EQ(get_value(WalScanner(kTestLayout, kBeginLsn).scan(builder.get_log())),
            builder.get_end_lsn());
}

TEST(WalScannerTest, LastRecordEndOfAnyRangeIsARecordEnd) {
  std::mt19937 random(2);
  WalBuilder builder;
  while (builder.get_end_lsn() < kSecondSegmentLsn + kMiB) {
    builder.add_record(24 + random() % (random() % 50 == 0 ? 30000 : 400));
    if (builder.get_record_ends().size() == 1000) builder.add_abandoned_record();
    if (builder.get_record_ends().size() == 1500) builder.add_switch();
  }
  const std::vector<Lsn>& ends = builder.get_record_ends();
  int exact_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    Lsn begin_lsn = ends[random() % ends.size()];
    if (trial % 3 == 0) begin_lsn.value -= begin_lsn.value % kPageBytes;
    if (trial % 3 == 1) begin_lsn.value -= 5;
    LogQueue wal(begin_lsn);
    for (int index = 0; index < 3; ++index) {
      wal.append(
          Bytes(std::string(builder.get_log(wal.get_end_lsn()).substr(0, random() % 40000))));
    }
    const Lsn end_lsn = find_last_record_end(kTestLayout, wal, trial % 3 == 2);
    ASSERT_TRUE(end_lsn == Lsn{} || std::ranges::binary_search(ends, end_lsn)) << end_lsn.value;
    ASSERT_LE(end_lsn, wal.get_end_lsn());
    exact_count += end_lsn == *(std::ranges::upper_bound(ends, wal.get_end_lsn()) - 1) ? 1 : 0;
  }
  EXPECT_GT(exact_count, 1900);
}

TEST(WalScannerTest, SwitchRecordEndsWithItsSegment) {
  WalBuilder builder;
  builder.add_record(100);
  EXPECT_EQ(builder.add_switch(), kSecondSegmentLsn);
  builder.add_record(100);
  EXPECT_EQ(list_record_ends(kBeginLsn, builder.get_log()), builder.get_record_ends());

  const Lsn padding_lsn = kBeginLsn + 3 * kPageBytes;
  EXPECT_THAT(list_record_ends(padding_lsn, builder.get_log(padding_lsn)),
              testing::ElementsAre(kSecondSegmentLsn, builder.get_end_lsn()));
}

TEST(WalScannerTest, SwitchRecordCanEndAtOrCrossASegmentBoundary) {
  for (const uint64_t remaining_bytes : {8, 16, 24}) {
    WalBuilder builder;
    builder.fill_to(Lsn{kSecondSegmentLsn.value - remaining_bytes});
    std::vector<Lsn> later_ends = {builder.add_switch(), builder.add_record(100)};
    EXPECT_EQ(list_record_ends(kBeginLsn, builder.get_log()), builder.get_record_ends());
    std::erase(later_ends, kSecondSegmentLsn);
    EXPECT_EQ(list_record_ends(kSecondSegmentLsn, builder.get_log(kSecondSegmentLsn)), later_ends);
  }
}

TEST(WalScannerTest, SkipsTheRecordInWhichItStarts) {
  WalBuilder builder;
  builder.add_record(kTestLayout.segment_bytes + 3 * kPageBytes + 5);
  builder.add_record(100);
  EXPECT_EQ(list_record_ends(kSecondSegmentLsn, builder.get_log(kSecondSegmentLsn)),
            builder.get_record_ends());
}

TEST(WalScannerTest, ContinuesAfterAnOverwrittenContinuation) {
  WalBuilder builder;
  builder.add_record(100);
  builder.add_abandoned_record();
  const Lsn last_end_lsn = builder.add_record(42);
  EXPECT_EQ(list_record_ends(kBeginLsn, builder.get_log()), builder.get_record_ends());
  const Lsn inner_lsn = kBeginLsn + kPageBytes;
  EXPECT_THAT(list_record_ends(inner_lsn, builder.get_log(inner_lsn)),
              testing::ElementsAre(last_end_lsn));
}

TEST(WalScannerTest, NeverPassesAFlippedBitInARecord) {
  WalBuilder builder;
  const Lsn first_end_lsn = builder.add_record(104);
  builder.add_record(200);
  builder.add_record(3 * kPageBytes);
  for (size_t offset = first_end_lsn - kBeginLsn; offset < first_end_lsn - kBeginLsn + 200;
       ++offset) {
    std::string log(builder.get_log());
    log[offset] ^= 0x10;
    const Result<Lsn> result = WalScanner(kTestLayout, kBeginLsn).scan(log);
    EXPECT_EQ(result.value_or(first_end_lsn), first_end_lsn) << "offset=" << offset;
  }
}

TEST(WalScannerTest, NamesWhatIsWrongWithAPage) {
  WalBuilder builder;
  builder.add_record(2 * kPageBytes);
  for (const auto& [offset, cause] : {std::pair{1, "magic="},
                                      {2, "continues a record by 0 bytes"},
                                      {10, "the page header has lsn=0/112000"},
                                      {16, "continues a record by"}}) {
    std::string log(builder.get_log());
    log[kPageBytes + offset] ^= 1;
    EXPECT_THAT(get_scan_error(log), HasSubstr(cause));
  }
  EXPECT_THAT(get_scan_error(builder.get_log(), {SystemId{78}, kMiB, kPageBytes}),
              HasSubstr("system_id=77"));
}

TEST(WalScannerTest, RejectsAValidRecordThatFollowsAnotherOneAndStaysFailed) {
  WalBuilder first;
  first.add_record(96);
  const Lsn junction_lsn = first.add_record(104);
  WalBuilder second;
  second.add_record(104);
  second.add_record(96);
  second.add_record(50);
  WalScanner scanner(kTestLayout, kBeginLsn);
  get_value(scanner.scan(first.get_log()));
  EXPECT_THAT(scanner.scan(second.get_log(junction_lsn)).error().message,
              HasSubstr("the record follows 0/100090; expected 0/100088"));
  EXPECT_EQ(get_error_code(scanner.scan("")), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace walwitness::postgres
