#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "io/task_inbox.h"

namespace walwitness {

/// A SystemLoop as a LoopPool drives it. One thread at a time calls these methods.
class PooledLoop {
 public:
  struct Wait {
    /// run_iteration is due then, also without input.
    TimePoint deadline;
    /// The loop asks its thread not to sleep.
    bool is_polling = false;
    /// The last iteration has left a socket with bytes to transfer.
    bool has_backlog = false;
  };

  virtual ~PooledLoop() = default;
  virtual TaskInbox& get_inbox() = 0;
  /// Is readable while the loop has input.
  virtual int get_input_descriptor() const = 0;
  virtual Wait prepare_wait(TimePoint now) = 0;
  virtual void run_iteration(bool has_input) = 0;
};

/// Runs loops on as few threads as their load needs, and at most one each. Waking a thread costs
/// more than a commit, so a light load is cheapest on a thread that seldom sleeps. A saturated
/// thread passes half of its load to an unused one, and two lightly loaded ones merge. A loop
/// changes its thread only between iterations. See journal/loop-pool.md.
class LoopPool {
 public:
  /// The threads are named `name`-INDEX, and each begins with `on_thread_start`. A thread that is
  /// woken more often than every `wake_interval` lets its input wait, and wakes at that interval.
  LoopPool(std::string name, Task on_thread_start, Duration wake_interval = {});
  /// The loops can still use the pool's wakers, so they are destroyed first.
  ~LoopPool();

  /// Precedes `start`. `loop` is from create_system_loop, and its own `run` is never called.
  Status add_loop(SystemLoop& loop);
  void start();
  /// Returns when no loop runs any more.
  void stop();
  /// Returns how many threads have loops. Thread-safe.
  size_t count_active_threads() const { return active_thread_count_; }

 private:
  class Worker;

  const std::string name_;
  const Task on_thread_start_;
  const Duration wake_interval_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::jthread> threads_;
  /// Guards the assignment of loops to workers.
  std::mutex mutex_;
  /// Of the last merge that may saturate its thread, and the minimum time until the next one.
  TimePoint trial_time_;
  Duration trial_interval_{};
  /// Changed under the mutex.
  std::atomic<size_t> active_thread_count_ = 0;
  /// A worker was signalled, and will signal the others that are marked before it runs a loop.
  std::atomic<bool> has_relay_ = false;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace walwitness
