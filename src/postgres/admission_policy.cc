#include "postgres/admission_policy.h"

#include <utility>

namespace walwitness::postgres {
namespace {

constexpr Duration kLoginInterval = std::chrono::seconds(2);
/// While recent samples show a sleeping postmaster, only a fault outside it can refuse logins.
constexpr Duration kIdleLoginInterval = std::chrono::seconds(15);
/// Exceeds the time between the samples of an overloaded primary. If its machine then fails
/// silently, the failover begins this much later.
constexpr Duration kOverloadDuration = std::chrono::seconds(10);

}  // namespace

void AdmissionPolicy::record_activity(TimePoint now, const std::string& activity) {
  const std::string fork_count = activity.substr(0, activity.find(' '));
  const std::string previous_count = std::exchange(fork_count_, fork_count);
  sample_time_ = now;
  idle_time_ = activity.ends_with(" idle") ? std::optional(now) : std::nullopt;
  if (!fork_count.empty() && !previous_count.empty() && fork_count != previous_count) {
    progress_time_ = fork_time_ = now;
    if (!idle_time_ && is_login_slow(now)) overload_end_time_ = now + kOverloadDuration;
  }
  // It has accepted the connection and sleeps again, so only the new backend is slow.
  if (idle_time_ && fork_time_ > login_time_) progress_time_ = now;
}

void AdmissionPolicy::record_login_start(TimePoint now) {
  login_time_ = now;
  is_login_running_ = true;
}

void AdmissionPolicy::record_login_end(bool has_timed_out) {
  is_login_running_ = false;
  has_login_timed_out_ = has_timed_out;
}

bool AdmissionPolicy::is_login_due(TimePoint now) const {
  if (is_login_running_) return now - login_time_ >= 2 * kHangTimeout;
  const bool is_idle = idle_time_ && now - *idle_time_ < kLoginInterval;
  return now - login_time_ >= (is_idle ? kIdleLoginInterval : kLoginInterval);
}

bool AdmissionPolicy::is_login_slow(TimePoint now) const {
  return has_login_timed_out_ || (is_login_running_ && now - login_time_ >= kLoginInterval);
}

bool AdmissionPolicy::is_postmaster_hung(TimePoint now) const {
  // A sample that is late shows nothing about the postmaster.
  const TimePoint observed_time = fork_count_.empty() ? now : sample_time_;
  return has_login_timed_out_ && observed_time - progress_time_ >= kHangTimeout;
}

}  // namespace walwitness::postgres
