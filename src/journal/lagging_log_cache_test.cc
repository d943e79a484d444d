#include "journal/lagging_log_cache.h"

#include <gtest/gtest.h>

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

class LaggingLogCacheTest : public testing::Test {
 protected:
  static constexpr LogId kLogId{1};
  static constexpr uint64_t kCapacityBytes = 64 * kKiB;

  void SetUp() override { cache_.record_compaction(kLogId, TimePoint(1s)); }

  void append(uint64_t lsn, std::string_view payload, SegmentId segment_id = 0) {
    cache_.apply_entry({kLogId, Lsn{lsn}}, segment_id, payload);
  }
  std::string take_bytes(uint64_t lsn, uint32_t size) {
    return std::string(cache_.take_bytes(kLogId, {Lsn{lsn}, size}).view());
  }

  LaggingLogCache cache_{kCapacityBytes};
};

TEST_F(LaggingLogCacheTest, ReturnsTheRequestedBytesOfOneSegmentOnce) {
  append(10, "abc");
  append(13, "def");
  append(16, "ghi", 1);
  EXPECT_EQ(take_bytes(9, 4), "");
  EXPECT_EQ(take_bytes(19, 4), "");
  EXPECT_EQ(take_bytes(11, 100), "bcdef");
  EXPECT_EQ(take_bytes(11, 100), "");
  EXPECT_EQ(take_bytes(16, 2), "gh");
  EXPECT_EQ(cache_.get_cached_bytes(), 0);
}

TEST_F(LaggingLogCacheTest, NeverReturnsBytesFromBeforeATruncation) {
  append(0, "abcdef");
  cache_.apply_entry({.log_id = kLogId, .lsn = Lsn{3}, .type = EntryType::kTruncate}, 0, {});
  append(3, "XYZ");
  EXPECT_EQ(take_bytes(0, 6), "");
  EXPECT_EQ(take_bytes(3, 3), "XYZ");
}

TEST_F(LaggingLogCacheTest, LeavesAGapWhileItIsFull) {
  append(0, std::string(kCapacityBytes + 5, 'a'));
  EXPECT_EQ(cache_.get_cached_bytes(), kCapacityBytes);
  EXPECT_EQ(take_bytes(0, 1), "a");
  append(kCapacityBytes + 5, "b");
  EXPECT_EQ(take_bytes(kCapacityBytes, 6), "");
  EXPECT_EQ(take_bytes(kCapacityBytes + 5, 6), "b");
}

TEST_F(LaggingLogCacheTest, DropsReleasedBytesAndLogsThatAreNoLongerCompacted) {
  append(0, "abc");
  cache_.apply_entry({kLogId, Lsn{3}, {.start_lsn = Lsn{3}}}, 0, {});
  EXPECT_EQ(cache_.get_cached_bytes(), 0);
  append(3, "def");
  cache_.expire(TimePoint(2s));
  append(6, "ghi");
  EXPECT_EQ(cache_.get_cached_bytes(), 0);
}

}  // namespace
}  // namespace walwitness::journal
