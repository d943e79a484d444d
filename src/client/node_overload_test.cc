#include "client/node_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRecordBytes = 1000;

/// An open-loop client, with the queue that a database keeps while its node is full.
class NodeOverloadTest : public NodeTest {
 protected:
  struct Outcomes {
    size_t committed_count = 0;
    size_t refused_count = 0;
    Duration max_latency{};
  };

  void SetUp() override {
    for (ListDatabase* database : databases_) {
      database->options.log_capacity_bytes = 256 * kMiB;
      database->options.checkpoint_interval_bytes = 64 * kMiB;
    }
    NodeTest::SetUp();
    // A connection then carries 500 kB/s.
    fabric_.options.socket_buffer_bytes = 2500;
    fabric_.set_latency(first_.machine, witness_, {5ms, 5ms});
  }

  Outcomes offer_writes(int writes_per_second, Duration duration) {
    Outcomes outcomes;
    const Duration interval = Duration(1s) / writes_per_second;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      waiting_times_.push_back(world_.get_time());
      append_waiting_writes(outcomes);
      world_.run_for(interval);
      for (; committed_count_ < first_.records.size(); ++committed_count_) {
        ++outcomes.committed_count;
        outcomes.max_latency =
            std::max(outcomes.max_latency, world_.get_time() - arrival_times_[committed_count_]);
      }
    }
    return outcomes;
  }

  void append_waiting_writes(Outcomes& outcomes) {
    for (; !waiting_times_.empty() && !first_.node->is_full(); waiting_times_.pop_front()) {
      std::string payload = world_.get_random().draw_bytes(kRecordBytes);
      const Result<Lsn> end_lsn =
          first_.node->append(payload, world_.get_time() - waiting_times_.front());
      if (end_lsn) {
        expected_records_.push_back(std::move(payload));
        arrival_times_.push_back(waiting_times_.front());
      } else {
        ASSERT_EQ(end_lsn.error().code, ErrorCode::kOverloaded);
        ++outcomes.refused_count;
      }
    }
  }

  std::deque<TimePoint> waiting_times_;
  std::vector<TimePoint> arrival_times_;
  size_t committed_count_ = 0;
};

TEST_F(NodeOverloadTest, RefusesTheExcessAndRecoversAtOnce) {
  const Outcomes onset = offer_writes(2500, 5s);
  EXPECT_LT(onset.max_latency, node_options_.commit_timeout);

  const Outcomes overload = offer_writes(2500, 20s);
  EXPECT_GT(overload.committed_count, 20 * 450);
  EXPECT_GT(overload.refused_count, 20 * 1900);
  EXPECT_LT(overload.max_latency, node_options_.commit_timeout);

  offer_writes(250, 2s);
  const Outcomes recovered = offer_writes(250, 2s);
  EXPECT_EQ(recovered.refused_count, 0);
  EXPECT_LT(recovered.max_latency, 50ms);
  // No refused write is applied.
  wait_for_convergence();
}

TEST_F(NodeOverloadTest, OverloadEndsUnderPeriodicBursts) {
  fabric_.options.socket_buffer_bytes = 25'000;
  fabric_.set_latency(first_.machine, witness_, {50ms, 50ms});
  ASSERT_GT(offer_writes(2500, 10s).refused_count, 0);
  for (int index = 0; index < 10; ++index) {
    world_.run_for(900ms);
    const size_t refused_count = offer_writes(10'000, 10ms).refused_count;
    if (index > 0) {
      EXPECT_EQ(refused_count, 0) << "burst " << index;
    }
  }
}

TEST_F(NodeOverloadTest, BacklogFollowsAVeryLowCapacity) {
  fabric_.options.socket_buffer_bytes = 1000;
  fabric_.set_latency(first_.machine, witness_, {50ms, 50ms});
  offer_writes(100, 10s);
  const Outcomes overload = offer_writes(100, 20s);
  EXPECT_GT(overload.committed_count, 20 * 10);
  EXPECT_LT(overload.max_latency, node_options_.commit_timeout);
}

TEST_F(NodeOverloadTest, BurstThatCanCommitInTimeIsNotRefused) {
  EXPECT_EQ(offer_writes(10000, 150ms).refused_count, 0);
  EXPECT_EQ(offer_writes(10, 5s).refused_count, 0);
  wait_for_convergence();
}

TEST_F(NodeOverloadTest, OutageMakesWritesWait) {
  offer_writes(100, 1s);
  fabric_.partition(first_.machine, witness_);
  EXPECT_EQ(offer_writes(100, 4s).refused_count, 0);
  fabric_.heal_all();
  EXPECT_EQ(offer_writes(100, 5s).refused_count, 0);
  EXPECT_TRUE(waiting_times_.empty());
  wait_for_convergence();
}

}  // namespace
}  // namespace walwitness
