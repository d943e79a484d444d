#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/result_testing.h"
#include "postgres/naming.h"
#include "postgres/node_identity.h"
#include "witness/adapter.h"

namespace walwitness::postgres {
namespace {

ClusterMetadata make_metadata() {
  return {SystemId{77}, 16 * kMiB, 8192, "15.18", "0700", 1, {}};
}

/// Writes the history file as a promotion does.
ClusterMetadata promote(ClusterMetadata metadata, TimelineId timeline, Lsn switch_lsn) {
  const std::string parent =
      metadata.timeline == 1 ? "" : metadata.history_files.at(metadata.timeline) + "\n";
  metadata.history_files[timeline] = fmt::format("{}{}\t{}\tno recovery target specified\n", parent,
                                                 metadata.timeline, format_lsn(switch_lsn));
  metadata.timeline = timeline;
  return metadata;
}

TEST(ClusterMetadataTest, ParsesAndFormatsPositionsAndNames) {
  EXPECT_EQ(get_value(parse_lsn("1A/c04B78")), Lsn{0x1A00C04B78});
  EXPECT_EQ(format_lsn(Lsn{0x1A00C04B78}), "1A/C04B78");
  for (const char* text : {"", "1", "/1", "1/", "1/100000000", "-1/0", "1/2/3", "0x1/0"}) {
    EXPECT_EQ(get_error_code(parse_lsn(text)), ErrorCode::kProtocolError) << text;
  }
  EXPECT_EQ(get_value(parse_size_setting("size", "1GB")), kGiB);
  EXPECT_EQ(get_segment_file_name(10, Lsn{0x1A2FC04B78}, 16 * kMiB), "0000000A0000001A0000002F");
}

TEST(ClusterMetadataTest, HistoryIgnoresCommentsAndRequiresOrder) {
  EXPECT_THAT(get_value(parse_timeline_history(5, "# note\n1\t0/10\tfirst\r\n\n  3 0/10")),
              testing::ElementsAre(TimelineEnd{1, Lsn{16}}, TimelineEnd{3, Lsn{16}}));
  for (const char* text : {"1\n", "2\t0/1\n1\t0/2", "5\t0/1", "x\t0/1"}) {
    EXPECT_EQ(get_error_code(parse_timeline_history(5, text)), ErrorCode::kProtocolError) << text;
  }
}

TEST(ClusterMetadataTest, AncestorsThatARecoveryDidNotReachAreEmpty) {
  EXPECT_THAT(get_value(parse_timeline_history(6, "1 0/10\n2 0/40\n3 0/50\n4 0/20\n5 0/60")),
              testing::ElementsAre(TimelineEnd{1, Lsn{0x10}}, TimelineEnd{2, Lsn{0x20}},
                                   TimelineEnd{3, Lsn{0x20}}, TimelineEnd{4, Lsn{0x20}},
                                   TimelineEnd{5, Lsn{0x60}}));
}

TEST(ClusterMetadataTest, SevenHundredPromotionsFitTheAdapterMetadata) {
  ClusterMetadata metadata = make_metadata();
  for (TimelineId timeline = 2; timeline <= 701; ++timeline) {
    metadata = promote(std::move(metadata), timeline, Lsn{timeline * 1000 * kGiB + 0x1234568});
  }
  const std::string encoded = encode_metadata(metadata);
  EXPECT_LE(encoded.size(), AdapterStream::kMaxAdapterMetadataBytes);
  EXPECT_TRUE(get_value(decode_metadata(encoded)) == metadata);
}

TEST(ClusterMetadataTest, FourThousandPromotionsFitWhenCompressed) {
  ClusterMetadata metadata = make_metadata();
  std::mt19937_64 random;
  Lsn lsn;
  const auto promote_until = [&](TimelineId last_timeline) {
    while (metadata.timeline < last_timeline) {
      const TimelineId timeline = metadata.timeline + 1;
      metadata = promote(std::move(metadata), timeline, lsn += random() % kGiB * 8);
      metadata.history_files.erase(timeline - kMaxHistoryFileCount);
    }
    return encode_metadata(metadata);
  };
  const std::string encoded = promote_until(4000);
  EXPECT_TRUE(has_space_for_promotions(encoded)) << encoded.size();
  EXPECT_TRUE(get_value(decode_metadata(encoded)) == metadata);
  std::string damaged = encoded;
  ++damaged.back();
  EXPECT_EQ(get_error_code(decode_metadata(damaged)), ErrorCode::kProtocolError);
  EXPECT_FALSE(has_space_for_promotions(promote_until(5000)));
}

TEST(ClusterMetadataTest, RejectsAnUnknownVersionAndInvalidValues) {
  std::string encoded = encode_metadata(make_metadata());
  encoded[sizeof(uint32_t)] = 3;
  EXPECT_EQ(get_error_code(decode_metadata(encoded)), ErrorCode::kUnsupportedVersion);
  ClusterMetadata metadata = make_metadata();
  metadata.timeline = 2;
  EXPECT_EQ(get_error_code(decode_metadata(encode_metadata(metadata))), ErrorCode::kProtocolError);
  metadata = make_metadata();
  metadata.segment_bytes = 3 * kMiB;
  EXPECT_EQ(get_error_code(validate_metadata(metadata)), ErrorCode::kProtocolError);
}

TEST(ClusterMetadataTest, AssignsEachByteToOneTimeline) {
  const ClusterMetadata metadata =
      promote(promote(promote(make_metadata(), 2, Lsn{100}), 3, Lsn{100}), 5, Lsn{200});
  EXPECT_EQ(get_timeline_at(metadata, Lsn{99}).timeline, 1U);
  EXPECT_EQ(get_timeline_at(metadata, Lsn{100}).timeline, 3U);
  EXPECT_EQ(get_timeline_at(metadata, kMaxLsn).timeline, 5U);
  EXPECT_EQ(find_timeline(metadata, 3)->next_timeline, 5U);
  EXPECT_FALSE(find_timeline(metadata, 4));
}

TEST(ClusterMetadataTest, AcceptsOnlyANodeThatHasTheStoredLog) {
  const ClusterMetadata stored = promote(make_metadata(), 2, Lsn{100});
  const auto check = [&](const ClusterMetadata& offered, uint64_t end, uint64_t flush = 1000) {
    return get_error_code(check_node_log({offered, Lsn{flush}}, stored, Lsn{end}));
  };
  EXPECT_EQ(check(promote(stored, 3, Lsn{200}), 200), std::nullopt);
  EXPECT_EQ(check(promote(stored, 3, Lsn{208}), 200), std::nullopt);
  EXPECT_EQ(check(promote(stored, 3, Lsn{192}), 200), ErrorCode::kHistoryDiverged);
  EXPECT_EQ(check(make_metadata(), 200), ErrorCode::kHistoryDiverged);
  EXPECT_EQ(check(promote(make_metadata(), 2, Lsn{200}), 200), ErrorCode::kHistoryDiverged);
  EXPECT_EQ(check(stored, 200, 192), ErrorCode::kLogNotRetained);
  // A timeline without a stored record can be replaced.
  EXPECT_EQ(check(promote(make_metadata(), 3, Lsn{100}), 100), std::nullopt);
  ClusterMetadata other = stored;
  other.system_id = SystemId{78};
  EXPECT_EQ(check(other, 200), ErrorCode::kWrongSystemId);
}

TEST(NamingTest, AmbiguousSlotNameSelectsNoReplica) {
  Configuration configuration{.primary = {"home"}, .replicas = {{"East-1.a"}}};
  EXPECT_EQ(find_replica_by_slot_name(configuration, "east_1_a"), configuration.replicas.data());
  EXPECT_EQ(get_error_code(validate_postgres_configuration(configuration)), std::nullopt);
  configuration.replicas.push_back({"east-1-a"});
  EXPECT_EQ(find_replica_by_slot_name(configuration, "east_1_a"), nullptr);
  EXPECT_EQ(get_error_code(validate_postgres_configuration(configuration)),
            ErrorCode::kInvalidArgument);
}

ClusterMetadata make_history(TimelineId timeline, const std::string& content) {
  return {.timeline = timeline, .history_files = {{timeline, content}}};
}

TEST(SkippedTimelineTest, DerivedFileEqualsTheFileThatThePromotionWrote) {
  // Timeline 9 was promoted through the skipped ID 2, and timeline 17 directly.
  const std::string first_file = make_skipped_history_file({.timeline = 1}, Lsn{0x100});
  EXPECT_EQ(first_file, "1\t0/100\tno recovery target specified\n");
  EXPECT_EQ(make_skipped_history_file(make_history(2, first_file), Lsn{0x100}), first_file);
  const std::string ninth_file = first_file + "\n2\t0/100\tfirst\n";
  const std::string second_file =
      make_skipped_history_file(make_history(9, ninth_file), Lsn{0x200});
  const ClusterMetadata metadata = make_history(17, ninth_file + "\n9\t0/200\tsecond\n");
  EXPECT_EQ(get_history_file(metadata, 9), ninth_file);
  for (TimelineId id = 2; id < 9; ++id) {
    EXPECT_EQ(get_history_file(metadata, id), first_file) << id;
    EXPECT_EQ(make_gapless_history_file(metadata, id), first_file) << id;
    EXPECT_EQ(get_history_file(metadata, id + 8), second_file) << id;
  }
}

TEST(SkippedTimelineTest, GaplessFileDescribesTheSameHistory) {
  const ClusterMetadata metadata = make_history(3, "1\t0/100\tfirst\n");
  const ClusterMetadata gapless = make_history(3, make_gapless_history_file(metadata, 3));
  EXPECT_EQ(gapless.history_files.at(3),
            "1\t0/100\tno recovery target specified\n2\t0/100\tno recovery target specified\n");
  EXPECT_EQ(find_timeline_divergence(metadata, gapless), kMaxLsn);
  EXPECT_EQ(find_timeline_divergence(gapless, make_history(9, "1\t0/100\n3\t0/200\n")), Lsn{0x200});
  EXPECT_EQ(find_timeline_divergence(gapless, make_history(3, "1\t0/100\n2\t0/200\n")), Lsn{0x100});
}

}  // namespace
}  // namespace walwitness::postgres
