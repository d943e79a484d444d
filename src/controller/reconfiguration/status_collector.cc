#include "controller/reconfiguration/status_collector.h"

#include <algorithm>

namespace walwitness {

StatusCollector::StatusCollector(const ControlContext& context, ClusterState& cluster,
                                 const Configuration& base,
                                 const std::set<std::string>& unreachable_nodes, Task on_change)
    : context_(context), cluster_(cluster), on_change_(std::move(on_change)) {
  const auto known_failure = make_error(ErrorCode::kUnavailable, "its failure was detected");
  const bool is_new_stream = base.term == Term{};
  for (const Member& node : is_new_stream ? std::vector{base.primary} : list_database_nodes(base)) {
    if (unreachable_nodes.contains(node.name)) {
      snapshot_.databases.emplace(node.name, known_failure);
      continue;
    }
    ++outstanding_count_;
    auto on_status = [this, name = node.name](Result<DatabaseStatus> status) {
      snapshot_.databases.emplace(name, std::move(status));
      count_answer();
    };
    context_.nodes.get_database_status(base, node, context_.options.probe_timeout,
                                       lifetime_.guard(on_status));
  }

  for (const Member& replica : base.replicas) {
    const NodeRecord* node = cluster.find_node(replica.name);
    if (node && node->log_report) snapshot_.log_reports[replica.name] = *node->log_report;
  }

  const OffloadRecord* record = cluster.find_offload_record(base.stream);
  if (record && is_record_of_stream(*record, base))
    snapshot_.offload_record = clip_record(*record, base);

  std::vector<Member> witnesses = base.previous_witnesses;
  std::erase_if(witnesses, [&](const Member& witness) {
    return cluster.get_host(witness.name).health == HostState::Health::kUnusable;
  });
  std::ranges::copy(list_witnesses(base), std::back_inserter(witnesses));
  for (const Member& witness : witnesses) {
    if (unreachable_nodes.contains(witness.name)) {
      snapshot_.witnesses.emplace(witness.name, known_failure);
    } else {
      probe_host(witness, base.stream, true);
    }
  }
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (host.node && host.health == HostState::Health::kUnknown && !find_member(witnesses, name)) {
      probe_host({name, host.node->address}, base.stream, false);
    }
  }
  // Completes the snapshot even if there was nothing to probe.
  ++outstanding_count_;
  context_.loop.defer(lifetime_.guard([this] { count_answer(); }));
}

void StatusCollector::probe_host(const Member& host, const std::string& stream, bool is_witness) {
  ++outstanding_count_;
  auto on_status = [this, name = host.name, is_witness](const Result<HostStatus>& status) {
    cluster_.record_host_status(name, status);
    if (is_witness && !status) {
      snapshot_.witnesses.emplace(name, make_error(status.error()));
    } else if (is_witness) {
      const bool is_missing = status->streams.empty();
      snapshot_.witnesses.emplace(
          name, is_missing ? std::nullopt : std::optional(status->streams.front()));
    }
    count_answer();
  };
  context_.nodes.get_host_status(host, stream, context_.options.probe_timeout,
                                 lifetime_.guard(on_status));
}

void StatusCollector::count_answer() {
  --outstanding_count_;
  const Task on_change = on_change_;
  on_change();
}

}  // namespace walwitness
