#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "tests/environment/random.h"
#include "walwitness/event_loop.h"

namespace walwitness::simulation {

/// The simulated clock, event queue and random source.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  TimePoint get_time() const { return time_; }
  Random& get_random() { return random_; }

  /// Runs `task` outside of any process. Tasks with the same deadline run in call order.
  void schedule(Duration delay, Task task);

  void run_for(Duration duration);
  /// Evaluates `condition` after each event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               Duration timeout = std::chrono::seconds(60));

  /// Returns a digest of every event's time and of the values passed to add_to_trace.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value).generate(); }
  uint64_t get_event_count() const { return event_count_; }

 protected:
  void discard_events();

 private:
  struct Event {
    TimePoint deadline;
    uint64_t sequence;
    size_t task_index;
    auto operator<=>(const Event&) const = default;
  };

  /// Returns false, and advances the clock to `deadline`, if no event is due by then.
  bool run_next_event(TimePoint deadline);

  Random random_;
  TimePoint time_{std::chrono::hours(1)};
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_task_indexes_;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace walwitness::simulation
