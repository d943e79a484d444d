#include "registry/space_monitor.h"

#include "base/logging.h"
#include "base/units.h"
#include "registry/schema.h"

namespace walwitness::etcd {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);

}  // namespace

SpaceMonitor::SpaceMonitor(EventLoop& loop, Client& client)
    : client_(client), sample_timer_(loop.create_timer([this] { probe_quota(); })) {
  sample_timer_->start({});
}

void SpaceMonitor::probe_quota() {
  client_.send_request(encode_quota_probe(), [this](const Result<Response>& response) {
    const bool is_full = !response && response.error().code == ErrorCode::kNoSpace;
    if (!response && !is_full) return sample_timer_->start(kSampleInterval);
    if (!std::exchange(health_.is_full, is_full) && is_full) log_error("{}", kRegistryFullMessage);
    client_.send_request(
        encode_metrics_query(),
        std::bind_front(&SpaceMonitor::handle_metrics, this, response ? response->revision : 0));
  });
}

void SpaceMonitor::handle_metrics(int64_t revision, const Result<Response>& metrics) {
  sample_timer_->start(kSampleInterval);
  if (!metrics) return log_debug("cannot read the size of etcd: {}", metrics.error());
  // The previous sample's revision leaves a paged listing one interval in which to finish.
  const int64_t previous_revision = std::exchange(revision_, revision);
  const uint64_t previous_bytes = std::exchange(health_.used_bytes, metrics->used_bytes);
  health_.database_bytes = metrics->database_bytes;
  min_used_bytes_ = std::min(min_used_bytes_, health_.used_bytes);
  if (previous_revision != 0 && !is_compaction_denied_ &&
      std::min(previous_bytes, health_.used_bytes) > min_used_bytes_ + kCompactionGrowthBytes) {
    compact_history(previous_revision);
  }
}

void SpaceMonitor::compact_history(int64_t revision) {
  client_.send_request(encode_compaction(revision), [=, this](const Result<Response>& response) {
    if (response) {
      log_info("compacted etcd at revision={}, because it uses {}", revision,
               format_size(health_.used_bytes));
    } else if (response.error().code == ErrorCode::kPermissionDenied) {
      is_compaction_denied_ = true;
      return log_warning(
          "etcd uses {} and lets only root compact, so it needs "
          "--auto-compaction-retention=10s",
          format_size(health_.used_bytes));
    } else if (!is_already_compacted(response.error())) {
      return log_warning("cannot compact etcd at revision={}: {}", revision, response.error());
    }
    min_used_bytes_ = std::max(min_used_bytes_, health_.used_bytes);
  });
}

}  // namespace walwitness::etcd
