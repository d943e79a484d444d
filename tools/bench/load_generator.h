#pragma once

#include <deque>

#include "tools/bench/distributions.h"
#include "tools/bench/measurement.h"
#include "walwitness/event_loop.h"

namespace walwitness::bench {

/// Offers one stream's commits at their scheduled times. A commit that cannot be sent keeps its
/// scheduled time and delays the later ones, until it passes the commit timeout and fails.
class LoadGenerator {
 public:
  /// Returns false if the commit cannot be sent now. Otherwise the sender reports its outcome to
  /// the meter and calls release_slot. Must not call the generator.
  using Sender = std::function<bool(TimePoint scheduled_time)>;

  LoadGenerator(EventLoop& loop, const StreamLoad& load, StreamMeter& meter, Sender try_send);

  /// Lets a closed-loop stream schedule its next commit at `time`. Takes effect at send_due.
  void release_slot(TimePoint time) {
    if (is_closed_loop_) slot_times_.push_back(time);
  }
  /// Sends the commits that are due. Call it whenever the sender may have become able to send.
  void send_due();
  /// Saves the wake-ups for arrivals before `time`, at which the caller must call send_due.
  void defer_arrivals(TimePoint time) { deferred_time_ = time; }
  /// Returns true once the schedule has ended and every commit has an outcome.
  bool is_finished() const;
  /// Fails the commits that were not sent, and finishes the meter.
  void finish();

 private:
  TimePoint get_next_time() const;
  void record_arrival();
  void schedule_next_arrival();

  EventLoop& loop_;
  StreamMeter& meter_;
  const Schedule& schedule_;
  const Sender try_send_;
  const bool is_closed_loop_;
  ArrivalSchedule arrivals_;
  std::deque<TimePoint> slot_times_;
  bool is_arrival_recorded_ = false;
  /// The last time at which the sender refused a commit, or accepted one that it had refused.
  TimePoint blocked_time_;
  std::unique_ptr<Timer> timer_;
  TimePoint timer_deadline_;
  TimePoint deferred_time_;
};

}  // namespace walwitness::bench
