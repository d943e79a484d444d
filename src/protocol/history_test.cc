#include "walwitness/history.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace walwitness {
namespace {

/// A history, and as its model the term that wrote each byte.
struct Branch {
  History history;
  std::vector<Term> byte_terms;
};

constexpr uint64_t kLogSize = 12;

/// Returns a tree of branches, as repeated promotions of arbitrary nodes would produce.
std::vector<Branch> generate_branches(uint32_t seed) {
  std::mt19937 random(seed);
  std::vector<Branch> branches = {{{{Term{1}, Lsn{}}}, std::vector(kLogSize, Term{1})}};
  for (Term term{2}; term.value < 10; ++term.value) {
    Branch branch = branches[random() % branches.size()];
    const Lsn start_lsn{random() % kLogSize};
    branch.history = extend_history(branch.history, {term, start_lsn});
    std::fill(branch.byte_terms.begin() + start_lsn.value, branch.byte_terms.end(), term);
    branches.push_back(branch);
  }
  return branches;
}

TEST(HistoryTest, AgreesWithTheTermOfEveryByte) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    const std::vector<Branch> branches = generate_branches(seed);
    for (const Branch& left : branches) {
      ASSERT_TRUE(is_valid_history(left.history));
      for (const Branch& right : branches) {
        const uint64_t common_size =
            std::ranges::mismatch(left.byte_terms, right.byte_terms).in1 - left.byte_terms.begin();
        ASSERT_EQ(find_divergence(left.history, right.history),
                  common_size == kLogSize ? kMaxLsn : Lsn{common_size});
        for (Lsn end_lsn; end_lsn.value <= kLogSize; end_lsn += 1) {
          ASSERT_EQ(contains_position(right.history, get_log_position(left.history, end_lsn)),
                    end_lsn.value <= common_size);
        }
      }
    }
  }
}

TEST(HistoryTest, EmptyHistoryAgreesWithNoOther) {
  EXPECT_EQ(find_divergence({}, {{Term{1}, Lsn{}}}), Lsn{});
  EXPECT_EQ(find_divergence({}, {}), Lsn{});
}

TEST(HistoryTest, RequiresRisingTermsAndPositions) {
  EXPECT_FALSE(is_valid_history({{Term{2}, Lsn{0}}, {Term{2}, Lsn{5}}}));
  EXPECT_FALSE(is_valid_history({{Term{1}, Lsn{5}}, {Term{2}, Lsn{5}}}));
}

TEST(HistoryTest, PruningNeverMakesDivergedLogsAgree) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    const std::vector<Branch> branches = generate_branches(seed);
    for (const Branch& left : branches) {
      for (const Branch& right : branches) {
        const Lsn exact_lsn = find_divergence(left.history, right.history);
        for (const auto& [left_count, right_count] : {std::pair{1, 9}, {2, 9}, {2, 2}, {3, 1}}) {
          const History pruned_left = prune_history(left.history, left_count);
          const History pruned_right = prune_history(right.history, right_count);
          ASSERT_TRUE(is_valid_history(pruned_left));
          const Lsn lsn = find_divergence(pruned_left, pruned_right);
          EXPECT_EQ(lsn, find_divergence(pruned_right, pruned_left));
          EXPECT_TRUE(lsn == exact_lsn || lsn == Lsn{});
        }
      }
    }
  }
}

TEST(HistoryTest, PrunedHistoryCanBeCutBelowItsOldestTimeline) {
  const History pruned = prune_history({{{1}, {0}}, {{2}, {10}}, {{3}, {20}}}, 1);
  const History cut = extend_history(pruned, {{4}, {5}});
  EXPECT_TRUE(is_valid_history(cut));
  EXPECT_EQ(find_divergence(pruned, cut), Lsn{5});
  EXPECT_TRUE(contains_position(cut, get_log_position(pruned, Lsn{5})));
  EXPECT_FALSE(contains_position(cut, get_log_position(pruned, Lsn{6})));
}

}  // namespace
}  // namespace walwitness
