#include "tests/environment/scheduler.h"

#include <utility>

namespace walwitness::simulation {

void Scheduler::schedule(Duration delay, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  events_.push({time_ + std::max(delay, Duration{}), next_sequence_++, task_index});
}

void Scheduler::run_for(Duration duration) {
  const TimePoint deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) return condition();
  }
  return true;
}

bool Scheduler::run_next_event(TimePoint deadline) {
  if (events_.empty() || events_.top().deadline > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  time_ = event.deadline;
  ++event_count_;
  add_to_trace(time_.time_since_epoch().count());
  const Task task = std::exchange(tasks_[event.task_index], nullptr);
  free_task_indexes_.push_back(event.task_index);
  task();
  return true;
}

void Scheduler::discard_events() {
  // The destructor of a task can schedule further tasks.
  while (!events_.empty()) {
    events_ = {};
    free_task_indexes_.clear();
    std::exchange(tasks_, {}).clear();
  }
}

}  // namespace walwitness::simulation
