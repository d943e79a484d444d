#include "registry/rollback_monitor.h"

#include "base/logging.h"

namespace walwitness::etcd {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
/// The evidence of a restore is strongest when etcd has just started.
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

RollbackMonitor::RollbackMonitor(EventLoop& loop, RollbackGuard& guard, StatusHandler on_status)
    : guard_(guard), on_status_(std::move(on_status)), check_timer_(loop.create_timer([this] {
        guard_.check_registry(std::bind_front(&RollbackMonitor::handle_check, this));
      })) {
  check_timer_->start({});
}

void RollbackMonitor::handle_check(const Result<Response>& status) {
  const bool is_unreachable = !status && (status.error().code == ErrorCode::kUnavailable ||
                                          status.error().code == ErrorCode::kTimeout);
  check_timer_->start(is_unreachable ? kRetryDelay : kCheckInterval);
  // A check can fail after its status request, for example because etcd is full.
  if (!is_unreachable) on_status_(guard_.get_last_status());
  if (!status) return log_debug("cannot check etcd for a rollback: {}", status.error());
  guard_.refresh_position(*status);
  const bool is_rolled_back = !guard_.get_reason().empty();
  if (std::exchange(is_rollback_logged_, is_rolled_back) == is_rolled_back) return;
  if (is_rolled_back) return log_error("{}", describe_rollback(guard_.get_reason()));
  log_info("the registry is recovered");
}

}  // namespace walwitness::etcd
