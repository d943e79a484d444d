#include "controller/offload_testing.h"
#include "object_store/object_key.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

/// Both replicas lack a backlog that is in the object store.
class StoreOverrideTest : public OffloadClusterTest {
 protected:
  void build_backlog() {
    for (const char* zone : {"east", "west"}) get_node(zone).crash();
    ASSERT_TRUE(wait_until([&] { return server_.objects.size() > 44; }));
  }
  /// Stops the primary and `hosts`, and starts the replicas.
  void lose_primary(const std::vector<std::string>& hosts = {"host-home-0", "host-home-1"}) {
    get_node("home").crash();
    for (const std::string& host : hosts) processes_.at(host)->crash();
    world_.run_for(1s);
    stored_lsn_ = parse_object_key(server_.objects.rbegin()->first).value().end_lsn;
    committed_records_ = std::exchange(streams_.at("s0").committed_records, {});
    append_interval_ = 10s;
    for (const char* zone : {"east", "west"}) start_database("s0", zone);
    world_.run_for(2s);
  }
  void stop_controller() { processes_.at("controller-west")->crash(); }
  /// Calls `action` once, when the command has reported `text`.
  void run_at_progress(const std::string& text, const Task& action) {
    if (progress_.find(text) != std::string::npos) return action();
    world_.schedule(1ms, [=, this] { run_at_progress(text, action); });
  }
  StreamEvacuation evacuate(EvacuateRequest request = {}) {
    request.zone = "home";
    request.allow_data_loss = true;
    return run_command<std::vector<StreamEvacuation>>(&Operator::evacuate, request).value().at(0);
  }
  void expect_refusal(const std::string& cause) {
    const Term term = get_active().term;
    const Result<Configuration> result = promote({.stream = "s0", .allow_data_loss = true});
    ASSERT_FALSE(result) << progress_;
    EXPECT_THAT(result.error().message, HasSubstr(cause));
    EXPECT_THAT(result.error().message, HasSubstr("--allow-store-loss"));
    EXPECT_EQ(get_active().term, term);
  }
  /// The active term starts at the last record below `end_lsn`, and both replicas have that record.
  void expect_commits_up_to(Lsn end_lsn) {
    const Lsn start_lsn = get_active().history.back().start_lsn;
    ASSERT_GT(start_lsn + 2 * record_bytes_, end_lsn) << progress_;
    const size_t record_count = start_lsn.value / (record_bytes_ + 100);
    for (const char* zone : {"east", "west"}) {
      const Records& records = get_node(zone).records;
      ASSERT_TRUE(wait_until([&] { return records.size() >= record_count; })) << zone;
      EXPECT_EQ(records[record_count - 1], committed_records_.at(record_count - 1));
    }
  }
  void expect_repetition_to_keep_the_store() {
    server_.options = {};
    world_.run_for(10s);
    ASSERT_TRUE(promote({.stream = "s0", .allow_data_loss = true})) << progress_;
    expect_commits_up_to(stored_lsn_);
  }
  void expect_promotion_without_the_store() {
    ASSERT_TRUE(promote({.stream = "s0", .allow_data_loss = true, .allow_store_loss = true}))
        << progress_;
    EXPECT_LT(get_active().history.back().start_lsn + kMiB, stored_lsn_);
  }

  Lsn stored_lsn_;
  Records committed_records_;
};

TEST_F(StoreOverrideTest, EvacuationAndItsDryRunRefuseBeforeTheClaimWhileTheStoreIsDown) {
  build_backlog();
  lose_primary();
  server_.options.is_down = true;
  world_.run_for(60s);
  const Term claimed_term = get_record().claimed_term;
  for (const bool is_dry_run : {true, false}) {
    EXPECT_THAT(evacuate({.is_dry_run = is_dry_run}).status,
                has_error(ErrorCode::kUnavailable, "the object store has commits up to lsn="));
  }
  EXPECT_EQ(get_record().claimed_term, claimed_term);
  expect_repetition_to_keep_the_store();
}

TEST_F(StoreOverrideTest, EvacuationNamesTheStoredLogThatItGivesUp) {
  build_backlog();
  lose_primary();
  server_.options.is_down = true;
  for (const bool is_dry_run : {true, false}) {
    const StreamEvacuation result = evacuate({.is_dry_run = is_dry_run, .allow_store_loss = true});
    ASSERT_TRUE(result.status) << progress_;
    EXPECT_THAT(result.data_loss, HasSubstr("; the object store has log up to lsn="));
  }
  EXPECT_LT(get_active().history.back().start_lsn + kMiB, stored_lsn_);
}

TEST_F(StoreOverrideTest, RefusesIfNoControllerHasRecordedTheBacklog) {
  stop_controller();
  build_backlog();
  lose_primary();
  ASSERT_TRUE(get_offload_record().offload.runs.empty());
  server_.options.is_down = true;
  world_.run_for(60s);
  expect_refusal("may have commits that no replica has");
  expect_repetition_to_keep_the_store();
}

TEST_F(StoreOverrideTest, RefusesIfTheStoreFailsDuringTheLoad) {
  build_backlog();
  lose_primary();
  run_at_progress("claimed term", [this] { server_.options.is_down = true; });
  expect_refusal("made no progress");
  expect_repetition_to_keep_the_store();
}

TEST_F(StoreOverrideTest, RefusesIfTheStoreLooksEmptyDuringTheLoad) {
  stop_controller();
  build_backlog();
  lose_primary();
  run_at_progress("claimed term", [this] { server_.options.appears_empty = true; });
  expect_refusal("made no progress");
  expect_repetition_to_keep_the_store();
}

TEST_F(StoreOverrideTest, RefusesIfTheStoreFailsDuringTheCopy) {
  build_backlog();
  lose_primary();
  run_at_progress("sealed term", [this] { server_.options.is_down = true; });
  expect_refusal("made no progress");
  expect_repetition_to_keep_the_store();
}

TEST_F(StoreOverrideTest, EndsBeforeAnObjectThatIsLostAfterTheLoad) {
  build_backlog();
  lose_primary();
  const std::string key = std::prev(server_.objects.end(), 10)->first;
  run_at_progress("sealed term", [&] { server_.objects.erase(key); });
  ASSERT_TRUE(promote({.stream = "s0", .allow_data_loss = true})) << progress_;
  expect_commits_up_to(parse_object_key(key).value().begin_lsn);
}

TEST_F(StoreOverrideTest, ChoosesAHostThatReadsTheStoreAlthoughNoBacklogIsRecorded) {
  stop_controller();
  configure_host_ = [](WitnessOptions&, simulation::Process&) {};
  start_host("host-east-0");
  build_backlog();
  lose_primary();
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-east", .allow_data_loss = true}));
  expect_commits_up_to(stored_lsn_);
}

TEST_F(StoreOverrideTest, RefusesIfASurvivingWitnessCannotReadTheStore) {
  build_backlog();
  stop_controller();
  server_.options.is_down = true;
  lose_primary({});
  expect_refusal("which host-home-0 reads from the object store");
  expect_promotion_without_the_store();
}

TEST_F(StoreOverrideTest, RefusesToEndAtTheOldDiskOfAWitness) {
  const simulation::DiskImage image = get_machine("host-home-0").get_disk().copy_image();
  build_backlog();
  stop_controller();
  lose_primary();
  replace_disk("host-home-0", image);
  start_host("host-home-0");
  world_.run_for(2s);
  expect_refusal("stop them and repeat the command");
  processes_.at("host-home-0")->crash();
  expect_repetition_to_keep_the_store();
}

}  // namespace
}  // namespace walwitness
