#include "postgres_agent/repair_policy.h"

namespace walwitness::postgres {
namespace {

using enum RepairAction::Kind;

constexpr int kMaxStartCount = 3;

RepairAction choose_replica_repair(const NodeObservation& node) {
  if (node.server == ServerState::kNoData) return {kRejoin, "the node has no complete data"};
  if (!node.is_standby) return {kRejoin, "the node is a former primary"};
  const bool is_running = node.server == ServerState::kRunning;
  if (is_running && node.defect.empty()) {
    if (!node.may_restart) return {};
    return {kRestart, "shared_preload_libraries has gained the module"};
  }
  if (node.needs_new_data) return {kReplaceData, node.defect};
  // A copy cannot repair a wrong setting, so a second one would only load the primary.
  if (node.start_count >= kMaxStartCount && !node.has_replaced_data && node.has_primary) {
    return {kReplaceData, "the server keeps failing"};
  }
  if (!node.defect.empty()) return {kRejoin, node.defect};
  // A rejoin needs a primary, and a failover may need this standby.
  return {kStart, "the server does not run"};
}

}  // namespace

RepairAction choose_repair(const NodeObservation& node) {
  if (node.membership == Membership::kManaged || node.server == ServerState::kStopping) return {};
  if (node.server == ServerState::kShutDown) {
    return {kWait, "the server was shut down, and stays down until it is started"};
  }
  if (node.must_fork) {
    return {kFork, "a transaction of the lost primary blocks logins until recovery ends"};
  }
  if (node.membership == Membership::kReplica) return choose_replica_repair(node);
  if (node.server == ServerState::kRunning) return {};
  if (node.membership == Membership::kNone) return {kWait, "the stream does not list the node"};
  if (node.server == ServerState::kNoData) {
    return {kWait, "the node has no complete data, and waits for another node to be the primary"};
  }
  if (node.membership == Membership::kUnknown && !node.is_standby) {
    return {kWait, "the server does not run, and may no longer be the primary"};
  }
  return {kStart, "the server does not run"};
}

}  // namespace walwitness::postgres
