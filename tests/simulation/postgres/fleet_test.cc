#include "tests/simulation/postgres/fleet.h"

#include <gtest/gtest.h>

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

/// These 40 streams load the controller as 400 load one with two cores. Release 0.3.0 congests
/// itself in this fleet without any fault, and fails every test below.
class FleetTest : public testing::Test {
 protected:
  static constexpr size_t kStreamCount = 40;

  void SetUp() override { ASSERT_TRUE(fleet_.wait_for_protection(30s)); }
  void TearDown() override { EXPECT_EQ(fleet_.get_violation(), ""); }

  Fleet fleet_{{.stream_count = kStreamCount,
                .controller_slowdown = 10,
                .is_tracing = std::getenv("WALWITNESS_TEST_LOG") != nullptr}};
};

TEST_F(FleetTest, StaysProtectedWithFewLogins) {
  const SteadyCosts costs = fleet_.measure_steady_costs(130s);
  EXPECT_EQ(costs.unprotected_count, 0);
  EXPECT_LE(costs.controller_login_rate, 2);
  EXPECT_GE(costs.controller_login_count, 2 * kStreamCount) << "a full check of each";
  EXPECT_LE(60 * costs.standby_login_rate, 10);
}

TEST_F(FleetTest, StaysProtectedWhileANewLeaderRepeatsTheChecks) {
  fleet_.replace_controller({});
  EXPECT_EQ(fleet_.measure_steady_costs(20s).unprotected_count, 0);
}

TEST_F(FleetTest, ReplacesALogHost) {
  EXPECT_EQ(fleet_.lose_log_host(3s).size(), kStreamCount);
}

TEST_F(FleetTest, ReplacesEveryPrimary) {
  EXPECT_EQ(fleet_.lose_primaries(kStreamCount, 8s).size(), kStreamCount);
}

TEST_F(FleetTest, ReplacesEveryPrimaryAlthoughTheControllerIsLostMidway) {
  fleet_.replace_controller(1500ms);
  EXPECT_EQ(fleet_.lose_primaries(kStreamCount, 12s).size(), kStreamCount);
}

TEST_F(FleetTest, EvacuatesAZone) {
  const std::vector<Duration> durations = fleet_.evacuate({.zone = "home"}, 15s);
  EXPECT_EQ(durations.size(), kStreamCount + 1);
}

TEST_F(FleetTest, EvacuatesALostZone) {
  fleet_.lose_home_zone();
  const std::vector<Duration> durations =
      fleet_.evacuate({.zone = "home", .allow_data_loss = true}, 10s);
  EXPECT_EQ(durations.size(), kStreamCount + 1);
}

}  // namespace
}  // namespace walwitness::simulation
