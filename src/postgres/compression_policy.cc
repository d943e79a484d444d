#include "postgres/compression_policy.h"

#include <algorithm>
#include <utility>

namespace walwitness::postgres {

// Each bucket holds at most twice its limit, which bounds the effect of a past overload or stall.

WalCodec CompressionPolicy::choose_codec(size_t wal_bytes, TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  delay_ = std::max(delay_ - elapsed / 2, Duration::zero());
  const double previous_excess_bytes = std::max(
      excess_bytes_ - std::chrono::duration<double>(elapsed).count() * kMaxZstdBytesPerSecond, 0.0);
  excess_bytes_ =
      std::min(previous_excess_bytes + static_cast<double>(wal_bytes), 2.0 * kBusyExcessBytes);
  if (previous_excess_bytes < kMaxZstdBurstBytes) return WalCodec::kZstd;
  const bool is_late = previous_excess_bytes >= kBusyExcessBytes && delay_ > kMaxDelay;
  return is_late ? WalCodec::kZeroSuppression : WalCodec::kLz4;
}

void CompressionPolicy::record_compression(Duration duration) {
  delay_ = std::min(delay_ + duration, 2 * kMaxDelay);
}

}  // namespace walwitness::postgres
