#include "client/log_retention.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

/// The caps of this log are at lsn=5000 (half) and lsn=2500 (three quarters).
uint64_t get_start(bool is_primary, std::vector<Slot> slots, Term report_term = Term{2}) {
  const ReportedSlots report{report_term, std::move(slots)};
  return get_retention_lsn({"self", is_primary, Term{2}, report, Lsn{9000}, Lsn{10000}, 10000})
      .value;
}

Slot create_slot(std::string replica, uint64_t lsn, SlotState state = SlotState::kActive) {
  return {std::move(replica), state, Lsn{lsn}};
}

TEST(LogRetentionTest, KeepsLogFromCheckpoint) {
  EXPECT_EQ(get_start(true, std::vector<Slot>()), 9000);
  EXPECT_EQ(get_start(true, {{create_slot("a", 9900)}}), 9000);
}

TEST(LogRetentionTest, KeepsLogWhileSlotsAreUnknown) {
  EXPECT_EQ(get_start(true, {}, Term{}), 0);
  EXPECT_EQ(get_start(false, {}, Term{}), 2500);
}

TEST(LogRetentionTest, KeepsLogUntilTheFirstReportOfItsTerm) {
  EXPECT_EQ(get_start(true, {create_slot("self", 8000)}, Term{1}), 0);
  EXPECT_EQ(get_start(true, {create_slot("a", 9900)}, Term{1}), 0);
  EXPECT_EQ(get_start(false, {create_slot("a", 9900)}, Term{1}), 2500);
}

TEST(LogRetentionTest, KeepsLogForLowestSlotUpToCap) {
  EXPECT_EQ(get_start(true, {{create_slot("a", 9900), create_slot("b", 6000)}}), 6000);
  EXPECT_EQ(get_start(true, {{create_slot("a", 9900), create_slot("b", 100)}}), 5000);
  EXPECT_EQ(get_start(true, {{create_slot("a", 7000, SlotState::kResyncing)}}), 7000);
}

TEST(LogRetentionTest, IgnoresOwnAndBrokenSlots) {
  EXPECT_EQ(get_start(false, {{create_slot("self", 1), create_slot("a", 1, SlotState::kBroken)}}),
            9000);
}

TEST(LogRetentionTest, KeepsLogForMostAdvancedActiveReplicaBeyondCap) {
  const std::vector<Slot> slots = {create_slot("a", 1000), create_slot("b", 100),
                                   create_slot("c", 9900, SlotState::kResyncing)};
  EXPECT_EQ(get_start(true, slots), 1000);
  EXPECT_EQ(get_start(false, slots), 2500);
}

TEST(LogRetentionTest, PrimaryKeepsLogForResyncingSlotsBeyondCapWhileCommitsWait) {
  const ReportedSlots report{
      Term{2},
      {create_slot("a", 1000, SlotState::kResyncing), create_slot("b", 9900, SlotState::kResyncing),
       create_slot("c", 100, SlotState::kBroken)}};
  RetentionInput input{"self", true, Term{2}, report, Lsn{9000}, Lsn{10000}, 10000};
  EXPECT_EQ(get_retention_lsn(input), Lsn{1000});
  input.require_replica = false;
  EXPECT_EQ(get_retention_lsn(input), Lsn{5000});
  EXPECT_EQ(get_start(false, report.slots), 5000);
}

}  // namespace
}  // namespace walwitness
