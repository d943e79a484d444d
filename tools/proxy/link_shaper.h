#pragma once

#include <mutex>
#include <random>

#include "tools/proxy/delay_queue.h"
#include "tools/proxy/link_table.h"

namespace walwitness::proxy {

/// Applies a profile to one direction of the link between two nodes. Thread-safe: all connections
/// between those nodes share it, and with it the bandwidth.
class LinkShaper {
 public:
  explicit LinkShaper(const LinkProfile& profile) : profile_(profile) {}

  /// Returns the time at which `byte_count` bytes that are sent at `now` arrive.
  Clock::time_point schedule_arrival(size_t byte_count, Clock::time_point now);

  /// Returns how many bytes to schedule at once, so that a slow link delivers them evenly.
  size_t get_max_chunk_bytes() const;
  /// Returns how many bytes a connection may have in flight: the bandwidth-delay product and slack.
  size_t get_window_bytes() const;
  Clock::duration get_delay() const { return std::chrono::nanoseconds(profile_.delay_ns); }

 private:
  const LinkProfile profile_;
  std::mutex mutex_;
  std::minstd_rand random_;
  Clock::time_point idle_time_;
};

}  // namespace walwitness::proxy
