#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

/// Failures that need more than the replacement of one silent member.
class PauseTest : public ClusterTest {
 protected:
  PauseTest() { append_interval_ = 20ms; }

  void set_disk_latency(const std::string& host, Duration latency) {
    get_machine(host).get_disk().options.latency = {latency, latency};
  }
  size_t count_streams(const std::string& host) {
    return std::ranges::count_if(
        streams_, [&](const auto& entry) { return get_active(entry.first).witness.name == host; });
  }
  uint64_t count_claims() {
    uint64_t claim_count = 0;
    for (const auto& [name, stream] : streams_) {
      claim_count += get_record(name).claimed_term.value - 1;
    }
    return claim_count;
  }
  /// Returns the milliseconds until `condition` holds.
  int64_t measure_time(const std::function<bool()>& condition) {
    const TimePoint start_time = world_.get_time();
    EXPECT_TRUE(wait_until(condition, 20s));
    return record_time(world_.get_time() - start_time);
  }
  static int64_t record_time(Duration duration) {
    RecordProperty("duration_ms", duration / 1ms);
    return duration / 1ms;
  }
  void cut_primary_from_hosts() {
    isolate("s0-home");
    world_.get_fabric().heal(get_machine("s0-home"), get_machine("controller-west"));
  }
};

TEST_F(PauseTest, StandbyReplacesASilentLeaderBeforeItsLeaseExpires) {
  // As when etcd elects a leader, which renews every lease.
  controller_options_.lease_time_to_live = 5s;
  create_streams();
  start_leader("controller-home");
  const Controller& east = start_controller("controller-east");
  const Controller& west = start_controller("controller-west");
  world_.run_for(2s);
  for (const char* name : {"controller-home", "s0-home"}) get_machine(name).lose_power();
  expect_convergence();
  EXPECT_LT(record_time(get_longest_pause()), 2000);
  world_.run_for(10s);
  EXPECT_EQ(east.get_statistics().leadership_count + west.get_statistics().leadership_count, 1);
  EXPECT_EQ(count_claims(), 1);
}

TEST_F(PauseTest, StandbyLeavesALeaderThatAnyHostHears) {
  controller_options_.lease_time_to_live = 10s;
  create_streams();
  const Controller& leader = start_leader("controller-home");
  const Controller& standby = start_controller("controller-east");
  world_.run_for(2s);
  processes_["controller-home"]->pause();
  world_.run_for(700ms);
  processes_["controller-home"]->resume();
  // The standby sees only a minority of the hosts, and they miss the leader.
  partition("controller-home", "host-east-0");
  world_.run_for(3s);
  for (const char* host : {"host-home-0", "host-home-1", "host-west-0"}) {
    partition("controller-east", host);
  }
  world_.run_for(3s);
  world_.get_fabric().heal_all();
  world_.get_registry_server().set_available(false);
  world_.run_for(1200ms);
  world_.get_registry_server().set_available(true);
  world_.run_for(3s);
  EXPECT_TRUE(leader.get_statistics().is_leader);
  EXPECT_EQ(standby.get_statistics().leadership_count, 0);
}

TEST_F(PauseTest, PromotesAPrimaryThatReachesNoHost) {
  create_streams();
  start_leader();
  cut_primary_from_hosts();
  EXPECT_TRUE(wait_until([&] { return get_active().primary.name != "s0-home"; }));
  world_.get_fabric().heal_all();
  expect_convergence();
  EXPECT_LT(record_time(get_longest_pause()), 3000);
}

TEST_F(PauseTest, KeepsAPrimaryThatReachesItsHostAgain) {
  create_streams();
  start_leader();
  for (const Duration duration : {1200ms, 1500ms, 1800ms}) {
    cut_primary_from_hosts();
    world_.run_for(duration);
    world_.get_fabric().heal_all();
    world_.run_for(10s);
    EXPECT_EQ(get_active().primary.name, "s0-home") << duration / 1ms;
  }
}

TEST_F(PauseTest, WaitsLongerForAPrimaryThatReachesAnotherZone) {
  create_streams();
  start_leader();
  for (const char* host : {"host-home-0", "host-home-1"}) partition("s0-home", host);
  world_.run_for(3800ms);
  world_.get_fabric().heal_all();
  world_.run_for(10s);
  EXPECT_EQ(get_active().primary.name, "s0-home");
}

TEST_F(PauseTest, ReplacesAPrimaryThatStaysCutOffFromTheHostsOfItsZone) {
  create_streams();
  start_leader();
  for (const char* host : {"host-home-0", "host-home-1"}) partition("s0-home", host);
  EXPECT_LT(measure_time([&] { return get_active().primary.name != "s0-home"; }), 5500);
}

