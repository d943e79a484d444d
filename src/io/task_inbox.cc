#include "io/task_inbox.h"

#include <sys/eventfd.h>

namespace walwitness {

Result<FileDescriptor> create_event_descriptor() {
  FileDescriptor descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (descriptor.is_open()) return descriptor;
  return make_error(ErrorCode::kIoError, "eventfd failed: {}", describe_errno());
}

void TaskInbox::post(Task task, bool is_urgent) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  notify_loop(std::move(lock), is_urgent);
}

void TaskInbox::request_stop() {
  std::unique_lock lock(mutex_);
  is_stop_requested_ = true;
  notify_loop(std::move(lock), /*is_urgent=*/true);
}

void TaskInbox::notify_loop(std::unique_lock<std::mutex> lock, bool is_urgent) {
  // Sequentially consistent with prepare_sleep: at least one side sees the other's store.
  has_work_ = true;
  if (Waker* waker = waker_) {
    if (is_urgent) has_urgent_work_ = true;
    const bool is_due = is_urgent || !is_only_urgent_due_;
    lock.unlock();
    if (is_due) waker->wake();
    return;
  }
  if (!is_sleeping_ || !is_sleeping_.exchange(false)) return;
  const std::shared_ptr<FileDescriptor> wakeup = wakeup_;
  lock.unlock();
  ::eventfd_write(wakeup->get(), 1);
}

bool TaskInbox::take_tasks(std::vector<Task>& tasks) {
  if (!has_work_) return false;
  const std::lock_guard lock(mutex_);
  has_work_ = has_urgent_work_ = false;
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

bool TaskInbox::has_due_tasks(bool is_only_urgent_due) {
  if (is_only_urgent_due_ != is_only_urgent_due) is_only_urgent_due_ = is_only_urgent_due;
  return is_only_urgent_due ? has_urgent_work_ : has_work_;
}

bool TaskInbox::prepare_sleep() {
  is_sleeping_ = true;
  if (!has_work_) return true;
  finish_sleep();
  return false;
}

}  // namespace walwitness
