#include "controller/offload_testing.h"
#include "object_store/object_key.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

TEST_F(OffloadClusterTest, RecordsRunsAndSlotsAndFreesTheObjectsAfterACatchUp) {
  offload_backlog();
  const OffloadRecord record = get_offload_record();
  EXPECT_EQ(record.term, get_active().term);
  EXPECT_EQ(record.slots.size(), 2);
  EXPECT_LE(record.floor_lsn, get_node("west").node->get_status().flush_lsn);

  expect_catch_up_without_resync();
  EXPECT_TRUE(wait_until([&] { return get_offload_record().offload.runs.empty(); }));
  EXPECT_TRUE(wait_until([&] { return server_.objects.size() == 1; }));
}

TEST_F(OffloadClusterTest, WritesOnceForAStreamWithoutABacklog) {
  const int64_t revision = read_offload_entry().revision;
  world_.run_for(30s);
  EXPECT_EQ(read_offload_entry().revision, revision);
  EXPECT_EQ(server_.objects.size(), 1);
}

TEST_F(OffloadClusterTest, PermitsNoUploadWhileAHostOfThePreviousReleaseIsRegistered) {
  NodeRecord host{.name = "host-west-9",
                  .kind = NodeKind::kWitness,
                  .zone = "west",
                  .address = "host-west-9:1"};
  host.feature_level = kFeatureLevelOf030;
  simulation::RegistryServer& registry = world_.get_registry_server();
  ASSERT_TRUE(registry.write({kNodeKeyPrefix + host.name, encode_record(host)}));
  ASSERT_TRUE(registry.write({kOffloadKeyPrefix + "s0", std::nullopt}));
  get_node("west").process->pause();
  world_.run_for(1500ms);
  EXPECT_EQ(server_.objects.size(), 1);
  const ClusterStatus status = run_command<ClusterStatus>(&Operator::get_status).value();
  EXPECT_THAT(status.streams.at(0).status.offload_error, testing::HasSubstr("restart host-west-9"));

  host.feature_level = kFeatureLevelOf040;
  ASSERT_TRUE(registry.write({kNodeKeyPrefix + host.name, encode_record(host)}));
  EXPECT_TRUE(wait_until([&] { return server_.objects.size() > 10; }));
}

TEST_F(OffloadClusterTest, FloorWaitsForAMirror) {
  // A partitioned mirror frees no log, and would be replaced once its journal is full.
  host_capacity_bytes_ = kGiB;
  replace_disk("host-home-1");
  start_host("host-home-1");
  world_.run_for(5s);
  ASSERT_TRUE(run_command<Configuration>(&Operator::set_stream,
                                         SetStreamRequest{.stream = "s0", .witness_count = 2}));
  ASSERT_TRUE(wait_until([&] { return list_counted_witnesses(get_active()).size() == 2; }));
  offload_backlog();
  // The mirror keeps committing, but no longer learns that the replica advances.
  const std::string mirror = get_active().mirrors.at(0).name;
  partition(get_active().witness.name, mirror);
  const Lsn floor_lsn = get_node("west").node->get_status().flush_lsn;
  const Lsn end_lsn = get_node("east").node->get_status().flush_lsn;
  expect_catch_up_without_resync();
  ASSERT_TRUE(wait_until([&] {
    const std::vector<Slot> slots = get_offload_record().slots;
    return std::ranges::all_of(slots, [&](const Slot& slot) { return slot.flush_lsn >= end_lsn; });
  }));
  world_.run_for(10 * controller_options_.offload_record_interval);
  ASSERT_EQ(get_active().mirrors.at(0).name, mirror);
  EXPECT_LE(get_offload_record().floor_lsn, floor_lsn);

  world_.get_fabric().heal_all();
  EXPECT_TRUE(wait_until([&] { return get_offload_record().floor_lsn > floor_lsn; }));
}

TEST_F(OffloadClusterTest, BacklogSurvivesAMove) {
  offload_backlog();
  ASSERT_TRUE(move_stream("host-home-1"));
  replace_disk("host-home-0");
  expect_catch_up_without_resync();
}

TEST_F(OffloadClusterTest, BacklogSurvivesTheLossOfItsHost) {
  offload_backlog();
  replace_disk("host-home-0");
  ASSERT_TRUE(wait_until([&] { return get_active().witness.name == "host-home-1"; }));
  world_.run_for(5s);
  expect_catch_up_without_resync();
}

