#include "operator/evacuation/evacuation_plan.h"

#include <algorithm>

#include "base/check.h"
#include "controller/placement/store_access.h"
#include "protocol/colocation.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

/// The number of concurrent promotions that is accepted to avoid a copy. However little a
/// PostgreSQL standby lacks, it logs in again and receives its whole current segment.
constexpr size_t kCopyCost = 8;

Status check_zone_exists(const ClusterState& cluster, const std::string& zone) {
  if (zone.empty()) return {};
  RETURN_IF_ERROR(validate_name("zone", zone));
  std::set<std::string> zones;
  for (const auto& [name, node] : cluster.get_nodes()) zones.insert(node.zone);
  if (zones.contains(zone)) return {};
  return make_error(ErrorCode::kNotFound, "no node is registered in zone {}; the zones are [{}]",
                    zone, fmt::join(zones, ", "));
}

/// Returns the one ZONE/NAME that `request` selects among those of the registered nodes.
Result<std::string> resolve_failure_domain(const ClusterState& cluster,
                                           const EvacuateRequest& request) {
  std::set<std::string> domains;
  std::set<std::string> matches;
  for (const auto& [name, node] : cluster.get_nodes()) {
    if (node.failure_domain.empty()) continue;
    const std::string& domain =
        *domains.insert(qualify_failure_domain(node.zone, node.failure_domain)).first;
    if ((request.zone.empty() || request.zone == node.zone) &&
        (request.failure_domain == node.failure_domain || request.failure_domain == domain)) {
      matches.insert(domain);
    }
  }
  if (matches.size() == 1) return *matches.begin();
  if (matches.empty()) {
    return make_error(
        ErrorCode::kNotFound, "no node is registered in failure domain {}{}; the domains are [{}]",
        request.failure_domain, request.zone.empty() ? "" : " of zone " + request.zone,
        fmt::join(domains, ", "));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "failure domain {} can be any of [{}]; pass --zone", request.failure_domain,
                    fmt::join(matches, ", "));
}

/// Returns true if the stream can continue with all its commits on some node, or will be able to
/// once it has a log host.
bool has_lossless_continuation(const Configuration& active, const StatusSnapshot& snapshot,
                               const ClusterState& cluster) {
  if (is_primary_serving(active, snapshot)) return true;
  const ReconfigurationRequest request{
      .assignments = {{active.primary.name, ""}}, .may_promote = true, .may_place = true};
  return choose_members(request, active, snapshot, cluster).has_value();
}

std::string describe_predicted_loss(const Configuration& active, const StatusSnapshot& snapshot,
                                    const ClusterState& cluster, const std::string& primary) {
  const SealPolicy policy{.allow_data_loss = true};
  const Lsn known_end_lsn =
      predict_log_end(active, snapshot, policy).value_or(SealOutcome{}).end_lsn;
  const std::map<std::string, AvailableLog> ranges = list_log_ranges(active, snapshot);
  const Lsn end_lsn =
      std::min(known_end_lsn, find_reachable_end(ranges.at(primary).end_lsn, ranges));
  std::string text = describe_lost_commits(active.database, end_lsn);
  if (end_lsn < known_end_lsn)
    text += fmt::format(", at least {} bytes of log", known_end_lsn - end_lsn);
  text += describe_offloaded_log(cluster, active, end_lsn);
  const std::string& promotion_loss = snapshot.find_database(primary)->promotion_loss;
  return promotion_loss.empty() ? text : text + "; " + promotion_loss;
}

}  // namespace

Result<EvacuationScope> EvacuationScope::create(const EvacuateRequest& request,
                                                const ClusterState& cluster) {
  EvacuationScope scope(cluster);
  scope.zone_ = request.zone;
  scope.target_zone_ = request.target_zone;
  if (!request.failure_domain.empty()) {
    ASSIGN_OR_RETURN(const std::string domain, resolve_failure_domain(cluster, request));
    scope.zone_ = domain.substr(0, domain.find('/'));
    scope.failure_domain_ = domain.substr(scope.zone_.size() + 1);
  }
  if (scope.zone_.empty() && scope.target_zone_.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "pass --zone, --failure-domain or --to-zone");
  }
  RETURN_IF_ERROR(check_zone_exists(cluster, scope.zone_));
  RETURN_IF_ERROR(check_zone_exists(cluster, scope.target_zone_));
  if (scope.zone_ == scope.target_zone_ && scope.failure_domain_.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--zone and --to-zone are both {}", scope.zone_);
  }
  return scope;
}

bool EvacuationScope::contains_node(const std::string& node) const {
  const NodeRecord* record = cluster_->find_node(node);
  return record && !zone_.empty() && record->zone == zone_ &&
         (failure_domain_.empty() || record->failure_domain == failure_domain_);
}

