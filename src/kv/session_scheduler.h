#pragma once

#include <deque>

#include "walwitness/event_loop.h"

namespace walwitness::kv {

/// Limits the time that all sessions together take from the loop, which also serves the node's
/// control requests, log and disk. Sessions that find the time slice used continue in FIFO order,
/// after the loop has polled for other events.
class SessionScheduler {
 public:
  /// `resume_session` receives each enqueued ID once, while has_time is true.
  SessionScheduler(EventLoop& loop, std::function<void(uint64_t session_id)> resume_session);

  /// Returns true if a session may parse or start a request.
  bool has_time() const;
  /// Charges the time since `start_time` to the current slice. Returns the current time.
  TimePoint record_work(TimePoint start_time);
  /// Requires that has_time is false.
  void enqueue_session(uint64_t session_id) { session_ids_.push_back(session_id); }

 private:
  void begin_slice();

  EventLoop& loop_;
  std::function<void(uint64_t session_id)> resume_session_;
  Duration used_duration_{};
  std::deque<uint64_t> session_ids_;
  std::unique_ptr<Timer> slice_timer_;
};

}  // namespace walwitness::kv
