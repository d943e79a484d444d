#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class RestartTest : public WitnessTest {
 protected:
  RestartTest() {
    has_registry_ = true;
    create_stream(stream_, start_host(host_));
    publish_record({stream_.configuration, Term{1}});
    commit_records(stream_, *open_writer(stream_), 50'000);
  }

  Status shut_down_host() {
    std::optional<Status> status;
    host_.witness->shut_down([&](const Status& result) { status = result; });
    wait_until([&] { return status.has_value(); });
    host_.process->crash();
    return *status;
  }

  void expect_serving() {
    commit_records(stream_, *open_writer(stream_), 5000);
    expect_whole_log(stream_, *open_reader(stream_, "east"));
  }

  void expect_stale() {
    poll_until([&] { return is_listed(stream_, host_); });
    EXPECT_EQ(get_status(stream_, host_).role, WitnessRole::kStale);
    EXPECT_NE(get_status(stream_, host_).unprotected_reason, "");
    EXPECT_FALSE(open_writer(stream_)->is_open);
    EXPECT_FALSE(open_reader(stream_, "east")->is_open);
  }

  TestHost& host_ = add_host("host-a");
  TestStream& stream_ = add_stream("ledger", {"east", "west"});
  simulation::RegistryServer& registry_ = world_.get_registry_server();
};

TEST_F(RestartTest, RegistersItself) {
  const auto entries = registry_.read(kNodeKeyPrefix + "host-a", Registry::Match::kKey);
  EXPECT_EQ(get_value(decode_record<NodeRecord>(entries.at(0).value)).address, "host-a:7000");
}

TEST_F(RestartTest, ResumesAfterProcessCrashWithoutRegistry) {
  registry_.set_available(false);
  restart_host(host_);
  expect_serving();
}

TEST_F(RestartTest, IsStaleAfterPowerLossUntilNewTerm) {
  host_.machine.lose_power();
  start_host(host_);
  expect_stale();
  const SealResponse seal = get_value(call(host_, Seal{stream_.configuration, Term{2}}));
  EXPECT_NE(seal.incarnation, stream_.configuration.witness.incarnation);
  EXPECT_EQ(seal.flush_lsn, stream_.get_end_lsn());
  EXPECT_TRUE(seal.is_log_intact);
  move_stream(stream_, host_, host_);
  expect_serving();
}

TEST_F(RestartTest, IsStaleOnEmptyDisk) {
  host_.process->crash();
  host_.machine.get_disk().restore_image({});
  start_host(host_);
  expect_stale();
  EXPECT_FALSE(get_value(call(host_, Seal{stream_.configuration, Term{2}})).is_log_intact);
}

TEST_F(RestartTest, IsStaleOnOldDisk) {
  const simulation::DiskImage image = host_.machine.get_disk().copy_image();
  commit_records(stream_, *open_writer(stream_), 5000);
  host_.process->crash();
  host_.machine.get_disk().restore_image(image);
  start_host(host_);
  expect_stale();
}

TEST_F(RestartTest, ResumesAfterCleanShutdownAndReboot) {
  EXPECT_TRUE(shut_down_host());
  host_.machine.lose_power();
  start_host(host_);
  EXPECT_TRUE(registry_.read(kShutdownKeyPrefix, Registry::Match::kPrefix).empty());
  expect_serving();
}

TEST_F(RestartTest, ShutdownRecordNeverValidatesOlderDisk) {
  EXPECT_TRUE(shut_down_host());
  const simulation::DiskImage image = host_.machine.get_disk().copy_image();
  registry_.set_available(false);
  launch_host(host_);
  world_.run_for(10s);
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kUnavailable);
  registry_.set_available(true);
  wait_until([&] { return host_.start_status.has_value(); });
  expect_serving();

  host_.machine.lose_power();
  host_.machine.get_disk().restore_image(image);
  start_host(host_);
  expect_stale();
}

TEST_F(RestartTest, ResumesAfterCleanShutdownDuringRegistryOutage) {
  registry_.set_available(false);
  EXPECT_FALSE(shut_down_host());
  start_host(host_);
  expect_serving();
}

