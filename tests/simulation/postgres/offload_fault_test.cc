#include <gtest/gtest.h>

#include "protocol/asynchronous_primary.h"
#include "tests/simulation/postgres/deployment.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using enum PostgresNode::Type;

/// Loses the disks of the primary and its witnesses while every standby needs offloaded log. The
/// parameter varies the zones, the latencies, the witness count and the size of the objects.
class OffloadFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world_.run_until([&] { return active_.term != Term{}; }));
    write_wal(kKiB);
    ASSERT_TRUE(world_.run_until([&] {
      return !is_marked_asynchronous(active_) &&
             list_counted_witnesses(active_).size() == active_.witness_count;
    }));
    world_.run_for(2s);
    for (const Member& witness : list_witnesses(active_))
      hosts_.push_back(deployment_.find_node(witness.name));
    for (const Member& replica : active_.replicas)
      standbys_.push_back(deployment_.find_node(replica.name));
    disconnect_standbys();
    write_wal(200 * kKiB);
  }

  void disconnect_standbys() {
    for (const PostgresNode* standby : standbys_) {
      for (const PostgresNode* host : deployment_.list_nodes(kWitness))
        world_.get_fabric().partition(standby->machine, host->machine);
    }
  }

  void write_wal(uint64_t byte_count) {
    Server& server = *deployment_.find_primary();
    for (const Lsn end_lsn = server.position.lsn + byte_count; server.position.lsn < end_lsn;) {
      server.commit_row(world_.get_random().draw_between(1000, 3000));
      world_.run_for(5ms);
    }
    world_.run_for(2s);
  }

  Lsn get_stored_end_lsn() {
    Lsn end_lsn;
    for (const auto& [key, object] : deployment_.store->get_server().objects)
      end_lsn = std::max(end_lsn, parse_object_key(key).value_or(ObjectId{}).end_lsn);
    return end_lsn;
  }

  void set_controllers_stopped(bool is_stopped) {
    for (PostgresNode* controller : deployment_.list_nodes(kController)) {
      controller->restart_time = is_stopped ? TimePoint::max() : TimePoint{};
      if (is_stopped) controller->machine.lose_power();
    }
  }

  /// The primary continues on its old disk, and writes other WAL beyond the end of the lost one.
  void restore_old_disks() {
    const ServerFiles files = *primary_.files;
    std::vector<DiskImage> images;
    images.reserve(hosts_.size());
    for (const PostgresNode* host : hosts_)
      images.push_back(host->machine.get_disk().copy_durable_image());
    fork_lsn_ = primary_.server->position.lsn;
    write_wal(300 * kKiB);
    world_.run_for(11s);
    ASSERT_GT(get_stored_end_lsn(), fork_lsn_);
    set_controllers_stopped(true);
    primary_.machine.lose_power();
    primary_.files = files;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index]->machine.lose_power();
      hosts_[index]->machine.get_disk().restore_image(images[index]);
    }
    // No node can show the loss of these commits.
    deployment_.oracle.record_activation(Term{active_.term.value + 1}, /*allows_data_loss=*/true);
    ASSERT_TRUE(world_.run_until([&] { return deployment_.find_primary() != nullptr; }));
    write_wal(400 * kKiB);
  }

  void expect_standbys_to_catch_up() {
    // The witness keeps the current segment on its device.
    write_wal(kWalSegmentBytes);
    world_.get_fabric().heal_all();
    const uint64_t row = deployment_.oracle.get_newest_row();
    write_wal(10 * kKiB);
    const auto has_row = [&](const PostgresNode* node) {
      return node->find_server() && node->server->position.last_row >= row;
    };
    EXPECT_TRUE(world_.run_until(
        [&] { return report_.has_violation() || std::ranges::all_of(standbys_, has_row); }, 60s));
    EXPECT_EQ(report_.get_result().violation, "");
  }

  void expect_only_the_new_branch() {
    const Term term = active_.term;
    const std::map<std::string, Bytes> objects = deployment_.store->get_server().objects;
    set_controllers_stopped(false);
    ASSERT_TRUE(world_.run_until([&] { return active_.term > term; }, 60s));
    ASSERT_EQ(active_.primary.name, primary_.get_name());
    expect_standbys_to_catch_up();
    // The lost branch is orphaned log.
    world_.run_for(30s);
    for (const auto& [key, object] : objects) {
      if (parse_object_key(key).value_or(ObjectId{}).end_lsn <= fork_lsn_) continue;
      ASSERT_TRUE(deployment_.store->get_server().objects.contains(key)) << key;
    }
  }

  /// Returns the start of the next term.
  Lsn promote_after_loss_of_members(bool allow_store_loss = false) {
    const Term term = active_.term;
    hosts_.push_back(&primary_);
    for (PostgresNode* node : hosts_) {
      node->machine.lose_power();
      node->machine.get_disk().restore_image({});
      node->files.reset();
      // With an odd parameter the log hosts stay down, and otherwise they return empty.
      if (GetParam() % 2 == 1) node->restart_time = TimePoint::max();
    }
    world_.get_fabric().heal_all();
    world_.run_for(3s);
    deployment_.allows_data_loss = true;
    deployment_.promote({kPostgresStream, "", false, /*allow_data_loss=*/true, allow_store_loss});
    EXPECT_TRUE(world_.run_until(
        [&] { return active_.term > term && deployment_.find_primary() != nullptr; }, 60s));
    return active_.history.back().start_lsn;
  }

  World world_{GetParam()};
  Report report_{world_, /*is_tracing=*/std::getenv("WALWITNESS_TEST_LOG") != nullptr};
  Deployment deployment_{world_, report_, /*uses_two_witnesses=*/false, /*uses_object_store=*/true};
  const Configuration& active_ = deployment_.record.active;
  PostgresNode& primary_ = *deployment_.find_node("db-0");
  std::vector<PostgresNode*> hosts_;
  std::vector<PostgresNode*> standbys_;
  Lsn fork_lsn_;
};

