#include "controller/placement/placement.h"

#include "controller/decision_testing.h"
#include "tests/environment/random.h"

namespace walwitness {
namespace {

class PlacementTest : public testing::Test {
 protected:
  PlacementTest() {
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0"}) add_host(cluster_, name);
  }
  std::string choose() const { return choose_host(cluster_, request_).value(); }

  ClusterState cluster_;
  PlacementRequest request_{"ledger", "home"};
};

TEST_F(PlacementTest, PrefersTheZoneThenTheLowerLoad) {
  cluster_.reserve_host("a", "host-home-0");
  cluster_.reserve_host("b", "host-home-0");
  cluster_.reserve_host("c", "host-home-1");
  EXPECT_EQ(choose(), "host-home-1");
  cluster_.reserve_host("a", "");
  cluster_.reserve_host("b", "");
  EXPECT_EQ(choose(), "host-home-0");
}

TEST_F(PlacementTest, FindsHostsOnThePrimarysMachineExceptOnLoopback) {
  for (const std::string machine : {"10.0.0.1", "127.0.0.1"}) {
    cluster_.store_node({"near", NodeKind::kWitness, "home", machine + ":7400"});
    cluster_.store_node({"primary", NodeKind::kDatabase, "home", machine + ":7380"});
    EXPECT_EQ(check_separation(cluster_, "ledger", "near", "primary").has_value(),
              machine == "127.0.0.1");
    EXPECT_TRUE(check_separation(cluster_, "ledger", "host-home-0", "primary"));
  }
}

TEST_F(PlacementTest, FindsTheMachineOfAMemberWithoutANodeRecord) {
  Configuration active = make_base();
  active.primary = {"primary", "10.0.0.1:7380"};
  active.replicas = {{"replica", "10.0.0.2:7380"}};
  active.witness = {"unregistered", "10.0.0.2:7400"};
  cluster_.store_stream({{.active = active}, 5});
  cluster_.store_node({"near", NodeKind::kWitness, "home", "10.0.0.1:7400"});
  EXPECT_EQ(list_colocated_hosts(cluster_, "primary"), std::set<std::string>{"near"});
  EXPECT_EQ(list_colocated_hosts(cluster_, "replica"), std::set<std::string>{"unregistered"});
}

TEST_F(PlacementTest, TakesADrainKeyForAHostOnlyOnceThatRegisters) {
  const size_t host_count = cluster_.get_hosts().size();
  ASSERT_TRUE(cluster_.apply_entry({kDrainKeyPrefix + std::string("granted"), "{}", 1}));
  EXPECT_EQ(cluster_.get_hosts().size(), host_count);
  cluster_.store_node({"granted", NodeKind::kWitness, "home", "10.0.0.1:7400"});
  EXPECT_TRUE(cluster_.get_hosts().at("granted").is_draining);
}

TEST_F(PlacementTest, CountsAMovingStreamOnBothHosts) {
  StoredStream stream{{.active = make_base()}, 5};
  stream.record.pending = {"home", "host-home-1"};
  cluster_.store_stream(stream);
  EXPECT_EQ(cluster_.get_host("host-home-0").streams.size(), 1);
  EXPECT_EQ(cluster_.get_host("host-home-1").streams.size(), 1);
  stream.record.is_deleted = true;
  ++stream.record.claimed_term.value;
  ++stream.revision;
  cluster_.store_stream(stream);
  EXPECT_EQ(cluster_.get_host("host-home-0").streams.size(), 0);
}

TEST_F(PlacementTest, AvoidsNearlyFullAndUnstableHostsWithinTheZone) {
  cluster_.reserve_host("a", "host-home-1");
  cluster_.record_host_status("host-home-0", HostStatus{.usable_bytes = 1000, .live_bytes = 900});
  EXPECT_EQ(choose(), "host-home-1");
  cluster_.get_host("host-home-1").is_unstable = true;
  EXPECT_EQ(choose(), "host-home-0");
}

TEST_F(PlacementTest, LeavesTheZoneOnlyWithoutAlternative) {
  cluster_.set_draining("host-home-0", true);
  add_host(cluster_, "host-home-1", 1);
  EXPECT_EQ(choose(), "host-home-1");
  cluster_.reserve_host("a", "host-home-1");
  EXPECT_EQ(choose(), "host-east-0");
  cluster_.record_host_status("host-east-0", make_error(ErrorCode::kTimeout, "silent"));
  EXPECT_THAT(choose_host(cluster_, request_),
              has_error(ErrorCode::kUnavailable,
                        "host-east-0 is unusable: silent; host-home-0 is draining; host-home-1 is "
                        "at max_stream_count=1"));
}

TEST_F(PlacementTest, LeavesTheZoneIfThePrimaryReachedNoHostThere) {
  request_.avoided_hosts = {"host-home-0", "host-home-1"};
  EXPECT_EQ(choose(), "host-east-0");
}

TEST_F(PlacementTest, ConcurrentCreationsSpreadEvenlyInAnyOrder) {
  for (int index = 2; index < 10; ++index) add_host(cluster_, fmt::format("host-home-{}", index));
  add_database(cluster_, "home", "home");
  simulation::Random random(1);
  std::vector<StoredStream> unplaced_streams;
  int64_t revision = 0;
  for (int created_count = 0; created_count < 400 || !unplaced_streams.empty();) {
    if (created_count < 400 && (unplaced_streams.empty() || random.draw_bool(0.7))) {
      StreamRecord record{{.stream = fmt::format("s{}", created_count++), .primary = {"home"}}};
      record.pending = {"home"};
      cluster_.store_stream(unplaced_streams.emplace_back(StoredStream{record, ++revision}));
      continue;
    }
    std::swap(unplaced_streams[random.draw_below(unplaced_streams.size())],
              unplaced_streams.back());
    StoredStream& stream = unplaced_streams.back();
    stream.record.pending->witness =
        choose_first_host(cluster_, stream.record.active.stream).value();
    stream.record.creation_revision = std::exchange(stream.revision, ++revision);
    cluster_.store_stream(stream);
    unplaced_streams.pop_back();
  }
  for (const auto& [name, host] : cluster_.get_hosts()) {
    EXPECT_EQ(host.streams.size(), name == "host-east-0" ? 0 : 40) << name;
  }
}

TEST(ClusterStateTest, RefusesARecordUnderAnotherKey) {
  ClusterState cluster;
  EXPECT_THAT(cluster.apply_entry(
                  {kStreamKeyPrefix + "other", encode_record(StreamRecord{make_base()}), 1}),
              has_error(ErrorCode::kCorruption, "holds the record of"));
  EXPECT_THAT(cluster.apply_entry({kNodeKeyPrefix + "node", "{", 1}),
              has_error(ErrorCode::kCorruption, "/walwitness/nodes/node"));
  EXPECT_TRUE(cluster.get_streams().empty());
}

}  // namespace
}  // namespace walwitness
