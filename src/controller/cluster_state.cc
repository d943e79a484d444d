#include "controller/cluster_state.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "controller/cluster_keys.h"
#include "protocol/colocation.h"
#include "protocol/database_traits.h"

namespace walwitness {
namespace {

template <typename Record>
Result<Record> decode_entry(const RegistryEntry& entry) {
  Result<Record> record = decode_record<Record>(entry.value);
  if (record) return record;
  return make_error(record.error().code, "key {}: {}", entry.key, record.error().message);
}

Status verify_key(const RegistryEntry& entry, const std::string& expected_key) {
  if (entry.key == expected_key) return {};
  return make_error(ErrorCode::kCorruption, "key {} holds the record of {}", entry.key,
                    expected_key);
}

}  // namespace

Result<StoredStream> decode_stream_entry(const RegistryEntry& entry) {
  ASSIGN_OR_RETURN(StreamRecord record, decode_entry<StreamRecord>(entry));
  RETURN_IF_ERROR(verify_key(entry, kStreamKeyPrefix + record.active.stream));
  return StoredStream{std::move(record), entry.revision};
}

std::vector<std::string> list_cluster_key_prefixes() {
  return {kRecoveryKey,         kRollbackKey,   kDrainKeyPrefix,  kClusterKey,      kLeaderKey,
          kControllerKeyPrefix, kNodeKeyPrefix, kStreamKeyPrefix, kOffloadKeyPrefix};
}

Status ClusterState::apply_entry(const RegistryEntry& entry) {
  const bool is_deleted = entry.revision == 0;
  rollback_reasons_.erase(entry.key);
  if (std::string reason = decode_rollback_reason(entry); !reason.empty()) {
    rollback_reasons_[entry.key] = std::move(reason);
  } else if (entry.key.starts_with(kDrainKeyPrefix)) {
    set_draining(entry.key.substr(kDrainKeyPrefix.size()), !is_deleted);
  } else if (entry.key == kClusterKey) {
    cluster_entry_ = entry;
    cluster_record_ = decode_cluster_entry(entry);
  } else if (entry.key == kLeaderKey) {
    const Result<LeaderRecord> leader = decode_record<LeaderRecord>(entry.value);
    leader_ = leader ? std::optional(*leader) : std::nullopt;
  } else if (entry.key.starts_with(kControllerKeyPrefix)) {
    controllers_.erase(entry.key);
    const Result<ControllerRecord> record = decode_record<ControllerRecord>(entry.value);
    if (record) controllers_[entry.key] = *record;
  } else if (entry.key.starts_with(kNodeKeyPrefix)) {
    if (is_deleted) {
      erase_node(entry.key.substr(kNodeKeyPrefix.size()));
      return {};
    }
    ASSIGN_OR_RETURN(const NodeRecord node, decode_entry<NodeRecord>(entry));
    RETURN_IF_ERROR(verify_key(entry, kNodeKeyPrefix + node.name));
    store_node(node);
  } else if (entry.key.starts_with(kStreamKeyPrefix)) {
    if (is_deleted) {
      const std::string name = entry.key.substr(kStreamKeyPrefix.size());
      index_stream(name, false);
      streams_.erase(name);
      return {};
    }
    ASSIGN_OR_RETURN(StoredStream stream, decode_stream_entry(entry));
    store_stream(std::move(stream));
  } else if (entry.key.starts_with(kOffloadKeyPrefix)) {
    const std::string name = entry.key.substr(kOffloadKeyPrefix.size());
    if (is_deleted) {
      offload_records_.erase(name);
      return {};
    }
    ASSIGN_OR_RETURN(OffloadRecord record, decode_entry<OffloadRecord>(entry));
    offload_records_[name] = std::move(record);
  }
  return {};
}

const OffloadRecord* ClusterState::find_offload_record(const std::string& stream) const {
  const auto entry = offload_records_.find(stream);
  return entry == offload_records_.end() ? nullptr : &entry->second;
}

void ClusterState::store_stream(StoredStream stream, const StoredStream* replaced) {
  const std::string name = stream.record.active.stream;
  StoredStream& stored = streams_[name];
  // Revisions start again from a lower value when the registry is restored from a snapshot.
  const RegistryMark mark = make_stream_mark(stream.record);
  const RegistryMark stored_mark = make_stream_mark(stored.record);
  const bool is_newer = supersedes(mark, stored_mark) ||
                        (stream.revision > stored.revision && !supersedes(stored_mark, mark));
  // A restored registry can give another record the same revision.
  const bool is_replaced = replaced && replaced->revision != 0 &&
                           stored.revision == replaced->revision &&
                           encode_record(stored.record) == encode_record(replaced->record);
  if (!is_newer && !is_replaced) return;
  index_stream(name, false);
  stored = std::move(stream);
  index_stream(name, true);
}

void ClusterState::store_node(const NodeRecord& node) {
  erase_node(node.name);
  nodes_[node.name] = node;
  const std::string machine(get_machine_name(node.address));
  if (!machine.empty() && !node.failure_domain.empty()) {
    machine_domains_[{machine, node.name}] = qualify_failure_domain(node.zone, node.failure_domain);
  }
  if (node.kind != NodeKind::kWitness) return;
  get_host(node.name).node = node;
  unregistered_hosts_.erase(node.name);
  if (!machine.empty()) hosts_by_machine_.emplace(machine, node.name);
}

void ClusterState::erase_node(const std::string& name) {
  if (const NodeRecord* node = find_node(name)) {
    machine_domains_.erase({std::string(get_machine_name(node->address)), name});
  }
  nodes_.erase(name);
  const auto host = hosts_.find(name);
  if (host == hosts_.end()) return;
  host->second.node.reset();
  unregistered_hosts_.insert(name);
  std::erase_if(hosts_by_machine_, [&](const auto& entry) { return entry.second == name; });
}

HostState& ClusterState::get_host(const std::string& host) {
  const auto [entry, is_new] = hosts_.try_emplace(host);
  if (is_new) {
    entry->second.is_draining = draining_names_.contains(host);
    unregistered_hosts_.insert(host);
  }
  return entry->second;
}

std::set<std::string> ClusterState::list_hosts_on_machine(std::string_view address) const {
  std::set<std::string> names;
  const std::string_view machine = get_machine_name(address);
  if (machine.empty()) return names;
  for (auto [entry, end] = hosts_by_machine_.equal_range(machine); entry != end; ++entry) {
    names.insert(entry->second);
  }
  for (const std::string& name : unregistered_hosts_) {
    for (const std::string& stream : hosts_.at(name).streams) {
      const StoredStream* stored = find_stream(stream);
      const Member* witness = stored ? find_witness(stored->record.active, name) : nullptr;
      if (!witness) continue;
      if (are_on_same_machine(address, witness->address)) names.insert(name);
      break;
    }
  }
  return names;
}

bool ClusterState::are_failure_domains_enabled() const {
  // A database node only stores the domains, so its release does not matter.
  return check_feature_level({.database = DatabaseKind::kPostgres}, kFeatureLevelOf040).has_value();
}

std::string ClusterState::get_failure_domain(const NodeRecord& node) const {
  std::string domain = qualify_failure_domain(node.zone, node.failure_domain);
  // An agent of release 0.3.0 erases the domain when it rewrites its node's record. No command
  // removes that of such a node, so the copy in the stream's record then counts.
  const StoredStream* stream =
      domain.empty() && node.kind == NodeKind::kDatabase ? find_stream(node.stream) : nullptr;
  if (stream && !get_database_traits(stream->record.active).embeds_client_library) {
    const Configuration& active = stream->record.active;
    const Member* member = node.name == active.primary.name
                               ? &active.primary
                               : find_member(active.replicas, node.name);
    if (member && member->failure_domain.starts_with(node.zone + "/"))
      domain = member->failure_domain;
  }
  return domain.empty() || !are_failure_domains_enabled() ? "" : domain;
}

std::string ClusterState::find_machine_domain(std::string_view address) const {
  const std::string machine(get_machine_name(address));
  const auto entry = machine_domains_.lower_bound({machine, ""});
  return entry != machine_domains_.end() && entry->first.first == machine ? entry->second : "";
}

void ClusterState::set_draining(const std::string& host, bool is_draining) {
  is_draining ? void(draining_names_.insert(host)) : void(draining_names_.erase(host));
  if (const auto entry = hosts_.find(host); entry != hosts_.end()) {
    entry->second.is_draining = is_draining;
  }
}

void ClusterState::record_host_status(const std::string& host, const Result<HostStatus>& status) {
  HostState& state = get_host(host);
  state.failure = status ? status->failure : status.error().message;
  if (const Status release = check_node_release(host); status && !release) {
    state.failure = release.error().message;
  }
  state.health =
      status && state.failure.empty() ? HostState::Health::kUsable : HostState::Health::kUnusable;
  if (!status) return;
  state.cluster_id = status->cluster_id;
  state.readable_store_id = status->object_store_error.empty() ? status->object_store_id : 0;
  state.usable_bytes = status->usable_bytes + status->missing_bytes;
  state.live_bytes = status->live_bytes + status->missing_bytes;
  state.has_hung_reads = status->has_hung_reads;
  state.streams_with_hung_reads.clear();
  for (const StreamStatus& stream : status->streams) {
    record_write_rate(stream);
    if (stream.has_hung_reads) state.streams_with_hung_reads.insert(stream.stream);
  }
}

void ClusterState::record_write_rate(const StreamStatus& status) {
  constexpr uint64_t kSampleCount = 16;
  // A failover needs the rate from before the failure.
  if (status.role != WitnessRole::kServing || !status.is_primary_connected ||
      status.primary_silence > 2 * kKeepaliveInterval) {
    return;
  }
  const uint64_t sample = status.ingest_bytes_per_second;
  const uint64_t previous = get_write_rate(status.stream);
  const uint64_t average =
      previous == 0 ? sample : (previous * (kSampleCount - 1) + sample) / kSampleCount;
  if (average == previous) return;
  index_stream(status.stream, false);
  write_rates_[status.stream] = average;
  index_stream(status.stream, true);
}

uint64_t ClusterState::get_write_rate(const std::string& stream) const {
  const auto entry = write_rates_.find(stream);
  return entry == write_rates_.end() ? 0 : entry->second;
}

void ClusterState::reserve_host(const std::string& stream, const std::string& host) {
  index_stream(stream, false);
  reserved_hosts_.erase(stream);
  if (!host.empty()) reserved_hosts_[stream] = host;
  index_stream(stream, true);
}

void ClusterState::index_stream(const std::string& name, bool is_present) {
  const auto update_host = [&](const std::string& host) {
    if (host.empty()) return;
    HostState& state = get_host(host);
    if (is_present && state.streams.insert(name).second) state.write_rate += get_write_rate(name);
    if (!is_present && state.streams.erase(name) > 0) state.write_rate -= get_write_rate(name);
  };
  if (reserved_hosts_.contains(name)) update_host(reserved_hosts_.at(name));
  if (const StoredStream* stream = find_stream(name)) {
    for (const Member& witness : list_witnesses(stream->record.active)) update_host(witness.name);
    if (stream->record.pending) update_host(stream->record.pending->witness);
  }
}

const StoredStream* ClusterState::find_stream(const std::string& name) const {
  const auto stream = streams_.find(name);
  return stream == streams_.end() || stream->second.record.is_deleted ? nullptr : &stream->second;
}

const NodeRecord* ClusterState::find_node(const std::string& name) const {
  const auto node = nodes_.find(name);
  return node == nodes_.end() ? nullptr : &node->second;
}

std::string ClusterState::get_zone(const std::string& node) const {
  const NodeRecord* record = find_node(node);
  return record ? record->zone : "";
}

bool ClusterState::is_unusable(const std::string& host) const {
  const auto state = hosts_.find(host);
  return state != hosts_.end() && state->second.health == HostState::Health::kUnusable;
}

std::vector<Voter> ClusterState::list_voters() const {
  std::vector<Voter> voters;
  for (const auto& [name, host] : hosts_) {
    if (!host.node) continue;
    voters.push_back({name, host.node->address, host.node->zone, host.is_draining});
  }
  return voters;
}

std::string ClusterState::get_rollback_reason() const {
  return rollback_reasons_.empty() ? describe_restore(cluster_record_, store_id_)
                                   : rollback_reasons_.begin()->second;
}

Status ClusterState::check_no_rollback() const {
  const std::string reason = get_rollback_reason();
  if (reason.empty()) return {};
  return make_error(ErrorCode::kDataLoss, "{}", describe_rollback(reason));
}

uint64_t ClusterState::get_abandoned_attempt_id(const std::string& stream) const {
  return abandoned_attempt_ids_.contains(stream) ? abandoned_attempt_ids_.at(stream) : 0;
}

void ClusterState::set_abandoned_attempt_id(const std::string& stream, uint64_t attempt_id) {
  abandoned_attempt_ids_[stream] = attempt_id;
}

Status ClusterState::check_feature_level(const Configuration& configuration,
                                         uint64_t feature_level) const {
  std::set<std::string> names;
  if (leader_ && leader_->feature_level < feature_level) names.insert(leader_->controller);
  for (const auto& [key, controller] : controllers_) {
    if (controller.feature_level < feature_level) names.insert(controller.controller);
  }
  const auto check_node = [&](const std::string& name) {
    const NodeRecord* node = find_node(name);
    if (!node || node->feature_level < feature_level) names.insert(name);
  };
  for (const auto& [name, host] : hosts_) {
    if ((host.node && !host.is_draining) || !host.streams.empty()) check_node(name);
  }
  if (get_database_traits(configuration).embeds_client_library) {
    check_node(configuration.primary.name);
    for (const Member& replica : configuration.replicas) check_node(replica.name);
  }
  if (names.empty()) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "this needs feature_level={} in every process; upgrade and restart {} first",
                    feature_level, fmt::join(names, ", "));
}

