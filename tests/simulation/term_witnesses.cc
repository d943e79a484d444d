#include "tests/simulation/term_witnesses.h"

#include <algorithm>

namespace walwitness::simulation {

std::vector<TermWitnesses::Change> TermWitnesses::apply_record(Cluster& cluster,
                                                               const StreamRecord& record,
                                                               TimePoint time,
                                                               bool is_rolled_back) {
  const Configuration& configuration = record.active;
  std::vector<Change> changes;
  for (const Member& witness : list_witnesses(configuration)) {
    Node* host = cluster.find_node(witness.name);
    Membership* membership = find_membership(*host, witness.added_revision);
    if (membership == nullptr || membership->incarnation != witness.incarnation) {
      membership = &memberships_.emplace_back(
          Membership{host, witness.incarnation, witness.added_revision, time});
      membership->claimed_term = record.claimed_term;
      if (witness.state == WitnessState::kJoining) changes.push_back({"joining", membership});
    }
    membership->was_owner |= witness.name == configuration.witness.name;
    if (witness.state == WitnessState::kCounted && !std::exchange(membership->was_counted, true) &&
        witness.added_revision > 0) {
      changes.push_back({"counted", membership});
    }
    if (witness.state == WitnessState::kLeaving && membership->leaving_revision == 0) {
      membership->leaving_revision = configuration.revision;
      membership->claimed_term = record.claimed_term;
      changes.push_back({"leaving", membership});
    }
  }
  for (Membership& membership : memberships_) {
    const Member* witness = find_witness(configuration, membership.host->get_name());
    const bool is_listed = witness && witness->added_revision == membership.added_revision;
    const uint64_t listed_revision =
        std::max(membership.added_revision, membership.leaving_revision);
    if (is_listed || membership.is_dropped || configuration.revision <= listed_revision ||
        record.claimed_term < membership.claimed_term ||
        (record.claimed_term == membership.claimed_term && membership.leaving_revision == 0 &&
         is_rolled_back)) {
      continue;
    }
    membership.is_dropped = true;
    changes.push_back({"dropped", &membership});
  }
  return changes;
}

Membership* TermWitnesses::find_membership(const Node& host, uint64_t added_revision) {
  const auto found =
      std::find_if(memberships_.rbegin(), memberships_.rend(), [&](const Membership& membership) {
        return membership.host == &host && membership.added_revision == added_revision;
      });
  return found == memberships_.rend() ? nullptr : &*found;
}

std::vector<const Membership*> TermWitnesses::list_current() const {
  std::vector<const Membership*> memberships;
  for (const Membership& membership : memberships_) {
    if (!membership.is_dropped) memberships.push_back(&membership);
  }
  return memberships;
}

Lsn TermWitnesses::get_acknowledged_lsn() const {
  Lsn lsn = kept_lsn_;
  for (const Membership& membership : memberships_) {
    if (!membership.is_dropped) lsn = std::max(lsn, membership.acknowledged_lsn);
  }
  return lsn;
}

}  // namespace walwitness::simulation
