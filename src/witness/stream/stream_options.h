#pragma once

#include "walwitness/types.h"

namespace walwitness {

/// Sizes and intervals that apply to every stream of a witness. See docs/retention.md.
struct StreamOptions {
  /// Host-wide memory for log that is not durable yet. Each serving stream's credit window is an
  /// equal share of it, within the two bounds below.
  uint64_t window_budget_bytes = 512 * kMiB;
  uint64_t min_window_bytes = 64 * kKiB;
  uint64_t max_window_bytes = 4 * kMiB;
  /// Largest disk read for a replica, and the send queue size at which forwarding to it pauses.
  uint64_t read_bytes = kMiB;
  /// A stream forwards at most once per interval, unless forward_bytes are waiting, because one
  /// send per commit notice costs more than the commit. See journal/forwarding.md.
  Duration forward_interval = std::chrono::milliseconds(10);
  uint64_t forward_bytes = 256 * kKiB;
  /// Slot positions are saved, and log is released, after this much progress or this much time.
  uint64_t slot_save_bytes = 8 * kMiB;
  Duration slot_save_interval = std::chrono::milliseconds(500);
  /// A throttled stream is granted its remaining headroom over this time.
  Duration throttle_horizon = std::chrono::seconds(2);
  /// How long a stream is throttled for a replica's second resync attempt before the slot breaks
  /// again. Doubles with each further attempt.
  Duration resync_throttle_duration = std::chrono::seconds(1);
  Duration backfill_retry_interval = std::chrono::milliseconds(500);
  /// A slot breaks after its backfill has made no progress for this long.
  Duration backfill_timeout = std::chrono::hours(1);
  /// The log of a retired stream is deleted after it was unlisted and unused for this long.
  Duration retired_grace_period = std::chrono::seconds(30);

  // The rest applies with an object store. See docs/object-store.md.

  /// kObjectGridBytes, on which all hosts must agree. Only tests set another value.
  uint64_t object_bytes = 16 * kMiB;
  /// Log is uploaded while a slot lags by more than this, or than a quarter of the cap. A
  /// quarter of that suffices for a disconnected replica.
  uint64_t offload_lag_bytes = 32 * kMiB;
  /// The default stream cap. Two hours at 60 MB/s stay below the 3/4 at which throttling begins.
  uint64_t offload_cap_bytes = 600 * kGiB;
  /// Host-wide memory for the objects that are being uploaded. As much again can hold the log of
  /// the next objects.
  uint64_t upload_budget_bytes = kGiB;
  uint64_t download_budget_bytes = 3 * kGiB / 2;
  /// How often the store's marker is read, and a stream's objects are listed to find leaked ones.
  Duration store_probe_interval = std::chrono::seconds(3);
  Duration object_sweep_interval = std::chrono::hours(1);
};

}  // namespace walwitness
