#include "protocol/offload_state.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/result_testing.h"
#include "protocol/status_messages.h"

namespace walwitness {
namespace {

OffloadedRun make_run(uint64_t begin_lsn, uint64_t end_lsn, uint64_t stored_end_lsn) {
  return {Term{1}, Lsn{begin_lsn}, Lsn{end_lsn}, Lsn{stored_end_lsn}};
}

TEST(OffloadStateTest, AcceptsOrderedRunsWithDroppedLog) {
  EXPECT_TRUE(validate_offload_state({}));
  EXPECT_TRUE(validate_offload_state({7, {make_run(0, 10, 30), make_run(10, 20, 20)}}));
}

TEST(OffloadStateTest, RejectsMalformedRuns) {
  for (const OffloadState& state :
       std::vector<OffloadState>{{0, {make_run(0, 10, 10)}},
                                 {7, {make_run(10, 5, 20)}},
                                 {7, {make_run(0, 10, 5)}},
                                 {7, {make_run(10, 10, 20)}},
                                 {7, {make_run(0, 10, 10), make_run(9, 20, 20)}}}) {
    EXPECT_EQ(get_error_code(validate_offload_state(state)), ErrorCode::kInvalidArgument);
  }
}

TEST(OffloadStateTest, LimitsTheRunCountAndEncodedSize) {
  OffloadState state{7};
  for (uint64_t lsn = 0; lsn < OffloadState::kMaxRunCount; ++lsn) {
    state.runs.push_back(make_run(lsn, lsn + 1, lsn + 1));
  }
  EXPECT_TRUE(validate_offload_state(state));
  EXPECT_EQ(encode_struct(state).size(), 16 + 36 * OffloadState::kMaxRunCount);
  state.runs.push_back(make_run(1000, 1001, 1001));
  EXPECT_EQ(get_error_code(validate_offload_state(state)), ErrorCode::kLimitExceeded);
}

template <typename Message>
void expect_round_trip() {
  const OffloadState state{UINT64_MAX, {make_run(1, 2, 3)}};
  const std::string encoded = encode_struct(Message{.offload = state});
  EXPECT_EQ(get_value(decode_struct<Message>(encoded)).offload, state) << Message::kFieldNames;
}

TEST(OffloadStateTest, SurvivesARoundTripInEachMessage) {
  expect_round_trip<GetSlotTableResponse>();
  expect_round_trip<SealResponse>();
  expect_round_trip<Synchronize>();
  expect_round_trip<StreamStatus>();
}

TEST(OffloadStateTest, OrphanStatusKeepsItsTierInARoundTrip) {
  for (const bool is_offloaded : {false, true}) {
    const HostStatus sent{.orphans = {{"ledger", "host", Term{1}, Lsn{2}, Lsn{3}, is_offloaded}}};
    const HostStatus received = get_value(decode_struct<HostStatus>(encode_struct(sent)));
    EXPECT_EQ(received.orphans.at(0).is_offloaded, is_offloaded);
    EXPECT_EQ(received.orphans.at(0).end_lsn, Lsn{3});
  }
}

TEST(OffloadStateTest, SynchronizeKeepsItsOffloadOptionsInARoundTrip) {
  const Synchronize sent{.verified_lsn = Lsn{}, .should_load_offloaded_log = true};
  const Synchronize received = get_value(decode_struct<Synchronize>(encode_struct(sent)));
  EXPECT_EQ(received.verified_lsn, Lsn{});
  EXPECT_TRUE(received.should_load_offloaded_log);
}

}  // namespace
}  // namespace walwitness
