#pragma once

#include "controller/cluster_state.h"

namespace walwitness {

struct RegistryTopology {
  std::vector<RegistryMember> members;
  /// See ControllerOptions::registry_failure_domains. Any other member has the failure domain of
  /// the nodes on its machine.
  std::map<std::string, std::string> failure_domains;
};

/// Returns why etcd or the controllers would stop with the machine or the failure domain of
/// `primary`, or an empty string. Performs no I/O.
std::string describe_control_loss(const ClusterState& cluster, const RegistryTopology& registry,
                                  const Member& primary);

}  // namespace walwitness
