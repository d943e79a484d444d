#pragma once

#include <set>
#include <string>

#include "controller/cluster_state.h"

/// Chooses log hosts. Performs no I/O.
namespace walwitness {

/// The highest share of its max_write_rate that a voluntary move may leave a target with.
inline constexpr double kMaxTargetShare = 0.8;

struct PlacementRequest {
  std::string stream;
  /// The primary's zone.
  std::string zone;
  /// Preferred over the other hosts of its zone, because it needs no copy.
  std::string current_host;
  std::set<std::string> excluded_hosts;
  /// Hosts that the stream's primary could not reach a short while ago. Chosen last.
  std::set<std::string> avoided_hosts;
  /// Has passed the readiness check with the stream's new primary.
  std::string checked_host;
  /// Spreads streams that choose without reserving a host over all that are not nearly full.
  bool is_load_coarse = false;
  /// Hosts in the failure domain of another member. Chosen only if no other can take the stream.
  std::set<std::string> colocated_hosts;
};

/// Returns the share of its max_write_rate, or of a lower saturation_rate, that a registered host
/// has with `stream` on it.
double compute_write_share(const HostState& host, const std::string& stream, uint64_t write_rate);

/// Returns the load of a registered host with `stream` on it, in steps of about 20%. It is 0 for a
/// nearly idle host.
int classify_load(const ClusterState& cluster, const std::string& host, const std::string& stream);

/// Succeeds if `host` is usable, is not draining and has room for `stream`.
Status check_host(const ClusterState& cluster, const std::string& host, const std::string& stream);

/// Returns the address and the failure domain of `node`, as far as they are known.
Member locate_node(const ClusterState& cluster, const std::string& node);
/// Returns true if both nodes fail together. See are_colocated.
bool are_nodes_colocated(const ClusterState& cluster, const std::string& left,
                         const std::string& right);
/// Returns the hosts that fail together with `node`. As its witness, one failure would destroy both
/// copies of a commit.
std::set<std::string> list_colocated_hosts(const ClusterState& cluster, const std::string& node);
/// Makes `request` exclude the hosts on the machine of `node`, and choose those in its failure
/// domain last.
void separate_from_node(const ClusterState& cluster, const std::string& node,
                        PlacementRequest& request);
/// Fails if `host` is on the machine of `node`, or in its failure domain although `stream` does not
/// list it yet and a host outside could take that stream.
Status check_separation(const ClusterState& cluster, const std::string& stream,
                        const std::string& host, const std::string& node);

/// Returns the best host that passes check_host. It prefers, in this order: hosts that are not
/// colocated, are not avoided, slow or near their saturation_rate, were checked and have headroom,
/// are in the zone, are stable, are the current one, are not nearly full, have the lowest load, and
/// have the most free space. The load is the sum of a host's shares of its max_write_rate and of
/// its max_stream_count.
Result<std::string> choose_host(const ClusterState& cluster, const PlacementRequest& request);

/// Returns the host that `stream` would get if all streams had been created one after another, in
/// the order of their first registry write. Concurrent creations thus spread evenly.
Result<std::string> choose_first_host(const ClusterState& cluster, const std::string& stream);

}  // namespace walwitness
