#pragma once

#include "registry/rollback_guard.h"

namespace walwitness::etcd {

/// Runs the guard's check once per second, and logs each change of its result.
class RollbackMonitor {
 public:
  using StatusHandler = std::function<void(const Response& status)>;

  /// `on_status` receives the guard's last status after each check that has reached etcd.
  RollbackMonitor(EventLoop& loop, RollbackGuard& guard, StatusHandler on_status);

 private:
  void handle_check(const Result<Response>& status);

  RollbackGuard& guard_;
  const StatusHandler on_status_;
  bool is_rollback_logged_ = false;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace walwitness::etcd
