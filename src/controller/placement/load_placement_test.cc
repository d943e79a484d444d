#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

/// Each stream writes about 200 kB/s.
class LoadPlacementTest : public ClusterTest {
 protected:
  LoadPlacementTest() { record_bytes_ = 1000; }

  void limit_hosts(uint64_t max_write_rate) {
    max_write_rate_ = max_write_rate;
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
      start_host(name);
    }
    world_.run_for(1s);
  }
  size_t count_streams(const std::string& host) {
    return std::ranges::count_if(
        streams_, [&](const auto& entry) { return get_active(entry.first).witness.name == host; });
  }
  uint64_t count_moves(const Controller& controller) {
    return controller.get_statistics().reconfigurations[Cause::kOverload].activated_count;
  }
};

TEST_F(LoadPlacementTest, OverloadedHostLosesStreamsUntilItIsBelowItsLimit) {
  limit_hosts(900'000);
  create_streams(6);
  const Controller& controller = start_leader();
  world_.run_for(40s);
  EXPECT_EQ(count_streams("host-home-0"), 4);
  EXPECT_EQ(count_streams("host-home-1"), 2);
  EXPECT_EQ(count_moves(controller), 2);
}

TEST_F(LoadPlacementTest, NoStreamMovesToAHostThatItWouldOverload) {
  limit_hosts(350'000);
  create_streams(4);
  const Controller& controller = start_leader();
  world_.run_for(40s);
  EXPECT_EQ(count_streams("host-home-1"), 1);
  EXPECT_EQ(count_moves(controller), 1);
}

TEST_F(LoadPlacementTest, PromotionsSpreadOverTheZonesByTheirHeadroom) {
  max_write_rate_ = 9'000'000;
  start_host("host-east-0");
  max_write_rate_ = 3'000'000;
  start_host("host-west-0");
  create_streams(12);
  start_leader();
  world_.run_for(8s);
  for (auto& [name, stream] : streams_) stream.nodes.at("home")->crash();
  ASSERT_TRUE(wait_until([&] { return count_streams("host-home-0") == 0; }));
  EXPECT_NEAR(count_streams("host-east-0"), 9, 1);
  EXPECT_NEAR(count_streams("host-west-0"), 3, 1);
}

}  // namespace
}  // namespace walwitness
