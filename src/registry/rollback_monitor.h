#pragma once

#include "registry/rollback_guard.h"

namespace walwitness::etcd {

/// Runs the guard's check once per second, and logs each change of its result.
class RollbackMonitor {
 public:
  RollbackMonitor(EventLoop& loop, RollbackGuard& guard);

 private:
  void handle_check(const Result<Response>& status);

  RollbackGuard& guard_;
  bool is_rollback_logged_ = false;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace walwitness::etcd
