#include <gtest/gtest.h>

#include "postgres/module_protocol.h"
#include "postgres/witness_list.h"
#include "postgres_control/node/conninfo.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/demotion_plans.h"
#include "protocol/asynchronous_primary.h"
#include "tests/simulation/postgres/deployment.h"
#include "tests/simulation/postgres/session.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using enum PostgresNode::Type;

/// Injects one fault at a chosen step. The parameter varies only the zones and the latencies.
class DirectedFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit DirectedFaultTest(bool has_parallel_flush = false)
      : deployment_(world_, report_, /*uses_two_witnesses=*/true, /*uses_object_store=*/false,
                    has_parallel_flush) {
    for (PostgresNode* node : deployment_.list_nodes(kDatabase)) node->behavior.has_archive = true;
  }

  void attach_stream() {
    ASSERT_TRUE(world_.run_until([&] { return active_.term != Term{}; }));
    write_rows();
    ASSERT_TRUE(world_.run_until([&] { return !is_marked_asynchronous(active_); }));
  }

  void wait_for_mirror() {
    ASSERT_TRUE(world_.run_until([&] { return list_counted_witnesses(active_).size() == 2; }));
    world_.run_for(2s);
  }

  /// Clients write to every server that is not in recovery, also to a deposed one.
  void write_rows() {
    for (const PostgresNode* node : deployment_.list_nodes(kDatabase)) {
      Server* server = node->find_server();
      if (is_writing_ && server && !server->recovery && !node->process->is_paused())
        server->commit_row(100);
    }
    world_.schedule(5ms, [this] { write_rows(); });
  }

  void expect_commit() {
    const RowOracle& oracle = deployment_.oracle;
    EXPECT_TRUE(world_.run_until(
        [&, row = oracle.get_newest_row()] { return oracle.get_confirmed_row() > row; }, 30s));
    EXPECT_EQ(report_.get_result().violation, "");
  }

  static void erase_node(PostgresNode& node) {
    node.machine.lose_power();
    node.machine.get_disk().restore_image({});
    node.files.reset();
  }

  static void restore_files(PostgresNode& node, const ServerFiles& files) {
    node.machine.lose_power();
    node.files = files;
  }

  World world_{GetParam()};
  Report report_{world_, /*is_tracing=*/std::getenv("WALWITNESS_TEST_LOG") != nullptr};
  Deployment deployment_;
  const Configuration& active_ = deployment_.record.active;
  PostgresNode& primary_ = *deployment_.find_node("db-0");
  PostgresNode& candidate_ = *deployment_.find_node("db-1");
  bool is_writing_ = true;
};

TEST_P(DirectedFaultTest, PrimaryIsReplacedOnceTheAsynchronousMarkIsRemoved) {
  attach_stream();
  erase_node(primary_);
  expect_commit();
}

TEST_P(DirectedFaultTest, CandidateGetsTheLastCommitsOfTheMirrorFromItsOwner) {
  attach_stream();
  wait_for_mirror();
  const Term term = active_.term;
  const std::string owner = active_.witness.name;
  world_.get_fabric().partition(primary_.machine, deployment_.find_node(owner)->machine);
  world_.run_for(200ms);
  const uint64_t row = deployment_.oracle.get_confirmed_row();
  erase_node(primary_);
  ASSERT_TRUE(world_.run_until([&] { return active_.term > term; }));
  PostgresNode& promoted = *deployment_.find_node(active_.primary.name);
  EXPECT_EQ(postgres::parse_conninfo(promoted.files->settings["primary_conninfo"])["host"], owner);
  EXPECT_GE(promoted.server->position.last_row, row);
  expect_commit();
}

TEST_P(DirectedFaultTest, WitnessKeepsItsLoginUntilThePromotionHasEnded) {
  attach_stream();
  wait_for_mirror();
  for (PostgresNode* node : deployment_.list_nodes(kDatabase))
    node->behavior.promotion_latency = {1s, 1s};
  const Term term = active_.term;
  erase_node(primary_);
  ASSERT_TRUE(world_.run_until([&] { return active_.term > term; }));
  const Server& server = *deployment_.find_node(active_.primary.name)->server;
  const auto is_witness = [&](const Session& session) {
    return !session.is_closed() &&
           postgres::decode_witness_name(session.get_application_name()).term == active_.term.value;
  };
  ASSERT_TRUE(world_.run_until([&] { return std::ranges::any_of(server.sessions, is_witness); }));
  ASSERT_NE(server.recovery, nullptr);
  EXPECT_TRUE(world_.run_until([&] {
    const auto session = std::ranges::find_if(server.sessions, is_witness);
    return session == server.sessions.end() || session->is_synchronous();
  }));
  EXPECT_TRUE(std::ranges::any_of(server.sessions, is_witness));
  expect_commit();
}

