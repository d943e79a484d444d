#include "protocol/protection.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace walwitness {
namespace {

/// Returns why no failover would promote `replica`, or an empty string.
std::string describe_ineligible(const StreamStatus& status, const std::string& replica) {
  std::string reason = describe_unpromotable(status, replica);
  const ReplicaReadiness* readiness = find_replica_readiness(status, replica);
  if (!reason.empty() || !readiness) return reason;
  if (readiness->needs_operator) {
    return "its priority is 0, so only 'walwitness promote' would promote it";
  }
  return readiness->is_colocated ? "it would be lost with the primary's machine or failure domain; "
                                   "add a replica outside it"
                                 : "";
}

}  // namespace

const ReplicaReadiness* find_replica_readiness(const StreamStatus& status,
                                               std::string_view replica) {
  if (!status.readiness) return nullptr;
  const std::vector<ReplicaReadiness>& replicas = status.readiness->replicas;
  const auto entry = std::ranges::find(replicas, replica, &ReplicaReadiness::name);
  return entry == replicas.end() ? nullptr : &*entry;
}

std::string describe_unpromotable(const StreamStatus& status, const std::string& replica) {
  const auto entry = std::ranges::find(status.slots, replica,
                                       [](const SlotStatus& slot) { return slot.slot.replica; });
  if (entry == status.slots.end()) return "the log host has no slot for it yet";
  const Slot& slot = entry->slot;
  if (slot.state == SlotState::kBroken) return "its slot is broken; resync or rejoin it";
  const ReplicaReadiness* readiness = find_replica_readiness(status, replica);
  // The finding comes first, because it usually explains the conditions below.
  if (readiness && !readiness->problem.empty()) return readiness->problem;
  if (slot.state != SlotState::kActive) return "it is resyncing";
  if (!entry->is_connected) {
    return "it does not receive log from the log host; start it, or repair the link between them";
  }
  if (slot.flush_lsn < status.start_lsn) return "the log host is still copying log that it needs";
  return readiness || !status.readiness ? "" : "no controller has checked it yet";
}

bool is_unprotected_by_replicas(const StreamStatus& status) {
  return status.role == WitnessRole::kServing &&
         (!status.readiness || status.readiness->problem.empty()) &&
         std::ranges::none_of(status.slots, [&](const SlotStatus& slot) {
           return describe_ineligible(status, slot.slot.replica).empty();
         });
}

std::string describe_unprotected(const StreamStatus& status) {
  std::vector<std::string> reasons;
  if (!status.unprotected_reason.empty()) {
    reasons.push_back(status.unprotected_reason);
  } else if (status.role != WitnessRole::kServing) {
    reasons.emplace_back("the log host does not serve the stream's term");
  } else if (status.is_primary_asynchronous) {
    reasons.emplace_back("the primary may have acknowledged commits that the log host lacks");
  }
  if (status.readiness && !status.readiness->problem.empty()) {
    reasons.push_back(status.readiness->problem);
  } else if (is_unprotected_by_replicas(status)) {
    for (const SlotStatus& slot : status.slots) {
      const std::string& name = slot.slot.replica;
      reasons.push_back(fmt::format("{}: {}", name, describe_ineligible(status, name)));
    }
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::string describe_lost_witness(const std::string& host, const std::string& cause) {
  return fmt::format("a promotion needs log host {} until a controller has removed it: {}", host,
                     cause);
}

}  // namespace walwitness
