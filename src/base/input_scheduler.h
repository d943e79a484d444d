#pragma once

#include "walwitness/event_loop.h"

namespace walwitness {

/// The part of an EventLoop that can sleep through input, and then read it with fewer wake-ups and
/// system calls. Only the timing depends on it. See journal/loop-pool.md.
class InputScheduler {
 public:
  virtual ~InputScheduler() = default;

  /// Says that no input can be acted on before `time`, and replaces the previous call. Timers and
  /// EventLoop::post still wake the loop.
  virtual void postpone_input(TimePoint time) = 0;
  /// As EventLoop::post, but `task` may wait while input is postponed. Thread-safe.
  virtual void post_input(Task task) = 0;
};

/// Returns nullptr if `loop` cannot postpone its input.
inline InputScheduler* find_input_scheduler(EventLoop& loop) {
  return dynamic_cast<InputScheduler*>(&loop);
}

}  // namespace walwitness
