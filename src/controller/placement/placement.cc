#include "controller/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "controller/placement/store_access.h"
#include "protocol/colocation.h"

namespace walwitness {
namespace {

using Hosts = std::map<std::string, HostState>;

constexpr size_t kMaxReportedHostCount = 5;
constexpr uint64_t kNearlyFullTenths = 8;

size_t count_other_streams(const HostState& host, const std::string& stream) {
  return host.streams.size() - host.streams.count(stream);
}

/// Returns an empty string if the host can take `stream`.
std::string find_blocking_reason(const HostState& host, const std::string& stream) {
  if (!host.node) return "is not a registered log host";
  if (host.is_draining) return "is draining";
  if (host.health == HostState::Health::kUnknown) return "has not answered";
  if (host.health == HostState::Health::kUnusable) return "is unusable: " + host.failure;
  if (count_other_streams(host, stream) >= host.node->max_stream_count) {
    return fmt::format("is at max_stream_count={}", host.node->max_stream_count);
  }
  return "";
}

double compute_load(const HostState& host, const std::string& stream, uint64_t write_rate) {
  return compute_write_share(host, stream, write_rate) +
         static_cast<double>(count_other_streams(host, stream)) /
             static_cast<double>(host.node->max_stream_count);
}

/// Lower is better.
auto rank_host(const HostState& host, const PlacementRequest& request, uint64_t write_rate,
               const OffloadRecord* offloaded_log) {
  const NodeRecord& node = *host.node;
  // Coarse, so that processes that ask at different times agree on the order.
  const uint64_t used_tenths = host.live_bytes / std::max<uint64_t>(host.usable_bytes / 10, 1);
  const double load = compute_load(host, request.stream, write_rate);
  const double write_share = compute_write_share(host, request.stream, write_rate);
  const bool would_be_slow = host.is_slow || host.has_hung_reads ||
                             (host.saturation_rate && write_share > kMaxTargetShare &&
                              !host.streams.contains(request.stream));
  // Breaks ties differently for each stream, which spreads commands that do not see each other. A
  // checksum alone is linear, and would order the hosts alike for many streams.
  const uint64_t hash = compute_checksum(request.stream + node.name) * 0x9E3779B97F4A7C15;
  return std::tuple(request.colocated_hosts.contains(node.name),
                    request.avoided_hosts.contains(node.name) || would_be_slow,
                    !can_read_offloaded_log(host, offloaded_log),
                    node.name != request.checked_host || write_share > 1, node.zone != request.zone,
                    host.is_unstable, node.name != request.current_host,
                    used_tenths >= kNearlyFullTenths,
                    request.is_load_coarse && 10 * load < kNearlyFullTenths ? 0 : load,
                    request.is_load_coarse ? 0 : used_tenths, hash);
}

Result<std::string> choose_among(const Hosts& hosts, const PlacementRequest& request,
                                 uint64_t write_rate = 0,
                                 const OffloadRecord* offloaded_log = nullptr) {
  const HostState* best = nullptr;
  decltype(rank_host(*best, request, write_rate, offloaded_log)) best_rank;
  std::string blocking_reasons;
  size_t refused_count = 0;
  for (const auto& [name, host] : hosts) {
    if (!host.node) continue;
    const std::string blocking_reason = request.excluded_hosts.contains(name)
                                            ? "is excluded"
                                            : find_blocking_reason(host, request.stream);
    if (blocking_reason.empty()) {
      const auto rank = rank_host(host, request, write_rate, offloaded_log);
      if (!best || rank < best_rank) {
        best = &host;
        best_rank = rank;
      }
    } else if (++refused_count <= kMaxReportedHostCount) {
      blocking_reasons += fmt::format("; {} {}", name, blocking_reason);
    }
  }
  if (best) return best->node->name;
  return make_error(ErrorCode::kUnavailable, "none of {} registered log hosts can take stream {}{}",
                    refused_count, request.stream, blocking_reasons);
}

/// Until the first claim, the record is still the one that created the stream.
uint64_t get_creation_revision(const StoredStream& stream) {
  const bool is_unclaimed =
      stream.record.creation_revision == 0 && stream.record.active.term == Term{};
  return is_unclaimed ? stream.revision : stream.record.creation_revision;
}

}  // namespace

double compute_write_share(const HostState& host, const std::string& stream, uint64_t write_rate) {
  const uint64_t limit =
      std::min(host.node->max_write_rate, host.saturation_rate.value_or(UINT64_MAX));
  return static_cast<double>(host.write_rate + (host.streams.contains(stream) ? 0 : write_rate)) /
         static_cast<double>(std::max<uint64_t>(limit, 1));
}

int classify_load(const ClusterState& cluster, const std::string& host, const std::string& stream) {
  constexpr double kIdleLoad = 1.0 / 128;
  const HostState& state = cluster.get_hosts().at(host);
  const double load = state.node ? compute_load(state, stream, cluster.get_write_rate(stream)) : 0;
  return load > kIdleLoad ? static_cast<int>(4 * std::log2(load / kIdleLoad)) : 0;
}

Status check_host(const ClusterState& cluster, const std::string& host, const std::string& stream) {
  const auto entry = cluster.get_hosts().find(host);
  static const HostState kUnknownHost;
  const HostState& state = entry == cluster.get_hosts().end() ? kUnknownHost : entry->second;
  const std::string blocking_reason = find_blocking_reason(state, stream);
  if (blocking_reason.empty()) return {};
  const bool is_transient = !state.node || state.health != HostState::Health::kUsable;
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{} {}",
                    host, blocking_reason);
}