TEST_P(OffloadFaultTest, StandbysGetNoObjectOfTheBranchThatOldDisksHaveLost) {
  ASSERT_NO_FATAL_FAILURE(restore_old_disks());
  expect_only_the_new_branch();
}

TEST_P(OffloadFaultTest, CopyOfAnInterruptedAttemptDoesNotHideTheLostBranch) {
  ASSERT_NO_FATAL_FAILURE(restore_old_disks());
  const Term term = active_.term;
  const std::string promise = primary_.files->settings["synchronous_standby_names"];
  set_controllers_stopped(false);
  ASSERT_TRUE(world_.run_until(
      [&] { return primary_.files->settings["synchronous_standby_names"] != promise; }, 60s));
  const auto set_partitioned = [&](bool is_partitioned) {
    for (const PostgresNode* controller : deployment_.list_nodes(kController))
      world_.get_registry_server().set_partitioned(controller->machine, is_partitioned);
  };
  set_partitioned(true);
  world_.run_for(3s);
  set_controllers_stopped(true);
  set_partitioned(false);
  ASSERT_EQ(active_.term, term);
  expect_only_the_new_branch();
}

TEST_P(OffloadFaultTest, OverrideContinuesAtTheLastRecordInTheStore) {
  write_wal(kWalSegmentBytes);
  const Lsn stored_lsn = get_stored_end_lsn();
  const Lsn start_lsn = promote_after_loss_of_members();
  EXPECT_LE(start_lsn, stored_lsn);
  ASSERT_LT(stored_lsn - start_lsn, 4 * kKiB);
  expect_standbys_to_catch_up();
}

TEST_P(OffloadFaultTest, OverrideContinuesBeforeALostObject) {
  const Lsn lost_lsn = get_stored_end_lsn();
  write_wal(300 * kKiB);
  std::erase_if(deployment_.store->get_server().objects, [&](const auto& entry) {
    const bool is_lost = parse_object_key(entry.first).value_or(ObjectId{}).begin_lsn == lost_lsn;
    if (is_lost) deployment_.store->get_oracle().record_loss(entry.first);
    return is_lost;
  });
  const Lsn start_lsn = promote_after_loss_of_members();
  EXPECT_LE(start_lsn, lost_lsn);
  ASSERT_LT(lost_lsn - start_lsn, 4 * kKiB);
  expect_standbys_to_catch_up();
}

TEST_P(OffloadFaultTest, OverrideContinuesAtAStandbyWhileTheStoreIsDown) {
  deployment_.store->get_server().options.is_down = true;
  EXPECT_LT(promote_after_loss_of_members(/*allow_store_loss=*/true) + 50 * kKiB,
            get_stored_end_lsn());
  deployment_.store->get_server().options.is_down = false;
  expect_standbys_to_catch_up();
}

INSTANTIATE_TEST_SUITE_P(Topologies, OffloadFaultTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace walwitness::simulation
