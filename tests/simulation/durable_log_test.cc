#include "tests/simulation/durable_log.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "journal/simulated_journal_testing.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness::simulation {
namespace {

constexpr RunId kHeadRunId = kMetadataRunId + 1;

void store_copy(journal::SimulatedJournal& host, StreamId stream_id, Term synchronized_term,
                uint64_t size) {
  StreamMetadata metadata{.configuration = {.stream = "ledger"}};
  metadata.pending.emplace().term = synchronized_term;
  metadata.runs.head = kHeadRunId;
  const LogId metadata_id = make_log_id(stream_id, kMetadataRunId);
  host.get_log(metadata_id.value).put_metadata(encode_struct(metadata));
  ASSERT_TRUE(host.flush(metadata_id.value));
  host.append_durably(make_log_id(stream_id, kHeadRunId).value, size);
}

TEST(DurableLogTest, ReturnsTheNewestOfTwoCopiesInOneJournal) {
  for (const auto& [old_stream_id, new_stream_id] : {std::pair{1U, 2U}, {2U, 1U}}) {
    journal::SimulatedJournal host;
    host.start();
    store_copy(host, old_stream_id, Term{1}, /*size=*/500);
    store_copy(host, new_stream_id, Term{4}, /*size=*/300);
    Scenario scenario;
    scenario.witness.journal = host.options;
    scenario.witness.journal.watermark_path.clear();
    scenario.witness.data_directories = {host.options.directory};
    const Node node{.type = NodeType::kWitness, .machine = host.machine};
    EXPECT_EQ(recover_durable_log(scenario, node, "ledger").end_lsn, Lsn{300});
  }
}

}  // namespace
}  // namespace walwitness::simulation
