#include "tools/checker/checker.h"

#include <gmock/gmock.h>

#include <random>

#include "tools/checker/history_file.h"
#include "tools/checker/key_space.h"

namespace walwitness::checker {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// A correct database, whose state tests copy to imitate replicas and abandoned branches.
struct Database {
  uint64_t sequence = 0;
  WriteId last_write_id = kNoWrite;
  std::map<uint64_t, uint64_t> words;
  std::map<uint32_t, WriteId> keys;

  void apply_write(WriteId write_id, uint32_t key_index) {
    ++sequence;
    words[write_id / kWritesPerWord] += uint64_t{1} << (write_id % kWritesPerWord);
    keys[key_index] = last_write_id = write_id;
  }
};

class CheckerTest : public testing::Test {
 protected:
  TimePoint advance_time() { return time_ += Duration(1); }

  WriteId send_write(uint32_t key_index, uint16_t node_index = 0) {
    history_.writes.push_back(
        {.send_time = advance_time(), .key_index = key_index, .node_index = node_index});
    return history_.writes.size();
  }
  void acknowledge_write(WriteId write_id, uint64_t sequence) {
    WriteOperation& write = history_.writes[write_id - 1];
    write.outcome = WriteOutcome::kAcknowledged;
    write.reply_time = advance_time();
    write.sequence = sequence;
  }
  WriteId commit_write(Database& database, uint32_t key_index = 0, uint16_t node_index = 0) {
    const WriteId write_id = send_write(key_index, node_index);
    database.apply_write(write_id, key_index);
    acknowledge_write(write_id, database.sequence);
    return write_id;
  }
  ReadOperation& record_read(Database database, uint16_t node_index, uint32_t key_index = 0,
                             ReadMode mode = ReadMode::kReplica) {
    return history_.reads.emplace_back(
        ReadOperation{advance_time(), advance_time(), database.sequence, database.last_write_id,
                      database.keys[key_index], key_index, node_index, mode});
  }
  void record_promotion(uint64_t term, uint64_t node_index) {
    history_.promotions.push_back({Term{term}, node_index, advance_time()});
  }
  void record_final_state(const Database& database, uint64_t node_index) {
    FinalState state{node_index, database.sequence, database.last_write_id};
    state.applied_words.resize(history_.writes.size() / kWritesPerWord + 1);
    for (const auto& [index, word] : database.words) state.applied_words[index] = word;
    for (const auto& [index, write_id] : database.keys) state.keys.push_back({index, write_id});
    history_.final_states.push_back(std::move(state));
  }
  std::vector<std::string_view> find_violations() const {
    std::vector<std::string_view> names;
    for (const auto& [kind, count] : check_history(history_).violation_counts) {
      names.push_back(get_violation_name(kind));
    }
    return names;
  }
  /// Ends the history with the state of primary_, read from node 0.
  std::vector<std::string_view> finish_and_check() {
    record_final_state(primary_, 0);
    return find_violations();
  }
  void generate_legal_history(uint64_t seed);

  StreamHistory history_{"stream-0", {"a", "b", "c"}};
  Database primary_;
  TimePoint time_;
};

/// Applies concurrent writes in random order, and loses requests and replies at random.
void CheckerTest::generate_legal_history(uint64_t seed) {
  history_ = {"stream-0", {"a", "b", "c"}};
  primary_ = {};
  std::mt19937_64 random(seed);
  std::vector<Database> states(1);
  std::vector<WriteId> pending;
  size_t replica_position = 0;
  for (int step = 0; step < 400; ++step) {
    const auto key_index = static_cast<uint32_t>(random() % 4);
    const uint64_t choice = random() % 10;
    if (choice < 4) {
      pending.push_back(send_write(key_index));
    } else if (choice < 8 && !pending.empty()) {
      std::swap(pending[random() % pending.size()], pending.back());
      const WriteId write_id = pending.back();
      pending.pop_back();
      const uint64_t outcome = random() % 6;
      if (outcome == 0) history_.writes[write_id - 1].outcome = WriteOutcome::kRefused;
      if (outcome < 2) continue;
      primary_.apply_write(write_id, history_.writes[write_id - 1].key_index);
      states.push_back(primary_);
      if (outcome > 3) acknowledge_write(write_id, primary_.sequence);
    } else if (choice == 8) {
      record_read(primary_, 0, key_index, ReadMode::kPrimary);
    } else {
      replica_position += random() % (states.size() - replica_position);
      record_read(states[replica_position], 1, key_index);
    }
  }
  record_final_state(primary_, 0);
  record_final_state(states[replica_position], 1);
}

TEST_F(CheckerTest, AcceptsRandomLegalHistoriesWithUnknownOutcomes) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    generate_legal_history(seed);
    ASSERT_THAT(find_violations(), IsEmpty()) << "seed=" << seed;
  }
}