TEST_F(OffloadClusterTest, BacklogSurvivesWhenOnlyTheRegistryHasItsSlot) {
  // As `registry recover --ignore` leaves it.
  StreamRecord record = get_record();
  set_override_term(record.active, Term{record.active.term.value + 1});
  ++record.active.revision;
  ASSERT_TRUE(world_.get_registry_server().write({kStreamKeyPrefix + "s0", encode_record(record)}));
  offload_backlog();
  // A restarted primary has forgotten the slots, which a PostgreSQL primary never knows.
  get_node("home").crash();
  replace_disk("host-home-0");
  start_database("s0", "home");
  world_.run_for(2s);
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-home", .trust_disk = true}));
  world_.run_for(5s);
  expect_catch_up_without_resync();
}

TEST_F(OffloadClusterTest, BacklogSurvivesWhenItsRecordIsOlderThanAnOverride) {
  offload_backlog();
  const RegistryEntry entry = read_offload_entry();
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-east", .trust_disk = true}));
  ASSERT_EQ(get_override_term(get_active()), get_active().term);
  get_node("east").crash();
  replace_disk(get_active().witness.name);
  ASSERT_TRUE(world_.get_registry_server().write({entry.key, entry.value}));
  start_database("s0", "east");
  world_.run_for(2s);
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-east", .trust_disk = true}));
  world_.run_for(5s);
  expect_catch_up_without_resync();
}

TEST_F(OffloadClusterTest, RegistryRecoveryRestoresTheRunsAndSlots) {
  simulation::RegistryServer& registry = world_.get_registry_server();
  const auto image = registry.copy_image();
  offload_backlog();
  processes_.at("controller-west")->crash();
  const OffloadRecord expected = get_offload_record();
  registry.restore_image(image);
  ASSERT_TRUE(run_command<void>(&Operator::recover_registry, std::set<std::string>{"s0-west"}));
  const OffloadRecord record = get_offload_record();
  ASSERT_FALSE(record.offload.runs.empty());
  EXPECT_GE(record.offload.runs.back().end_lsn, expected.offload.runs.back().end_lsn);
  EXPECT_EQ(record.slots.back(), expected.slots.back());

  get_node("home").crash();
  replace_disk("host-home-0");
  start_database("s0", "home");
  start_leader();
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-home", .trust_disk = true}));
  world_.run_for(5s);
  expect_catch_up_without_resync();
}

TEST_F(OffloadClusterTest, OverrideContinuesAtTheLastRecordInTheStore) {
  for (const char* zone : {"east", "west"}) get_node(zone).crash();
  ASSERT_TRUE(wait_until([&] { return server_.objects.size() > 40; }));
  get_node("home").crash();
  processes_.at("host-home-0")->crash();
  world_.run_for(1s);
  const Lsn stored_lsn = parse_object_key(server_.objects.rbegin()->first).value().end_lsn;
  const Records committed_records = std::exchange(streams_.at("s0").committed_records, {});
  append_interval_ = 10s;
  for (const char* zone : {"east", "west"}) start_database("s0", zone);
  world_.run_for(2s);
  ASSERT_TRUE(promote({.stream = "s0", .allow_data_loss = true})) << progress_;
  const Lsn start_lsn = get_active().history.back().start_lsn;
  EXPECT_LE(start_lsn, stored_lsn);
  ASSERT_LT(stored_lsn - start_lsn, 2 * record_bytes_) << progress_;
  const size_t record_count = start_lsn.value / (record_bytes_ + 100);
  for (const char* zone : {"east", "west"}) {
    const Records& records = get_node(zone).records;
    ASSERT_TRUE(wait_until([&] { return records.size() >= record_count; })) << zone;
    EXPECT_EQ(records[record_count - 1], committed_records.at(record_count - 1));
  }
}

TEST_F(OffloadClusterTest, BacklogMovesToAnotherZoneRatherThanToAHostWithoutTheStore) {
  configure_host_ = [](WitnessOptions&, simulation::Process&) {};
  start_host("host-home-1");
  offload_backlog();
  replace_disk("host-home-0");
  ASSERT_TRUE(wait_until([&] { return get_active().witness.name != "host-home-0"; }));
  world_.run_for(5s);
  EXPECT_NE(get_active().witness.name, "host-home-1");
  expect_catch_up_without_resync();
  EXPECT_TRUE(wait_until([&] { return get_active().witness.name == "host-home-1"; }));
}

TEST_F(OffloadClusterTest, BacklogSurvivesAFailover) {
  offload_backlog();
  get_node("home").crash();
  ASSERT_TRUE(wait_until([&] { return get_active().primary.name == "s0-east"; }));
  replace_disk("host-home-0");
  expect_catch_up_without_resync();
}

}  // namespace
}  // namespace walwitness
