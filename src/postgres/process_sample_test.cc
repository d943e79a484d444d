#include "postgres/process_sample.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

ProcessSample parse_sample(char state, std::string_view channel) {
  const std::string text = fmt::format(
      "7 (postgres) {} 1 7 7 0 -1 4194304 1000 200 9 9 30 4 0 0 20 0 1\nName:\tpostgres\n"
      "voluntary_ctxt_switches:\t50000\nnonvoluntary_ctxt_switches:\t9\n{}",
      state, channel);
  return parse_process_sample(text.c_str());
}

TEST(ProcessSampleTest, SumsTheCounters) {
  EXPECT_EQ(parse_sample('R', "0").fault_count, 1200);
  EXPECT_EQ(parse_sample('R', "0").work_count, 50234);
}

TEST(ProcessSampleTest, OnlyAWaitForAnEventIsIdle) {
  for (const char* channel : {"do_epoll_wait", "do_select", "do_wait", "0"}) {
    EXPECT_TRUE(parse_sample('S', channel).is_idle) << channel;
  }
  EXPECT_FALSE(parse_sample('S', "pipe_write").is_idle);
  for (const char state : {'R', 'D', 'T'}) EXPECT_FALSE(parse_sample(state, "0").is_idle) << state;
}

TEST(ProcessSampleTest, EndedProcessShowsNoWork) {
  EXPECT_EQ(parse_process_sample("").work_count, 0);
  EXPECT_EQ(parse_process_sample("7 (postgres) Z 1 7\n").work_count, 0);
}

}  // namespace
}  // namespace walwitness::postgres
