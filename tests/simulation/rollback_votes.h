#pragma once

#include "registry/mark_rules.h"

namespace walwitness::simulation {

/// Decides whether a rollback of the registry can be detected, by the restored registry's votes.
class RollbackVotes {
 public:
  /// `marking_hosts` has, per stream, the hosts that have stored its newest mark. With
  /// `notices_restart`, a claim needs a majority, so half of the votes detect the rollback.
  RollbackVotes(std::vector<Voter> voters, std::vector<std::set<std::string>> marking_hosts,
                bool notices_restart)
      : voter_lists_{std::move(voters)},
        marking_hosts_(std::move(marking_hosts)),
        notices_restart_(notices_restart) {}

  /// Returns true if each stream's marking hosts hold enough votes in every possible voter list.
  bool is_detectable() const;
  /// Adds a drain of `host`, or its cancellation, unless the rollback could then go unnoticed.
  bool admit_change(const std::string& host, bool is_draining);

 private:
  /// One per subset of the admitted changes, because a write or a watch can be delayed.
  std::vector<std::vector<Voter>> voter_lists_;
  std::vector<std::set<std::string>> marking_hosts_;
  bool notices_restart_;
};

}  // namespace walwitness::simulation
