#include "witness/retention/host_cap.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace walwitness {
namespace {

constexpr uint64_t kMinCapBytes = kKiB;
/// Keeps the sum of a position and twice a cap from overflowing.
constexpr uint64_t kMaxCapBytes = uint64_t{1} << 60;

/// One sixteenth of a device is reserved for the guaranteed caps, and one for the credit windows.
uint64_t get_shared_bytes(const DeviceUsage& device) {
  return device.usable_bytes / 8 * 7;
}

uint64_t get_guaranteed_bytes(const DeviceUsage& device) {
  return std::max(device.usable_bytes / 16 / std::max<size_t>(device.stream_count, 1),
                  kMinCapBytes);
}

}  // namespace

LagLimit StreamLimits::get_lag_limit(Lsn lsn, bool is_resyncing) const {
  if (lsn >= offloaded_lsn) return {lsn, is_resyncing ? resync_cap_bytes : cap_bytes};
  return std::ranges::min(LagLimit{lsn, is_resyncing ? resync_stream_cap_bytes : stream_cap_bytes},
                          LagLimit{offloaded_lsn, host_cap_bytes}, {}, &LagLimit::get_end_lsn);
}

bool StreamLimits::is_within_half_cap(Lsn lsn, Lsn commit_lsn) const {
  if (lsn >= offloaded_lsn) return commit_lsn - lsn <= cap_bytes / 2;
  return commit_lsn - lsn <= stream_cap_bytes / 2 &&
         commit_lsn - offloaded_lsn <= host_cap_bytes / 2;
}

/// Leaves an eighth of the device within the shared bytes for the lag of replicas.
uint64_t get_max_reserved_bytes(uint64_t usable_bytes) {
  return usable_bytes / 4 * 3;
}

uint64_t compute_host_cap(const DeviceUsage& device, uint64_t stored_bytes) {
  const uint64_t other_bytes = subtract_saturating(device.live_bytes + device.unused_reserved_bytes,
                                                   device.retired_bytes + stored_bytes);
  const uint64_t available_bytes = subtract_saturating(get_shared_bytes(device), other_bytes);
  return std::max(available_bytes / 8 * 7, get_guaranteed_bytes(device));
}

StreamLimits compute_stream_limits(const StreamOptions& options, const DeviceUsage& device,
                                   uint64_t stored_bytes, uint64_t configured_cap_bytes,
                                   bool has_object_store) {
  StreamLimits limits{.host_cap_bytes = compute_host_cap(device, stored_bytes),
                      .guaranteed_bytes = get_guaranteed_bytes(device)};
  const uint64_t default_cap_bytes =
      std::max(device.usable_bytes / 2, has_object_store ? options.offload_cap_bytes : 0);
  limits.stream_cap_bytes =
      std::clamp(configured_cap_bytes > 0 ? configured_cap_bytes : default_cap_bytes, kMinCapBytes,
                 kMaxCapBytes);
  limits.resync_stream_cap_bytes = std::max(2 * limits.stream_cap_bytes, device.usable_bytes / 4);
  limits.cap_bytes = std::min(limits.stream_cap_bytes, limits.host_cap_bytes);
  limits.resync_cap_bytes = std::min(limits.resync_stream_cap_bytes, limits.host_cap_bytes);
  const uint64_t step_bytes = std::min(limits.cap_bytes / 4, get_guaranteed_bytes(device));
  const uint64_t share_bytes =
      options.window_budget_bytes / std::max<size_t>(device.host_stream_count, 1);
  limits.window_bytes = std::min(
      {std::max(share_bytes, options.min_window_bytes), options.max_window_bytes, step_bytes});
  limits.tail_bytes = 2 * std::clamp(share_bytes, limits.window_bytes, 8 * limits.window_bytes);
  limits.save_bytes = std::min(options.slot_save_bytes, step_bytes);
  return limits;
}

bool has_space_past_cap(const DeviceUsage& device) {
  return subtract_saturating(device.live_bytes, device.retired_bytes) <
         device.usable_bytes / 16 * 15;
}

bool should_evict_retired_stream(const DeviceUsage& device, bool is_listed) {
  return device.live_bytes > (is_listed ? get_shared_bytes(device) : device.usable_bytes / 4 * 3);
}

}  // namespace walwitness
