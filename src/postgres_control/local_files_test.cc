#include "postgres_control/local_files.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

TEST(LocalFilesTest, ReportsReadErrorAfterSuccessfulOpen) {
  const Result<std::string> content = read_file(testing::TempDir());

  ASSERT_FALSE(content.has_value());
  EXPECT_EQ(content.error().code, ErrorCode::kIoError);
}

}  // namespace
}  // namespace walwitness::postgres
