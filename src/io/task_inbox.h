#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "io/file_descriptor.h"
#include "walwitness/event_loop.h"

namespace walwitness {

/// Returns a non-blocking eventfd.
Result<FileDescriptor> create_event_descriptor();

/// The thread that runs a loop of a LoopPool.
class Waker {
 public:
  virtual ~Waker() = default;
  /// Thread-safe. Cheap unless the thread sleeps.
  virtual void wake() = 0;
};

/// Passes tasks from any thread to one loop. Makes a system call only if that loop sleeps.
class TaskInbox {
 public:
  /// `wakeup` is an eventfd that the loop watches edge-triggered, so it is never read.
  explicit TaskInbox(FileDescriptor wakeup)
      : wakeup_(std::make_shared<FileDescriptor>(std::move(wakeup))) {}

  /// Thread-safe. The receiver may destroy the inbox as soon as it has taken the task.
  void post(Task task);
  /// Thread-safe. Like post, but sets the flag that `take_tasks` returns.
  void request_stop();

  /// Moves the posted tasks into the empty `tasks`. Returns true if a stop was requested.
  bool take_tasks(std::vector<Task>& tasks);
  void clear_stop_request();

  /// Returns false if tasks are waiting. Otherwise the next post signals the eventfd.
  bool prepare_sleep();
  void finish_sleep() { is_sleeping_.store(false, std::memory_order_relaxed); }

  /// These two replace the previous two and the eventfd. `waker` outlives the inbox.
  void set_waker(Waker* waker);
  bool has_tasks() const { return has_work_; }

  int get_descriptor() const { return wakeup_->get(); }

 private:
  void notify_loop(std::unique_lock<std::mutex> lock);

  const std::shared_ptr<FileDescriptor> wakeup_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool is_stop_requested_ = false;
  Waker* waker_ = nullptr;
  std::atomic<bool> has_work_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace walwitness
