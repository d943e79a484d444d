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
    } else if (entry.key.starts_with(kStreamKeyPrefix)) {
      deferred_entries_[entry.key] = entry;
      is_relevant = true;
    }
  }
  if (!is_relevant) return;
  const Status status = binding.check_cluster(registry_cluster_id_);
  if (status) binding.join_cluster(registry_cluster_id_);
  if (binding.get_cluster_id() == registry_cluster_id_) {
    for (const auto& [key, entry] : std::exchange(deferred_entries_, {})) apply_entry(entry);
  }
  rollback_detector_->set_cluster_id_missing(binding.get_cluster_id() != 0 &&
                                             registry_cluster_id_ == 0);
  rollback_detector_->set_enabled(status.has_value());
  rollback_detector_->schedule_review();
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

void RegistryFollower::forward_record(const std::string& name) {
  const std::shared_ptr<const StreamRecord> record =
      records_.contains(name) ? records_.at(name) : nullptr;
  missing_streams_.erase(name);
  if (const StreamDirectory::Location* location = directory_.find_location(name)) {
    directory_.post_to_stream(*location, [record](Stream& stream) { stream.apply_record(record); });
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
