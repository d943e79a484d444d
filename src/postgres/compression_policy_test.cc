#include "postgres/compression_policy.h"

#include <gtest/gtest.h>

#include <map>

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

class CompressionPolicyTest : public testing::Test {
 protected:
  static constexpr size_t kMessageBytes = 100'000;

  /// Offers 1,000 messages, one per `interval`, and returns how many got each codec. zstd and LZ4
  /// take `compression_duration`, so later messages can have to wait.
  std::map<WalCodec, int> offer_messages(Duration interval, Duration compression_duration) {
    std::map<WalCodec, int> counts;
    TimePoint arrival_time = now_;
    for (int index = 0; index < 1000; ++index, arrival_time += interval) {
      now_ = std::max(now_, arrival_time);
      last_delay_ = now_ - arrival_time;
      const WalCodec codec = policy_.choose_codec(kMessageBytes, now_);
      const Duration duration = codec == WalCodec::kZeroSuppression ? 10us : compression_duration;
      policy_.record_compression(duration);
      now_ += duration;
      ++counts[codec];
    }
    return counts;
  }

  CompressionPolicy policy_;
  TimePoint now_;
  Duration last_delay_{};
};

TEST_F(CompressionPolicyTest, UsesZstdBelowItsRateHoweverLongThatTakes) {
  EXPECT_EQ(offer_messages(4ms, 300us)[WalCodec::kZstd], 1000);
  EXPECT_EQ(offer_messages(4ms, 50ms)[WalCodec::kZstd], 1000);
}

TEST_F(CompressionPolicyTest, UsesLz4AboveThatRateAndReturnsToZstd) {
  auto counts = offer_messages(1ms, 100us);
  EXPECT_LT(counts[WalCodec::kZstd], 20);
  EXPECT_EQ(counts[WalCodec::kZeroSuppression], 0);
  now_ += 300ms;
  EXPECT_EQ(offer_messages(4ms, 300us)[WalCodec::kZstd], 1000);
}

TEST_F(CompressionPolicyTest, KeepsUpWithWalThatArrivesFasterThanLz4) {
  auto counts = offer_messages(100us, 200us);
  EXPECT_LT(last_delay_, 1ms);
  EXPECT_GT(counts[WalCodec::kLz4], 200);
  EXPECT_GT(counts[WalCodec::kZeroSuppression], 500);
}

TEST_F(CompressionPolicyTest, RecoversFromALongStallWithinMilliseconds) {
  offer_messages(1ms, 100us);
  policy_.record_compression(10s);
  const int count = offer_messages(1ms, 100us)[WalCodec::kZeroSuppression];
  EXPECT_GT(count, 0);
  EXPECT_LE(count, 5);
}

}  // namespace
}  // namespace walwitness::postgres
