#include "operator/release_check.h"

#include <fmt/ranges.h>

#include "controller/reconfiguration/status_snapshot.h"
#include "protocol/rpc_server.h"

namespace walwitness {

ReleaseCheck::ReleaseCheck(const ControlContext& context, const ClusterState& cluster,
                           Configuration active, Callback<void> on_done)
    : on_done_(std::move(on_done)) {
  cluster.refresh_addresses(active);
  std::vector<Member> nodes;
  if (active.database == DatabaseKind::kNative) nodes = list_database_nodes(active);
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (host.node) nodes.push_back({name, host.node->address});
  }
  outstanding_count_ += nodes.size();
  for (const Member& node : nodes) {
    auto on_answer = [this, name = node.name](const Result<ProcessIdentity>& answer) {
      if (!answer && RpcServer::is_unknown_request(answer.error())) old_processes_.insert(name);
      count_answer();
    };
    context.nodes.call(node, GetProcessIdentity{}, context.options.probe_timeout,
                       lifetime_.guard(on_answer));
  }
  auto on_read = [this](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) {
      lifetime_.reset();
      return std::exchange(on_done_, {})(make_error(entries.error()));
    }
    for (const RegistryEntry& entry : *entries) {
      const Result<LeaderRecord> leader = decode_record<LeaderRecord>(entry.value);
      if (leader && !leader->checks_readiness) old_processes_.insert(leader->controller);
    }
    count_answer();
  };
  context.registry.read(kLeaderKey, Registry::Match::kKey, lifetime_.guard(on_read));
}

void ReleaseCheck::count_answer() {
  if (--outstanding_count_ > 0) return;
  if (old_processes_.empty()) return std::exchange(on_done_, {})({});
  std::exchange(on_done_, {})(
      make_error(ErrorCode::kUnsupportedVersion,
                 "release 0.1.0 cannot read this setting; upgrade {} and every controller first",
                 fmt::join(old_processes_, ", ")));
}

}  // namespace walwitness
