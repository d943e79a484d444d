#include "kv/session_scheduler.h"

#include <algorithm>

namespace walwitness::kv {
namespace {

constexpr Duration kSliceDuration = std::chrono::milliseconds(2);
/// A request cannot be interrupted, and the node needs several loop iterations for one operation.
/// So a slice that lasts beyond this delays the next one by its overrun / kOverrunDivisor.
constexpr Duration kLongSliceDuration = std::chrono::milliseconds(10);
constexpr int kOverrunDivisor = 4;
/// The overrun includes any time for which the process was stopped.
constexpr Duration kMaxSliceDelay = std::chrono::milliseconds(500);

}  // namespace

SessionScheduler::SessionScheduler(EventLoop& loop,
                                   std::function<void(uint64_t session_id)> resume_session)
    : loop_(loop),
      resume_session_(std::move(resume_session)),
      slice_timer_(loop.create_timer([this] { begin_slice(); })) {}

bool SessionScheduler::has_time() const {
  return used_duration_ < kSliceDuration;
}

TimePoint SessionScheduler::record_work(TimePoint start_time) {
  const TimePoint now = loop_.get_time();
  used_duration_ += now - start_time;
  if (!has_time() && !slice_timer_->is_started()) {
    slice_timer_->start(std::clamp((used_duration_ - kLongSliceDuration) / kOverrunDivisor,
                                   Duration{}, kMaxSliceDelay));
  }
  return now;
}

void SessionScheduler::begin_slice() {
  used_duration_ = {};
  while (has_time() && !session_ids_.empty()) {
    const uint64_t session_id = session_ids_.front();
    session_ids_.pop_front();
    resume_session_(session_id);
  }
}

}  // namespace walwitness::kv