Status ClusterState::check_node_release(const std::string& node) const {
  const NodeRecord* record = find_node(node);
  return record ? check_supported_release(node, record->feature_level) : Status{};
}

bool ClusterState::refresh_addresses(Configuration& configuration) const {
  bool is_changed = false;
  const auto refresh_member = [&](Member& member, NodeKind kind) {
    const NodeRecord* node = find_node(member.name);
    if (!node || node->kind != kind) return;
    if (kind == NodeKind::kDatabase && node->stream != configuration.stream) return;
    is_changed |= std::exchange(member.address, node->address) != node->address;
    // Witnesses and agents compare only database nodes, and controllers have the node records.
    const std::string domain = kind == NodeKind::kDatabase ? get_failure_domain(*node) : "";
    if (kind == NodeKind::kDatabase && member.failure_domain != domain &&
        are_failure_domains_enabled()) {
      member.failure_domain = domain;
      is_changed = true;
    }
  };
  refresh_member(configuration.primary, NodeKind::kDatabase);
  refresh_member(configuration.witness, NodeKind::kWitness);
  for (Member& member : configuration.mirrors) refresh_member(member, NodeKind::kWitness);
  for (Member& member : configuration.replicas) refresh_member(member, NodeKind::kDatabase);
  for (Member& member : configuration.previous_witnesses)
    refresh_member(member, NodeKind::kWitness);
  return is_changed;
}

}  // namespace walwitness
