#include "controller/readiness/machine_loss.h"

#include <algorithm>

#include "protocol/colocation.h"

namespace walwitness {
namespace {

bool depends_on_machine(const ControllerRecord& controller, const std::string& address) {
  return std::ranges::any_of(controller.machine_names, [&](const std::string& name) {
    // A machine's own name usually lacks the domain.
    return are_colocated(name + ":", address) ||
           (name != "localhost" && address.starts_with(name + "."));
  });
}

}  // namespace

std::string describe_control_loss(const ClusterState& cluster,
                                  const std::vector<RegistryMember>& members,
                                  const std::string& address) {
  size_t lost_count = 0;
  size_t remaining_count = 0;
  for (const RegistryMember& member : members) {
    const bool is_lost = std::ranges::any_of(
        member.addresses, [&](const std::string& other) { return are_colocated(other, address); });
    lost_count += is_lost;
    remaining_count += !is_lost && member.is_reachable;
  }
  if (lost_count > 0 && 2 * remaining_count <= members.size()) {
    return fmt::format(
        "etcd would lose its quorum with the primary's machine, because only {} of its {} members "
        "run elsewhere; run it on three machines",
        remaining_count, members.size());
  }
  const auto is_lost = [&](const auto& entry) { return depends_on_machine(entry.second, address); };
  const auto& controllers = cluster.get_controllers();
  if (controllers.empty() || !std::ranges::all_of(controllers, is_lost)) return "";
  return "every controller, or its only --etcd host, would be lost with the primary's machine; "
         "start a controller on another one";
}

}  // namespace walwitness
