#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "journal/manifest.h"
#include "tests/journal_benchmark/retaining_witness.h"

namespace walwitness::journal {
namespace {

constexpr uint64_t kSegmentBytes = 4 * kMiB;
constexpr uint64_t kRetainedBytes = 8 * kGiB;

class RetainingWitnessTest : public testing::TestWithParam<bool> {
 protected:
  RetainingWitness witness_{{kRetainedBytes, GetParam(), kSegmentBytes}};
  const GeneratedLog& log_ = witness_.get_generated_log();
  simulation::Disk& disk_ = witness_.get_disk();
};

TEST_P(RetainingWitnessTest, RestartReadsOnlyTheManifestAndTheActiveSegments) {
  const uint64_t manifest_bytes = disk_.find_inode(Manifest::get_path("/journal", 0))->get_size();
  disk_.counters = {};
  witness_.restart();

  const simulation::DiskCounters counters = disk_.counters;
  EXPECT_EQ(log_.index_read_count, 0);
  EXPECT_EQ(log_.payload_read_bytes, 0);
  // The head segment and its two successors are active.
  EXPECT_GE(counters.read_bytes, manifest_bytes + kSegmentBytes);
  EXPECT_LE(counters.read_bytes, 2 * manifest_bytes + 3 * kSegmentBytes);
  EXPECT_LE(counters.read_count + counters.write_count + counters.sync_count, 100);
  EXPECT_GE(witness_.collect_metrics().status.live_bytes, kRetainedBytes);
}

TEST_P(RetainingWitnessTest, SweepVerifiesEverySegmentAndEvictsItsIndex) {
  witness_.restart();
  const uint64_t segment_count = log_.get_segment_count();
  get_value(witness_.sweep_log(segment_count + 1));
  EXPECT_GE(log_.index_read_count, segment_count);

  // These segments were all read before, but at most 128 indexes are cached.
  const uint64_t first_read_count = log_.index_read_count;
  get_value(witness_.sweep_log(200));
  EXPECT_GE(log_.index_read_count - first_read_count, 200 - 128);
  EXPECT_EQ(witness_.collect_metrics().journals[0].damaged_range_count, 0);
}

TEST_P(RetainingWitnessTest, SweepFailsIfSegmentsAreLost) {
  witness_.restart();
  const std::vector<std::string> paths = disk_.list_files();
  for (size_t index = paths.size() / 2; index < paths.size() * 3 / 4; ++index) {
    disk_.delete_file(paths[index]);
  }
  EXPECT_EQ(get_error_code(witness_.sweep_log(10)), ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(Layouts, RetainingWitnessTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Compacted" : "Shared"; });

}  // namespace
}  // namespace walwitness::journal
