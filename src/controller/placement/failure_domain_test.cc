#include "controller/cluster_testing.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

/// The primary of s0 shares rack-0 with host-home-0. The other zones name no domains.
class FailureDomainTest : public ClusterTest {
 protected:
  void SetUp() override {
    append_interval_ = 20ms;
    failure_domains_ = {{"s0-home", "rack-0"},
                        {"host-home-0", "rack-0"},
                        {"host-home-1", "rack-1"},
                        {"host-home-2", "rack-2"}};
    for (const char* name : {"host-home-0", "host-home-1"}) start_host(name);
    world_.run_for(1s);
  }

  void create_stream(uint64_t witness_count = 1) {
    CreateStreamRequest request = start_databases("s0");
    request.witness_count = witness_count;
    ASSERT_TRUE(run_command<Configuration>(&Operator::create_stream, request));
    expect_convergence();
  }
  std::string get_unprotected_reason() {
    return run_command<ClusterStatus>(&Operator::get_status)
        .value()
        .streams.at(0)
        .status.unprotected_reason;
  }
  [[nodiscard]] bool wait_for_witnesses(const std::set<std::string>& expected_names) {
    return wait_until([&] {
      std::set<std::string> names;
      for (const Member& witness : list_witnesses(get_active())) names.insert(witness.name);
      return names == expected_names && list_counted_witnesses(get_active()).size() == names.size();
    });
  }
  void drain_hosts(const std::vector<std::string>& hosts) {
    for (const std::string& host : hosts)
      ASSERT_TRUE(run_command<void>(&Operator::drain_host, host));
  }
};

TEST(NodeDomainTest, OutlastsTheRewriteOfItsRecordByAnAgentOfRelease030) {
  for (const DatabaseKind kind : {DatabaseKind::kPostgres, DatabaseKind::kNative}) {
    Configuration active{.stream = "s0",
                         .database = kind,
                         .primary = {.name = "db", .failure_domain = "home/rack-0"}};
    const NodeRecord node{
        .name = "db", .kind = NodeKind::kDatabase, .zone = "home", .stream = "s0"};
    ClusterState cluster;
    cluster.store_stream({{active}, 1});
    cluster.store_node(node);
    cluster.refresh_addresses(active);
    // A native node that restarts without its flag has left its domain.
    const std::string expected = kind == DatabaseKind::kPostgres ? "home/rack-0" : "";
    EXPECT_EQ(cluster.get_failure_domain(node), expected);
    EXPECT_EQ(active.primary.failure_domain, expected);
  }
}

TEST_F(FailureDomainTest, SurvivesTheDestructionOfThePrimarysDomain) {
  start_leader();
  create_stream();
  EXPECT_EQ(get_active().witness.name, "host-home-1");
  EXPECT_EQ(get_active().primary.failure_domain, "home/rack-0");
  ASSERT_TRUE(wait_until([&] { return get_unprotected_reason().empty(); }));
  for (const char* name : {"s0-home", "host-home-0"}) replace_disk(name);
  expect_convergence();
  EXPECT_EQ(find_member(get_active().replicas, "s0-home")->failure_domain, "home/rack-0");
}

TEST_F(FailureDomainTest, RefusesAHostInThePrimarysDomainWhileAnotherCanTakeTheStream) {
  start_leader();
  create_stream();
  for (const Result<Configuration>& result :
       {move_stream("host-home-0"), move_stream_in_new_term("host-home-0")}) {
    EXPECT_THAT(result, has_error(ErrorCode::kInvalidArgument, "is in failure domain home/rack-0"));
  }
}

TEST_F(FailureDomainTest, PrefersAnotherZoneToThePrimarysDomainAndDoesNotReturnThere) {
  start_leader();
  create_stream();
  get_machine("host-home-1").lose_power();
  ASSERT_TRUE(wait_until([&] { return get_zone(get_active().witness.name) != "home"; }));
  const std::string host = get_active().witness.name;
  world_.run_for(60s);
  EXPECT_EQ(get_active().witness.name, host);
  start_host("host-home-2");
  EXPECT_TRUE(wait_for_witnesses({"host-home-2"}));
}

