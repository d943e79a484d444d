#include "controller/readiness/machine_loss.h"

#include <gmock/gmock.h>

namespace walwitness {
namespace {

using testing::HasSubstr;

TEST(MachineLossTest, NeedsAQuorumOfReachableMembersElsewhere) {
  std::vector<RegistryMember> members = {{{"a:2380", "a:2379"}}, {{"b:2380"}}, {{"c:2380"}}};
  EXPECT_EQ(describe_control_loss({}, members, "a:7001"), "");
  members[1].is_reachable = false;
  EXPECT_THAT(describe_control_loss({}, members, "a:7001"), HasSubstr("only 1 of its 3"));
  EXPECT_EQ(describe_control_loss({}, members, "b:7001"), "");
  EXPECT_EQ(describe_control_loss({}, members, "d:7001"), "");
  EXPECT_EQ(describe_control_loss({}, {{{"127.0.0.1:2380"}}}, "127.0.0.1:7001"), "");
}

TEST(MachineLossTest, FindsAControllerByNameOrAddress) {
  ClusterState cluster;
  const ControllerRecord record{"controller", {"127.0.0.1", "10.0.0.1", "db1"}};
  ASSERT_TRUE(cluster.apply_entry({kControllerKeyPrefix + "1", encode_record(record), 1}));
  for (const char* address : {"10.0.0.1:1", "db1:1", "db1.example:1"}) {
    EXPECT_THAT(describe_control_loss(cluster, {}, address), HasSubstr("every controller"));
  }
  for (const char* address : {"127.0.0.1:1", "10.0.0.11:1", "db10:1"}) {
    EXPECT_EQ(describe_control_loss(cluster, {}, address), "");
  }
}

}  // namespace
}  // namespace walwitness
