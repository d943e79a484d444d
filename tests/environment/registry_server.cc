#include "tests/environment/registry_server.h"

#include <algorithm>
#include <utility>

namespace walwitness::simulation {
namespace {

bool matches_key(const std::string& candidate, const std::string& key, Registry::Match match) {
  return match == Registry::Match::kKey ? candidate == key : candidate.starts_with(key);
}

}  // namespace

std::vector<RegistryEntry> RegistryServer::read(const std::string& key,
                                                Registry::Match match) const {
  std::vector<RegistryEntry> result;
  for (auto found = entries_.lower_bound(key);
       found != entries_.end() && matches_key(found->first, key, match); ++found) {
    const Entry& entry = found->second;
    if (entry.value) result.push_back({found->first, *entry.value, entry.revision});
  }
  return result;
}

std::vector<RegistryEntry> RegistryServer::list_changes(const std::string& key,
                                                        Registry::Match match,
                                                        int64_t revision) const {
  std::vector<RegistryEntry> result;
  for (auto change = keys_by_revision_.upper_bound(revision); change != keys_by_revision_.end();
       ++change) {
    if (!matches_key(change->second, key, match)) continue;
    const Entry& entry = entries_.at(change->second);
    result.push_back({change->second, entry.value.value_or(""), entry.value ? entry.revision : 0});
  }
  return result;
}

Result<int64_t> RegistryServer::write(const RegistryWrite& request) {
  const std::string compared_key = request.compared_key.value_or(request.key);
  const std::vector<RegistryEntry> existing = read(compared_key, Registry::Match::kKey);
  const int64_t key_revision = existing.empty() ? 0 : existing.front().revision;
  if (!request.expected_value && request.expected_revision.value_or(key_revision) != key_revision) {
    return make_error(ErrorCode::kConflict, "key {} has revision={}, expected_revision={}",
                      compared_key, key_revision, *request.expected_revision);
  }
  if (request.expected_value &&
      (existing.empty() || existing.front().value != *request.expected_value)) {
    return make_error(ErrorCode::kConflict, "key {} does not have expected_value", compared_key);
  }
  if (request.lease_id != 0 && !leases_.contains(request.lease_id)) {
    return make_error(ErrorCode::kNotFound, "lease_id={} expired", request.lease_id);
  }
  if (request.value || !read(request.key, Registry::Match::kKey).empty()) {
    change_key(request.key, request.value, request.lease_id);
  }
  return revision_;
}

void RegistryServer::change_key(const std::string& key, std::optional<std::string> value,
                                int64_t lease_id) {
  Entry& entry = entries_[key];
  keys_by_revision_.erase(entry.revision);
  entry = {std::move(value), ++revision_, lease_id};
  keys_by_revision_[revision_] = key;
  for (const Task& waiter : std::exchange(change_waiters_, {})) waiter();
  if (on_change) on_change({key, entry.value.value_or(""), entry.value ? entry.revision : 0});
}

void RegistryServer::restore_image(const Image& image) {
  entries_ = image.entries;
  keys_by_revision_.clear();
  for (const auto& [key, entry] : entries_) keys_by_revision_[entry.revision] = key;
  revision_ = image.revision;
  leases_ = image.leases;
  ++restore_count_;
  for (const auto& [lease_id, lease] : leases_) std::ignore = renew_lease(lease_id);
  for (const Task& waiter : std::exchange(change_waiters_, {})) waiter();
}

void RegistryServer::set_partitioned(const Machine& machine, bool is_partitioned) {
  if (is_partitioned) {
    partitioned_machines_.insert(&machine);
  } else {
    partitioned_machines_.erase(&machine);
  }
}

void RegistryServer::heal_all() {
  is_available_ = true;
  partitioned_machines_.clear();
}

bool RegistryServer::is_reachable(const Machine& machine) const {
  return is_available_ && !partitioned_machines_.contains(&machine);
}

int64_t RegistryServer::grant_lease(Duration time_to_live) {
  leases_[++last_lease_id_].time_to_live = time_to_live;
  std::ignore = renew_lease(last_lease_id_);
  return last_lease_id_;
}

Status RegistryServer::renew_lease(int64_t lease_id) {
  const auto found = leases_.find(lease_id);
  if (found == leases_.end()) {
    return make_error(ErrorCode::kNotFound, "lease_id={} expired", lease_id);
  }
  Lease& lease = found->second;
  lease.deadline = scheduler_.get_time() + lease.time_to_live;
  scheduler_.schedule(lease.time_to_live, [this, lease_id] {
    const auto current = leases_.find(lease_id);
    if (current != leases_.end() && current->second.deadline <= scheduler_.get_time()) {
      expire_lease(lease_id);
    }
  });
  return {};
}

void RegistryServer::expire_leases() {
  while (!leases_.empty()) expire_lease(leases_.begin()->first);
}

void RegistryServer::expire_lease(int64_t lease_id) {
  leases_.erase(lease_id);
  for (const auto& [key, entry] : entries_) {
    if (entry.value && entry.lease_id == lease_id) change_key(key, std::nullopt, 0);
  }
}

}  // namespace walwitness::simulation
