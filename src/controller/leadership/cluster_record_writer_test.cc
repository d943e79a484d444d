#include <gmock/gmock.h>

#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

constexpr Duration kWriteDelay = 30s;

/// One leader's proposal of a cluster_id is still in flight, and its successor has stored another.
class ClusterRecordWriterTest : public ClusterTest {
 protected:
  void SetUp() override {
    operator_options_.retry_timeout = 5s;
    start_operator();
    create_streams();
    // The leader proposes no cluster_id until every log host has answered.
    partition("controller-west", "host-home-1");
    start_leader("controller-west");
    image_ = registry_.copy_image();
    ASSERT_EQ(get_cluster_id(), 0U);

    const auto latency = std::exchange(registry_.options.latency, {kWriteDelay, kWriteDelay});
    world_.get_fabric().heal_all();
    world_.run_for(1s);
    processes_.at("controller-west")->crash();
    registry_.options.latency = latency;

    start_leader("controller-east");
    ASSERT_TRUE(wait_until([&] { return get_cluster_id() != 0; }, kWriteDelay / 2));
    cluster_id_ = get_cluster_id();
    world_.run_for(1s);
  }

  uint64_t get_cluster_id() const {
    const auto entries = registry_.read(kClusterKey, Registry::Match::kKey);
    return entries.empty() ? 0 : decode_cluster_entry(entries.front()).cluster_id;
  }
  Status recover_registry() {
    return run_command<void>(&Operator::recover_registry, std::set<std::string>{});
  }

  simulation::RegistryServer& registry_ = world_.get_registry_server();
  simulation::RegistryServer::Image image_;
  uint64_t cluster_id_ = 0;
};

TEST_F(ClusterRecordWriterTest, DelayedProposalDoesNotReplaceTheClusterId) {
  world_.run_for(kWriteDelay);
  EXPECT_EQ(get_cluster_id(), cluster_id_);
}

TEST_F(ClusterRecordWriterTest, DelayedProposalAfterARestoreBlocksRecoveryUntilTheKeyIsDeleted) {
  processes_.at("controller-east")->crash();
  registry_.restore_image(image_);
  world_.run_for(kWriteDelay);
  ASSERT_THAT(get_cluster_id(), testing::Not(testing::AnyOf(0U, cluster_id_)));
  expect_convergence();
  ASSERT_FALSE(recover_registry());
  EXPECT_THAT(progress_, testing::HasSubstr("but etcd has cluster_id="));

  ASSERT_TRUE(registry_.write({kClusterKey, std::nullopt}));
  ASSERT_TRUE(recover_registry());
  EXPECT_EQ(get_cluster_id(), cluster_id_);
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  expect_convergence();
}

}  // namespace
}  // namespace walwitness
