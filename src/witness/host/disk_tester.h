#pragma once

#include "witness/host/mark_store.h"

namespace walwitness {

/// Times a small durable write, by which a controller compares hosts that may be idle.
class DiskTester {
 public:
  DiskTester(EventLoop& loop, MarkStore& marks) : loop_(loop), marks_(marks) {}

  /// Has no effect while a test is running.
  void start_test();
  /// See HostStatus::disk_latency.
  std::optional<Duration> get_latency() const;

 private:
  EventLoop& loop_;
  MarkStore& marks_;
  /// Of the running test.
  std::optional<TimePoint> start_time_;
  std::optional<TimePoint> end_time_;
  Duration latency_{};
  Lifetime lifetime_;
};

}  // namespace walwitness
