#include "io/monitored_process.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

namespace walwitness {
namespace {

bool is_running(const std::string& pid) {
  std::string state;
  std::ifstream("/proc/" + pid + "/stat") >> state >> state >> state;
  return !state.empty() && state != "Z";
}

TEST(MonitoredProcessTest, ReturnsTheStatusAndTheOutput) {
  const auto result = run_monitored_process({"sh", "-c", "echo a; echo b >&2; exit 3"}, {});
  ASSERT_TRUE(result);
  EXPECT_EQ(result->exit_status, 3);
  EXPECT_EQ(result->standard_output, "a\n");
  EXPECT_EQ(result->standard_error, "b\n");
}

TEST(MonitoredProcessTest, ErrorOfTheMonitorEndsTheDescendants) {
  std::string pid;
  const auto result = run_monitored_process(
      {"sh", "-c", "sleep 1000 & printf $!; wait"}, [&](std::string_view output) -> Status {
        pid = output;
        return pid.empty() ? Status() : make_error(ErrorCode::kTimeout, "stalled");
      });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kTimeout);
  for (int count = 0; count < 6000 && is_running(pid); ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_FALSE(is_running(pid));
}

}  // namespace
}  // namespace walwitness
