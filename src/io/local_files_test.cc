#include "io/local_files.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

TEST(LocalFilesTest, ReportsReadErrorAfterSuccessfulOpen) {
  const Result<std::string> content = read_file(testing::TempDir());

  ASSERT_FALSE(content.has_value());
  EXPECT_EQ(content.error().code, ErrorCode::kIoError);
}

TEST(LocalFilesTest, StopsReadingAtMaxBytes) {
  const Result<std::string> content = read_file("/dev/zero", 100);

  ASSERT_FALSE(content.has_value());
  EXPECT_EQ(content.error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace walwitness
