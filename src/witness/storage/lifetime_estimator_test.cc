#include "witness/storage/lifetime_estimator.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using enum RetentionClass;

class LifetimeEstimatorTest : public testing::Test {
 protected:
  /// Returns the class after `duration` at this rate, with current replicas.
  RetentionClass run_stream(uint64_t bytes_per_second, Duration duration) {
    RetentionClass retention = estimator_.classify(sample_);
    for (; duration > Duration::zero(); duration -= 100ms) {
      sample_.time += 100ms;
      sample_.slot_lsn = sample_.commit_lsn += bytes_per_second / 10;
      if (is_archive_current_) sample_.needed_lsn = sample_.commit_lsn;
      retention = estimator_.classify(sample_);
    }
    return retention;
  }

  LifetimeEstimator estimator_;
  LifetimeEstimator::Sample sample_{.commit_lsn = Lsn{kGiB}, .release_unit_bytes = 16 * kMiB};
  bool is_archive_current_ = true;
};

TEST_F(LifetimeEstimatorTest, FollowsTheRateOfAStreamThatReleasesWholeSegments) {
  EXPECT_EQ(run_stream(300 * kKiB, 100ms), kRetained);
  EXPECT_EQ(run_stream(60 * kMiB, 100ms), kTransient);
  EXPECT_EQ(run_stream(60 * kMiB, 10s), kTransient);
  EXPECT_EQ(run_stream(300 * kKiB, 1s), kRetained);
}

TEST_F(LifetimeEstimatorTest, KeepsTheClassAtARateNearTheLimit) {
  EXPECT_EQ(run_stream(5 * kMiB, 5s), kRetained);
  EXPECT_EQ(run_stream(6 * kMiB, 5s), kTransient);
  EXPECT_EQ(run_stream(5 * kMiB, 5s), kTransient);
}

TEST_F(LifetimeEstimatorTest, QuietStreamWithoutAReleaseUnitIsTransient) {
  sample_.release_unit_bytes = 0;
  EXPECT_EQ(run_stream(0, 10s), kTransient);
}

TEST_F(LifetimeEstimatorTest, RetainsLogThatTheArchiveLags) {
  EXPECT_EQ(run_stream(60 * kMiB, 1s), kTransient);
  is_archive_current_ = false;
  EXPECT_EQ(run_stream(60 * kMiB, 5s), kRetained);
}

}  // namespace
}  // namespace walwitness
