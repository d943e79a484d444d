#include "tests/environment/loop.h"

#include <optional>
#include <utility>

#include "tests/environment/connection.h"
#include "tests/environment/file_system.h"

namespace walwitness::simulation {
namespace {

class LoopTimer final : public Timer {
 public:
  LoopTimer(Loop& loop, Task task) : state_(std::make_shared<State>(loop, std::move(task))) {}
  ~LoopTimer() override { state_->deadline.reset(); }

  void start(Duration delay) override {
    // The bound keeps Duration::max() from overflowing the clock.
    state_->deadline = state_->loop.get_time() + std::min<Duration>(delay, std::chrono::years(10));
    schedule_wakeup(state_);
  }
  void cancel() override { state_->deadline.reset(); }
  bool is_started() const override { return state_->deadline.has_value(); }

 private:
  struct State {
    State(Loop& loop, Task task) : loop(loop), task(std::move(task)) {}
    Loop& loop;
    Task task;
    std::optional<TimePoint> deadline;
    /// The earliest scheduled event. A later deadline reuses it, so restarts are cheap.
    TimePoint wakeup_time = TimePoint::max();
  };

  static void schedule_wakeup(const std::shared_ptr<State>& state) {
    if (state->wakeup_time <= *state->deadline) return;
    state->wakeup_time = *state->deadline;
    state->loop.post_after(state->wakeup_time - state->loop.get_time(),
                           [weak_state = std::weak_ptr(state), time = state->wakeup_time] {
                             const auto current = weak_state.lock();
                             if (current && current->wakeup_time == time) handle_wakeup(current);
                           });
  }

  static void handle_wakeup(const std::shared_ptr<State>& state) {
    state->wakeup_time = TimePoint::max();
    if (!state->deadline) return;
    if (*state->deadline > state->loop.get_time()) return schedule_wakeup(state);
    state->deadline.reset();
    state->task();
  }

  std::shared_ptr<State> state_;
};

}  // namespace

Loop::Loop(Process& process)
    : process_(process), world_(process.get_world()), network_(create_network(*this)) {}

std::unique_ptr<Timer> Loop::create_timer(Task task) {
  return std::make_unique<LoopTimer>(*this, std::move(task));
}

void Loop::write_file(std::shared_ptr<File> file, uint64_t offset, std::vector<Bytes> parts,
                      Callback<void> on_done) {
  start_file_write(*this, std::move(file), offset, std::move(parts), std::move(on_done));
}

void Loop::read_file(std::shared_ptr<File> file, uint64_t offset, size_t size,
                     Callback<Bytes> on_done) {
  const Duration latency =
      process_.get_machine().get_disk().schedule_transfer(get_time(), size, false);
  world_.schedule(latency, [=, this, file = std::move(file), on_done = std::move(on_done)] {
    const Buffer buffer(size);
    const Result<size_t> byte_count = file->read(offset, {buffer.data(), size});
    post([=] {
      if (!byte_count) return on_done(make_error(byte_count.error()));
      on_done(buffer.share(0, *byte_count));
    });
  });
}

void Loop::run_blocking(Task work, Task on_done) {
  Disk& disk = process_.get_machine().get_disk();
  post_after(disk.draw_latency(),
             [this, &disk, work = std::move(work), on_done = std::move(on_done)]() mutable {
               work();
               post_after(disk.draw_latency(), std::move(on_done));
             });
}

void Loop::post_after(Duration delay, Task task) {
  world_.schedule(delay, [this, task = std::move(task)]() mutable { post(std::move(task)); });
}

void Loop::enqueue(std::vector<Task>& tasks, Task task) {
  // The caller may be part of an object that `task` owns, so a dead process destroys it later.
  if (!process_.is_alive()) return world_.schedule({}, [task = std::move(task)] {});
  tasks.push_back(std::move(task));
  schedule_iteration();
}

void Loop::schedule_iteration() {
  if (is_iteration_scheduled_ || process_.is_paused()) return;
  is_iteration_scheduled_ = true;
  world_.schedule(world_.get_random().draw_duration(world_.wakeup_latency),
                  [this] { process_.run_in_process([this] { run_iteration(); }); });
}

void Loop::run_iteration() {
  if (!process_.is_paused()) {
    run_tasks(ready_tasks_);
    while (!deferred_tasks_.empty()) run_tasks(deferred_tasks_);
    run_tasks(send_tasks_);
  }
  is_iteration_scheduled_ = false;
  if (!ready_tasks_.empty() || !deferred_tasks_.empty() || !send_tasks_.empty()) {
    schedule_iteration();
  }
}

void Loop::run_tasks(std::vector<Task>& tasks) {
  running_tasks_.swap(tasks);
  for (Task& task : running_tasks_) {
    if (process_.is_alive()) std::exchange(task, nullptr)();
  }
  running_tasks_.clear();
}

void Loop::discard_tasks() {
  for (auto* tasks : {&ready_tasks_, &deferred_tasks_, &send_tasks_}) {
    std::exchange(*tasks, {}).clear();
  }
}

}  // namespace walwitness::simulation
