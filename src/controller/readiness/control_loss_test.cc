#include "controller/readiness/control_loss.h"

#include <gmock/gmock.h>

namespace walwitness {
namespace {

using testing::HasSubstr;

TEST(ControlLossTest, NeedsAQuorumOfReachableMembersElsewhere) {
  std::vector<RegistryMember> members = {{{"a:2380", "a:2379"}}, {{"b:2380"}}, {{"c:2380"}}};
  EXPECT_EQ(describe_control_loss({}, {members}, {"primary", "a:7001"}), "");
  members[1].is_reachable = false;
  EXPECT_THAT(describe_control_loss({}, {members}, {"primary", "a:7001"}),
              HasSubstr("only 1 of its 3"));
  EXPECT_EQ(describe_control_loss({}, {members}, {"primary", "b:7001"}), "");
  EXPECT_EQ(describe_control_loss({}, {members}, {"primary", "d:7001"}), "");
  EXPECT_EQ(describe_control_loss({}, {{{{"127.0.0.1:2380"}}}}, {"primary", "127.0.0.1:7001"}), "");
}

TEST(ControlLossTest, FindsAControllerByNameOrAddress) {
  ClusterState cluster;
  const ControllerRecord record{"controller", {"127.0.0.1", "10.0.0.1", "db1"}};
  ASSERT_TRUE(cluster.apply_entry({kControllerKeyPrefix + "1", encode_record(record), 1}));
  for (const char* address : {"10.0.0.1:1", "db1:1", "db1.example:1"}) {
    EXPECT_THAT(describe_control_loss(cluster, {}, {"primary", address}),
                HasSubstr("every controller"));
  }
  for (const char* address : {"127.0.0.1:1", "10.0.0.11:1", "db10:1"}) {
    EXPECT_EQ(describe_control_loss(cluster, {}, {"primary", address}), "");
  }
}

TEST(ControlLossTest, FindsAnEtcdMemberByItsFlagOrByTheNodesOfItsMachine) {
  ClusterState cluster;
  cluster.store_node(
      {.name = "host", .zone = "home", .address = "a:7400", .failure_domain = "rack"});
  RegistryTopology registry{{{{"a:2379"}}, {{"b:2379"}}, {{"c:2379"}}}};
  const Member primary{.address = "d:7001", .failure_domain = "home/rack"};
  EXPECT_EQ(describe_control_loss(cluster, registry, primary), "");
  registry.failure_domains = {{"b", "east/rack"}, {"c:1", "home/rack"}};
  EXPECT_EQ(describe_control_loss(cluster, registry, primary), "");
  for (const char* host : {"b", "b:2379"}) {
    registry.failure_domains = {{host, "home/rack"}};
    EXPECT_THAT(describe_control_loss(cluster, registry, primary),
                HasSubstr("failure domain home/rack, because only 1 of its 3"));
  }
}

TEST(ControlLossTest, NeedsAControllerOutsideTheFailureDomain) {
  ClusterState cluster;
  const Member primary{.address = "d:7001", .failure_domain = "home/rack-1"};
  for (const std::string domain : {"rack-1", "rack-2"}) {
    const ControllerRecord record{.machine_names = {domain}, .failure_domain = "home/" + domain};
    ASSERT_TRUE(cluster.apply_entry({kControllerKeyPrefix + domain, encode_record(record), 1}));
    EXPECT_EQ(describe_control_loss(cluster, {}, primary).empty(), domain == "rack-2");
  }
}

}  // namespace
}  // namespace walwitness
