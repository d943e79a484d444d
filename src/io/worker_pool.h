#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <thread>

#include "io/task_inbox.h"

namespace walwitness {

/// Runs blocking jobs on threads that are created on demand.
class WorkerPool {
 public:
  WorkerPool(std::string thread_name, size_t max_thread_count, TaskInbox& inbox);
  ~WorkerPool() { join_threads(); }

  /// Runs and destroys `work` on a worker, then posts `on_done` to the inbox. If the process is at
  /// its task limit and the pool has no thread yet, `work` runs inside the call.
  void submit(Task work, Task on_done);
  /// Waits for all submitted jobs. Later jobs never run.
  void join_threads();

 private:
  struct Job {
    Task work;
    Task on_done;
  };
  struct Worker {
    std::condition_variable condition;
    /// Guarded by mutex_. While it is false, `job` belongs to the pool.
    bool has_job = false;
    Job job;
    std::thread thread;
  };

  /// Requires mutex_. Returns false at max_thread_count_ or at the process's task limit.
  bool add_worker();
  void run_worker(Worker& worker);
  /// Returns false if the pool is stopping and the worker has no job.
  bool wait_for_job(Worker& worker);
  void assign_next_job(Worker& worker);

  const std::string thread_name_;
  const size_t max_thread_count_;
  TaskInbox& inbox_;
  std::mutex mutex_;
  std::list<Worker> workers_;
  /// A stack, so that serial jobs stay on one thread with a warm cache.
  std::vector<Worker*> idle_workers_;
  std::deque<Job> waiting_jobs_;
  bool is_stopping_ = false;
  bool has_reported_limit_ = false;
};

}  // namespace walwitness
