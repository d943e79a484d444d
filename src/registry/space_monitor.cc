#include "registry/space_monitor.h"

#include "base/logging.h"
#include "base/units.h"
#include "registry/schema.h"

namespace walwitness::etcd {

void SpaceMonitor::handle_status(const Response& status) {
  const Response previous = std::exchange(status_, status);
  if (status_.is_full && !previous.is_full) log_error("{}", kRegistryFullMessage);
  min_used_bytes_ = std::min(min_used_bytes_, status_.used_bytes);
  // The previous poll's sample leaves a paged listing one interval in which to finish.
  if (std::min(previous.used_bytes, status_.used_bytes) >
      min_used_bytes_ + kCompactionGrowthBytes) {
    compact_history(previous.revision);
  }
}

void SpaceMonitor::compact_history(int64_t revision) {
  auto on_compacted = [this, revision](const Result<Response>& response) {
    if (!response && !is_already_compacted(response.error())) {
      log_warning("cannot compact etcd at revision={}: {}", revision, response.error());
      if (response.error().code != ErrorCode::kPermissionDenied) return;
    }
    if (response) {
      log_info("compacted etcd at revision={}, because it uses {}", revision,
               format_size(status_.used_bytes));
    }
    min_used_bytes_ = std::max(min_used_bytes_, status_.used_bytes);
  };
  client_.send_request(encode_compaction(revision), on_compacted);
}

}  // namespace walwitness::etcd
