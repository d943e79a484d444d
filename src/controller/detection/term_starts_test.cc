#include "controller/detection/term_starts.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

using namespace std::chrono_literals;

Configuration make_configuration(const std::string& stream, const std::string& address) {
  return {.stream = stream, .primary = {stream + "-east", address}};
}

TEST(TermStartsTest, OnlyAPrimaryInItsSetupExcusesAnotherOnItsMachine) {
  const Configuration frozen = make_configuration("frozen", "east-0:1");
  const Configuration neighbor = make_configuration("neighbor", "east-0:2");
  const Configuration distant = make_configuration("distant", "east-1:1");
  const TimePoint start_time = TimePoint{} + 1h;
  TermStarts starts(4s);
  for (const Configuration& active : {frozen, neighbor, distant}) {
    starts.record_start(active, start_time);
  }
  EXPECT_EQ(starts.count_other_starts(frozen, start_time), 1);

  starts.record_answer(neighbor, start_time + 6s);
  starts.record_setup_end(neighbor.stream);
  EXPECT_TRUE(starts.is_machine_answering(frozen.primary, start_time + 9s));
  starts.record_answer(neighbor, start_time + 9s);
  starts.record_answer(distant, start_time + 9s);
  EXPECT_FALSE(starts.is_machine_answering(frozen.primary, start_time + 10s));
}

}  // namespace
}  // namespace walwitness
