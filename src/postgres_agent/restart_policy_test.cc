#include "postgres_agent/restart_policy.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

class RestartPolicyTest : public testing::Test {
 protected:
  RestartPolicyTest() {
    for (const char* name : {"east", "west"}) {
      witness_.slots.push_back({.slot = {name, SlotState::kActive}, .is_connected = true});
      witness_.readiness->replicas.push_back({.name = name, .restart = {"reason"}});
    }
  }
  ReplicaReadiness& get_east() { return witness_.readiness->replicas.at(0); }
  ReplicaReadiness& get_west() { return witness_.readiness->replicas.at(1); }
  bool may_restart_east() const { return may_restart_standby(witness_, "east"); }

  StreamStatus witness_{
      .role = WitnessRole::kServing, .is_primary_connected = true, .readiness = StreamReadiness{}};
};

TEST_F(RestartPolicyTest, RestartsOnlyAStandbyThatNeedsIt) {
  EXPECT_TRUE(may_restart_east());
  EXPECT_FALSE(has_finished_restart(witness_, "east"));
  get_east().restart = {};
  EXPECT_FALSE(may_restart_east());
  EXPECT_TRUE(has_finished_restart(witness_, "east"));
}

TEST_F(RestartPolicyTest, KeepsTheOnlyStandbyThatAFailoverWouldPromote) {
  const StreamStatus healthy = witness_;
  for (const std::function<void()>& disable_west : std::vector<std::function<void()>>{
           [&] { witness_.slots.pop_back(); }, [&] { witness_.slots.at(1).is_connected = false; },
           [&] { get_west().problem = "problem"; }, [&] { get_west().needs_operator = true; },
           [&] { get_west().is_colocated = true; }}) {
    witness_ = healthy;
    disable_west();
    EXPECT_FALSE(may_restart_east());
  }
}

TEST_F(RestartPolicyTest, RestartsAStandbyThatOnlyTheRestartMakesPromotable) {
  get_east().problem = get_west().problem = "problem";
  EXPECT_FALSE(may_restart_east());
  get_east().restart.resolves_problems = true;
  EXPECT_TRUE(may_restart_east());
  witness_.slots.at(1).is_connected = false;
  EXPECT_FALSE(may_restart_east());
}

TEST_F(RestartPolicyTest, WaitsWhileAFailoverCanBeDue) {
  witness_.is_primary_connected = false;
  EXPECT_FALSE(may_restart_east());
}

}  // namespace
}  // namespace walwitness::postgres