TEST_F(RestartTest, IsStaleAfterDeviceFailure) {
  const auto writer = open_writer(stream_);
  const Lsn durable_lsn = stream_.get_end_lsn();
  host_.machine.get_disk().options.write_error_probability = 1;
  stream_.add_records(5000);
  wait_until([&] { return writer->error.has_value(); });
  EXPECT_EQ(writer->progress.flush_lsn, durable_lsn);
  expect_stale();
  EXPECT_NE(get_value(call(host_, GetHostStatus{})).failure, "");
  EXPECT_EQ(get_error_code(call(host_, Seal{stream_.configuration, Term{2}})), ErrorCode::kIoError);
}

TEST_F(RestartTest, LearnsTermFromRegistry) {
  const Synchronize request = make_synchronize(stream_, Term{2}, stream_.get_end_lsn(),
                                               {{"east", SlotState::kActive, Lsn{}}});
  activate_term(stream_, host_, request, get_value(synchronize(host_, request)).incarnation);
  get_value(registry_.write({kStreamKeyPrefix + "malformed", "{"}));
  publish_record({stream_.configuration, Term{2}});
  poll_until([&] { return get_status(stream_, host_).role == WitnessRole::kServing; });
  expect_serving();
}

TEST_F(RestartTest, TombstoneDeletesLogAndKeepsTerm) {
  const auto writer = open_writer(stream_);
  publish_record({.active = stream_.configuration, .claimed_term = Term{2}, .is_deleted = true});
  poll_until([&] { return !is_listed(stream_, host_); });
  world_.run_for(100ms);
  EXPECT_EQ(get_error_code(*writer), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_value(call(host_, GetHostStatus{})).live_bytes, 0);

  registry_.set_available(false);
  restart_host(host_);
  get_value(call(host_, ApplyConfiguration{stream_.configuration}));
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(call(host_, Seal{stream_.configuration, Term{2}})),
            ErrorCode::kStaleTerm);

  create_stream(add_stream("ledger", {"east", "west"}), host_, Term{3});
  registry_.set_available(true);
  world_.run_for(5s);
  expect_serving();
}

TEST_F(RestartTest, KeepsSynchronizedLogUntilItsAttemptIsSuperseded) {
  TestHost& target = start_host(add_host("host-b"));
  get_value(synchronize(target, make_synchronize(stream_, Term{2}, stream_.get_end_lsn(),
                                                 {{"east", SlotState::kActive, Lsn{}}})));
  world_.run_for(2min);
  EXPECT_TRUE(read_log(stream_, target, Lsn{}, Lsn{1000}));
  publish_record({stream_.configuration, Term{3}, PendingConfiguration{"primary", "host-a"}});
  world_.run_for(1min);
  EXPECT_EQ(get_error_code(read_log(stream_, target, Lsn{}, Lsn{1000})),
            ErrorCode::kLogNotRetained);
}

TEST_F(RestartTest, SpreadsStreamsOverDevicesAndRecoversThemInAnyOrder) {
  TestHost& host = add_host("host-b", 16 * kMiB);
  host.options.data_directories = {"/first", "/second"};
  start_host(host);
  std::set<Incarnation> incarnations;
  for (const std::string name : {"s0", "s1", "s2", "s3"}) {
    TestStream& stream = add_stream(name, {"east"});
    create_stream(stream, host);
    commit_records(stream, *open_writer(stream), 5000);
    incarnations.insert(stream.configuration.witness.incarnation);
  }
  EXPECT_EQ(incarnations.size(), 2);
  host.process->crash();
  host.options.data_directories = {"/second", "/first"};
  start_host(host);
  for (const std::string name : {"s0", "s1", "s2", "s3"}) {
    TestStream& stream = streams_.at(name);
    commit_records(stream, *open_writer(stream), 5000);
    expect_whole_log(stream, *open_reader(stream, "east"));
  }
}

}  // namespace
}  // namespace walwitness