Member locate_node(const ClusterState& cluster, const std::string& node) {
  if (const NodeRecord* record = cluster.find_node(node)) {
    return {.name = node,
            .address = record->address,
            .failure_domain = cluster.get_failure_domain(*record)};
  }
  // After a rollback of the registry, a node can lack its record and still be a member.
  for (const auto& [name, stream] : cluster.get_streams()) {
    const Configuration& active = stream.record.active;
    if (stream.record.is_deleted) continue;
    for (const Member* member :
         {&active.primary, find_witness(active, node), find_member(active.replicas, node)}) {
      if (member && member->name == node) return *member;
    }
  }
  return {node};
}

bool are_nodes_colocated(const ClusterState& cluster, const std::string& left,
                         const std::string& right) {
  return are_colocated(locate_node(cluster, left), locate_node(cluster, right));
}

std::set<std::string> list_colocated_hosts(const ClusterState& cluster, const std::string& node) {
  const Member location = locate_node(cluster, node);
  std::set<std::string> names = cluster.list_hosts_on_machine(location.address);
  if (location.failure_domain.empty()) return names;
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (host.node && qualify_failure_domain(host.node->zone, host.node->failure_domain) ==
                         location.failure_domain) {
      names.insert(name);
    }
  }
  return names;
}

void separate_from_node(const ClusterState& cluster, const std::string& node,
                        PlacementRequest& request) {
  request.excluded_hosts.merge(cluster.list_hosts_on_machine(locate_node(cluster, node).address));
  request.colocated_hosts.merge(list_colocated_hosts(cluster, node));
}

Status check_separation(const ClusterState& cluster, const std::string& stream,
                        const std::string& host, const std::string& node) {
  PlacementRequest request{.stream = stream};
  separate_from_node(cluster, node, request);
  if (request.excluded_hosts.contains(host)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is on the machine of {}, so one failure would destroy both copies of a commit", host,
        node);
  }
  const StoredStream* stored = cluster.find_stream(stream);
  if (!request.colocated_hosts.contains(host) ||
      (stored && find_witness(stored->record.active, host)))
    return {};
  request.zone = cluster.get_zone(node);
  const Result<std::string> other = choose_host(cluster, request);
  if (!other || request.colocated_hosts.contains(*other)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is in failure domain {} like {}, so one failure would destroy both copies "
                    "of a commit; {} is outside it",
                    host, locate_node(cluster, node).failure_domain, node, *other);
}

Result<std::string> choose_host(const ClusterState& cluster, const PlacementRequest& request) {
  return choose_among(cluster.get_hosts(), request, cluster.get_write_rate(request.stream),
                      find_offloaded_log(cluster, request.stream));
}

Result<std::string> choose_first_host(const ClusterState& cluster, const std::string& stream) {
  Hosts hosts = cluster.get_hosts();
  for (auto& [name, host] : hosts) {
    host.streams.clear();
    host.write_rate = 0;
  }
  std::multimap<uint64_t, const StreamRecord*> records;
  for (const auto& [name, stored] : cluster.get_streams()) {
    if (!stored.record.is_deleted) records.emplace(get_creation_revision(stored), &stored.record);
  }
  for (const auto& [revision, record] : records) {
    const Configuration& active = record->active;
    Result<std::string> host = record->pending ? record->pending->witness : active.witness.name;
    if (host->empty()) {
      PlacementRequest request{active.stream, cluster.get_zone(active.primary.name)};
      separate_from_node(cluster, active.primary.name, request);
      host = choose_among(hosts, request);
    }
    if (active.stream == stream) return host;
    if (host) hosts[*host].streams.insert(active.stream);
  }
  return make_error(ErrorCode::kNotFound, "stream {} does not exist", stream);
}

}  // namespace walwitness
