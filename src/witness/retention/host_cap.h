#pragma once

#include <cstddef>
#include <cstdint>

#include "witness/stream/stream_options.h"

/// How the streams of a device share its space without coordination. Performs no I/O. See
/// docs/retention.md.
namespace walwitness {

struct DeviceUsage {
  uint64_t usable_bytes = 0;
  /// Includes retired_bytes.
  uint64_t live_bytes = 0;
  /// Log of retired streams, which is deleted before it limits any other stream.
  uint64_t retired_bytes = 0;
  /// Streams that serve a term on this device, and on all devices.
  size_t stream_count = 0;
  size_t host_stream_count = 0;
  /// Space that streams will fill without any lag; see SpaceReservation.
  uint64_t unused_reserved_bytes = 0;
};

/// Limits a stream's log to `cap_bytes` beyond `base_lsn`.
struct LagLimit {
  Lsn base_lsn;
  uint64_t cap_bytes = 0;

  Lsn get_end_lsn() const { return base_lsn + cap_bytes; }
};

struct StreamLimits {
  /// The lag at which a slot breaks, or its stream waits.
  uint64_t cap_bytes = 0;
  /// The same for a replica that is resyncing, or catching up after a resync.
  uint64_t resync_cap_bytes = 0;
  /// Log that the stream may store, given what the other streams store now.
  uint64_t host_cap_bytes = 0;
  /// A lag up to this never breaks a slot for lack of space.
  uint64_t guaranteed_bytes = 0;
  /// Log that the writer may send beyond the durable bytes.
  uint64_t window_bytes = 0;
  /// Recent log that stays in memory for connected replicas.
  uint64_t tail_bytes = 0;
  /// Slot progress after which the slots are saved and log is released.
  uint64_t save_bytes = 0;
  /// The lag below this position is in the object store, and so does not count against the host
  /// cap. 0 if there is none.
  Lsn offloaded_lsn;
  /// cap_bytes and resync_cap_bytes before the host cap applies.
  uint64_t stream_cap_bytes = 0;
  uint64_t resync_stream_cap_bytes = 0;

  /// Returns the lower of the two limits that a reader at `lsn` sets.
  LagLimit get_lag_limit(Lsn lsn, bool is_resyncing = false) const;
  /// Returns true if a reader at `lsn` has used at most half of each.
  bool is_within_half_cap(Lsn lsn, Lsn commit_lsn) const;
};

/// Returns the limit of the sum of a device's SpaceReservation.
uint64_t get_max_reserved_bytes(uint64_t usable_bytes);

/// Returns the log that a stream may store in total. `stored_bytes` is what it stores now, plus the
/// unused part of its reservation.
uint64_t compute_host_cap(const DeviceUsage& device, uint64_t stored_bytes);

/// `configured_cap_bytes` is Configuration::retention_cap_bytes.
StreamLimits compute_stream_limits(const StreamOptions& options, const DeviceUsage& device,
                                   uint64_t stored_bytes, uint64_t configured_cap_bytes,
                                   bool has_object_store = false);

/// Returns true if a record may continue past its stream's cap without filling the device.
bool has_space_past_cap(const DeviceUsage& device);

/// Returns true if a retired stream must delete its log now. Unlisted streams go first.
bool should_evict_retired_stream(const DeviceUsage& device, bool is_listed);

}  // namespace walwitness
