#pragma once

#include <set>
#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/reconfiguration/reconfiguration_options.h"
#include "controller/reconfiguration/seal_rules.h"

/// Chooses the primary and the witness of a new configuration. Performs no I/O.
namespace walwitness {

struct Assignment {
  std::string primary;
  /// Empty leaves the choice to placement.
  std::string witness;

  bool operator==(const Assignment&) const = default;
};

/// Which members a reconfiguration may choose.
struct ReconfigurationRequest {
  Cause cause = Cause::kPromote;
  /// Tried first, in order.
  std::vector<Assignment> assignments;
  /// If no assigned primary is usable, the replicas are tried, the most advanced first.
  bool may_promote = false;
  /// If no assigned witness is usable, placement chooses one.
  bool may_place = false;
  /// An assigned witness outside the primary's zone is intended, and is not moved back.
  bool is_foreign_zone_intended = false;
  SealPolicy policy;
  /// A witness without space for the log that the replicas need backfills it as they advance.
  /// Writes that only the primary holds are dropped, because they need space too.
  bool may_defer_backlog = false;
  /// The primary runs, so no successor that fails the readiness check may replace it.
  bool is_primary_running = false;
  /// The running primary has failed a login. That may have been repaired for every node just before
  /// its successor passed the check, so it is checked once more afterwards.
  bool should_recheck_primary = false;
  /// It reached no log host in any zone, so that check is short.
  bool is_primary_isolated = false;
  /// A promotion skips the readiness check, because commits wait and no candidate has passed it.
  bool may_use_unready = false;
  /// Nodes that are not contacted, so that nothing waits for their timeout.
  std::set<std::string> unreachable_nodes;
  /// Every other database node and listed witness must answer its probe, so that an override drops
  /// no log only because an answer is late.
  bool requires_answers = false;
  /// Nodes that become neither the primary nor the witness.
  std::set<std::string> excluded_nodes;
  /// Excluded candidates whose copy has failed, and that a later attempt uses with the log that
  /// they have. Until then, no candidate is chosen that would end the log below theirs.
  std::set<std::string> postponed_candidates;
  /// Nodes that failed this stream a short while ago, and are chosen last.
  std::set<std::string> avoided_nodes;
  /// Replicas whose machines run other promotions. An otherwise equal replica is preferred.
  std::set<std::string> busy_nodes;
  /// So many failovers run that a readiness check would delay them all. A candidate that has passed
  /// the periodic check with another log host is then promoted without one.
  bool is_mass_failover = false;
  /// Offloaded log counts as retained only on a host that can read its object store.
  bool requires_readable_log = false;
  /// Ends before the claim, and copies no log.
  bool is_dry_run = false;
  /// These members have just passed the readiness check in a dry run, so it is not repeated.
  Assignment checked_members;

  /// Starts with a WitnessChange, which adds the assigned witness, or with may_place what the
  /// stream lacks. If that is impossible and removed_witness is set, a planned change takes a new
  /// term.
  bool changes_witnesses = false;
  std::string removed_witness;
  /// removed_witness goes before anything is added, and nothing waits for it.
  bool has_witness_failed = false;
  /// If not empty, replaces the name of `cause` in the stream's events.
  std::string event_cause;
};

struct MemberChoice {
  Member primary;
  Member witness;
  bool is_placement_temporary = false;
};

/// Returns members with which an attempt can succeed, given `snapshot`, or why there are none.
Result<MemberChoice> choose_members(const ReconfigurationRequest& request,
                                    const Configuration& base, const StatusSnapshot& snapshot,
                                    const ClusterState& cluster);

}  // namespace walwitness
