#include "tools/bench/log_checksums.h"

#include <gtest/gtest.h>

namespace walwitness::bench {
namespace {

TEST(LogChecksumsTest, AcceptsOnlyTheAppendedLog) {
  const std::string log(kMiB + 100, 'x');
  LogChecksums checksums;
  for (size_t offset = 0; offset < log.size(); offset += 9000) {
    checksums.append_log(std::string_view(log).substr(offset, 9000));
  }
  const auto verify_in_parts = [&](std::string_view data) {
    LogChecksums::Cursor cursor;
    bool is_valid = true;
    for (size_t offset = 0; offset < data.size(); offset += 70000) {
      is_valid &= checksums.verify_log(cursor, data.substr(offset, 70000));
    }
    return is_valid;
  };
  EXPECT_TRUE(verify_in_parts(log));
  EXPECT_FALSE(verify_in_parts(log + 'x'));
  EXPECT_FALSE(verify_in_parts('y' + log.substr(1, kMiB / 2)));
  EXPECT_FALSE(verify_in_parts(log.substr(1) + 'y'));
}

}  // namespace
}  // namespace walwitness::bench
