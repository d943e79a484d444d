#include "controller/placement/store_access.h"

#include <algorithm>

#include "controller/placement/placement.h"

namespace walwitness {

const OffloadRecord* find_offloaded_log(const ClusterState& cluster, const std::string& stream) {
  const OffloadRecord* record = cluster.find_offload_record(stream);
  if (!record || record->offload.runs.empty()) return nullptr;
  const StoredStream* stored = cluster.find_stream(stream);
  return stored && is_record_of_stream(*record, stored->record.active) ? record : nullptr;
}

bool can_read_offloaded_log(const HostState& host, const OffloadRecord* record) {
  return !record || host.readable_store_id == record->offload.store_id;
}

std::string describe_store_problem(const ClusterState& cluster, const Configuration& active) {
  const OffloadRecord* record = find_offloaded_log(cluster, active.stream);
  if (!record) return "";
  std::optional<Lsn> advanced_lsn;
  for (const Slot& slot : record->slots) {
    if (slot.state == SlotState::kActive) advanced_lsn = std::max(advanced_lsn, {slot.flush_lsn});
  }
  if (!advanced_lsn || *advanced_lsn >= record->offload.runs.back().end_lsn) return "";
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (name == active.witness.name || !can_read_offloaded_log(host, record)) continue;
    if (find_witness(active, name) || check_host(cluster, name, active.stream)) return "";
  }
  return fmt::format(
      "every replica needs log from the object store, which no usable log host but {} can read; "
      "give another one the same --object-store, or repair its access",
      active.witness.name);
}

}  // namespace walwitness
