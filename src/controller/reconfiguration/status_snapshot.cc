#include "controller/reconfiguration/status_snapshot.h"

#include <algorithm>

#include "base/check.h"
#include "controller/maintenance/witness_rules.h"
#include "protocol/position_format.h"

namespace walwitness {

const DatabaseStatus* StatusSnapshot::find_database(const std::string& name) const {
  const auto entry = databases.find(name);
  return entry != databases.end() && entry->second ? &*entry->second : nullptr;
}

const StreamStatus* StatusSnapshot::find_witness(const std::string& name) const {
  const auto entry = witnesses.find(name);
  return entry != witnesses.end() && entry->second && *entry->second ? &**entry->second : nullptr;
}

const Error* StatusSnapshot::find_error(const std::string& name) const {
  if (databases.contains(name) && !databases.at(name)) return &databases.at(name).error();
  if (witnesses.contains(name) && !witnesses.at(name)) return &witnesses.at(name).error();
  return nullptr;
}

std::vector<Member> list_database_nodes(const Configuration& configuration) {
  std::vector<Member> nodes = configuration.replicas;
  nodes.insert(nodes.begin(), configuration.primary);
  return nodes;
}

std::vector<Member> list_log_hosts(const Configuration& configuration) {
  std::vector<Member> hosts = list_witnesses(configuration);
  std::ranges::copy(configuration.previous_witnesses, std::back_inserter(hosts));
  return hosts;
}

bool is_primary_serving(const Configuration& configuration, const StatusSnapshot& snapshot) {
  const DatabaseStatus* primary = snapshot.find_database(configuration.primary.name);
  return primary && primary->is_serving_primary && primary->term == configuration.term &&
         primary->incarnation == configuration.primary.incarnation;
}

bool is_serving(const Configuration& configuration, const StatusSnapshot& snapshot) {
  const auto is_serving_witness = [&](const Member& witness) {
    return is_witness_serving(configuration, witness, snapshot.find_witness(witness.name));
  };
  return is_primary_serving(configuration, snapshot) &&
         std::ranges::any_of(list_counted_witnesses(configuration), is_serving_witness);
}

Status check_record_current(const StreamRecord& record, const StatusSnapshot& snapshot) {
  const Configuration& active = record.active;
  const auto check_node = [&](const std::string& name, const auto& node) -> Status {
    // The nodes of a new stream can have the terms of a deleted one.
    const bool has_newer_configuration =
        active.term != Term{} &&
        std::tie(node.term, node.revision) > std::tie(active.term, active.revision);
    if (!has_newer_configuration && node.promised_term <= record.claimed_term) return {};
    return make_error(ErrorCode::kConflict,
                      "{} has term={} revision={} promised_term={}, but the registry has term={} "
                      "revision={} claimed_term={}; if etcd was restored from a snapshot, run "
                      "'walwitness registry recover'",
                      name, node.term, node.revision, node.promised_term, active.term,
                      active.revision, record.claimed_term);
  };
  for (const auto& [name, status] : snapshot.databases) {
    if (status && status->system_id == active.system_id) RETURN_IF_ERROR(check_node(name, *status));
  }
  for (const auto& [name, status] : snapshot.witnesses) {
    if (status && *status) RETURN_IF_ERROR(check_node(name, **status));
  }
  return {};
}

Status check_later_terms_visible(const Configuration& active, const StatusSnapshot& snapshot,
                                 bool may_use_replicas) {
  const auto has_database = [&](const Member& node) {
    const DatabaseStatus* status = snapshot.find_database(node.name);
    return status && get_usable_end(active, *status);
  };
  const auto has_stream = [&](const Member& witness) {
    const StreamStatus* status = snapshot.find_witness(witness.name);
    return status && status->incarnation != Incarnation{};
  };
  if (has_database(active.primary) &&
      (std::ranges::all_of(list_witnesses(active), has_stream) ||
       (may_use_replicas && std::ranges::all_of(active.replicas, has_database)))) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "{}", describe_unconfirmed_record(active));
}

std::string describe_unconfirmed_record(const Configuration& active) {
  return fmt::format(
      "every member of etcd has restarted, so it may have been restored and have lost a term after "
      "term {}; wait until a controller reaches every log host, or primary {} and its log host; "
      "if etcd was not restored, use promote --trust-disk",
      active.term, active.primary.name);
}

Result<Lsn> get_usable_end(const Configuration& configuration, const DatabaseStatus& node) {
  if (!node.unusable_reason.empty() && !node.has_complete_state) {
    return make_error(ErrorCode::kUnavailable, "{} is unusable: {}", node.name,
                      node.unusable_reason);
  }
  if (node.system_id != configuration.system_id) {
    return make_error(ErrorCode::kUnavailable, "{} has system_id={}, expected {}", node.name,
                      node.system_id, configuration.system_id);
  }
  if (!contains_position(configuration.history, node.commit_position)) {
    return make_error(ErrorCode::kUnavailable,
                      "{} has committed term={} lsn={}, which is not in the stream's history",
                      node.name, node.commit_position.term,
                      format_position(configuration.database, node.commit_position.lsn));
  }
  const bool is_on_branch = !contains_position(configuration.history, node.flush_position);
  return is_on_branch ? node.commit_position.lsn : node.flush_position.lsn;
}

Lsn find_joint_start(const Configuration& configuration, const StatusSnapshot& snapshot,
                     const std::string& name) {
  const StreamStatus* own_status = snapshot.find_witness(name);
  if (!own_status || !find_witness(configuration, name)) return kMaxLsn;
  std::optional<Lsn> slot_lsn;
  bool is_skip_covered = false;
  for (const Member& witness : list_witnesses(configuration)) {
    const StreamStatus* status = snapshot.find_witness(witness.name);
    if (!status) return kMaxLsn;
    is_skip_covered |= status != own_status && status->flush_lsn >= own_status->start_lsn;
    for (const SlotStatus& entry : status->slots) {
      if (entry.slot.state == SlotState::kActive)
        slot_lsn = std::max(slot_lsn, {entry.slot.flush_lsn});
    }
  }
  return is_skip_covered ? slot_lsn.value_or(kMaxLsn) : kMaxLsn;
}

std::map<std::string, AvailableLog> list_log_ranges(const Configuration& configuration,
                                                    const StatusSnapshot& snapshot) {
  std::map<std::string, AvailableLog> ranges;
  for (const auto& [name, status] : snapshot.databases) {
    if (!status) continue;
    if (const Result<Lsn> end_lsn = get_usable_end(configuration, *status)) {
      ranges[name] = {status->start_lsn, *end_lsn};
    }
  }
  for (const auto& [name, status] : snapshot.witnesses) {
    if (!status || !*status) continue;
    const StreamStatus& witness = **status;
    // The uncommitted log of a previous witness can lie on an abandoned branch.
    const bool is_active = find_witness(configuration, name) != nullptr;
    ranges[name] = {std::min(witness.start_lsn, find_joint_start(configuration, snapshot, name)),
                    is_active ? witness.flush_lsn : witness.commit_lsn};
  }
  return ranges;
}

Lsn find_reachable_end(Lsn end_lsn, const std::map<std::string, AvailableLog>& ranges) {
  std::multimap<Lsn, Lsn> ordered_ranges;
  for (const auto& [name, range] : ranges) ordered_ranges.emplace(range.begin_lsn, range.end_lsn);
  for (const auto& [range_begin_lsn, range_end_lsn] : ordered_ranges) {
    if (range_begin_lsn <= end_lsn) end_lsn = std::max(end_lsn, range_end_lsn);
  }
  return end_lsn;
}

}  // namespace walwitness
