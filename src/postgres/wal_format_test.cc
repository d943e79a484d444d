#include "postgres/wal_format.h"

#include <gtest/gtest.h>

#include <random>

namespace walwitness::postgres {
namespace {

TEST(WalFormatTest, RecordChecksumCoversTheBodyAndThenTheHeaderAtEverySize) {
  std::mt19937 random(1);
  for (size_t size = sizeof(WalRecordHeader); size < 600; ++size) {
    std::string record(size, '\0');
    for (char& byte : record) byte = static_cast<char>(random());
    const std::string body = record.substr(sizeof(WalRecordHeader));
    const uint32_t expected =
        compute_checksum(body + record.substr(0, offsetof(WalRecordHeader, checksum)));
    EXPECT_EQ(compute_record_checksum(record), expected) << "size=" << size;
    EXPECT_EQ(finish_checksum(record.data(), compute_checksum(body)), expected) << "size=" << size;
  }
}

}  // namespace
}  // namespace walwitness::postgres
