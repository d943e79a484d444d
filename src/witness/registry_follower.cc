#include "witness/registry_follower.h"

#include "base/logging.h"

namespace walwitness {

void RegistryFollower::start_watching(EventLoop& loop, Registry& registry, MarkStore& marks) {
  rollback_detector_.emplace(loop, registry, marks, witness_name_);
  watch_ = registry.watch(kStreamKeyPrefix, Registry::Match::kPrefix,
                          [this](const std::vector<RegistryEntry>& entries) {
                            for (const RegistryEntry& entry : entries) apply_entry(entry);
                            rollback_detector_->schedule_review();
                          });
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
