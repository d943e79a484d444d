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
    const TimestampTz start_time = GetCurrentTimestamp();
    const auto is_within = [&](int64 duration_us) {
      const int64 elapsed_us = GetCurrentTimestamp() - start_time;
      return elapsed_us >= 0 && elapsed_us < duration_us;
    };
    while (was_short_ && is_within(settings.poll_duration_us)) {
      if (is_ready()) return;
      sched_yield();
    }
    sleep();
    // This duration includes the wakeup.
    was_short_ = is_within(int64{2} * settings.poll_duration_us);
  }

 private:
  bool was_short_ = true;
};

}  // namespace walwitness::postgres_module