bool EvacuationScope::is_target(const std::string& node) const {
  return !contains_node(node) && (target_zone_.empty() || cluster_->get_zone(node) == target_zone_);
}

bool EvacuationScope::selects_stream(const Configuration& active) const {
  if (!zone_.empty()) return contains_node(active.primary.name);
  return !is_target(active.primary.name) &&
         std::ranges::any_of(active.replicas,
                             [this](const Member& replica) { return is_target(replica.name); });
}

bool EvacuationScope::is_evacuated(const Configuration& active) const {
  return is_target(active.primary.name) &&
         std::ranges::any_of(active.replicas, [this](const Member& replica) {
           return zone_.empty() ? !is_target(replica.name) : contains_node(replica.name);
         });
}

Result<ReconfigurationRequest> EvacuationScope::make_request(const Configuration& active) const {
  ReconfigurationRequest request{.cause = Cause::kPromote, .may_promote = true, .may_place = true};
  request.event_cause = "evacuate";
  request.requires_readable_log = true;
  for (const Member& node : list_database_nodes(active)) {
    if (!is_target(node.name)) request.excluded_nodes.insert(node.name);
  }
  if (request.excluded_nodes.size() > active.replicas.size()) {
    return make_error(ErrorCode::kInvalidArgument, "it has no replica {}",
                      target_zone_.empty() ? "elsewhere" : "to promote in zone " + target_zone_);
  }
  for (const auto& [name, host] : cluster_->get_hosts()) {
    if (contains_node(name)) request.excluded_nodes.insert(name);
  }
  return request;
}

Status EvacuationScope::check_no_cluster_manager(const Configuration& active) const {
  if (!has_external_leader(active)) return {};
  std::vector<std::string> targets;
  for (const Member& replica : active.replicas) {
    if (is_target(replica.name)) targets.push_back(replica.name);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "Patroni chooses its primary; run 'patronictl switchover' with one of the "
                    "candidates [{}], or wait for Patroni's failover if {} has failed",
                    fmt::join(targets, ", "), active.primary.name);
}

std::set<std::string> list_costlier_targets(std::map<std::string, size_t> promotion_counts,
                                            const Configuration& active,
                                            const StatusSnapshot& snapshot) {
  // While the primary commits, a replica that lags is about to receive that log anyway.
  if (!is_primary_serving(active, snapshot)) {
    const std::map<std::string, AvailableLog> ranges = list_log_ranges(active, snapshot);
    Lsn end_lsn;
    for (const auto& [name, range] : ranges) end_lsn = std::max(end_lsn, range.end_lsn);
    for (auto& [name, count] : promotion_counts) {
      if (ranges.contains(name) && ranges.at(name).end_lsn < end_lsn) count += kCopyCost;
    }
  }
  size_t min_count = SIZE_MAX;
  for (const auto& [name, count] : promotion_counts) min_count = std::min(min_count, count);
  std::set<std::string> names;
  for (const auto& [name, count] : promotion_counts) {
    if (count > min_count) names.insert(name);
  }
  return names;
}

Result<EvacuationPlan> plan_evacuation(ReconfigurationRequest request, const Configuration& active,
                                       const StatusSnapshot& snapshot,
                                       const ClusterState& cluster) {
  Result<MemberChoice> choice = choose_members(request, active, snapshot, cluster);
  if (choice)
    return EvacuationPlan{request, *choice,
                          snapshot.find_database(choice->primary.name)->promotion_loss};
  if (has_lossless_continuation(active, snapshot, cluster)) return make_error(choice.error());
  request.policy.allow_data_loss = request.requires_answers = true;
  choice = choose_members(request, active, snapshot, cluster);
  if (!choice) return make_error(choice.error());
  return EvacuationPlan{request, *choice,
                        describe_predicted_loss(active, snapshot, cluster, choice->primary.name)};
}

std::string describe_lost_commits(DatabaseKind database, Lsn start_lsn) {
  return fmt::format("any commits after lsn={}", format_position(database, start_lsn));
}

std::string describe_offloaded_log(const ClusterState& cluster, const Configuration& base,
                                   Lsn start_lsn) {
  const OffloadRecord* record = find_offloaded_log(cluster, base.stream);
  if (!record) return "";
  const std::vector<OffloadedRun> runs = clip_record(*record, base).offload.runs;
  if (runs.empty() || runs.back().end_lsn <= start_lsn) return "";
  return "; the object store has log up to lsn=" +
         format_position(base.database, runs.back().end_lsn);
}

}  // namespace walwitness
