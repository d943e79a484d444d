#include "witness/offload/read_pacer.h"

#include <algorithm>

namespace walwitness {
namespace {

/// A backlog shrinks a little faster than it grew.
constexpr double kCatchUpRatio = 2.1;
/// Shared by the host's readers, for the streams that write less than their share of it.
constexpr double kHostBytesPerSecond = 512.0 * kMiB;
constexpr Duration kRefillInterval = std::chrono::milliseconds(5);
constexpr double kMaxCreditBytes = 4.0 * kMiB;

}  // namespace

Duration ReadPacer::compute_delay(TimePoint now, Lsn commit_lsn) {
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
