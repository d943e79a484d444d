#include "witness/offload/store_monitor.h"

#include "base/logging.h"
#include "base/units.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

constexpr int kRetriesPerInterval = 3;
/// The store's own timeouts are up to a minute, and `status` must show a hung store sooner.
constexpr Duration kProbeTimeout = std::chrono::seconds(5);

}  // namespace

StoreMonitor::StoreMonitor(EventLoop& loop, OffloadHost& host, Duration probe_interval)
    : loop_(loop),
      host_(host),
      probe_interval_(probe_interval),
      timer_(loop.create_timer([this] { start_probe(); })),
      timeout_timer_(loop.create_timer([this] {
        record_failure(
            {ErrorCode::kTimeout, fmt::format("{} has not answered for {}", host_.store->get_url(),
                                              format_duration(kProbeTimeout))});
      })) {}

void StoreMonitor::set_cluster(uint64_t cluster_id, bool may_create_marker) {
  may_create_marker_ = may_create_marker;
  if (!host_.store || cluster_id == 0 || host_.cluster_id != 0) return;
  host_.cluster_id = cluster_id;
  start_probe();
}

void StoreMonitor::start_probe() {
  timeout_timer_->start(kProbeTimeout);
  const auto probe =
      may_create_marker_ && host_.store_id == 0 ? read_or_create_store_id : read_store_id;
  probe(*host_.store, loop_, host_.cluster_id,
        lifetime_.guard([this](const Result<uint64_t>& store_id) { finish_probe(store_id); }));
}

void StoreMonitor::record_failure(const Error& error) {
  host_.is_store_failing = true;
  if (error_.empty()) log_warning("cannot use the object store: {}", error);
  error_ = error.message;
}

void StoreMonitor::finish_probe(const Result<uint64_t>& store_id) {
  timeout_timer_->cancel();
  timer_->start(store_id ? probe_interval_ : probe_interval_ / kRetriesPerInterval);
  if (!store_id) return record_failure(store_id.error());
  host_.is_store_failing = false;
  if (host_.store_id.exchange(*store_id) != *store_id || !error_.empty())
    log_info("using object store {} with store_id={}", host_.store->get_url(), *store_id);
  error_.clear();
}

}  // namespace walwitness
