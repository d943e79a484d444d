#include "witness/offload/store_monitor.h"

#include "base/logging.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

constexpr int kRetriesPerInterval = 10;

}  // namespace

StoreMonitor::StoreMonitor(EventLoop& loop, OffloadHost& host, Duration probe_interval)
    : loop_(loop),
      host_(host),
      probe_interval_(probe_interval),
      timer_(loop.create_timer([this] { start_probe(); })) {}

void StoreMonitor::set_cluster(uint64_t cluster_id, bool may_create_marker) {
  may_create_marker_ = may_create_marker;
  if (!host_.store || cluster_id == 0 || host_.cluster_id != 0) return;
  host_.cluster_id = cluster_id;
  start_probe();
}

void StoreMonitor::start_probe() {
  const auto probe =
      may_create_marker_ && host_.store_id == 0 ? read_or_create_store_id : read_store_id;
  probe(*host_.store, loop_, host_.cluster_id,
        lifetime_.guard([this](const Result<uint64_t>& store_id) { finish_probe(store_id); }));
}

void StoreMonitor::finish_probe(const Result<uint64_t>& store_id) {
  host_.is_store_failing = !store_id;
  timer_->start(store_id ? probe_interval_ : probe_interval_ / kRetriesPerInterval);
  if (!store_id) {
    if (error_.empty()) log_warning("cannot use the object store: {}", store_id.error());
    error_ = store_id.error().message;
    return;
  }
  if (host_.store_id.exchange(*store_id) != *store_id || !error_.empty())
    log_info("using object store {} with store_id={}", host_.store->get_url(), *store_id);
  error_.clear();
}

}  // namespace walwitness
