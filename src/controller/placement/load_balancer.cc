#include "controller/placement/load_balancer.h"

#include <algorithm>

#include "controller/maintenance/witness_rules.h"
#include "controller/placement/placement.h"
#include "controller/placement/store_access.h"

namespace walwitness {

std::optional<std::string> LoadBalancer::choose_target_host(const ClusterState& cluster,
                                                            const Configuration& active,
                                                            const std::string& host,
                                                            TimePoint now) {
  const HostState& source = cluster.get_hosts().at(host);
  if (!source.node || source.write_rate <= source.node->max_write_rate) {
    overloads_.erase(host);
    return std::nullopt;
  }
  Overload& overload = overloads_.try_emplace(host, Overload{now + interval_}).first->second;
  if (now >= overload.due_time) {
    overload.due_time = now + interval_;
    plan_move(cluster, source, overload);
  }
  if (overload.stream != active.stream) return std::nullopt;
  overload.stream.clear();
  return overload.target;
}

/// Takes the busiest stream that fits elsewhere in the zone, so that few moves suffice.
void LoadBalancer::plan_move(const ClusterState& cluster, const HostState& source,
                             Overload& overload) {
  std::multimap<uint64_t, const Configuration*, std::greater<>> candidates;
  for (const std::string& name : source.streams) {
    const StoredStream* stream = cluster.find_stream(name);
    if (stream && !stream->record.pending && !overload.tried_streams.contains(name) &&
        find_witness(stream->record.active, source.node->name)) {
      candidates.emplace(cluster.get_write_rate(name), &stream->record.active);
    }
  }
  overload.stream.clear();
  for (const auto& [write_rate, active] : candidates) {
    // An idle stream frees nothing that is worth a move.
    if (write_rate < source.node->max_write_rate / 1000) break;
    PlacementRequest request{active->stream, source.node->zone, "",
                             list_conflicting_hosts(cluster, *active, source.node->name)};
    for (const auto& [name, host] : cluster.get_hosts()) {
      if (!host.node || host.node->zone != request.zone || host.is_unstable ||
          !can_read_offloaded_log(host, find_offloaded_log(cluster, active->stream)) ||
          compute_write_share(host, active->stream, write_rate) > kMaxTargetShare) {
        request.excluded_hosts.insert(name);
      }
    }
    if (const Result<std::string> target = choose_host(cluster, request)) {
      overload.stream = *overload.tried_streams.insert(active->stream).first;
      overload.target = *target;
      return;
    }
  }
  overload.tried_streams.clear();
}

}  // namespace walwitness