/// The parameter is the duration of the first partition in milliseconds.
class RepeatedPartitionTest : public PauseTest, public testing::WithParamInterface<int> {};

TEST_P(RepeatedPartitionTest, CommitsResumeDuringALastingPartitionAfterAShortOne) {
  create_streams();
  start_leader();
  for (const char* host : {"host-home-0", "host-home-1"}) partition("s0-home", host);
  world_.run_for(GetParam() * 1ms);
  world_.get_fabric().heal_all();
  world_.run_for(10s);
  ASSERT_EQ(get_active().primary.name, "s0-home");
  for (const char* host : {"host-home-0", "host-home-1"}) partition("s0-home", host);
  // After some first partitions, the repair is a host of another zone instead of a promotion.
  expect_convergence();
  EXPECT_LT(record_time(get_longest_pause()), 5500);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, RepeatedPartitionTest,
                         testing::Values(1000, 2000, 3700, 3800));

TEST_F(PauseTest, DrainsALostHostAtOnce) {
  create_streams(40);
  get_machine("host-home-0").lose_power();
  std::optional<Status> status;
  operator_->drain_host("host-home-0", [&](const Status& result) { status = result; });
  EXPECT_LT(measure_time([&] { return status.has_value(); }), 2500);
  EXPECT_TRUE(status.value());
  expect_convergence();
}

class SlowDiskTest : public PauseTest, public testing::WithParamInterface<int> {};

TEST_P(SlowDiskTest, MovesTheStreamsToAFasterHostForGood) {
  create_streams(10);
  start_leader();
  set_disk_latency("host-home-1", 1ms);
  set_disk_latency("host-home-0", GetParam() * 1ms);
  EXPECT_LT(measure_time([&] { return count_streams("host-home-1") == 10; }), 3000);
  expect_convergence();
  world_.run_for(20s);
  EXPECT_EQ(count_claims(), 10);
}

INSTANTIATE_TEST_SUITE_P(LatencyMilliseconds, SlowDiskTest, testing::Values(60, 400, 4000));

TEST_F(PauseTest, MovesAStreamThatWritesRarelyOffASlowDisk) {
  create_streams();
  append_interval_ = 900ms;
  start_leader();
  set_disk_latency("host-home-0", 100ms);
  EXPECT_LT(measure_time([&] { return count_streams("host-home-1") == 1; }), 3500);
}

TEST_F(PauseTest, MovesNothingAfterAShortStallOrWhileEveryDiskIsSlow) {
  create_streams(4);
  start_leader();
  const auto stall_disks = [&](const std::vector<std::string>& hosts, Duration latency,
                               Duration duration) {
    for (const std::string& host : hosts) set_disk_latency(host, latency);
    world_.run_for(duration);
    for (const std::string& host : hosts) set_disk_latency(host, 1ms);
    world_.run_for(latency + 2s);
    EXPECT_EQ(count_claims(), 0) << latency / 1ms;
  };
  stall_disks({"host-home-0"}, 900ms, 30ms);
  for (const Duration latency : {60ms, 400ms, 3000ms}) {
    stall_disks({"host-home-0", "host-home-1", "host-east-0", "host-west-0"}, latency, 8s);
  }
}

TEST_F(PauseTest, StaysInAnotherZoneWhileTheDiskIsSlow) {
  create_streams();
  start_leader();
  get_machine("host-home-1").lose_power();
  set_disk_latency("host-home-0", 400ms);
  EXPECT_LT(measure_time([&] { return count_streams("host-home-0") == 0; }), 3000);
  EXPECT_TRUE(get_record().is_placement_temporary);
  world_.run_for(30s);
  EXPECT_EQ(count_claims(), 1);
}

TEST_F(PauseTest, SpreadsTheStreamsOfASaturatedDeviceWithoutOscillation) {
  // Each device sustains fewer than 6 of the 8 streams, far below its max_write_rate.
  for (const char* host : {"host-home-0", "host-home-1"}) {
    get_machine(host).get_disk().options.serial_device = {.read_bytes_per_second = 100 * kMiB,
                                                          .write_bytes_per_second = 2400 * kKiB};
  }
  create_streams(8);
  for (const char* host : {"host-east-0", "host-west-0"}) {
    ASSERT_TRUE(run_command<void>(&Operator::drain_host, host));
  }
  start_leader();
  record_bytes_ = 8 * kKiB;
  world_.run_for(20s);
  const uint64_t claim_count = count_claims();
  RecordProperty("claim_count", claim_count);
  RecordProperty("remaining_stream_count", count_streams("host-home-0"));
  EXPECT_THAT(count_streams("host-home-0"), testing::AllOf(testing::Ge(3), testing::Le(5)));
  world_.run_for(15s);
  EXPECT_EQ(count_claims(), claim_count);
}

}  // namespace
}  // namespace walwitness
