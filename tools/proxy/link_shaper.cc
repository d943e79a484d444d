#include "tools/proxy/link_shaper.h"

#include <algorithm>

namespace walwitness::proxy {
namespace {

constexpr double kUnlimitedBytesPerSecond = 1.25e9;
constexpr double kWindowSlackSeconds = 0.01;
constexpr double kMaxWindowBytes = 256 << 20;
constexpr size_t kMinChunkBytes = 1500;

double get_bytes_per_second(const LinkProfile& profile) {
  return profile.bytes_per_second == 0 ? kUnlimitedBytesPerSecond : profile.bytes_per_second;
}

}  // namespace

Clock::time_point LinkShaper::schedule_arrival(size_t byte_count, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (profile_.bytes_per_second > 0) {
    idle_time_ = std::max(idle_time_, now) +
                 std::chrono::nanoseconds(byte_count * 1'000'000'000 / profile_.bytes_per_second);
  }
  const uint64_t jitter_ns =
      std::uniform_int_distribution<uint64_t>(0, profile_.jitter_ns)(random_);
  return std::max(idle_time_, now) + get_delay() + std::chrono::nanoseconds(jitter_ns);
}

size_t LinkShaper::get_max_chunk_bytes() const {
  return std::max(kMinChunkBytes, static_cast<size_t>(get_bytes_per_second(profile_) / 1000));
}

size_t LinkShaper::get_window_bytes() const {
  const double seconds = (profile_.delay_ns + profile_.jitter_ns) * 1e-9 + kWindowSlackSeconds;
  return kMinChunkBytes +
         static_cast<size_t>(std::min(get_bytes_per_second(profile_) * seconds, kMaxWindowBytes));
}

}  // namespace walwitness::proxy
