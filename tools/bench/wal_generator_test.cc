#include "tools/bench/wal_generator.h"

#include <gmock/gmock.h>

#include "postgres/wal_testing.h"

namespace walwitness::bench {
namespace {

using testing::HasSubstr;

std::string build_sample_file() {
  postgres::WalBuilder builder;
  for (const size_t record_bytes : {24, 61, 100, 20000, 33, 8168}) builder.add_record(record_bytes);
  builder.add_switch();
  return std::string(builder.get_log());
}

TEST(WalGeneratorTest, RepeatsSampleAsValidWalAcrossSegments) {
  const WalSample sample = parse_wal_sample(build_sample_file()).value();
  EXPECT_EQ(sample.get_record_count(), 6U);
  WalGenerator generator(sample, SystemId{5});
  postgres::WalScanner scanner({SystemId{5}, WalGenerator::kSegmentBytes, WalGenerator::kPageBytes},
                               WalGenerator::kBeginLsn);
  while (generator.get_end_lsn() < WalGenerator::kBeginLsn + 17 * kMiB) {
    std::string wal;
    generator.generate_records(generator.get_end_lsn() + 150, wal);
    const Result<Lsn> end_lsn = scanner.scan(wal);
    ASSERT_TRUE(end_lsn) << end_lsn.error().message;
    ASSERT_EQ(*end_lsn, generator.get_end_lsn());
  }
}

TEST(WalGeneratorTest, RejectsOtherFilesAndDamage) {
  EXPECT_THAT(parse_wal_sample("").error().message, HasSubstr("does not start with a WAL"));
  EXPECT_THAT(parse_wal_sample(std::string(kMiB, 'x')).error().message, HasSubstr("not start"));
  std::string content = build_sample_file();
  content[1000] ^= 1;
  EXPECT_THAT(parse_wal_sample(content).error().message, HasSubstr("record_index=3"));
}

}  // namespace
}  // namespace walwitness::bench
