#include "tests/simulation/simulation.h"

#include <gmock/gmock.h>

#include "base/check.h"
#include "tests/simulation/batch.h"

namespace walwitness::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(SimulationTest, SeedReplaysExactly) {
  // The second pass has another heap layout, which exposes any dependence on pointer order.
  std::map<uint64_t, SeedResult> results;
  for (uint64_t seed = 1; seed <= 6; ++seed) results[seed] = run_simulation(seed);
  for (uint64_t seed = 6; seed >= 1; --seed) {
    const SeedResult replay = run_simulation(seed);
    EXPECT_EQ(replay.trace_hash, results[seed].trace_hash) << "seed=" << seed;
    EXPECT_EQ(replay.counters, results[seed].counters) << "seed=" << seed;
    EXPECT_GT(replay.counters.at("total: acknowledged writes"), 0);
  }
  EXPECT_NE(results[1].trace_hash, results[2].trace_hash);
}

TEST(SimulationTest, TracingDoesNotChangeTheRun) {
  testing::internal::CaptureStdout();
  const SeedResult traced = run_simulation(1, {.is_tracing = true});
  EXPECT_THAT(testing::internal::GetCapturedStdout(), HasSubstr("OpenWriter response {write_lsn="));
  EXPECT_EQ(traced.trace_hash, run_simulation(1).trace_hash);
}

/// In this run, a mirror's machine was lost and a power loss tore the primary's last write.
TEST(SimulationTest, OverrideAfterATornWriteLosesNoCommit) {
  EXPECT_EQ(run_simulation(304840).violation, "");
}

TEST(SimulationTest, StreamsSurviveTheDestructionOfAFailureDomain) {
  uint64_t loss_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SeedResult result = run_simulation(seed, {.uses_failure_domains = true});
    EXPECT_EQ(result.violation, "") << "seed=" << seed;
    loss_count += result.counters["damage: domain loss"];
  }
  EXPECT_GT(loss_count, 0);
}

TEST(BatchTest, ReportsViolationCrashAndHangAndContinues) {
  const BatchResult result =
      run_batch({.last_seed = 5, .job_count = 2, .cpu_limit_seconds = 1}, [](uint64_t seed) {
        CHECK(seed != 2, "injected crash");
        for (volatile bool is_hanging = seed == 3; is_hanging;) {
        }
        return SeedResult{.violation = seed == 1 ? "lost_write" : "", .counters = {{"runs", 1}}};
      });
  EXPECT_THAT(result.failures,
              ElementsAre(Pair(1, "lost_write"), Pair(2, HasSubstr("injected crash")),
                          Pair(3, HasSubstr("hang"))));
  EXPECT_EQ(result.seed_count, 5);
  EXPECT_EQ(result.counters.at("runs").sum, 3);
}

}  // namespace
}  // namespace walwitness::simulation
