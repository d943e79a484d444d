#include "tools/bench/fault_targets.h"

#include <algorithm>

namespace walwitness::bench {
namespace {

std::vector<std::string> list_members(const StreamView& view, Role role) {
  if (role == Role::kPrimary) return {view.primary.name};
  if (role == Role::kLogHost) return view.witnesses;
  std::vector<std::string> names;
  if (role != Role::kReplica) return names;
  for (const Endpoint& replica : view.replicas) names.push_back(replica.name);
  return names;
}

/// Returns the name under which `node` of `view` is a target of `fault`.
std::string get_target_name(const Fault& fault, const StreamView& view, const std::string& node) {
  const bool targets_streams =
      fault.action == FaultAction::kPromote || fault.action == FaultAction::kMove;
  return targets_streams ? view.stream : node;
}

std::vector<std::string> list_candidates(const Cluster& cluster, const Fault& fault,
                                         const std::vector<StreamLoad>& loads,
                                         const std::vector<StreamView>& views) {
  std::vector<std::string> names;
  const auto add_candidate = [&](const std::string& name, const std::string& region) {
    if ((fault.region.empty() || fault.region == region) && std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  };
  for (const LabNode& node : cluster.lab_nodes) {
    if (node.kind == get_name(kRoleNames, fault.role)) add_candidate(node.name, node.region);
  }
  std::map<std::string, NodeRecord> nodes = cluster.topology.get_nodes();
  for (size_t index = 0; index < views.size(); ++index) {
    if (!fault.group.empty() && fault.group != loads[index].group->name) continue;
    for (const std::string& node : list_members(views[index], fault.role)) {
      add_candidate(get_target_name(fault, views[index], node), nodes[node].zone);
    }
  }
  return names;
}

}  // namespace

Result<FaultTargets> select_targets(const Cluster& cluster, const std::vector<StreamLoad>& loads,
                                    const Fault& fault, const std::set<std::string>& busy_names,
                                    Random& random) {
  std::vector<StreamView> views;
  views.reserve(cluster.streams.size());
  for (const std::string& stream : cluster.streams)
    views.push_back(cluster.topology.get_view(stream));
  std::vector<std::string> names = list_candidates(cluster, fault, loads, views);
  std::erase_if(names, [&](const std::string& name) { return busy_names.contains(name); });
  if (names.size() < std::max<size_t>(fault.target_count, 1)) {
    return make_error(ErrorCode::kNotFound, "only {} targets match the role, group and region",
                      names.size());
  }
  for (size_t index = names.size(); fault.is_random && index > 1; --index) {
    std::swap(names[index - 1], names[random.draw_below(index)]);
  }
  if (fault.target_count > 0) names.resize(fault.target_count);
  FaultTargets targets{names};
  for (size_t index = 0; index < views.size(); ++index) {
    for (const std::string& node : list_members(views[index], fault.role)) {
      if (std::ranges::count(names, get_target_name(fault, views[index], node)) == 0) continue;
      targets.affected_streams[index] = views[index];
    }
  }
  return targets;
}

Result<std::string> select_move_destination(const Cluster& cluster, const StreamView& view,
                                            const std::set<std::string>& busy_names) {
  std::map<std::string, NodeRecord> nodes = cluster.topology.get_nodes();
  const std::string zone = nodes[view.primary.name].zone;
  std::optional<std::string> destination;
  for (const auto& [name, node] : nodes) {
    if (node.kind != NodeKind::kWitness || std::ranges::count(view.witnesses, name) > 0 ||
        busy_names.contains(name))
      continue;
    if (node.zone == zone) return name;
    destination = name;
  }
  if (destination) return *destination;
  return make_error(ErrorCode::kNotFound, "there is no other log host for {}", view.stream);
}

Fault draw_fault(const RandomFaults& faults, Random& random) {
  Fault fault{.action = faults.actions[random.draw_below(faults.actions.size())],
              .is_random = true};
  do {
    fault.role = faults.roles[random.draw_below(faults.roles.size())];
  } while (!is_applicable(fault.action, fault.role));
  fault.duration = Duration(random.draw_below(faults.max_duration.count() + 1));
  fault.copy_age = Duration(random.draw_below(faults.max_duration.count() + 1));
  fault.awaits_recovery = true;
  fault.is_one_way = random.draw_below(3) == 0;
  return fault;
}

bool is_operator_action(FaultAction action) {
  return action == FaultAction::kPromote || action == FaultAction::kMove ||
         action == FaultAction::kDrain;
}

}  // namespace walwitness::bench