TEST_F(FailureDomainTest, CommitsUnprotectedInsideTheDomainUntilAHostOutsideCanTakeIt) {
  start_leader();
  create_stream();
  drain_hosts({"host-east-0", "host-west-0"});
  get_machine("host-home-1").lose_power();
  ASSERT_TRUE(wait_for_witnesses({"host-home-0"}));
  drain_hosts({"host-home-1"});
  expect_convergence();
  world_.run_for(10s);
  EXPECT_THAT(get_unprotected_reason(),
              HasSubstr("host-home-0 shares a machine or failure domain"));
  // A restart needs a new term with the same witness.
  get_node("home").crash();
  start_database("s0", "home");
  expect_convergence();
  ASSERT_TRUE(promote({"s0", "s0-home"}));
  start_host("host-home-2");
  EXPECT_TRUE(wait_for_witnesses({"host-home-2"}));
}

TEST_F(FailureDomainTest, KeepsOneWitnessOutsideRatherThanTwoThatAreSplit) {
  failure_domains_.erase("host-home-0");
  start_host("host-home-0");
  start_leader();
  drain_hosts({"host-east-0", "host-west-0"});
  create_stream(2);
  ASSERT_TRUE(wait_for_witnesses({"host-home-0", "host-home-1"}));
  failure_domains_["host-home-0"] = "rack-0";
  start_host("host-home-0");
  ASSERT_TRUE(wait_for_witnesses({"host-home-1"}));
  const uint64_t revision = get_active().revision;
  world_.run_for(60s);
  EXPECT_LE(get_active().revision, revision + 1) << "only the previous witness is released";
  start_host("host-home-2");
  EXPECT_TRUE(wait_for_witnesses({"host-home-1", "host-home-2"}));
}

TEST_F(FailureDomainTest, CountsNoReplicaInThePrimarysDomain) {
  failure_domains_["s0-home-replica"] = "rack-0";
  start_leader();
  create_stream();
  start_database("s0", "home-replica");
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::add_replica, ReplicaRequest{"s0", "s0-home-replica"}));
  expect_convergence();
  for (const char* zone : {"east", "west"}) get_node(zone).crash();
  world_.run_for(10s);
  EXPECT_THAT(
      get_unprotected_reason(),
      HasSubstr("s0-home-replica: it would be lost with the primary's machine or failure domain"));
}

TEST_F(FailureDomainTest, IgnoresDomainsUntilEveryLogHostIsUpgraded) {
  const std::string key = kNodeKeyPrefix + std::string("host-west-9");
  NodeRecord old_host{.name = "host-west-9",
                      .zone = "west",
                      .address = "host-west-9:1",
                      .feature_level = kFeatureLevelOf030};
  ASSERT_TRUE(world_.get_registry_server().write({key, encode_record(old_host)}));
  start_leader();
  create_streams(1, "host-home-0");
  world_.run_for(10s);
  EXPECT_EQ(get_active().witness.name, "host-home-0");
  EXPECT_EQ(get_active().primary.failure_domain, "");
  old_host.feature_level = kFeatureLevelOf040;
  ASSERT_TRUE(world_.get_registry_server().write({key, encode_record(old_host)}));
  EXPECT_TRUE(wait_until([&] { return get_active().primary.failure_domain == "home/rack-0"; }));
  EXPECT_TRUE(wait_for_witnesses({"host-home-1"}));
}

TEST_F(FailureDomainTest, EvacuatesOnlyThePrimariesOfTheDomain) {
  failure_domains_.insert({{"s1-home", "rack-2"}, {"s1-east", "rack-2"}});
  create_streams(2, "host-home-1");
  const auto evacuate = [this](const EvacuateRequest& request) {
    return run_command<std::vector<StreamEvacuation>>(&Operator::evacuate, request);
  };
  EXPECT_THAT(evacuate({.failure_domain = "rack-2"}),
              has_error(ErrorCode::kInvalidArgument, "[east/rack-2, home/rack-2]; pass --zone"));
  EXPECT_THAT(evacuate({.zone = "east", .failure_domain = "rack-0"}),
              has_error(ErrorCode::kNotFound, "rack-0 of zone east"));
  EXPECT_EQ(evacuate({.failure_domain = "rack-0"}).value().size(), 1);
  EXPECT_NE(get_active("s0").primary.name, "s0-home");
  EXPECT_EQ(get_active("s1").primary.name, "s1-home");
  EXPECT_TRUE(evacuate({.failure_domain = "home/rack-2"}).value().at(0).status);
  EXPECT_NE(get_active("s1").primary.name, "s1-home");
}

}  // namespace
}  // namespace walwitness
