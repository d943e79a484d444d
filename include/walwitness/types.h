#pragma once

#include <fmt/format.h>

#include <chrono>
#include <compare>
#include <cstdint>

namespace walwitness {

/// A 64-bit integer that does not convert to or from other tagged integers.
template <typename Tag>
struct TaggedInteger {
  uint64_t value = 0;
  friend constexpr auto operator<=>(TaggedInteger, TaggedInteger) = default;
};

/// Byte offset in a stream's log. Ranges are half-open.
using Lsn = TaggedInteger<struct LsnTag>;
/// Fencing token. Rises with every reconfiguration. Term 0 precedes the first configuration.
using Term = TaggedInteger<struct TermTag>;
/// Identity of a database. Every copy of the database has the same value.
using SystemId = TaggedInteger<struct SystemIdTag>;
/// Random identity of a node's unbroken memory of what it acknowledged.
using Incarnation = TaggedInteger<struct IncarnationTag>;

inline constexpr Lsn kMaxLsn{UINT64_MAX};

constexpr Lsn operator+(Lsn lsn, uint64_t byte_count) {
  return Lsn{lsn.value + byte_count};
}
constexpr Lsn& operator+=(Lsn& lsn, uint64_t byte_count) {
  return lsn = lsn + byte_count;
}
/// Returns the size of [begin_lsn, end_lsn), which is 0 if end_lsn is below begin_lsn.
constexpr uint64_t operator-(Lsn end_lsn, Lsn begin_lsn) {
  return end_lsn > begin_lsn ? end_lsn.value - begin_lsn.value : 0;
}

using Duration = std::chrono::nanoseconds;
/// Monotonic time. Read it from EventLoop::get_time, so that a simulator can control it.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

}  // namespace walwitness

template <typename Tag>
struct fmt::formatter<walwitness::TaggedInteger<Tag>> : fmt::formatter<uint64_t> {
  auto format(walwitness::TaggedInteger<Tag> integer, fmt::format_context& context) const {
    return fmt::formatter<uint64_t>::format(integer.value, context);
  }
};
