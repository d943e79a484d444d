#include "witness/storage/stream_metadata.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace walwitness {
namespace {

TEST(StreamMetadataTest, RefusesVersionWhoseRunsHaveNoHistory) {
  const Result<StreamMetadata> metadata = decode_stream_metadata(
      encode_struct(StreamMetadata{.version = 1, .configuration = {.stream = "ledger"}}));
  ASSERT_FALSE(metadata);
  EXPECT_EQ(metadata.error().code, ErrorCode::kUnsupportedVersion);
}

TEST(StreamMetadataTest, RoundTripsAndValidatesOffloadedRunsAndFloor) {
  const OffloadState offload{7, {{Term{1}, Lsn{10}, Lsn{20}, Lsn{20}}}};
  StreamMetadata metadata{.configuration = {.stream = "ledger"},
                          .pending = SynchronizedTerm{.offload = offload},
                          .offload = offload,
                          .offload_floor_lsn = Lsn{9}};
  const Result<StreamMetadata> copy = decode_stream_metadata(encode_struct(metadata));
  ASSERT_TRUE(copy);
  EXPECT_EQ(copy->offload, offload);
  EXPECT_EQ(copy->pending->offload, offload);
  EXPECT_EQ(copy->offload_floor_lsn, Lsn{9});
  metadata.pending->offload.store_id = 0;
  const Result<StreamMetadata> malformed = decode_stream_metadata(encode_struct(metadata));
  ASSERT_FALSE(malformed);
  EXPECT_EQ(malformed.error().code, ErrorCode::kCorruption);
}

TEST(RunMetadataTest, LogCopiedAtCreationEndsAtTheFirstTimeline) {
  const std::string run = encode_run_metadata({}, Lsn{10});
  EXPECT_EQ(find_run_divergence(run, Lsn{10}, {}), kMaxLsn);
  EXPECT_EQ(find_run_divergence(run, Lsn{10}, {{Term{1}, Lsn{50}}, {Term{2}, Lsn{90}}}), Lsn{50});
}

TEST(RunMetadataTest, MissingOrMalformedMetadataAgreesWithNoHistory) {
  EXPECT_EQ(find_run_divergence("", Lsn{10}, {{Term{1}, Lsn{50}}}), Lsn{});
  EXPECT_EQ(find_run_divergence("x", Lsn{10}, {{Term{1}, Lsn{50}}}), Lsn{});
}

TEST(RunMetadataTest, TrimmedHistoryDivergesLikeTheWholeHistory) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    const auto generate_lsn = [&] { return Lsn{random() % 20}; };
    // Any earlier history can be the base of a term, as after a recovery of the registry.
    std::vector<History> histories{{{Term{1}, generate_lsn()}}};
    while (histories.size() < 12) {
      const History base = histories[random() % histories.size()];
      histories.push_back(extend_history(base, {Term{histories.size() + 1}, generate_lsn()}));
    }
    for (const History& run_history : histories) {
      for (const History& history : histories) {
        const Lsn recorded_start_lsn = generate_lsn();
        const Lsn start_lsn = std::max(recorded_start_lsn, generate_lsn());
        const Lsn expected_lsn = find_divergence(run_history, history);
        const Lsn lsn = find_run_divergence(encode_run_metadata(run_history, recorded_start_lsn),
                                            start_lsn, history);
        // Every position below start_lsn discards the whole run.
        ASSERT_TRUE(lsn == expected_lsn || std::max(lsn, expected_lsn) < start_lsn)
            << "seed=" << seed;
      }
    }
  }
}

}  // namespace
}  // namespace walwitness
