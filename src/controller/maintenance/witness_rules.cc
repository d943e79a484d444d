#include "controller/maintenance/witness_rules.h"

#include <algorithm>

#include "base/check.h"
#include "controller/placement/placement.h"
#include "protocol/colocation.h"

namespace walwitness {
namespace {

void consume_term(StreamRecord& record, uint64_t claim_id) {
  ++record.claimed_term.value;
  record.claim_id = claim_id;
}

/// `witnesses` starts with the owner.
void store_witnesses(Configuration& active, const std::vector<Member>& witnesses) {
  active.witness = witnesses.front();
  active.mirrors.assign(witnesses.begin() + 1, witnesses.end());
  active.revision += kWitnessRevisionStep;
}

}  // namespace

bool is_witness_serving(const Configuration& active, const Member& witness,
                        const StreamStatus* status) {
  return status && status->role == WitnessRole::kServing && status->term == active.term &&
         status->revision >= witness.added_revision && status->incarnation == witness.incarnation;
}

std::optional<Lsn> find_protected_lsn(const StreamStatus& status) {
  std::optional<Lsn> active_lsn;
  std::optional<Lsn> resyncing_lsn;
  for (const SlotStatus& entry : status.slots) {
    const Slot& slot = entry.slot;
    if (slot.state == SlotState::kActive) active_lsn = std::max(active_lsn, {slot.flush_lsn});
    if (slot.state == SlotState::kResyncing) {
      resyncing_lsn = std::min(resyncing_lsn.value_or(kMaxLsn), slot.flush_lsn);
    }
  }
  return active_lsn ? active_lsn : resyncing_lsn;
}

bool has_contiguous_log(const StreamStatus& status) {
  return status.start_lsn <= find_protected_lsn(status).value_or(kMaxLsn);
}

bool has_required_log(const Configuration& active, const StreamStatus& status) {
  return has_contiguous_log(status) ||
         (!active.require_replica && status.is_mirror &&
          status.commit_lsn > *find_protected_lsn(status) + status.effective_cap_bytes);
}

const Member* find_witness_in_state(const Configuration& active, WitnessState state) {
  if (active.witness.state == state) return &active.witness;
  const auto mirror = std::ranges::find(active.mirrors, state, &Member::state);
  return mirror == active.mirrors.end() ? nullptr : &*mirror;
}

const Member& get_leading_witness(const Configuration& active) {
  const Member* witness = find_witness_in_state(active, WitnessState::kCounted);
  CHECK(witness != nullptr, "stream {} has no counted witness in term={}", active.stream,
        active.term);
  return *witness;
}

std::string find_colocated_witness(const ClusterState& cluster, const Configuration& active) {
  std::vector<std::string> members = {active.primary.name};
  for (const Member& witness : list_counted_witnesses(active)) {
    for (const std::string& member : members) {
      if (are_nodes_colocated(cluster, member, witness.name)) return witness.name;
    }
    members.push_back(witness.name);
  }
  return "";
}

bool is_only_colocated_witness(const ClusterState& cluster, const Configuration& active,
                               const std::string& name) {
  const Member primary = locate_node(cluster, active.primary.name);
  const std::vector<Member> witnesses = list_counted_witnesses(active);
  return !primary.failure_domain.empty() && witnesses.size() > 1 &&
         std::ranges::all_of(witnesses, [&](const Member& witness) {
           return are_colocated(primary, locate_node(cluster, witness.name)) ==
                  (witness.name == name);
         });
}

std::string find_misplaced_witness(const ClusterState& cluster, const StreamRecord& record) {
  const Configuration& active = record.active;
  if (record.is_placement_temporary) return active.witness.name;
  for (const Member& mirror : active.mirrors) {
    if (cluster.get_zone(mirror.name) != cluster.get_zone(active.primary.name)) return mirror.name;
  }
  return "";
}

std::set<std::string> list_conflicting_hosts(const ClusterState& cluster,
                                             const Configuration& active,
                                             const std::string& removed_witness) {
  std::set<std::string> hosts = list_colocated_hosts(cluster, active.primary.name);
  for (const Member& witness : list_witnesses(active)) {
    hosts.insert(witness.name);
    if (witness.name != removed_witness) hosts.merge(list_colocated_hosts(cluster, witness.name));
  }
  return hosts;
}

std::string get_assigned_host(const ReconfigurationRequest& request) {
  return request.assignments.empty() ? "" : request.assignments.front().witness;
}

Result<std::string> choose_joining_host(const ReconfigurationRequest& request,
                                        const Configuration& active, const ClusterState& cluster) {
  std::string host = get_assigned_host(request);
  if (host.empty()) {
    PlacementRequest placement{
        active.stream, cluster.get_zone(active.primary.name), "", {}, request.avoided_nodes};
    separate_from_node(cluster, active.primary.name, placement);
    for (const Member& witness : list_witnesses(active))
      placement.excluded_hosts.insert(witness.name);
    // A second witness in the primary's failure domain could acknowledge a commit alone.
    if (std::ranges::any_of(list_witnesses(active), [&](const Member& witness) {
          return witness.name != request.removed_witness;
        })) {
      placement.excluded_hosts.merge(
          list_conflicting_hosts(cluster, active, request.removed_witness));
    }
    placement.excluded_hosts.insert(request.excluded_nodes.begin(), request.excluded_nodes.end());
    return choose_host(cluster, placement);
  }
  RETURN_IF_ERROR(check_host(cluster, host, active.stream));
  RETURN_IF_ERROR(check_separation(cluster, active.stream, host, active.primary.name));
  for (const Member& witness : list_witnesses(active)) {
    if (witness.name == request.removed_witness) continue;
    RETURN_IF_ERROR(check_separation(cluster, active.stream, host, witness.name));
  }
  return host;
}

bool have_same_witnesses(const StreamRecord& left, const StreamRecord& right) {
  const auto tie_claim = [](const StreamRecord& record) {
    return std::tuple(record.is_deleted, record.pending.has_value(), record.claimed_term,
                      record.claim_id, record.active.term);
  };
  const auto tie_membership = [](const Member& witness) {
    return std::tie(witness.name, witness.incarnation, witness.state);
  };
  return !left.pending && tie_claim(left) == tie_claim(right) &&
         std::ranges::equal(list_witnesses(left.active), list_witnesses(right.active), {},
                            tie_membership, tie_membership);
}

void list_joining_witness(StreamRecord& record, Member witness, uint64_t claim_id) {
  Configuration& active = record.active;
  std::erase_if(active.previous_witnesses,
                [&](const Member& previous) { return previous.name == witness.name; });
  consume_term(record, claim_id);
  active.revision += kWitnessRevisionStep;
  witness.added_revision = active.revision;
  witness.state = WitnessState::kJoining;
  active.mirrors.push_back(std::move(witness));
}

void mark_leaving_witness(StreamRecord& record, const std::string& name, uint64_t claim_id) {
  std::vector<Member> witnesses = list_witnesses(record.active);
  for (Member& witness : witnesses) {
    if (witness.name == name) witness.state = WitnessState::kLeaving;
  }
  store_witnesses(record.active, witnesses);
  consume_term(record, claim_id);
}

void count_joining_witnesses(StreamRecord& record) {
  std::vector<Member> witnesses = list_witnesses(record.active);
  for (Member& witness : witnesses) {
    if (witness.state == WitnessState::kJoining) witness.state = WitnessState::kCounted;
  }
  store_witnesses(record.active, witnesses);
}

void drop_leaving_witnesses(StreamRecord& record, const std::string& successor) {
  Configuration& active = record.active;
  std::vector<Member> remaining;
  for (const Member& witness : list_witnesses(active)) {
    if (witness.state == WitnessState::kLeaving) {
      active.previous_witnesses.insert(active.previous_witnesses.begin(),
                                       {witness.name, witness.address});
    } else if (witness.name == successor && active.witness.state == WitnessState::kLeaving) {
      remaining.insert(remaining.begin(), witness);
    } else {
      remaining.push_back(witness);
    }
  }
  store_witnesses(active, remaining);
}

}  // namespace walwitness
