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

TEST(ModuleProtocolTest, DecodesWitnessNames) {
  EXPECT_EQ(decode_witness_name("walwitness_5"), (WitnessName{5, 0, false}));
  EXPECT_EQ(decode_witness_name("walwitness_5_17"), (WitnessName{5, 17, false}));
  EXPECT_EQ(decode_witness_name("walwitness_5_revision_17"), (WitnessName{5, 17, true}));
  for (const char* text : {"", "walwitness_", "walwitness_0", "walwitness_05", "walwitness_5_",
                           "walwitness__7", "walwitness_5_0", "walwitness_5_7_", "walwitness_5x",
                           "walwitness_5_revision_", "walwitness_99999999999999999999"}) {
    EXPECT_EQ(decode_witness_name(text), WitnessName{}) << text;
  }
}

}  // namespace
}  // namespace walwitness::postgres
