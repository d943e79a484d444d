#pragma once

#include <map>

#include "walwitness/event_loop.h"

namespace walwitness {

/// The timers of one loop. Cancelling or postponing a timer takes constant time: its entry stays
/// at the earlier time, and is corrected when that time comes.
class TimerQueue {
 public:
  std::unique_ptr<Timer> create_timer(Task task);

  /// Returns a time at or before the earliest deadline, or TimePoint::max() if there is none.
  TimePoint get_wakeup_time() const;
  /// Runs, in deadline order, the timers whose deadline is before `now`.
  void run_expired_timers(TimePoint now);

 private:
  class QueuedTimer;
  using Entries = std::multimap<TimePoint, QueuedTimer*>;

  Entries entries_;
};

}  // namespace walwitness
