#pragma once

#include "controller/placement/member_choice.h"
#include "operator/operations.h"

/// Decides what an evacuation does with each stream. Performs no I/O.
namespace walwitness {

/// The nodes that an evacuation leaves, and those that it may promote.
class EvacuationScope {
 public:
  /// Fails if `request` is contradictory, or names a zone or a domain without a registered node.
  /// `cluster` outlives the scope.
  static Result<EvacuationScope> create(const EvacuateRequest& request,
                                        const ClusterState& cluster);

  /// Returns true if `node` is in the zone or the domain that is evacuated.
  bool contains_node(const std::string& node) const;
  bool is_target(const std::string& node) const;
  /// Returns true if the stream's primary must change.
  bool selects_stream(const Configuration& active) const;
  /// Returns true if an earlier evacuation of this scope can have activated the stream's term.
  bool is_evacuated(const Configuration& active) const;

  /// Returns the request for a promotion that loses nothing, or why no replica is a target.
  Result<ReconfigurationRequest> make_request(const Configuration& active) const;
  /// Fails if a cluster manager performs the stream's promotions that lose nothing.
  Status check_no_cluster_manager(const Configuration& active) const;

 private:
  explicit EvacuationScope(const ClusterState& cluster) : cluster_(&cluster) {}

  const ClusterState* cluster_;
  std::string zone_;
  /// A name within zone_, or empty.
  std::string failure_domain_;
  std::string target_zone_;
};

struct EvacuationPlan {
  ReconfigurationRequest request;
  MemberChoice choice;
  /// See StreamEvacuation.
  std::string data_loss;
};

/// Returns the members that `request` would choose, given a `snapshot` with an entry for each node.
/// The plan's request allows data loss only if no node at all could continue the stream without it.
Result<EvacuationPlan> plan_evacuation(ReconfigurationRequest request, const Configuration& active,
                                       const StatusSnapshot& snapshot, const ClusterState& cluster);

/// `promotion_counts` has the unfinished promotions on the machine of each target. Returns the
/// targets that cost more than the cheapest, by that count and by the log that they must first
/// copy.
std::set<std::string> list_costlier_targets(std::map<std::string, size_t> promotion_counts,
                                            const Configuration& active,
                                            const StatusSnapshot& snapshot);

/// Describes the loss of a forced promotion whose term starts at `start_lsn`.
std::string describe_lost_commits(DatabaseKind database, Lsn start_lsn);

/// Returns a suffix for that text if the registry records offloaded log of `base` above
/// `start_lsn`.
std::string describe_offloaded_log(const ClusterState& cluster, const Configuration& base,
                                   Lsn start_lsn);

}  // namespace walwitness