TEST_P(DirectedFaultTest, CandidateThatAnswersSlowlyAfterTheClaimIsPromoted) {
  attach_stream();
  wait_for_mirror();
  const Term term = active_.term;
  const ServerBehavior behavior = candidate_.behavior;
  deployment_.on_record_changed = [&] {
    // The first state and the reload then take over half of the request's timeout each.
    const bool is_claimed = deployment_.record.pending && active_.term == term;
    candidate_.behavior.statement_latency =
        is_claimed ? DurationRange{550ms, 550ms} : behavior.statement_latency;
    candidate_.behavior.reload_latency =
        is_claimed ? DurationRange{2500ms, 2500ms} : behavior.reload_latency;
  };
  deployment_.promote({kPostgresStream, candidate_.get_name()});
  ASSERT_TRUE(world_.run_until([&] { return active_.term > term; }, 60s));
  EXPECT_EQ(active_.primary.name, candidate_.get_name());
  expect_commit();
}

TEST_P(DirectedFaultTest, PromoteWaitsForACandidateOnAnOverloadedMachine) {
  attach_stream();
  wait_for_mirror();
  for (PostgresNode* controller : deployment_.list_nodes(kController)) controller->process->pause();
  deployment_.promote({kPostgresStream, candidate_.get_name()});
  ASSERT_TRUE(world_.run_until([&] { return active_.primary.name == candidate_.get_name(); }));
  const DurationRange latency = std::exchange(candidate_.behavior.statement_latency, {4s, 4s});
  world_.run_for(15s);
  candidate_.behavior.statement_latency = latency;
  ASSERT_TRUE(world_.run_until([&] { return deployment_.promotion_count == 0; }, 60s));
  EXPECT_EQ(deployment_.failed_promotion_count, 0);
  expect_commit();
}

TEST_P(DirectedFaultTest, PrimaryFollowsItsTimelineFromACopyThatHasOnlySkippedIds) {
  attach_stream();
  wait_for_mirror();
  erase_node(primary_);
  PostgresNode* promoted = nullptr;
  ASSERT_TRUE(world_.run_until([&] {
    promoted = deployment_.find_node(active_.primary.name);
    return promoted->files && !promoted->files->wal.history_files.empty();
  }));
  const ServerFiles files = *promoted->files;
  ASSERT_TRUE(files.is_standby);
  expect_commit();

  const uint64_t row = deployment_.oracle.get_confirmed_row();
  restore_files(*promoted, files);
  EXPECT_TRUE(world_.run_until(
      [&] { return promoted->find_server() && promoted->server->position.last_row >= row; }, 30s));
  expect_commit();
}

TEST_P(DirectedFaultTest, RestartedCandidateStopsFollowingTheDeposedPrimary) {
  attach_stream();
  wait_for_mirror();
  // The candidate must fetch the end of the log from the primary.
  candidate_.behavior.disk_resume_time = world_.get_time() + 200ms;
  deployment_.promote({kPostgresStream, candidate_.get_name()});
  ASSERT_TRUE(world_.run_until([&] { return active_.primary.name == candidate_.get_name(); }));
  ServerSettings& settings = candidate_.files->settings;
  settings["primary_conninfo"] = fmt::format("application_name={} host=db-0 port=5432 user=ledger",
                                             postgres::kHandoverApplicationName);
  settings["primary_slot_name"] = "";
  settings[postgres::kUnverifiedLogSetting] = "on";
  ASSERT_TRUE(candidate_.files->is_standby);
  candidate_.machine.lose_power();
  for (PostgresNode* controller : deployment_.list_nodes(kController))
    world_.get_fabric().partition(controller->machine, primary_.machine);
  world_.get_fabric().partition(deployment_.operator_process.get_machine(), primary_.machine);
  expect_commit();
}

TEST_P(DirectedFaultTest, ForcedPromotionKeepsTheLogOfACandidateWhoseSealTimesOut) {
  attach_stream();
  wait_for_mirror();
  const Lsn replayed_lsn = candidate_.server->position.lsn;
  erase_node(primary_);
  for (const Member& witness : list_witnesses(active_))
    erase_node(*deployment_.find_node(witness.name));
  world_.run_for(2s);
  deployment_.allows_data_loss = true;
  deployment_.promote({kPostgresStream, candidate_.get_name(), false, /*allow_data_loss=*/true});
  ASSERT_TRUE(world_.run_until([&] { return deployment_.record.pending.has_value(); }));
  for (const Member& replica : active_.replicas)
    deployment_.find_node(replica.name)->process->pause();
  world_.run_for(ReconfigurationOptions().request_timeout + 500ms);
  for (const Member& replica : active_.replicas)
    deployment_.find_node(replica.name)->process->resume();

  ASSERT_TRUE(world_.run_until([&] { return deployment_.promotion_count == 0; }));
  if (active_.primary.name == primary_.get_name())
    deployment_.promote({kPostgresStream, candidate_.get_name(), false, /*allow_data_loss=*/true});
  expect_commit();
  EXPECT_GE(active_.history.back().start_lsn, replayed_lsn);
}

