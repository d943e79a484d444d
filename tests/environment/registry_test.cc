#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

class RegistryTest : public testing::Test {
 protected:
  Result<int64_t> write_key(RegistryWrite request) {
    std::optional<Result<int64_t>> result;
    registry.write(std::move(request), [&](Result<int64_t> revision) { result = revision; });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return *result;
  }

  World world;
  RegistryServer& server = world.get_registry_server();
  Machine& machine = world.add_machine("host");
  Registry& registry = machine.start_process().get_registry();
};

TEST_F(RegistryTest, CompareAndSwapRejectsStaleRevision) {
  const int64_t revision = *write_key({"/a", "1", 0});
  EXPECT_EQ(write_key({"/a", "2", 0}).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(write_key({"/a", "2", revision}));
}

TEST_F(RegistryTest, WatchReportsLeaseExpiryAfterPartitionHeals) {
  ASSERT_TRUE(write_key({.key = "/a", .value = "1", .lease_id = server.grant_lease(1s)}));
  std::vector<bool> existence;
  const auto watch = registry.watch("/", Registry::Match::kPrefix, [&](const auto& entries) {
    existence.push_back(entries.at(0).revision != 0);
  });
  world.run_for(100ms);
  server.set_partitioned(machine, true);
  world.run_for(5s);
  EXPECT_EQ(existence, std::vector{true});
  server.heal_all();
  world.run_for(1s);
  EXPECT_EQ(existence, (std::vector{true, false}));
}

TEST_F(RegistryTest, FailedWritesHaveBothOutcomes) {
  server.options.failure_probability = 1;
  for (int index = 0; index < 50; ++index) EXPECT_FALSE(write_key({std::to_string(index), "1"}));
  const size_t key_count = server.read("", Registry::Match::kPrefix).size();
  EXPECT_GT(key_count, 0);
  EXPECT_LT(key_count, 50);
}

}  // namespace
}  // namespace walwitness::simulation
