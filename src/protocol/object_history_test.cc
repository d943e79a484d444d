#include "protocol/object_history.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

/// Term N starts at lsn=100*N, and the 10 bytes below that are unverified.
History get_history_after_restarts(uint64_t last_term, Lsn floor_lsn) {
  Configuration configuration{.history = {{Term{1}, Lsn{100}}}};
  for (uint64_t term = 2; term <= last_term; ++term) {
    configuration.term = Term{term};
    configuration.history.push_back({Term{term}, Lsn{100 * term}});
    record_unverified_log(configuration, Lsn{100 * term - 10}, floor_lsn);
  }
  return get_object_history(configuration);
}

TEST(ObjectHistoryTest, AssignsUnverifiedLogToTheNextTerm) {
  const History expected = {{Term{1}, Lsn{100}}, {Term{2}, Lsn{190}}, {Term{3}, Lsn{290}}};
  EXPECT_EQ(get_history_after_restarts(3, Lsn{}), expected);
}

TEST(ObjectHistoryTest, ForgetsARangeOnlyBelowTheFloor) {
  EXPECT_EQ(get_history_after_restarts(10, Lsn{199}).at(1), (Timeline{Term{3}, Lsn{190}}));
  EXPECT_EQ(get_history_after_restarts(10, Lsn{200}).at(1), (Timeline{Term{2}, Lsn{200}}));
  EXPECT_EQ(get_history_after_restarts(9, Lsn{200}).at(1), (Timeline{Term{2}, Lsn{190}}));
}

}  // namespace
}  // namespace walwitness
