#include "base/record_delta.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "postgres/wal_testing.h"

namespace walwitness::postgres {
namespace {

std::string apply_filter(uint64_t begin_lsn, std::string_view wal) {
  std::string buffer(wal.size(), '\0');
  return std::string(encode_record_deltas(begin_lsn, wal, buffer.data()));
}

std::string reverse_filter(uint64_t begin_lsn, std::string_view deltas) {
  std::string wal(deltas.size(), '\0');
  decode_record_deltas(begin_lsn, deltas, wal.data());
  return wal;
}

std::string make_record(uint32_t length, char content) {
  return (std::string(view_as_bytes(length)) + std::string(length - sizeof length, content))
      .append(-length % 8, '\0');
}

TEST(RecordDeltaTest, XorsThePrefixOfARecordWithThePreviousOneOfItsLength) {
  const std::string unchanged = make_record(30, 1) + make_record(200, 1) + make_record(1024, 1);
  const std::string wal = unchanged + make_record(30, 3) + make_record(30, 7) +
                          make_record(200, 3) + make_record(1024, 3);
  const std::string deltas = unchanged + make_record(30, 2) + make_record(30, 4) +
                             make_record(200, 2).replace(192, 8, 8, 3) + make_record(1024, 3);
  EXPECT_EQ(apply_filter(8, wal), deltas);
  EXPECT_EQ(reverse_filter(8, deltas), wal);
}

TEST(RecordDeltaTest, LeavesARecordThatSpansPagesAndItsPageHeaderUnchanged) {
  for (const bool is_long : {false, true}) {
    // The page continues a record by 13 bytes.
    const std::string page_header = std::string(is_long ? 40 : 24, 4)
                                        .replace(2, 1, 1, is_long ? 3 : 1)
                                        .replace(16, 4, "\x0d\0\0\0", 4);
    const std::string unchanged = make_record(29, 1) + make_record(29, 5).insert(16, page_header);
    const std::string wal = unchanged + make_record(29, 3);
    const std::string deltas = unchanged + make_record(29, 2);
    EXPECT_EQ(apply_filter(8192 - 48, wal), deltas);
    EXPECT_EQ(reverse_filter(8192 - 48, deltas), wal);
  }
}

TEST(RecordDeltaTest, FindsTheRecordsAfterPageHeadersAndContinuations) {
  WalBuilder builder;
  while (builder.get_log().size() < 2 * kTestLayout.segment_bytes) builder.add_record(108);
  const std::string_view wal = builder.get_log();
  const std::string deltas = apply_filter(WalBuilder::kBeginLsn.value, wal);
  for (size_t offset = 0; offset + kTestLayout.page_bytes <= wal.size();
       offset += kTestLayout.page_bytes) {
    // Each record's body repeats one letter, and the XOR of two letters is none.
    const auto is_letter = [](char byte) { return byte >= 'a' && byte <= 'z'; };
    EXPECT_LT(std::ranges::count_if(deltas.substr(offset, kTestLayout.page_bytes), is_letter), 600)
        << "offset=" << offset;
  }
}

TEST(RecordDeltaTest, IsReversedForAnyRangeOfValidOrDamagedWal) {
  std::mt19937 random(1);
  WalBuilder builder;
  while (builder.get_log().size() < 100'000) {
    builder.add_record(24 + random() % (random() % 50 == 0 ? 20'000 : 12));
  }
  size_t changed_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const std::vector<Lsn>& record_ends = builder.get_record_ends();
    const Lsn begin_lsn = record_ends[random() % (record_ends.size() - 1)] + (index % 9 == 0);
    std::string wal(builder.get_log(begin_lsn).substr(0, 1 + random() % 30'000));
    for (int count = index % 3 * 50; count > 0; --count) wal[random() % wal.size()] = random();
    const uint64_t stated_lsn = index % 7 == 0 ? random() : begin_lsn.value;
    const std::string deltas = apply_filter(stated_lsn, wal);
    changed_count += deltas != wal;
    ASSERT_TRUE(reverse_filter(stated_lsn, deltas) == wal) << "index=" << index;
  }
  EXPECT_GT(changed_count, 1000);
}

}  // namespace
}  // namespace walwitness::postgres
