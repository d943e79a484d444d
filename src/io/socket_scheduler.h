#pragma once

#include <sys/epoll.h>

#include <array>
#include <vector>

#include "io/file_descriptor.h"
#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

inline constexpr Duration kMaxSleepDuration = std::chrono::hours(1);
/// The default of 50 us would be a visible part of a commit's latency.
inline constexpr unsigned long kTimerSlackNanoseconds = 1000;

inline timespec make_timespec(Duration duration) {
  return {duration.count() / std::nano::den, duration.count() % std::nano::den};
}

/// Identifies one registration with a scheduler. Never reused.
using WatchId = uint64_t;

/// A socket as the scheduler sees it. Both methods may run user handlers. A listener overrides only
/// handle_readiness.
class ScheduledSocket {
 public:
  virtual ~ScheduledSocket() = default;

  /// `flags` are EPOLLIN, EPOLLOUT, EPOLLRDHUP, EPOLLHUP and EPOLLERR.
  virtual void handle_readiness(uint32_t flags) = 0;
  /// Makes at most one bounded, non-blocking transfer.
  virtual void run_transfer(bool /*is_send*/) {}
};

/// Waits for sockets, and gives each scheduled one at most one transfer per direction and loop
/// iteration. Refers to sockets by WatchId, so any handler may remove any socket.
class SocketScheduler {
 public:
  explicit SocketScheduler(FileDescriptor epoll) : epoll_(std::move(epoll)) {}

  /// Never returns 0.
  WatchId add_socket(ScheduledSocket& socket);
  void remove_socket(WatchId watch_id);
  /// Returns nullptr if the socket was removed.
  ScheduledSocket* find_socket(WatchId watch_id) const;

  /// Reports the current readiness of `descriptor` for `flags`, and then every change.
  Status watch(int descriptor, uint32_t flags, WatchId watch_id);
  /// Precedes closing the descriptor.
  void unwatch(int descriptor);

  /// Has no effect if the socket is already scheduled in that direction.
  void schedule_socket(WatchId watch_id, bool is_send);
  bool has_scheduled_sockets() const { return !scheduled_[0].empty() || !scheduled_[1].empty(); }

  /// Is readable while there are events.
  int get_descriptor() const { return epoll_.get(); }
  /// Returns the number of events, for dispatch_events. Can return early with none.
  size_t wait_for_events(Duration timeout);
  void dispatch_events(size_t event_count);
  /// Sockets that are scheduled during one of these two calls wait for the next one.
  void run_scheduled_sends();
  /// Runs the quiet sockets, and then the busy ones in turn, until these have received
  /// `max_busy_bytes` and as much as the quiet ones. The others stay scheduled.
  void run_scheduled_receives(size_t max_busy_bytes);
  /// Each receive must be reported. Its size decides whether the socket is quiet or busy.
  void record_receive(WatchId watch_id, size_t byte_count);

 private:
  struct Slot {
    ScheduledSocket* socket = nullptr;
    /// The slot index in the low kIndexBits, and above it a count of the slot's uses.
    WatchId watch_id = 0;
    /// Indexed by is_send.
    bool is_scheduled[2] = {};
    bool is_busy = false;
  };
  static constexpr int kIndexBits = 24;
  static size_t get_slot_index(WatchId watch_id) { return watch_id % (1 << kIndexBits); }
  void run_transfer(WatchId watch_id, bool is_send);

  FileDescriptor epoll_;
  std::array<epoll_event, 512> events_{};
  std::vector<Slot> slots_;
  std::vector<size_t> free_indexes_;
  /// Indexed by is_send.
  std::vector<WatchId> scheduled_[2];
  std::vector<WatchId> running_;
  size_t received_bytes_ = 0;
};

}  // namespace walwitness
