#include "io/process.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/result_testing.h"

namespace walwitness {
namespace {

TEST(ProcessTest, ReturnsTheExitStatusAndBothOutputs) {
  const ProcessResult result =
      get_value(run_process({"sh", "-c", "echo $LC_ALL; echo failed >&2; exit 3"}));

  EXPECT_EQ(result.exit_status, 3);
  EXPECT_EQ(result.standard_output, "C\n");
  EXPECT_EQ(result.standard_error, "failed\n");
}

TEST(ProcessTest, DistinguishesASignalFromAnExitStatus) {
  EXPECT_EQ(get_value(run_process({"sh", "-c", "kill -KILL $$"})).exit_status, -1);
}

TEST(ProcessTest, ReportsAMissingProgram) {
  const Result<ProcessResult> result = run_process({"/nonexistent/program"});

  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().message, "cannot run /nonexistent/program: No such file or directory");
}

}  // namespace
}  // namespace walwitness
