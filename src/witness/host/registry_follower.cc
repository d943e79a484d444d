#include "witness/host/registry_follower.h"

#include "base/logging.h"

namespace walwitness {

void RegistryFollower::start_watching(EventLoop& loop, Registry& registry, MarkStore& marks,
                                      ClusterBinding& binding, Callback<void> on_checked) {
  on_checked_ = std::move(on_checked);
  rollback_detector_.emplace(loop, registry, marks, witness_name_);
  // One watch, so that no record of another cluster is seen before that cluster's ID.
  watch_ =
      registry.watch(kRootKeyPrefix, Registry::Match::kPrefix,
                     std::bind_front(&RegistryFollower::receive_entries, this, std::ref(binding)));
}

void RegistryFollower::receive_entries(ClusterBinding& binding,
                                       const std::vector<RegistryEntry>& entries) {
  bool is_relevant = !is_own_cluster_.has_value();
  for (const RegistryEntry& entry : entries) {
    if (entry.key == kClusterKey) {
      registry_cluster_id_ = decode_cluster_entry(entry).cluster_id;
      is_relevant = true;
    } else if (entry.key.starts_with(kStreamKeyPrefix) ||
               entry.key.starts_with(kOffloadKeyPrefix)) {
      deferred_entries_[entry.key] = entry;
      is_relevant = true;
    }
  }
  if (!is_relevant) return;
  const Status status = binding.check_cluster(registry_cluster_id_);
  if (status) binding.join_cluster(registry_cluster_id_);
  if (binding.get_cluster_id() == registry_cluster_id_) {
    for (const auto& [key, entry] : std::exchange(deferred_entries_, {})) {
      key.starts_with(kOffloadKeyPrefix) ? apply_offload_entry(entry) : apply_entry(entry);
    }
    store_monitor_.set_cluster(registry_cluster_id_, !has_offloaded_log());
  }
  rollback_detector_->set_cluster_id_missing(binding.get_cluster_id() != 0 &&
                                             registry_cluster_id_ == 0);
  rollback_detector_->set_enabled(status.has_value());
  rollback_detector_->schedule_check();
  if (std::exchange(is_own_cluster_, status.has_value()) != status.has_value()) on_checked_(status);
}

void RegistryFollower::stop_watching() {
  watch_.reset();
  rollback_detector_.reset();
}

void RegistryFollower::apply_entry(const RegistryEntry& entry) {
  const std::string name = entry.key.substr(kStreamKeyPrefix.size());
  if (entry.revision == 0) {
    records_.erase(name);
    rollback_detector_->observe_record(name, nullptr);
    return forward_record(name);
  }
  Result<StreamRecord> record = decode_record<StreamRecord>(entry.value);
  Status status = record ? validate_request(ApplyConfiguration{record->active})
                         : Status(make_error(record.error()));
  if (status && record->active.stream != name) {
    status = make_error(ErrorCode::kCorruption, "the value names stream {}", record->active.stream);
  }
  if (!status) return log_warning("ignoring registry key {}: {}", entry.key, status.error());
  rollback_detector_->observe_record(name, &*record);
  records_[name] = std::make_shared<const StreamRecord>(std::move(*record));
  std::shared_ptr<const StreamRecord>& newest = newest_records_[name];
  if (!newest || !is_newer(newest->active, records_[name]->active)) newest = records_[name];
  if (records_[name]->is_deleted) newest_records_.erase(name);
  forward_record(name);
}

void RegistryFollower::apply_offload_entry(const RegistryEntry& entry) {
  const std::string name = entry.key.substr(kOffloadKeyPrefix.size());
  offload_records_.erase(name);
  if (entry.revision != 0) {
    Result<OffloadRecord> record = decode_record<OffloadRecord>(entry.value);
    if (record) {
      offload_records_[name] = std::make_shared<const OffloadRecord>(std::move(*record));
    } else {
      log_warning("ignoring registry key {}: {}", entry.key, record.error());
    }
  }
  forward_record(name);
}

bool RegistryFollower::has_offloaded_log() const {
  return std::ranges::any_of(offload_records_, [this](const auto& entry) {
    if (entry.second->offload.runs.empty()) return false;
    const auto stream = records_.find(entry.first);
    return stream != records_.end() && !stream->second->is_deleted &&
           is_record_of_stream(*entry.second, stream->second->active);
  });
}

void RegistryFollower::forward_record(const std::string& name) {
  const std::shared_ptr<const StreamRecord> record =
      records_.contains(name) ? records_.at(name) : nullptr;
  const std::shared_ptr<const OffloadRecord> offload_record =
      offload_records_.contains(name) ? offload_records_.at(name) : nullptr;
  object_collector_.set_records(name, record, offload_record);
  missing_streams_.erase(name);
  if (const StreamDirectory::Location* location = directory_.find_location(name)) {
    directory_.post_to_stream(*location, [record, offload_record](Stream& stream) {
      stream.apply_record(record, offload_record);
    });
  } else if (record && !record->is_deleted && find_witness(record->active, witness_name_)) {
    missing_streams_.insert(name);
  }
}

std::vector<StreamStatus> RegistryFollower::list_missing_streams(const std::string& stream) const {
  std::vector<StreamStatus> missing;
  for (const std::string& name : missing_streams_) {
    if (!stream.empty() && name != stream) continue;
    const Configuration& active = records_.at(name)->active;
    missing.push_back({.stream = name,
                       .role = WitnessRole::kStale,
                       .term = active.term,
                       .revision = active.revision,
                       .unprotected_reason = "the witness has lost this stream's log"});
  }
  return missing;
}

}  // namespace walwitness
