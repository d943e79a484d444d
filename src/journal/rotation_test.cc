#include "journal/journal_testing.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

/// Three logs fill a segment every 40 ms, and release it at once.
class RotationTest : public JournalTest {
 protected:
  static constexpr uint64_t kRetainedLogId = 9;

  void SetUp() override {
    options.capacity_bytes = 64 * kMiB;
    options.segment_bytes = kMiB;
    options.scrub_bytes_per_second = 0;
    options.compaction_delay = 1h;
    get_disk().options.latency = {400us, 400us};
    start();
    world.run_for(3s);
    fill_segments(10);
  }

  void fill_segments(uint64_t segment_count) {
    const auto get_written_bytes = [&] { return journal->get_statistics().batch_bytes.get_sum(); };
    const auto end_bytes = get_written_bytes() + static_cast<double>(segment_count * kMiB);
    for (uint64_t index = 0; get_written_bytes() < end_bytes; ++index) {
      append(index % 3, 3000);
      release_all(index % 3);
      world.run_for(150us);
    }
  }

  /// Returns what the device reads for the first read of the retained log after a power loss.
  uint64_t measure_first_read_bytes() {
    lose_power();
    start();
    const uint64_t initial_bytes = get_disk().counters.read_bytes;
    EXPECT_EQ(get_log(kRetainedLogId).get_positions().flush_lsn, Lsn{5000});
    EXPECT_TRUE(has_appended_bytes(kRetainedLogId));
    return get_disk().counters.read_bytes - initial_bytes;
  }
};

// A manifest record takes two writes. An index or a group that spans two segments would add one.
TEST_F(RotationTest, AddsLessThanOneWritePerShortLivedSegment) {
  const auto count_further_writes = [&] {
    return get_disk().counters.write_count - journal->get_statistics().batch_bytes.get_count();
  };
  const uint64_t initial_count = count_further_writes();
  fill_segments(60);
  EXPECT_LT(count_further_writes() - initial_count, 60);
}

TEST_F(RotationTest, DefersNoIndexOfARetainedSegment) {
  get_log(kRetainedLogId).set_retention_class(RetentionClass::kRetained);
  append(kRetainedLogId, 5000);
  get_log(10).set_retention_class(RetentionClass::kRetained);
  fill_segments(2);
  append_durably(10, 2 * kMiB);
  fill_segments(10);
  EXPECT_LT(measure_first_read_bytes(), kMiB / 4);
}

TEST_F(RotationTest, RebuildsADeferredIndexAfterAPowerLoss) {
  append(kRetainedLogId, 5000);
  fill_segments(10);
  EXPECT_GT(measure_first_read_bytes(), kMiB / 2);
}

TEST_F(RotationTest, StoresTheIndexOfASegmentThatStays) {
  append(kRetainedLogId, 5000);
  fill_segments(10);
  world.run_for(5s);
  EXPECT_LT(measure_first_read_bytes(), kMiB / 4);
}

}  // namespace
}  // namespace walwitness::journal
