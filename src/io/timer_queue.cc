#include "io/timer_queue.h"

#include <algorithm>
#include <optional>

namespace walwitness {

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(Entries& entries, Task task)
      : entries_(entries), task_(std::make_shared<Task>(std::move(task))) {}
  ~QueuedTimer() override { remove_entry(); }

  void start(Duration delay) override {
    const TimePoint now = std::chrono::steady_clock::now();
    deadline_ = now + std::clamp(delay, Duration::zero(), TimePoint::max() - now);
    if (!entry_ || (*entry_)->first > *deadline_) replace_entry();
  }
  void cancel() override { deadline_.reset(); }
  bool is_started() const override { return deadline_.has_value(); }

  void handle_expired_entry() {
    if (deadline_ && *deadline_ != (*entry_)->first) return replace_entry();
    remove_entry();
    if (!deadline_) return;
    deadline_.reset();
    // The copy keeps the task alive if it destroys this timer.
    const std::shared_ptr<Task> task = task_;
    (*task)();
  }

 private:
  void remove_entry() {
    if (entry_) entries_.erase(*entry_);
    entry_.reset();
  }
  void replace_entry() {
    remove_entry();
    entry_ = entries_.emplace(*deadline_, this);
  }

  Entries& entries_;
  std::shared_ptr<Task> task_;
  std::optional<TimePoint> deadline_;
  std::optional<Entries::iterator> entry_;
};

std::unique_ptr<Timer> TimerQueue::create_timer(Task task) {
  return std::make_unique<QueuedTimer>(entries_, std::move(task));
}

TimePoint TimerQueue::get_wakeup_time() const {
  return entries_.empty() ? TimePoint::max() : entries_.begin()->first;
}

void TimerQueue::run_expired_timers(TimePoint now) {
  while (get_wakeup_time() < now) entries_.begin()->second->handle_expired_entry();
}

}  // namespace walwitness
