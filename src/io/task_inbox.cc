#include "io/task_inbox.h"

#include <sys/eventfd.h>

namespace walwitness {

Result<FileDescriptor> create_event_descriptor() {
  FileDescriptor descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (descriptor.is_open()) return descriptor;
  return make_error(ErrorCode::kIoError, "eventfd failed: {}", describe_errno());
}

void TaskInbox::post(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  notify_loop(std::move(lock));
}

void TaskInbox::request_stop() {
  std::unique_lock lock(mutex_);
  is_stop_requested_ = true;
  notify_loop(std::move(lock));
}

void TaskInbox::notify_loop(std::unique_lock<std::mutex> lock) {
  // Sequentially consistent with prepare_sleep: at least one side sees the other's store.
  has_work_ = true;
  if (Waker* waker = waker_) {
    lock.unlock();
    return waker->wake();
  }
  if (!is_sleeping_ || !is_sleeping_.exchange(false)) return;
  const std::shared_ptr<FileDescriptor> wakeup = wakeup_;
  lock.unlock();
  ::eventfd_write(wakeup->get(), 1);
}

bool TaskInbox::take_tasks(std::vector<Task>& tasks) {
  if (!has_work_) return false;
  const std::lock_guard lock(mutex_);
  has_work_ = false;
  tasks.swap(tasks_);
  return is_stop_requested_;
}

void TaskInbox::clear_stop_request() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = false;
}

void TaskInbox::set_waker(Waker* waker) {
  const std::lock_guard lock(mutex_);
  waker_ = waker;
}

bool TaskInbox::prepare_sleep() {
  is_sleeping_ = true;
  if (!has_work_) return true;
  finish_sleep();
  return false;
}

}  // namespace walwitness