TEST_F(CheckerTest, RejectsHistoryWithoutFinalState) {
  commit_write(primary_);
  EXPECT_THAT(find_violations(), ElementsAre("incomplete_history"));
}

TEST_F(CheckerTest, DetectsLostLastCommit) {
  commit_write(primary_);
  Database old_primary = primary_;
  commit_write(old_primary, 0, 1);
  EXPECT_THAT(finish_and_check(), ElementsAre("lost_write"));
}

TEST_F(CheckerTest, DetectsLostCommitWhosePositionAnUnknownWriteTook) {
  Database old_primary = primary_;
  commit_write(old_primary, 0, 1);
  primary_.apply_write(send_write(0), 0);
  commit_write(primary_);
  EXPECT_THAT(finish_and_check(), ElementsAre("lost_write"));
}

TEST_F(CheckerTest, DetectsAcknowledgementByDeposedPrimary) {
  record_promotion(1, 1);
  commit_write(primary_, 0, 1);
  Database old_primary = primary_;
  record_promotion(2, 0);
  commit_write(old_primary, 0, 1);
  EXPECT_THAT(finish_and_check(), ElementsAre("lost_write", "stale_term_write"));
}

TEST_F(CheckerTest, DetectsStaleTermAcknowledgementOfSurvivingWrite) {
  record_promotion(1, 1);
  record_promotion(2, 0);
  commit_write(primary_, 0, 1);
  EXPECT_THAT(finish_and_check(), ElementsAre("stale_term_write"));
}

