#include "postgres_agent/restart_policy.h"

#include <algorithm>

#include "protocol/protection.h"

namespace walwitness::postgres {

bool may_restart_standby(const StreamStatus& witness, const std::string& standby) {
  const ReplicaReadiness* finding = find_replica_readiness(witness, standby);
  if (!finding || finding->restart.reason.empty() || !witness.readiness->problem.empty() ||
      witness.role != WitnessRole::kServing || !witness.is_primary_connected ||
      !witness.throttle_reason.empty()) {
    return false;
  }
  StreamStatus remainder = witness;
  std::erase_if(remainder.slots, [&](const auto& entry) { return entry.slot.replica == standby; });
  if (!is_unprotected_by_replicas(remainder)) return true;
  // No standby is promotable, and only a restart changes that. If one has not returned from its
  // restart, this one is the last that a failover can use.
  return finding->restart.resolves_problems &&
         std::ranges::all_of(witness.slots, &SlotStatus::is_connected);
}

bool has_finished_restart(const StreamStatus& witness, const std::string& standby) {
  const ReplicaReadiness* finding = find_replica_readiness(witness, standby);
  return finding && finding->restart.reason.empty() &&
         describe_unpromotable(witness, standby).empty();
}

}  // namespace walwitness::postgres
