#include "witness/retention/slot_table.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

Slot take_over_slot(SlotState local_state, uint64_t local_lsn, uint64_t transferred_lsn) {
  SlotTable table;
  table.slots = {{"east", local_state, Lsn{local_lsn}}};
  table.take_over({{"east", SlotState::kActive, Lsn{transferred_lsn}}}, Lsn{1000});
  return table.slots.front();
}

TEST(SlotTableTest, NewTermKeepsTheFurtherOfTwoActivePositions) {
  EXPECT_EQ(take_over_slot(SlotState::kActive, 200, 700).flush_lsn, Lsn{700});
  EXPECT_EQ(take_over_slot(SlotState::kActive, 700, 200).flush_lsn, Lsn{700});
}

TEST(SlotTableTest, NewTermDoesNotReactivateASlot) {
  EXPECT_EQ(take_over_slot(SlotState::kBroken, 200, 700).state, SlotState::kBroken);
  EXPECT_EQ(take_over_slot(SlotState::kResyncing, 200, 700).state, SlotState::kResyncing);
}

}  // namespace
}  // namespace walwitness
