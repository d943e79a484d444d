#pragma once

#include "controller/cluster_state.h"

namespace walwitness {

/// Returns why etcd or the controllers would stop with the machine that advertises `address`, or an
/// empty string. Performs no I/O.
std::string describe_control_loss(const ClusterState& cluster,
                                  const std::vector<RegistryMember>& members,
                                  const std::string& address);

}  // namespace walwitness
