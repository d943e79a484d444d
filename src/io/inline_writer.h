#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "io/task_inbox.h"

namespace walwitness {

/// Lets a loop's own thread block in a write, which saves two thread wake-ups, and lets socket
/// buffers collect the next batch at no cost. If a write takes long, a second thread runs the loop
/// until it ends, so that a slow device delays no keepalive or status request.
class InlineWriter {
 public:
  /// Constructed and used on the loop's thread. `run_iteration` is called on the second thread, and
  /// must return after a task was posted to `inbox`.
  InlineWriter(TaskInbox& inbox, Task run_iteration);
  ~InlineWriter();

  /// Runs `write`, which must not use the loop. The loop can have advanced when this returns.
  void run_write(const Task& write);

 private:
  void watch_writes();

  TaskInbox& inbox_;
  const Task run_iteration_;
  /// Held by the thread that runs the loop.
  std::mutex loop_mutex_;
  std::unique_lock<std::mutex> loop_lock_{loop_mutex_};
  /// Odd during a write.
  std::atomic<uint32_t> phase_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::thread watcher_;
};

}  // namespace walwitness
