#include "tests/simulation/postgres/simulation.h"

#include <gmock/gmock.h>

#include "tests/simulation/postgres/row_oracle.h"

namespace walwitness::simulation {
namespace {

using testing::StartsWith;

TEST(PostgresSimulationTest, SeedReplaysExactly) {
  const SeedResult first = run_postgres_simulation(1, {});
  EXPECT_GT(first.counters.at("total: commits"), 0);
  // trace_hash covers the time of day in the protocol's messages, which no receiver reads.
  EXPECT_NE(run_postgres_simulation(2, {}).counters, first.counters);
  EXPECT_EQ(run_postgres_simulation(1, {}).counters, first.counters);
}

/// In both runs, the longest sealed witness lacked the start of the candidate's segment.
TEST(PostgresSimulationTest, PromotionSucceedsAfterAnInterruptedBackfill) {
  for (const uint64_t seed : {2983, 3900}) {
    EXPECT_EQ(run_postgres_simulation(seed, {}).violation, "") << seed;
  }
}

class RowOracleTest : public testing::Test {
 protected:
  std::string get_violation() const { return report_.get_result().violation; }

  World world_;
  Report report_{world_, /*is_tracing=*/false};
  RowOracle oracle_{report_};
};

TEST_F(RowOracleTest, ReportsACommitOfAnEarlierTerm) {
  oracle_.record_activation(Term{1}, /*allows_data_loss=*/false);
  const uint64_t row = oracle_.create_row(0);
  oracle_.record_activation(Term{2}, /*allows_data_loss=*/false);
  oracle_.check_acknowledgement("db-0", row, Term{1});
  EXPECT_EQ(get_violation(), "");
  oracle_.check_acknowledgement("db-0", oracle_.create_row(row), Term{1});
  EXPECT_THAT(get_violation(), StartsWith("not_fenced"));
}

TEST_F(RowOracleTest, ReportsAReplayOfAnotherHistory) {
  const uint64_t abandoned_row = oracle_.create_row(0);
  oracle_.check_replay("db-1", 0, abandoned_row, /*is_visible=*/false);
  EXPECT_EQ(get_violation(), "");
  oracle_.check_replay("db-1", abandoned_row, oracle_.create_row(0), /*is_visible=*/false);
  EXPECT_THAT(get_violation(), StartsWith("divergence"));
}

}  // namespace
}  // namespace walwitness::simulation
