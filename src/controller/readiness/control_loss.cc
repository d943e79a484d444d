#include "controller/readiness/control_loss.h"

#include <algorithm>

#include "protocol/colocation.h"

namespace walwitness {
namespace {

/// Returns the location of a process that has no node record.
Member locate_address(const ClusterState& cluster, const RegistryTopology& registry,
                      const std::string& address) {
  auto entry = registry.failure_domains.find(address);
  if (entry == registry.failure_domains.end())
    entry = registry.failure_domains.find(address.substr(0, address.rfind(':')));
  return {.address = address,
          .failure_domain = entry == registry.failure_domains.end()
                                ? cluster.find_machine_domain(address)
                                : entry->second};
}

}  // namespace

std::string describe_control_loss(const ClusterState& cluster, const RegistryTopology& registry,
                                  const Member& primary) {
  const auto is_address_lost = [&](const std::string& address) {
    return are_colocated(locate_address(cluster, registry, address), primary);
  };
  size_t lost_count = 0;
  size_t remaining_count = 0;
  for (const RegistryMember& member : registry.members) {
    const bool is_lost = std::ranges::any_of(member.addresses, is_address_lost);
    lost_count += is_lost;
    remaining_count += !is_lost && member.is_reachable;
  }
  if (lost_count > 0 && 2 * remaining_count <= registry.members.size()) {
    return fmt::format(
        "etcd would lose its quorum with the primary's {}, because only {} of its {} members run "
        "elsewhere; run it {}",
        describe_failure_unit(primary), remaining_count, registry.members.size(),
        primary.failure_domain.empty() ? "on three machines" : "in three domains");
  }
  const auto is_machine_lost = [&](const std::string& name) {
    // A machine's own name usually lacks the DNS domain.
    return is_address_lost(name + ":") ||
           (name != "localhost" && primary.address.starts_with(name + "."));
  };
  const auto is_controller_lost = [&](const auto& entry) {
    const ControllerRecord& controller = entry.second;
    return are_colocated({.failure_domain = controller.failure_domain}, primary) ||
           std::ranges::any_of(controller.machine_names, is_machine_lost);
  };
  const auto& controllers = cluster.get_controllers();
  if (controllers.empty() || !std::ranges::all_of(controllers, is_controller_lost)) return "";
  return fmt::format(
      "every controller, or its only --etcd host, would be lost with the primary's {}; start a "
      "controller elsewhere",
      describe_failure_unit(primary));
}

}  // namespace walwitness
