#pragma once

#include <sched.h>

#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {

/// Avoids the sleep and the wakeup of a wait that is likely to end within
/// `walwitness.poll_duration`, because the previous one did.
class PollingWait {
 public:
  /// Calls `sleep` unless `is_ready` returns true in time.
  template <typename Condition, typename Sleep>
  void wait_until(Condition is_ready, Sleep sleep) {
    if (poll_until(is_ready)) return;
    sleep();
    record_wakeup();
  }

  /// Returns false if the caller must sleep, and then call `record_wakeup`.
  template <typename Condition>
  bool poll_until(Condition is_ready) {
    start_time_ = GetCurrentTimestamp();
    while (was_short_ && is_within(settings.poll_duration_us)) {
      if (is_ready()) return true;
      sched_yield();
    }
    return false;
  }

  /// This duration includes the wakeup.
  void record_wakeup() { was_short_ = is_within(int64{2} * settings.poll_duration_us); }

 private:
  bool is_within(int64 duration_us) const {
    const int64 elapsed_us = GetCurrentTimestamp() - start_time_;
    return elapsed_us >= 0 && elapsed_us < duration_us;
  }

  TimestampTz start_time_ = 0;
  bool was_short_ = true;
};

}  // namespace walwitness::postgres_module
