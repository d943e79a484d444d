#include "registry/feature_level.h"

#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

constexpr uint64_t kFeatureLevelOf020 = 2;
constexpr char kRefusal[] = "runs a release before 0.3.0";

class FeatureLevelTest : public testing::Test {
 protected:
  FeatureLevelTest() {
    for (const char* name : {"host", "spare"}) store_node(name, NodeKind::kWitness, kFeatureLevel);
    for (const char* name : {"a", "b"}) store_node(name, NodeKind::kDatabase, kFeatureLevel);
    cluster_.store_stream({{.active = active_, .claimed_term = active_.term}, 1});
  }
  void store_node(const std::string& name, NodeKind kind, uint64_t feature_level) {
    cluster_.store_node({.name = name, .kind = kind, .feature_level = feature_level});
  }
  std::string describe_problem() const {
    const Status status = cluster_.check_feature_level(active_, kFeatureLevelOf040);
    return status ? "" : status.error().message;
  }

  Configuration active_{
      .stream = "s", .term = Term{1}, .primary = {"a"}, .witness = {"host"}, .replicas = {{"b"}}};
  ClusterState cluster_;
};

TEST_F(FeatureLevelTest, NamesEachProcessOfThePreviousRelease) {
  store_node("other-stream", NodeKind::kDatabase, kFeatureLevelOf030);
  EXPECT_EQ(describe_problem(), "");
  store_node("b", NodeKind::kDatabase, kFeatureLevelOf030);
  store_node("spare", NodeKind::kWitness, kFeatureLevelOf030);
  ASSERT_TRUE(cluster_.apply_entry(
      {kControllerKeyPrefix + "1", R"({"controller": "standby", "version": 1})", 1}));
  EXPECT_THAT(describe_problem(), HasSubstr("restart b, spare, standby first"));
}

TEST_F(FeatureLevelTest, IgnoresADrainedHostOnlyWithoutStreams) {
  for (const char* name : {"host", "spare"}) {
    store_node(name, NodeKind::kWitness, kFeatureLevelOf030);
    cluster_.set_draining(name, true);
  }
  EXPECT_THAT(describe_problem(), HasSubstr("restart host first"));
}

TEST_F(FeatureLevelTest, OnlyNativeNodesRegisterALevel) {
  active_.replicas.push_back({"c"});
  EXPECT_THAT(describe_problem(), HasSubstr("restart c first"));
  active_.database = DatabaseKind::kPostgres;
  EXPECT_EQ(describe_problem(), "");
}

TEST_F(FeatureLevelTest, HostOfAnUnsupportedReleaseIsUnusable) {
  store_node("spare", NodeKind::kWitness, kFeatureLevelOf020);
  store_node("host", NodeKind::kWitness, kFeatureLevelOf030);
  for (const char* name : {"host", "spare"}) cluster_.record_host_status(name, HostStatus{});
  EXPECT_FALSE(cluster_.is_unusable("host"));
  EXPECT_TRUE(cluster_.is_unusable("spare"));
  EXPECT_THAT(cluster_.get_hosts().at("spare").failure, HasSubstr(kRefusal));
}

class UnsupportedReleaseTest : public ClusterTest {};

TEST_F(UnsupportedReleaseTest, NoTermStartsBesideARunningNodeOfAnUnsupportedRelease) {
  create_streams();
  const std::string key = kNodeKeyPrefix + "s0-west";
  auto& server = world_.get_registry_server();
  NodeRecord record =
      decode_record<NodeRecord>(server.read(key, Registry::Match::kKey).front().value).value();
  record.feature_level = kFeatureLevelOf020;
  // Otherwise the node would register its own level again.
  server.set_partitioned(get_machine("s0-west"), true);
  ASSERT_TRUE(server.write({key, encode_record(record)}));

  const Result<Configuration> result = promote({"s0", "s0-east"});

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr(std::string("s0-west ") + kRefusal));
  get_node("west").crash();
  EXPECT_TRUE(promote({"s0", "s0-east"}));
}

}  // namespace
}  // namespace walwitness