TEST_F(CheckerTest, AcceptsLateReplyForWriteSentBeforePromotion) {
  record_promotion(1, 1);
  const WriteId write_id = send_write(0, 1);
  primary_.apply_write(write_id, 0);
  record_promotion(2, 0);
  commit_write(primary_);
  acknowledge_write(write_id, 1);
  EXPECT_THAT(finish_and_check(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsAcknowledgementBeforeItsPromotionIsObserved) {
  record_promotion(1, 0);
  commit_write(primary_, 0, 1);
  record_promotion(2, 1);
  commit_write(primary_, 0, 2);
  record_promotion(4, 0);
  EXPECT_THAT(finish_and_check(), IsEmpty());
}

TEST_F(CheckerTest, DetectsStalePrimaryReadAndAcceptsTheSameReplicaRead) {
  const Database old_state = primary_;
  commit_write(primary_);
  ReadOperation& read = record_read(old_state, 1);
  EXPECT_THAT(finish_and_check(), IsEmpty());
  read.mode = ReadMode::kPrimary;
  EXPECT_THAT(find_violations(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, DetectsBackwardReadOnlyOnOneNode) {
  commit_write(primary_);
  const Database old_state = primary_;
  commit_write(primary_);
  record_read(primary_, 1);
  ReadOperation& read = record_read(old_state, 2);
  EXPECT_THAT(finish_and_check(), IsEmpty());
  read.node_index = 1;
  EXPECT_THAT(find_violations(), ElementsAre("backward_read"));
}

TEST_F(CheckerTest, DetectsReadOfAbandonedBranch) {
  Database branch = primary_;
  branch.apply_write(send_write(0), 0);
  record_read(branch, 1);
  primary_.apply_write(send_write(0), 0);
  EXPECT_THAT(finish_and_check(), Contains("diverged_read"));
}

TEST_F(CheckerTest, DetectsGapInReplicaRead) {
  Database replica = primary_;
  commit_write(primary_, 1);
  replica.apply_write(commit_write(primary_, 0), 0);
  record_read(replica, 1);
  EXPECT_THAT(finish_and_check(), ElementsAre("diverged_read", "non_atomic_write"));
}

TEST_F(CheckerTest, DetectsGapInFinalStateOfReplica) {
  commit_write(primary_);
  commit_write(primary_);
  record_final_state(primary_, 0);
  Database replica = primary_;
  replica.words[0] -= 1 << 1;
  record_final_state(replica, 1);
  EXPECT_THAT(find_violations(), Contains("diverged_read"));
}

TEST_F(CheckerTest, DetectsPartlyVisibleTransaction) {
  const WriteId first_id = commit_write(primary_);
  commit_write(primary_);
  record_read(primary_, 1).key_write_id = first_id;
  EXPECT_THAT(finish_and_check(), ElementsAre("non_atomic_write"));
}

TEST_F(CheckerTest, DetectsWriteAppliedTwice) {
  const WriteId write_id = send_write(0);
  primary_.apply_write(write_id, 0);
  primary_.apply_write(write_id, 0);
  EXPECT_THAT(finish_and_check(), Contains("non_atomic_write"));
}

TEST_F(CheckerTest, DetectsRefusedWriteThatWasOverwritten) {
  primary_.apply_write(send_write(0), 0);
  history_.writes.back().outcome = WriteOutcome::kRefused;
  commit_write(primary_);
  EXPECT_THAT(finish_and_check(), ElementsAre("refused_write_applied"));
}

TEST_F(CheckerTest, DetectsWritePlacedBeforeAnEarlierAcknowledgement) {
  acknowledge_write(send_write(0), 2);
  acknowledge_write(send_write(0), 1);
  primary_.apply_write(2, 0);
  primary_.apply_write(1, 0);
  EXPECT_THAT(finish_and_check(), ElementsAre("reordered_write"));
}

TEST_F(CheckerTest, DetectsValueThatNoClientSent) {
  commit_write(primary_);
  record_read(primary_, 1).key_write_id = kInvalidWrite;
  EXPECT_THAT(finish_and_check(), ElementsAre("corrupt_value"));
}

TEST_F(CheckerTest, DetectsAcknowledgementDuringWitnessOutage) {
  const TimePoint begin_time = advance_time();
  commit_write(primary_);
  history_.outages.push_back({begin_time, advance_time()});
  EXPECT_THAT(finish_and_check(), ElementsAre("commit_without_witness"));
}

TEST_F(CheckerTest, DetectsWriteVisibleDuringWitnessOutage) {
  const TimePoint begin_time = advance_time();
  primary_.apply_write(send_write(0), 0);
  record_read(primary_, 0);
  history_.outages.push_back({begin_time, advance_time()});
  EXPECT_THAT(finish_and_check(), ElementsAre("commit_without_witness"));
}

TEST_F(CheckerTest, AcceptsWritesThatOverlapWitnessOutage) {
  primary_.apply_write(send_write(0), 0);
  const TimePoint begin_time = advance_time();
  acknowledge_write(1, 1);
  primary_.apply_write(send_write(0), 0);
  history_.outages.push_back({begin_time, advance_time()});
  acknowledge_write(2, 2);
  EXPECT_THAT(finish_and_check(), IsEmpty());
}

TEST_F(CheckerTest, HistoryFileRoundTripsAndRejectsDamage) {
  generate_legal_history(1);
  record_promotion(1, 0);
  const std::string content = encode_history(history_);
  const Result<StreamHistory> decoded = decode_history(content);
  ASSERT_TRUE(decoded.has_value());
  EXPECT_EQ(decoded->writes.size(), history_.writes.size());
  EXPECT_EQ(encode_history(*decoded), content);

  std::string damaged = content;
  damaged[100] ^= 1;
  EXPECT_EQ(decode_history(damaged).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(decode_history(content.substr(0, 200)).error().code, ErrorCode::kCorruption);
  damaged[8] = 9;
  EXPECT_EQ(decode_history(damaged).error().code, ErrorCode::kUnsupportedVersion);
}

TEST(KeySpaceTest, DataValueIdentifiesItsWriteUnlessDamaged) {
  std::string value = KeySpace("test:").build_write(77, 3, "filler")[3].back();
  EXPECT_EQ(parse_data_value(value), 77U);
  value.back() ^= 1;
  EXPECT_EQ(parse_data_value(value), kInvalidWrite);
  EXPECT_EQ(parse_data_value(std::nullopt), kNoWrite);
  EXPECT_EQ(parse_counter("12x"), kInvalidWrite);
}

}  // namespace
}  // namespace walwitness::checker
