#pragma once

#include "tests/simulation/cluster.h"

namespace walwitness::simulation {

bool has_witness_in_primary_domain(Cluster& cluster);

/// Returns a failure domain outside of which each of its streams has a successor and a replica for
/// that, or an empty string. Prefers the domains of primaries, and ignores where the witnesses are.
std::string draw_survivable_domain(Cluster& cluster);

/// The result returns true if a stream has left `lost_domain`, its other replicas share the
/// primary's domain, and its owner reports that a lost replica is at its cap. The others do not
/// count as the required replica, so commits wait there. Each call requests the report for a later
/// one.
std::function<bool(const Stream&)> create_lost_replica_check(Cluster& cluster,
                                                             const std::string& lost_domain);

/// Destroys every machine of a failure domain at once, with its disk.
class DomainLoss {
 public:
  DomainLoss(Cluster& cluster, const std::string& failure_domain);

  /// Starts the nodes with empty disks.
  void replace_machines() const;
  /// Call it once the nodes have caught up. The checks of their disks then apply again.
  void end_damage() const;

 private:
  World& world_;
  std::vector<Node*> nodes_;
};

}  // namespace walwitness::simulation
