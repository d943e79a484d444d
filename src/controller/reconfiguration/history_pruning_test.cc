#include "controller/reconfiguration/history_pruning.h"

#include "base/codec.h"
#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

class HistoryPlanTest : public testing::Test {
 protected:
  /// Term N starts at LSN 10 N. The slot `current` follows the log.
  void add_terms(uint64_t term_count) {
    for (uint64_t index = 0; index < term_count; ++index) {
      const Lsn start_lsn{10 * ++active_.term.value};
      std::vector<Slot> slots = lagging_slots_;
      slots.push_back({"current", current_state_, start_lsn});
      const History base = active_.history;
      active_.history = extend_history(base, {active_.term, start_lsn});
      active_.history = plan_history(active_, slots, {});
      ASSERT_TRUE(is_valid_history(active_.history));
      ASSERT_LE(encode_struct(active_).size(), kMaxPrunedConfigurationBytes);
      ASSERT_EQ(find_divergence(base, active_.history), base.empty() ? Lsn{} : start_lsn);
    }
  }

  Configuration active_;
  std::vector<Slot> lagging_slots_;
  SlotState current_state_ = SlotState::kActive;
};

TEST_F(HistoryPlanTest, SizeIsConstantOverFiftyThousandTerms) {
  add_terms(101);
  const size_t size = encode_struct(active_).size();
  add_terms(50'000);
  EXPECT_EQ(encode_struct(active_).size(), size);
}

TEST_F(HistoryPlanTest, ContinuesAnUnprunedHistoryThatWasStoredAtTheLimit) {
  const size_t free_bytes = kMaxPrunedConfigurationBytes - encode_struct(active_).size();
  for (size_t index = 0; index < free_bytes / encode_struct(Timeline{}).size(); ++index) {
    const Lsn start_lsn{10 * ++active_.term.value};
    active_.history.push_back({active_.term, start_lsn});
  }
  add_terms(5);
  EXPECT_NE(get_pruned_term(active_.history), Term{});
}

TEST_F(HistoryPlanTest, KeepsTheTermsOfALaggingSlotUpToTheLimit) {
  add_terms(200);
  const History replica_history = active_.history;
  lagging_slots_ = {{"lagging", SlotState::kActive, Lsn{2005}}, {"broken", SlotState::kBroken}};
  add_terms(999);
  EXPECT_EQ(find_divergence(replica_history, active_.history), Lsn{2010});
  add_terms(1);
  EXPECT_EQ(find_divergence(replica_history, active_.history), Lsn{});
}

TEST_F(HistoryPlanTest, KeepsAsManyTermsAsFitForTheLastActiveSlot) {
  lagging_slots_ = {{"lagging", SlotState::kActive, Lsn{15}}};
  current_state_ = SlotState::kResyncing;
  add_terms(6000);
  EXPECT_EQ(get_pruned_term(active_.history), Term{});
  add_terms(1000);
  EXPECT_GT(active_.history.size(), 6000);
}

TEST_F(HistoryPlanTest, KeepsTheTermsOfAResyncingSlotWhileNoneIsActive) {
  lagging_slots_ = {{"silent", SlotState::kResyncing, Lsn{15}}};
  current_state_ = SlotState::kResyncing;
  add_terms(1100);
  EXPECT_EQ(get_pruned_term(active_.history), Term{});
}

class PrunedHistoryTest : public ClusterTest {
 protected:
  void start_cluster(HistoryLimits limits) {
    operator_options_.reconfiguration.history_limits = limits;
    controller_options_.reconfiguration.history_limits = limits;
    start_operator();
    start_leader();
    create_streams();
  }
  void move_repeatedly(uint64_t move_count) {
    for (uint64_t index = 0; index < move_count; ++index) {
      const bool is_first_host = get_active().witness.name == "host-home-0";
      ASSERT_TRUE(move_stream_in_new_term(is_first_host ? "host-home-1" : "host-home-0"));
      world_.run_for(100ms);
      progress_.clear();
    }
  }
  void restart_node(const std::string& zone) { ASSERT_TRUE(get_node(zone).start()); }
};

/// WALWITNESS_TEST_TERM_COUNT=50000 makes it the long run.
TEST_F(PrunedHistoryTest, RecordSizeIsConstant) {
  const char* text = std::getenv("WALWITNESS_TEST_TERM_COUNT");
  const uint64_t term_count = text ? std::stoull(text) : 150;
  append_interval_ = 50ms;
  start_cluster({});
  for (int round = 0; round < 10; ++round) {
    move_repeatedly(term_count / 10);
    const StreamRecord record = get_record();
    fmt::print("term={} record_bytes={}\n", record.active.term, encode_record(record).size());
    EXPECT_LE(record.active.history.size(), 101);
  }
  EXPECT_GT(get_pruned_term(get_active().history), Term{});
  get_machine("s0-home").lose_power();
  expect_convergence();
  for (const char* zone : {"east", "west"}) EXPECT_EQ(get_node(zone).clear_count, 0);
}

TEST_F(PrunedHistoryTest, AbsentReplicaCatchesUpWithinTheLimitAndResyncsBeyondIt) {
  start_cluster({2, 12});
  for (const int move_count : {8, 16}) {
    get_node("east").crash();
    move_repeatedly(move_count);
    restart_node("east");
    expect_convergence();
    EXPECT_EQ(get_node("east").clear_count, move_count < 12 ? 0 : 1);
    move_repeatedly(1);
  }
}

TEST_F(PrunedHistoryTest, CheckpointThatIsOlderThanTheHistorySurvivesARestart) {
  start_cluster({2, 2});
  record_bytes_ = 100 * kKiB;
  world_.run_for(2s);
  record_bytes_ = 100;
  world_.run_for(5s);
  move_repeatedly(6);
  for (const char* zone : {"east", "west", "home"}) {
    restart_node(zone);
    expect_convergence();
    EXPECT_EQ(get_node(zone).clear_count, 0) << zone;
  }
}

}  // namespace
}  // namespace walwitness
