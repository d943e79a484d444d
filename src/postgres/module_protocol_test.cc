#include "postgres/module_protocol.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

TEST(ModuleProtocolTest, OnlyAConfirmedEndHasTheFlag) {
  for (const uint64_t end_lsn : {4096, 4097}) {
    EXPECT_EQ(encode_end_lsn(end_lsn, /*is_confirmed=*/false), 4096);
    EXPECT_EQ(encode_end_lsn(end_lsn, /*is_confirmed=*/true), 4096 | kConfirmedEndFlag);
  }
}

}  // namespace
}  // namespace walwitness::postgres
