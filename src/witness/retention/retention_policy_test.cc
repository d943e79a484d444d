#include "witness/retention/retention_policy.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class RetentionPolicyTest : public testing::Test {
 protected:
  /// Evaluates a stream whose log is complete and committed through `end_offset`.
  RetentionDecision evaluate_at(uint64_t end_offset) {
    input_.commit_lsn = input_.record_end_lsn = input_.write_lsn = Lsn{end_offset};
    return policy_.evaluate(table_, input_);
  }

  StreamOptions options_;
  RetentionPolicy policy_{options_};
  SlotTable table_{{{"slow", SlotState::kActive, Lsn{0}}, {"fast", SlotState::kActive, Lsn{900}}}};
  RetentionPolicyInput input_{.limits = {.cap_bytes = 1000, .resync_cap_bytes = 4000},
                              .connected_slots = 0b10};
};

TEST_F(RetentionPolicyTest, BreaksSlotOnlyPastItsCap) {
  EXPECT_EQ(evaluate_at(1000).slots_to_break, 0);
  EXPECT_EQ(evaluate_at(1001).slots_to_break, 0b01);
  EXPECT_EQ(evaluate_at(1001).limiting_slot, 1);
}

TEST_F(RetentionPolicyTest, KeepsSlotUnlessSubstituteIsConnectedActiveAndCurrent) {
  EXPECT_EQ(evaluate_at(1401).slots_to_break, 0);
  input_.connected_slots = 0b01;
  EXPECT_EQ(evaluate_at(1001).slots_to_break, 0);
  input_.connected_slots = 0b11;
  table_.slots[1].state = SlotState::kResyncing;
  EXPECT_EQ(evaluate_at(1001).slots_to_break, 0);
  EXPECT_EQ(evaluate_at(1001).limiting_slot, 0);
}

TEST_F(RetentionPolicyTest, BreaksNothingWhileSealed) {
  input_.require_replica = false;
  EXPECT_EQ(evaluate_at(5000).slots_to_break, 0b11);
  input_.is_sealed = true;
  EXPECT_EQ(evaluate_at(5000).slots_to_break, 0);
}

TEST_F(RetentionPolicyTest, ThrottleSlowsDownAndEndsAtTheCap) {
  input_.connected_slots = 0;
  Lsn limit_lsn = evaluate_at(0).limit_lsn;
  EXPECT_EQ(limit_lsn, Lsn{750});
  uint64_t previous_step = UINT64_MAX;
  for (int tick = 0; tick < 200; ++tick) {
    policy_.advance_throttle(limit_lsn, 100ms);
    const Lsn next_lsn = evaluate_at(limit_lsn.value).limit_lsn;
    EXPECT_LE(next_lsn - limit_lsn, previous_step);
    previous_step = next_lsn - std::exchange(limit_lsn, next_lsn);
  }
  EXPECT_EQ(limit_lsn, Lsn{1000});
}

TEST_F(RetentionPolicyTest, LetsRecordPassTheCapOnlyWhenProtectedSlotsAreCurrent) {
  input_.connected_slots = 0;
  evaluate_at(900);
  input_.write_lsn = Lsn{950};
  EXPECT_LE(policy_.evaluate(table_, input_).limit_lsn, Lsn{1000});
  table_.slots[0].flush_lsn = Lsn{900};
  EXPECT_EQ(policy_.evaluate(table_, input_).limit_lsn, kMaxLsn);
}

TEST_F(RetentionPolicyTest, ExcludesLargeRecordFromTheLagOfConnectedReplica) {
  evaluate_at(900);
  policy_.record_boundary_step(Lsn{900}, Lsn{9000});
  table_.slots[1].flush_lsn = Lsn{9000};
  EXPECT_EQ(evaluate_at(9000).slots_to_break, 0b01);
  input_.connected_slots = 0b11;
  EXPECT_EQ(evaluate_at(9000).slots_to_break, 0);
}

