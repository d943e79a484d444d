#include "registry/mark_rules.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

/// The first letter of each name is its zone.
VoteShare count_votes_of(const std::vector<std::string>& names,
                         const std::set<std::string>& hosts) {
  std::vector<Voter> voters;
  voters.reserve(names.size());
  for (const std::string& name : names) {
    voters.push_back({name, "", name.substr(0, 1), name.ends_with("drained")});
  }
  return count_votes(voters, hosts);
}

TEST(MarkRulesTest, NoZoneOutweighsAnother) {
  const std::vector<std::string> names = {"a1", "a2", "a3", "a4", "a5", "a6", "a7", "b1", "c1"};
  EXPECT_EQ(count_votes_of(names, {"b1", "c1"}), VoteShare::kMajority);
  EXPECT_EQ(count_votes_of(names, {"a1", "a2", "a3", "a4", "a5", "a6", "a7"}),
            VoteShare::kMinority);
  EXPECT_EQ(count_votes_of({"a1", "a2", "a3", "b1"}, {"b1"}), VoteShare::kHalf);
  EXPECT_EQ(count_votes_of({"a1", "a2", "a3", "b1"}, {"a1", "a2", "a3"}), VoteShare::kHalf);
}

TEST(MarkRulesTest, DrainedHostHasNoVote) {
  const std::vector<std::string> names = {"a1", "a-drained", "b-drained", "c-drained"};
  EXPECT_EQ(count_votes_of(names, {"a1"}), VoteShare::kMajority);
  EXPECT_EQ(count_votes_of(names, {"a-drained", "b-drained", "c-drained"}), VoteShare::kMinority);
}

TEST(MarkRulesTest, EachWriteOfARecordKeepsOrRaisesItsMark) {
  StreamRecord record{.active = {.stream = "s"}, .pending = PendingConfiguration{.attempt_id = 1}};
  const auto apply_write = [&](const Task& write, bool is_raised) {
    const RegistryMark previous = make_stream_mark(record);
    write();
    EXPECT_FALSE(supersedes(previous, make_stream_mark(record)));
    EXPECT_EQ(supersedes(make_stream_mark(record), previous), is_raised);
  };
  const auto claim_term = [&] {
    record.creation_revision = 7;
    record.pending = PendingConfiguration{.attempt_id = 11 + 2 * ++record.claimed_term.value};
  };
  const auto create_again = [&] {
    record = {.active = {.stream = "s"},
              .claimed_term = record.claimed_term,
              .pending = PendingConfiguration{.attempt_id = 3}};
  };
  apply_write(claim_term, true);
  apply_write(create_again, false);
  apply_write(claim_term, true);
  apply_write([&] { record.active.term = record.claimed_term, record.pending.reset(); }, true);
  apply_write([&] { ++record.active.revision; }, true);
  apply_write(claim_term, true);
  apply_write([&] { ++record.active.revision, record.pending->attempt_id = 2; }, true);
  apply_write([&] { record.is_deleted = true, ++record.claimed_term.value; }, true);
  apply_write(create_again, false);
}

TEST(MarkRulesTest, TwoOwnersOfOneTermSupersedeEachOther) {
  const RegistryMark first{"s", Term{6}, Term{5}, 1, 11};
  const RegistryMark second{"s", Term{6}, Term{5}, 2, 12};
  EXPECT_TRUE(supersedes(first, second));
  EXPECT_TRUE(supersedes(second, first));
}

}  // namespace
}  // namespace walwitness
