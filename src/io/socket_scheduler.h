#pragma once

#include <vector>

#include "io/io_driver.h"

namespace walwitness {

/// A socket as the scheduler sees it. A listener overrides only handle_readiness.
class ScheduledSocket {
 public:
  virtual ~ScheduledSocket() = default;

  /// May run user handlers.
  virtual void handle_readiness(uint32_t flags) = 0;
  /// Fills in `transfer`, whose direction is set. Returns false if there is nothing to transfer.
  virtual bool prepare_transfer(SocketTransfer&) { return false; }
  /// Records the result. Runs no user handler: other sockets' results are still unrecorded.
  virtual void finish_transfer(const SocketTransfer&) {}
  /// Runs the user handlers of one direction, whether or not there was a transfer.
  virtual void run_handlers(bool /*is_send*/) {}
};

/// Gives each scheduled socket one bounded transfer per direction and loop iteration. Refers to
/// sockets by WatchId, so any handler may remove any socket.
class SocketScheduler {
 public:
  explicit SocketScheduler(IoDriver& driver) : driver_(driver) {}

  /// Never returns 0.
  WatchId add_socket(ScheduledSocket& socket);
  void remove_socket(WatchId watch_id);
  /// Returns nullptr if the socket was removed.
  ScheduledSocket* find_socket(WatchId watch_id) const;
  IoDriver& get_driver() { return driver_; }

  /// Has no effect if the socket is already scheduled in that direction.
  void schedule_socket(WatchId watch_id, bool is_send);
  bool has_scheduled_sockets() const { return !scheduled_[0].empty() || !scheduled_[1].empty(); }

  void dispatch_events(std::span<const ReadinessEvent> events);
  /// Sockets that are scheduled during the call wait for the next one.
  void run_scheduled_sockets(bool is_send);

 private:
  struct Slot {
    ScheduledSocket* socket = nullptr;
    /// The slot index in the low kIndexBits, and above it a count of the slot's uses.
    WatchId watch_id = 0;
    /// Indexed by is_send.
    bool is_scheduled[2] = {};
  };
  static constexpr int kIndexBits = 24;
  static size_t get_slot_index(WatchId watch_id) { return watch_id % (1 << kIndexBits); }

  void run_batch(std::span<const WatchId> batch, bool is_send);

  IoDriver& driver_;
  std::vector<Slot> slots_;
  std::vector<size_t> free_indexes_;
  /// Indexed by is_send.
  std::vector<WatchId> scheduled_[2];
  std::vector<WatchId> running_;
  std::vector<SocketTransfer> transfers_;
  std::vector<ScheduledSocket*> transfer_owners_;
};

}  // namespace walwitness