TEST_P(DirectedFaultTest, AbandonedHandoverDoesNotTakeEffectWithALaterReload) {
  attach_stream();
  wait_for_mirror();
  ServerSettings& settings = candidate_.files->settings;
  const std::string witness_conninfo = settings["primary_conninfo"];
  // What a promotion leaves in the file of a candidate that ignores reloads.
  candidate_.behavior.ignores_reloads = true;
  settings["primary_conninfo"] = fmt::format("application_name={} host=db-0 port=5432 user=ledger",
                                             postgres::kHandoverApplicationName);
  settings["primary_slot_name"] = "";
  settings[postgres::kUnverifiedLogSetting] = "on";

  ASSERT_TRUE(world_.run_until([&] { return settings[postgres::kUnverifiedLogSetting] == "off"; }));
  EXPECT_EQ(postgres::parse_conninfo(settings["primary_conninfo"]),
            postgres::parse_conninfo(witness_conninfo));
  EXPECT_NE(settings["primary_slot_name"], "");
}

TEST_P(DirectedFaultTest, PromoteEndsIfItsCandidateRestartsDuringADemotion) {
  attach_stream();
  wait_for_mirror();
  // Without another candidate, the switchover demotes the primary.
  for (const Member& replica : active_.replicas) {
    if (replica.name != candidate_.get_name()) erase_node(*deployment_.find_node(replica.name));
  }
  for (PostgresNode* controller : deployment_.list_nodes(kController)) controller->process->pause();
  deployment_.promote({kPostgresStream, candidate_.get_name()});
  ASSERT_TRUE(world_.run_until([&] {
    return active_.primary.name == candidate_.get_name() &&
           candidate_.files->settings["primary_conninfo"].find(
               postgres::kHandoverApplicationName) != std::string::npos;
  }));
  ASSERT_NE(postgres::find_demoted_node(active_), nullptr);
  candidate_.machine.lose_power();
  EXPECT_TRUE(world_.run_until([&] { return deployment_.promotion_count == 0; }, 60s));
}

/// The witness stores no log, so the sample of the comparison is empty and at the end of a file.
TEST_P(DirectedFaultTest, PrimaryThatRestartsAtASegmentBoundaryIsNotMarkedAsAnOldDisk) {
  attach_stream();
  wait_for_mirror();
  is_writing_ = false;
  primary_.server->insert_record({WalRecord::Kind::kSwitch});
  world_.run_for(2s);
  erase_node(primary_);
  for (const Member& witness : list_witnesses(active_))
    erase_node(*deployment_.find_node(witness.name));
  // Prevents the next witness's backfill.
  for (const PostgresNode* host : deployment_.list_nodes(kWitness)) {
    for (const PostgresNode* node : deployment_.list_nodes(kDatabase))
      world_.get_fabric().partition(host->machine, node->machine);
  }
  world_.run_for(2s);
  deployment_.allows_data_loss = true;
  deployment_.promote({kPostgresStream, candidate_.get_name(), false, /*allow_data_loss=*/true});
  ASSERT_TRUE(world_.run_until([&] { return !candidate_.files->is_standby; }));
  const Term term = active_.term;
  const Lsn start_lsn = active_.history.back().start_lsn;
  ASSERT_EQ(start_lsn, get_segment_lsn(start_lsn));
  candidate_.process->crash();

  const auto is_marked = [&] {
    return candidate_.files->settings["primary_slot_name"] == postgres::kOldDiskSlotName;
  };
  ASSERT_TRUE(world_.run_until([&] { return is_marked() || active_.term > term; }, 30s));
  ASSERT_FALSE(is_marked());
  world_.get_fabric().heal_all();
  is_writing_ = true;
  expect_commit();
}

class ParallelFlushFaultTest : public DirectedFaultTest {
 protected:
  ParallelFlushFaultTest() : DirectedFaultTest(/*has_parallel_flush=*/true) {}
};

/// A synchronization would compare the logs only below commit_lsn, and can begin before the reload
/// with which the seal's marker of an old disk takes effect.
TEST_P(ParallelFlushFaultTest, PrimaryWhoseSealFindsMissingLogIsPromisedNoTerm) {
  attach_stream();
  wait_for_mirror();
  const Term term = active_.term;
  primary_.behavior.disk_resume_time = world_.get_time() + 101ms;
  world_.run_for(100ms);
  primary_.machine.lose_power();
  primary_.files->sent_records.clear();
  primary_.behavior.reload_latency = {20ms, 20ms};
  for (const Member& witness : list_witnesses(active_))
    deployment_.find_node(witness.name)->machine.lose_power();
  ASSERT_TRUE(world_.run_until([&] { return active_.term > term; }, 30s));
  EXPECT_NE(active_.primary.name, primary_.get_name());
  EXPECT_EQ(
      postgres::parse_witness_list(primary_.files->settings["synchronous_standby_names"]).term,
      term);
  expect_commit();
}

INSTANTIATE_TEST_SUITE_P(Topologies, ParallelFlushFaultTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Topologies, DirectedFaultTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace walwitness::simulation
