#include "tools/bench/load_generator.h"

namespace walwitness::bench {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(10);

}  // namespace

LoadGenerator::LoadGenerator(EventLoop& loop, const StreamLoad& load, StreamMeter& meter,
                             Sender try_send)
    : loop_(loop),
      meter_(meter),
      schedule_(meter.get_schedule()),
      try_send_(std::move(try_send)),
      is_closed_loop_(load.group->arrival == Arrival::kClosed),
      arrivals_(schedule_.start_time, load.rate, load.seed,
                load.group->arrival == Arrival::kBursty ? load.group->burst_factor : 1,
                load.group->burst_period,
                {load.group->surge.factor, schedule_.timing.warmup + load.group->surge.start_offset,
                 load.group->surge.duration}),
      slot_times_(is_closed_loop_ ? load.group->concurrency : 0, schedule_.start_time),
      timer_(loop.create_timer([this] { send_due(); })) {
  timer_->start(schedule_.start_time - loop.get_time());
}

TimePoint LoadGenerator::get_next_time() const {
  TimePoint time = arrivals_.get_next_time();
  if (is_closed_loop_) time = slot_times_.empty() ? TimePoint::max() : slot_times_.front();
  return time < schedule_.end_time ? time : TimePoint::max();
}

void LoadGenerator::record_arrival() {
  if (!std::exchange(is_arrival_recorded_, true)) meter_.record_arrival(get_next_time());
}

void LoadGenerator::schedule_next_arrival() {
  is_arrival_recorded_ = false;
  if (is_closed_loop_) {
    slot_times_.pop_front();
  } else {
    arrivals_.schedule_next_arrival();
  }
}

void LoadGenerator::send_due() {
  const TimePoint now = loop_.get_time();
  if (is_arrival_recorded_) blocked_time_ = now;
  TimePoint deadline = get_next_time();
  for (; deadline <= now; deadline = get_next_time()) {
    record_arrival();
    if (now - deadline > schedule_.timing.commit_timeout) {
      meter_.record_failure(deadline);
      release_slot(now);
    } else if (!try_send_(deadline)) {
      deadline = now + kRetryInterval;
      break;
    } else if (deadline > blocked_time_) {
      meter_.record_send_delay(std::min(now, std::max(deadline, deferred_time_)), now);
    }
    schedule_next_arrival();
  }
  if (now < deferred_time_) return;
  if (deadline == TimePoint::max() || (timer_->is_started() && deadline == timer_deadline_)) return;
  timer_deadline_ = deadline;
  timer_->start(deadline - loop_.get_time());
}

bool LoadGenerator::is_finished() const {
  return get_next_time() == TimePoint::max() && meter_.get_outstanding_count() == 0;
}

void LoadGenerator::finish() {
  timer_->cancel();
  for (; get_next_time() != TimePoint::max(); schedule_next_arrival()) {
    record_arrival();
    meter_.record_failure(get_next_time());
  }
  meter_.finish();
}

}  // namespace walwitness::bench
