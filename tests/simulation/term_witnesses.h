#pragma once

#include <vector>

#include "tests/simulation/cluster.h"

namespace walwitness::simulation {

/// One witness of a term, from the record that lists it to the one that drops it.
struct Membership {
  /// Returns true if the host may have lost log that it stored as this member.
  bool is_damaged() const { return host->damage_time >= start_time; }

  Node* host = nullptr;
  Incarnation incarnation;
  uint64_t added_revision = 0;
  /// Of the claim for a term's first witness, and of the edit for an added one.
  TimePoint start_time;
  /// Its highest acknowledgement. A term's first witness begins at the term's start.
  Lsn acknowledged_lsn;
  /// Of the record that last changed its state. Only a rolled-back record has a lower one.
  Term claimed_term;
  bool was_counted = false;
  bool was_owner = false;
  /// 0 until a record shows it as leaving.
  uint64_t leaving_revision = 0;
  bool is_dropped = false;
};

/// Every witness that the registry has listed in one term. A rollback undoes nothing here.
class TermWitnesses {
 public:
  /// A change of one membership, by the name of the state that it enters.
  struct Change {
    std::string_view step;
    Membership* membership;
  };

  /// Returns what `record`, of this term, changes. A new member gets `time` as its start.
  std::vector<Change> apply_record(Cluster& cluster, const StreamRecord& record, TimePoint time,
                                   bool is_rolled_back = false);

  /// Returns nullptr if the term never had that member.
  Membership* find_membership(const Node& host, uint64_t added_revision);
  const std::deque<Membership>& get_memberships() const { return memberships_; }
  /// Returns the members that are not dropped.
  std::vector<const Membership*> list_current() const;

  /// Returns the highest position that the primary may commit.
  Lsn get_acknowledged_lsn() const;
  /// Records that a dropped member's acknowledgements up to `end_lsn` remain valid.
  void keep_acknowledgement(Lsn end_lsn) { kept_lsn_ = std::max(kept_lsn_, end_lsn); }

 private:
  std::deque<Membership> memberships_;
  Lsn kept_lsn_;
};

}  // namespace walwitness::simulation
