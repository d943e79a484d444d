#pragma once

#include "witness/host/device.h"

namespace walwitness {

/// The part of a device that one stream needs although its replicas are current; see
/// StreamAdapter::get_release_unit_bytes. A stream releases that log only after it has appended
/// more, so the streams of a device without room for all their units can wait for each other for
/// ever.
class SpaceReservation {
 public:
  explicit SpaceReservation(Device& device) : device_(device) {}
  SpaceReservation(const SpaceReservation&) = delete;
  SpaceReservation& operator=(const SpaceReservation&) = delete;
  ~SpaceReservation() { set_bytes(0, 0); }

  uint64_t get_bytes() const { return bytes_; }
  /// Returns the part that the stream did not store at the last change.
  uint64_t get_unused_bytes() const { return unused_bytes_; }
  /// Changes the reservation even if that overcommits the device.
  void set_bytes(uint64_t byte_count, uint64_t stored_bytes);
  /// Fails with kNoSpace, and changes nothing, if the device has no room for `byte_count`.
  Status request_bytes(uint64_t byte_count, uint64_t stored_bytes);
  /// Fails with kNoSpace if this stream has a reservation on an overcommitted device.
  Status check_device() const;

 private:
  Status check_total_bytes(uint64_t total_bytes) const;

  Device& device_;
  uint64_t bytes_ = 0;
  uint64_t unused_bytes_ = 0;
};

}  // namespace walwitness
