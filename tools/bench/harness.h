#pragma once

#include <future>
#include <span>

#include "walwitness/event_loop.h"
#include "walwitness/registry.h"

namespace walwitness {
struct RuntimeOptions;
}

/// A benchmark is sequential code on a coordinator thread, which blocks on the event loops that
/// carry the load.
namespace walwitness::bench {

struct Harness {
  /// For requests and the registry, so that they do not disturb the load.
  EventLoop& control_loop;
  /// nullptr without --etcd.
  Registry* registry = nullptr;
  std::vector<EventLoop*> worker_loops;
  /// They run on as few threads as their load needs, which preempt no others.
  std::vector<EventLoop*> replica_loops;
};

/// Makes SIGINT, SIGTERM and SIGHUP fail the waiting functions below, so that their callers unwind
/// and clean up.
void catch_termination_signals();

/// Runs `coordinate` on a thread of its own while the loops run. Catches termination signals.
Status run_harness(const RuntimeOptions& options, size_t worker_count,
                   const std::function<Status(Harness&)>& coordinate,
                   size_t replica_loop_count = 0);

/// Returns `thread_count`, or if it is 0, a quarter of the cores but at most one per stream.
size_t choose_thread_count(size_t thread_count, size_t stream_count);

inline TimePoint get_time() {
  return std::chrono::steady_clock::now();
}

Status sleep_until(TimePoint deadline);

/// Polls `condition` until it succeeds. After `timeout`, returns its last error.
Status wait_until(Duration timeout, const std::function<Status()>& condition);

/// Runs `function` on `loop` and returns its result.
template <typename Function>
auto call_on(EventLoop& loop, Function function) {
  auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  loop.post([task] { (*task)(); });
  return result.get();
}

/// Starts an asynchronous operation on `loop` and returns its result.
template <typename T>
Result<T> await_on(EventLoop& loop, const std::function<void(Callback<T>)>& start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  auto result = promise->get_future();
  call_on(loop,
          [&] { start([promise](Result<T> value) { promise->set_value(std::move(value)); }); });
  return result.get();
}

/// Objects that are created, used and destroyed on loops: object i on loop i % loop count.
template <typename T>
class LoopObjects {
 public:
  using Factory = std::function<std::unique_ptr<T>(EventLoop& loop, size_t index)>;

  LoopObjects(std::span<EventLoop* const> loops, size_t object_count, const Factory& create)
      : loops_(loops.begin(), loops.end()), objects_(object_count) {
    visit_indexes([&](size_t index) { objects_[index] = create(get_loop(index), index); });
  }
  LoopObjects(const LoopObjects&) = delete;
  ~LoopObjects() {
    visit_indexes([&](size_t index) { objects_[index].reset(); });
  }

  size_t get_count() const { return objects_.size(); }
  /// Returns the result of `function` for one object.
  template <typename Function>
  auto call(size_t index, Function function) const {
    return call_on(get_loop(index), [&] { return function(*objects_[index]); });
  }
  /// Does not wait. `function` runs before the object is destroyed.
  void post(size_t index, std::function<void(T&)> function) const {
    get_loop(index).post([&object = *objects_[index], function] { function(object); });
  }
  /// Calls `function` for each object, one at a time.
  void visit(const std::function<void(T&)>& function) const {
    visit_indexes([&](size_t index) { function(*objects_[index]); });
  }
  bool is_true_for_all(const std::function<bool(T&)>& predicate) const {
    bool is_true = true;
    visit([&](T& object) { is_true = is_true && predicate(object); });
    return is_true;
  }

 private:
  EventLoop& get_loop(size_t index) const { return *loops_[index % loops_.size()]; }

  void visit_indexes(const std::function<void(size_t)>& function) const {
    for (size_t first = 0; first < loops_.size(); ++first) {
      call_on(*loops_[first], [&] {
        for (size_t index = first; index < objects_.size(); index += loops_.size()) function(index);
      });
    }
  }

  std::vector<EventLoop*> loops_;
  std::vector<std::unique_ptr<T>> objects_;
};

/// Polls `condition` until it holds or `deadline` passes. Fails only if interrupted.
Status poll_until(TimePoint deadline, const std::function<bool()>& condition);

/// Calls `function` for each index below `index_count`, on up to `thread_count` threads.
void run_in_parallel(size_t index_count, size_t thread_count,
                     const std::function<void(size_t)>& function);

}  // namespace walwitness::bench
