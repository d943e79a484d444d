#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/exponential_delay.h"
#include "base/histogram.h"
#include "base/units.h"
#include "walwitness/bytes.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

struct OldVersion {
  Lsn lsn;
  WALWITNESS_FIELDS(lsn)
};

struct NewVersion {
  Lsn lsn;
  std::vector<std::string> names = {"default"};
  WALWITNESS_FIELDS(lsn, names)
};

TEST(ChecksumTest, MatchesStandardCrc32cInOnePartAndInTwo) {
  EXPECT_EQ(compute_checksum("123456789"), 0xE3069283);
  EXPECT_EQ(compute_checksum("6789", compute_checksum("12345")), 0xE3069283);
}

TEST(ChecksumTest, DoesNotDependOnWhereTheDataIsSplit) {
  std::string data;
  for (int index = 0; index < 600; ++index) data += static_cast<char>(index * 37);
  const std::string_view view = data;
  for (size_t offset = 0; offset <= data.size(); ++offset) {
    EXPECT_EQ(compute_checksum(view.substr(offset), compute_checksum(view.substr(0, offset))),
              compute_checksum(view));
  }
}

TEST(CodecTest, SkipsUnknownFieldsAndDefaultsMissingFields) {
  EXPECT_EQ(decode_struct<OldVersion>(encode_struct(NewVersion{Lsn{7}, {"a"}}))->lsn, Lsn{7});
  EXPECT_EQ(decode_struct<NewVersion>(encode_struct(OldVersion{Lsn{7}}))->names.at(0), "default");
}

TEST(CodecTest, RejectsEveryTruncation) {
  const std::string encoded = encode_struct(NewVersion{Lsn{7}, {"a", "b"}});
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_struct<NewVersion>(encoded.substr(0, size))) << size;
  }
}

TEST(HistogramTest, BoundsEveryValueWithinRelativeError) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 2000; ++index) {
    const uint64_t value = random() >> (random() % 64);
    Histogram histogram;
    histogram.record(value);
    EXPECT_GE(histogram.get_quantile(1), value);
    EXPECT_LE(histogram.get_quantile(1) - value, value / 64);
  }
}

TEST(UnitsTest, ParsesUnitsAndRejectsOtherText) {
  EXPECT_EQ(*parse_size("1.5GiB"), 1536 * kMiB);
  EXPECT_EQ(*parse_duration("30ms"), 30ms);
  for (const char* text : {"", "-1s", "30", "nans", "infs", "1e3ms", "5 parsecs"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(ExponentialDelayTest, DoublesUpToTheMaximumAndRestartsAfterReset) {
  ExponentialDelay delay(Duration(4), Duration(10));
  EXPECT_FALSE(delay.has_failure());
  EXPECT_EQ(delay.record_failure(), Duration(4));
  EXPECT_EQ(delay.record_failure(), Duration(8));
  EXPECT_FALSE(delay.is_at_maximum());
  EXPECT_EQ(delay.record_failure(), Duration(10));
  EXPECT_TRUE(delay.is_at_maximum());
  delay.reset();
  EXPECT_EQ(delay.record_failure(), Duration(4));
}

TEST(BytesTest, HugePageBufferIsAlignedAndLivesAsLongAsItsSlices) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  Buffer buffer = Buffer::allocate_huge_pages(kHugePageBytes + 1);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kHugePageBytes, 0);
  std::fill_n(buffer.data(), buffer.size(), 'x');
  const Bytes last_byte = buffer.share(kHugePageBytes, 1);
  buffer = {};
  EXPECT_EQ(last_byte.view(), "x");
}

TEST(BytesTest, ExtendsOnlyWithAdjacentRange) {
  const Bytes whole(std::string("abcdef"));
  Bytes prefix = whole.slice(0, 2);
  EXPECT_FALSE(prefix.try_extend(whole.slice(3)));
  EXPECT_TRUE(prefix.try_extend(whole.slice(2, 2)));
  EXPECT_EQ(prefix.view(), "abcd");
}

}  // namespace
}  // namespace walwitness
