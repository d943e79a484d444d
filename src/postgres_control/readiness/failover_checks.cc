#include "postgres_control/readiness/failover_checks.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "controller/placement/placement.h"
#include "controller/readiness/readiness.h"
#include "operator/host_survey.h"
#include "postgres_control/postgres_driver.h"

namespace walwitness::postgres {
namespace {

void probe_hosts(ClusterClient& client, const ControlContext& context, ClusterState& cluster) {
  std::optional<HostSurvey> survey;
  std::ignore = client.wait_for_result<void>([&](const Callback<void>& on_done) {
    survey.emplace(context, cluster, "", [on_done] { on_done({}); });
  });
}

Status check_zone(const ClusterState& cluster, const std::string& zone) {
  std::set<std::string> zones;
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (host.node) zones.insert(host.node->zone);
  }
  if (zones.contains(zone)) return {};
  return make_error(ErrorCode::kNotFound,
                    "no log host is in its zone {}, so as the primary it would commit through "
                    "another zone; pass one of [{}] as NAME=HOST:PORT@ZONE, or start a host there",
                    zone, fmt::join(zones, ", "));
}

}  // namespace

Status check_failover(ClusterClient& client, Configuration configuration,
                      const std::vector<NodeSpecification>& nodes) {
  EventLoop& loop = client.get_loop();
  Registry& registry = client.get_registry();
  NodeClient node_client(loop, {{DatabaseKind::kPostgres, [&](EventLoop&) {
                                   return create_postgres_driver(loop, registry);
                                 }}});
  const ReconfigurationOptions options;
  const ControlContext context{loop, registry, node_client, options};
  ASSIGN_OR_RETURN(ClusterState cluster, client.read_cluster());
  probe_hosts(client, context, cluster);

  size_t problem_count = 0;
  const auto report_problem = [&](std::string_view subject, const std::string& problem) {
    if (problem.empty()) return;
    ++problem_count;
    client.report_progress(fmt::format("problem: {}: {}", subject, problem));
  };
  ASSIGN_OR_RETURN(const auto leader_entries, client.read_registry(kLeaderKey));
  if (leader_entries.empty()) report_problem("etcd", "no controller is the leader; start one");
  configuration.term = {};
  for (const auto& [node, zone, failure_domain] : nodes) {
    if (const Status status = check_zone(cluster, zone); !status) {
      report_problem(node.name, status.error().message);
    }
    cluster.store_node({.name = node.name,
                        .kind = NodeKind::kDatabase,
                        .zone = zone,
                        .address = node.address,
                        .failure_domain = failure_domain});
    std::string& witness = configuration.witness.name;
    const bool is_primary = node.name == configuration.primary.name;
    PlacementRequest placement{configuration.stream, zone, witness};
    separate_from_node(cluster, node.name, placement);
    const Result<std::string> host =
        is_primary && !witness.empty() ? witness : choose_host(cluster, placement);
    if (!host) report_problem(node.name, host.error().message);
    if (is_primary) witness = host.value_or("");
    std::optional<CandidateCheck> check;
    ASSIGN_OR_RETURN(const CandidateReadiness readiness,
                     client.wait_for_result<CandidateReadiness>([&, &node = node](auto on_done) {
                       check.emplace(context, cluster, configuration, node, host.value_or(""),
                                     ClusterClient::kRequestTimeout, std::move(on_done));
                     }));
    report_problem(node.name, readiness.node_problem);
    report_problem(node.name, readiness.host_problem);
  }
  if (problem_count == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "problem_count={}; nothing was changed, so fix them and run the command again",
                    problem_count);
}

}  // namespace walwitness::postgres
