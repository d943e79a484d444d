#include "io/worker_pool.h"

#include <pthread.h>

#include <system_error>

#include "base/logging.h"

namespace walwitness {

WorkerPool::WorkerPool(std::string thread_name, size_t max_thread_count, TaskInbox& inbox)
    : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count), inbox_(inbox) {}

void WorkerPool::submit(Task work, Task on_done) {
  Job job{std::move(work), std::move(on_done)};
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  if (idle_workers_.empty() && !add_worker()) {
    if (!workers_.empty()) return waiting_jobs_.push_back(std::move(job));
    lock.unlock();
    std::exchange(job.work, nullptr)();
    if (job.on_done) inbox_.post(std::move(job.on_done));
    return;
  }
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  worker.job = std::move(job);
  worker.has_job = true;
  lock.unlock();
  worker.condition.notify_one();
}

bool WorkerPool::add_worker() {
  if (workers_.size() == max_thread_count_) return false;
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
  } catch (const std::system_error& error) {
    workers_.pop_back();
    if (!std::exchange(has_reported_limit_, true)) {
      log_warning("cannot start another {} thread; continuing with thread_count={}: {}",
                  thread_name_, workers_.size(), error.what());
    }
    return false;
  }
  idle_workers_.push_back(&worker);
  return true;
}

void WorkerPool::join_threads() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopping_, true)) return;
  }
  for (Worker& worker : workers_) {
    worker.condition.notify_one();
    worker.thread.join();
  }
}

void WorkerPool::run_worker(Worker& worker) {
  ::pthread_setname_np(::pthread_self(), thread_name_.c_str());
  while (wait_for_job(worker)) {
    Job job = std::exchange(worker.job, {});
    std::exchange(job.work, nullptr)();
    // The worker becomes idle first, so that a job which on_done submits finds it.
    assign_next_job(worker);
    if (job.on_done) inbox_.post(std::move(job.on_done));
  }
}

bool WorkerPool::wait_for_job(Worker& worker) {
  std::unique_lock lock(mutex_);
  worker.condition.wait(lock, [&] { return worker.has_job || is_stopping_; });
  return worker.has_job;
}

void WorkerPool::assign_next_job(Worker& worker) {
  const std::lock_guard lock(mutex_);
  if (waiting_jobs_.empty()) {
    worker.has_job = false;
    idle_workers_.push_back(&worker);
  } else {
    worker.job = std::move(waiting_jobs_.front());
    waiting_jobs_.pop_front();
  }
}

}  // namespace walwitness
