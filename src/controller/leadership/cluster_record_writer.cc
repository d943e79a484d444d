#include "controller/leadership/cluster_record_writer.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

void ClusterRecordWriter::update_record() {
  if (context_.loop.get_time() < next_write_time_) return;
  const ClusterRecord& stored = cluster_.get_cluster_record();
  ClusterRecord record = stored;
  if (record.store_id == 0) record.store_id = context_.registry.get_store_id();
  if (record.cluster_id == 0 && can_assign_cluster_id()) {
    if (proposed_cluster_id_ == 0) proposed_cluster_id_ = context_.loop.generate_random() | 1;
    record.cluster_id = proposed_cluster_id_;
  }
  if (record == stored) return;
  next_write_time_ = context_.loop.get_time() + kRetryDelay;
  const RegistryEntry& entry = cluster_.get_cluster_entry();
  RegistryWrite request{kClusterKey, encode_record(record), entry.revision};
  if (entry.revision != 0) request.expected_value = entry.value;
  context_.registry.write(std::move(request), [](const Result<int64_t>& revision) {
    if (!revision) log_debug("cannot write {}: {}", kClusterKey, revision.error());
  });
}

/// A registry without streams may have lost its data, and a log host that has not answered may have
/// the ID that it lost. The log hosts would refuse a new one.
bool ClusterRecordWriter::can_assign_cluster_id() const {
  return !cluster_.get_streams().empty() &&
         std::ranges::all_of(cluster_.get_hosts(), [](const auto& entry) {
           const HostState& host = entry.second;
           if (host.cluster_id) return *host.cluster_id == 0;
           return host.streams.empty() && (host.is_draining || !host.node);
         });
}

}  // namespace walwitness
