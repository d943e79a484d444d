#include "tests/simulation/rollback_votes.h"

#include <algorithm>

namespace walwitness::simulation {

bool RollbackVotes::is_detectable() const {
  return std::ranges::all_of(voter_lists_, [&](const std::vector<Voter>& voters) {
    return std::ranges::all_of(marking_hosts_, [&](const std::set<std::string>& hosts) {
      const VoteShare share = count_votes(voters, hosts);
      return share == VoteShare::kMajority ||
             (share == VoteShare::kHalf && notices_restart_ && !holds_majority(voters, {}));
    });
  });
}

bool RollbackVotes::admit_change(const std::string& host, bool is_draining) {
  const auto is_changed = [&](const Voter& voter) {
    return voter.name == host && voter.is_draining == is_draining;
  };
  const size_t list_count = voter_lists_.size();
  for (const std::vector<Voter>& voters : voter_lists_) {
    if (std::ranges::any_of(voters, is_changed)) return true;
  }
  for (size_t index = 0; index < list_count; ++index) {
    std::vector<Voter> voters = voter_lists_[index];
    for (Voter& voter : voters) {
      if (voter.name == host) voter.is_draining = is_draining;
    }
    voter_lists_.push_back(std::move(voters));
  }
  if (is_detectable()) return true;
  voter_lists_.resize(list_count);
  return false;
}

}  // namespace walwitness::simulation
