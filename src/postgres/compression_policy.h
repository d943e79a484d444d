#pragma once

#include "walwitness/types.h"

namespace walwitness::postgres {

/// From the fewest bytes to the least CPU time.
enum class WalCodec : uint8_t { kZstd, kLz4, kZeroSuppression };

/// Chooses the codec for each message of one loop. Performs no I/O. Not thread-safe.
///
/// Busy cores lengthen a commit's write even if they never preempt its threads, so zstd gets only a
/// small share of a core. See journal/wal-compression.md.
class CompressionPolicy {
 public:
  /// zstd is used while the WAL does not exceed this rate by more than kMaxZstdBurstBytes.
  static constexpr uint64_t kMaxZstdBytesPerSecond = 32'000'000;
  static constexpr uint64_t kMaxZstdBurstBytes = kMiB;
  /// After an excess of this size, the loop is busy, and kMaxDelay applies too.
  static constexpr uint64_t kBusyExcessBytes = 4 * kMiB;
  /// Compression may delay unsent WAL by this much, if it gets half of the loop's time.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(2);

  /// Returns the codec for `wal_bytes`, and counts them.
  WalCodec choose_codec(size_t wal_bytes, TimePoint now);
  /// `duration` is wall time, so a thread that waits for a core compresses less.
  void record_compression(Duration duration);

 private:
  /// Two leaky buckets, as of update_time_.
  double excess_bytes_ = 0;
  Duration delay_{};
  TimePoint update_time_;
};

}  // namespace walwitness::postgres
