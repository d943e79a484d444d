#include "witness/stream/fencing.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/data_loss_list.h"

namespace walwitness {
namespace {

class FencingTest : public testing::Test {
 protected:
  Configuration make_next(Term term, Lsn start_lsn) const {
    Configuration next = metadata_.configuration;
    next.term = term;
    next.history = extend_history(next.history, {term, start_lsn});
    return next;
  }

  bool is_claim_accepted(const Configuration& base, Term term) const {
    return check_claim(metadata_, metadata_.configuration, base, term).has_value();
  }

  WitnessIdentity witness_{"host", Incarnation{9}};
  StreamMetadata metadata_{.configuration = {.stream = "ledger",
                                             .system_id = SystemId{7},
                                             .term = Term{3},
                                             .primary = {"primary"},
                                             .witness = {"host", "", Incarnation{9}},
                                             .replicas = {{"east"}, {"west"}},
                                             .history = {{Term{1}, Lsn{0}}, {Term{3}, Lsn{100}}}},
                           .promised_term = Term{3},
                           .is_synchronized = true,
                           .runs = {.head = 1}};
};

TEST_F(FencingTest, ServesOnlyWithNameIncarnationSynchronizeAndNoHigherPromise) {
  EXPECT_EQ(compute_role(metadata_, witness_), WitnessRole::kServing);
  EXPECT_EQ(compute_role(metadata_, {"other", Incarnation{9}}), WitnessRole::kRetired);
  EXPECT_EQ(compute_role(metadata_, {"host", Incarnation{8}}), WitnessRole::kStale);
  EXPECT_EQ(compute_role(metadata_, {"host", Incarnation{9}, true}), WitnessRole::kStale);
  metadata_.promised_term = Term{4};
  EXPECT_EQ(compute_role(metadata_, witness_), WitnessRole::kSealed);
  metadata_.is_synchronized = false;
  EXPECT_EQ(compute_role(metadata_, witness_), WitnessRole::kStale);
}

TEST_F(FencingTest, JoiningHostKeepsNoAsynchronousFlagOfAnEarlierRevision) {
  metadata_.is_primary_asynchronous = true;
  Configuration next = metadata_.configuration;
  next.revision = 1;
  next.mirrors = {{"mirror", "", Incarnation{4}, next.revision}};
  StreamMetadata joining = metadata_;
  install_configuration(joining, next, "mirror");
  EXPECT_FALSE(joining.is_primary_asynchronous);
  install_configuration(metadata_, next, "host");
  EXPECT_TRUE(metadata_.is_primary_asynchronous);
}

TEST_F(FencingTest, AcceptsClaimOnlyAtOrAboveThePromiseAndOnCurrentBase) {
  metadata_.promised_term = Term{5};
  const Configuration& base = metadata_.configuration;
  EXPECT_FALSE(is_claim_accepted(base, Term{4}));
  EXPECT_TRUE(is_claim_accepted(base, Term{5}));
  EXPECT_TRUE(is_claim_accepted(base, base.term));
  EXPECT_FALSE(is_claim_accepted(make_next(Term{2}, Lsn{100}), Term{6}));
  metadata_.deleted_term = Term{5};
  EXPECT_FALSE(is_claim_accepted(base, Term{6}));
  EXPECT_TRUE(is_claim_accepted({}, Term{6}));
}

TEST_F(FencingTest, TruncatesWhereHistoriesDivergeAndDropsAnotherDatabase) {
  Configuration next = make_next(Term{5}, Lsn{250});
  EXPECT_EQ(find_truncation_lsn(metadata_, next), Lsn{250});
  next.system_id = SystemId{8};
  EXPECT_EQ(find_truncation_lsn(metadata_, next), std::nullopt);
}

TEST_F(FencingTest, ParallelFlushTruncatesLogThatAnOverrideMayHaveReplaced) {
  Configuration next = make_next(Term{5}, Lsn{250});
  set_data_losses(next, {{.term = Term{5}, .kept_lsn = Lsn{160}, .end_lsn = Lsn{250}}});
  EXPECT_EQ(find_truncation_lsn(metadata_, next), Lsn{250});
  metadata_.configuration.has_parallel_flush = true;
  EXPECT_EQ(find_truncation_lsn(metadata_, next), Lsn{160});
  metadata_.pending = {Term{5}, Lsn{250}};
  EXPECT_EQ(find_truncation_lsn(metadata_, next), Lsn{250});
}

TEST_F(FencingTest, InstallKeepsLocalBrokenSlotAndAddsUnlistedReplica) {
  metadata_.slot_table.slots = {{"east", SlotState::kBroken, Lsn{10}}};
  metadata_.pending = {Term{4}, Lsn{200}, {{"east", SlotState::kActive, Lsn{5}}}, "opaque"};
  install_configuration(metadata_, make_next(Term{4}, Lsn{200}), "host");
  const std::vector<Slot> expected = {{"east", SlotState::kBroken, Lsn{10}},
                                      {"west", SlotState::kResyncing, Lsn{200}}};
  EXPECT_EQ(metadata_.slot_table.slots, expected);
  EXPECT_EQ(metadata_.commit_lsn, Lsn{200});
  EXPECT_EQ(metadata_.adapter_metadata, "opaque");
}

TEST_F(FencingTest, InstallIgnoresSynchronizeWithAnotherEnd) {
  metadata_.pending = {Term{4}, Lsn{150}};
  install_configuration(metadata_, make_next(Term{4}, Lsn{200}), "host");
  EXPECT_FALSE(metadata_.is_synchronized);
}

TEST_F(FencingTest, LargestAcceptedStateFitsTheMetadataLimit) {
  Configuration& configuration = metadata_.configuration;
  while (validate_request(ApplyConfiguration{configuration})) {
    configuration.settings["padding"].append(kKiB, 'x');
  }
  const std::string adapter_metadata(AdapterStream::kMaxAdapterMetadataBytes, 'x');
  const std::vector<Slot> slots(kMaxReplicaCount, {std::string(kMaxNameBytes, 'r')});
  metadata_.slot_table.slots = slots;
  metadata_.adapter_metadata = adapter_metadata;
  metadata_.pending = {Term{4}, Lsn{}, slots, adapter_metadata};
  metadata_.offload.runs.resize(OffloadState::kMaxRunCount);
  metadata_.pending->offload = metadata_.offload;
  metadata_.runs.archives.resize(kMaxArchiveRunCount + 1);
  EXPECT_LT(encode_struct(metadata_).size(), LogStore::kMaxMetadataBytes - 8 * kKiB);
}

TEST_F(FencingTest, DecodesOnlyValidMetadataOfKnownVersion) {
  const std::string encoded = encode_struct(metadata_);
  EXPECT_EQ(encode_struct(*decode_stream_metadata(encoded)), encoded);
  EXPECT_EQ(decode_stream_metadata(encoded.substr(0, 30)).error().code, ErrorCode::kCorruption);
  metadata_.version = StreamMetadata::kVersionOf040 + 1;
  EXPECT_EQ(decode_stream_metadata(encode_struct(metadata_)).error().code,
            ErrorCode::kUnsupportedVersion);
}

TEST_F(FencingTest, NewerRevisionReplacesOnlyAJoiningWitnessOfTheSameAddedRevision) {
  Configuration newest = metadata_.configuration;
  newest.mirrors = {{"lost", "lost:1", Incarnation{1}, ++newest.revision, WitnessState::kJoining}};
  Configuration recovered = newest;
  recovered.mirrors[0].name = "other";
  EXPECT_FALSE(should_adopt(metadata_, newest, recovered).has_value());
  ++recovered.revision;
  EXPECT_TRUE(should_adopt(metadata_, newest, recovered).value_or(false));
  newest.mirrors[0].state = WitnessState::kCounted;
  EXPECT_FALSE(should_adopt(metadata_, newest, recovered).has_value());
}

}  // namespace
}  // namespace walwitness