TEST_F(RetentionPolicyTest, ThrottlesLongerForEachRepeatedResync) {
  table_.slots[1].flush_lsn = Lsn{4001};
  table_.begin_resync(table_.slots[0], Lsn{0});
  EXPECT_EQ(evaluate_at(4000).slots_to_break, 0);
  EXPECT_EQ(evaluate_at(4001).slots_to_break, 0b01);
  for (const Duration duration : {1s, 2s, 4s}) {
    table_.slots[0].state = SlotState::kBroken;
    table_.begin_resync(table_.slots[0], Lsn{0});
    EXPECT_EQ(evaluate_at(4001).limiting_slot, 0);
    input_.now += duration - 1ns;
    EXPECT_EQ(evaluate_at(4001).slots_to_break, 0);
    input_.now += 1ns;
    EXPECT_EQ(evaluate_at(4001).slots_to_break, 0b01);
  }
}

TEST_F(RetentionPolicyTest, AttemptsThatFailBeforeTheCapDoNotLengthenTheThrottle) {
  table_.slots[1].flush_lsn = Lsn{10'000};
  table_.begin_resync(table_.slots[0], Lsn{0});
  table_.slots[0].state = SlotState::kBroken;
  for (uint64_t offset = 0; offset < 20; ++offset) {
    table_.begin_resync(table_.slots[0], Lsn{offset});
    EXPECT_EQ(evaluate_at(5000).slots_to_break, 0);
    input_.now += 900ms;
  }
  input_.now += 100ms;
  EXPECT_EQ(evaluate_at(5000).slots_to_break, 0b01);
}

TEST(HostCapTest, StreamsAtTheirCapsLeaveRoomForEveryWindow) {
  const StreamOptions options;
  for (const size_t stream_count : {1, 2, 40, 1000}) {
    DeviceUsage device{.usable_bytes = kGiB, .stream_count = stream_count};
    uint64_t window_bytes = 0;
    for (size_t index = 0; index < stream_count; ++index) {
      const StreamLimits limits = compute_stream_limits(options, device, 0, UINT64_MAX);
      device.live_bytes += limits.cap_bytes;
      window_bytes += limits.window_bytes;
    }
    EXPECT_LE(device.live_bytes + window_bytes, device.usable_bytes) << stream_count;
    EXPECT_GE(compute_host_cap(device, 0), kGiB / 16 / stream_count);
  }
}

TEST(HostCapTest, LeavesTheUnusedReservationsOfOtherStreams) {
  const DeviceUsage device{.usable_bytes = 64'000,
                           .live_bytes = 8'000,
                           .stream_count = 3,
                           .unused_reserved_bytes = 16'000};
  EXPECT_EQ(compute_host_cap(device, 8'000), 35'000);
}

TEST(HostCapTest, IgnoresOwnAndRetiredLog) {
  const DeviceUsage device{
      .usable_bytes = 64'000, .live_bytes = 50'000, .retired_bytes = 30'000, .stream_count = 1};
  EXPECT_EQ(compute_host_cap(device, 20'000), 49'000);
  EXPECT_EQ(compute_stream_limits({}, device, 20'000, 0).cap_bytes, 32'000);
  EXPECT_TRUE(should_evict_retired_stream(device, false));
  EXPECT_FALSE(should_evict_retired_stream(device, true));
}

TEST(HostCapTest, SharesTheWindowBudget) {
  const auto get_window = [](size_t stream_count) {
    return compute_stream_limits({}, {1024 * kGiB, 0, 0, stream_count, stream_count}, 0, 0)
        .window_bytes;
  };
  EXPECT_EQ(get_window(40), 4 * kMiB);
  EXPECT_EQ(get_window(1024), 512 * kKiB);
  EXPECT_EQ(get_window(10'000), 64 * kKiB);
}

}  // namespace
}  // namespace walwitness
