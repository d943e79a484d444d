#include "witness/offload/read_pacer.h"

#include <algorithm>

namespace walwitness {
namespace {

/// A backlog shrinks a little faster than it grew.
constexpr double kCatchUpRatio = 2.2;
/// Shared by the host's readers, for the streams that write less than their share of it.
constexpr double kHostBytesPerSecond = 512.0 * kMiB;
constexpr Duration kRefillInterval = std::chrono::milliseconds(5);
constexpr double kMaxCreditBytes = 4.0 * kMiB;
/// A reader starts with whole objects, in new memory. The page faults of 40 readers at once delayed
/// commits for over 100 ms; see journal/outage-latency.md.
constexpr Duration kStartInterval = std::chrono::milliseconds(25);

TimePoint reserve_start_time(OffloadHost& host, TimePoint now) {
  // Readers that have ended leave their reservations behind.
  const TimePoint max_time =
      now + kStartInterval * static_cast<int64_t>(host.paced_reader_count - 1);
  TimePoint next_time = host.next_reader_start_time;
  while (true) {
    const TimePoint start_time = std::clamp(next_time, now, max_time);
    if (host.next_reader_start_time.compare_exchange_weak(next_time, start_time + kStartInterval))
      return start_time;
  }
}

}  // namespace

ReadPacer::ReadPacer(OffloadHost& host, TimePoint now, Lsn commit_lsn)
    : host_(host),
      reader_count_(host.paced_reader_count, 1),
      start_time_(reserve_start_time(host, now)),
      time_(now),
      commit_lsn_(commit_lsn) {}

Duration ReadPacer::compute_delay(TimePoint now, Lsn commit_lsn) {
  if (now < start_time_) return start_time_ - now;
  if (now - time_ >= kRefillInterval) {
    const double seconds = std::chrono::duration<double>(now - std::exchange(time_, now)).count();
    const auto log_bytes = static_cast<double>(commit_lsn - std::exchange(commit_lsn_, commit_lsn));
    const double share = kHostBytesPerSecond / static_cast<double>(host_.paced_reader_count);
    credit_bytes_ = std::min(credit_bytes_ + std::max(kCatchUpRatio * log_bytes, share * seconds),
                             kMaxCreditBytes);
  }
  return credit_bytes_ >= 0 ? Duration{} : time_ + kRefillInterval - now;
}

}  // namespace walwitness
