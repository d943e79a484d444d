#include "client/admission_control.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace walwitness {
namespace {

// These durations are in thousandths of the commit timeout.
constexpr int kSampleInterval = 1;
/// After a faster commit, the throughput says nothing about the capacity.
constexpr int kSlowDelay = 10;
/// The backlog may hold as much log as was applied in this time; in an overload, in the shorter.
constexpr int kBacklogSpan = 300;
constexpr int kOverloadBacklogSpan = 100;
/// A commit that takes longer is late. A late period ends after as long without a late commit.
constexpr int kLateDelay = 200;
/// A late period that lasts this long is an overload.
constexpr int kOverloadDelay = 500;

Duration scale_timeout(Duration commit_timeout, int thousandths) {
  return std::max(commit_timeout / 1000 * thousandths, Duration(1));
}

}  // namespace

AdmissionControl::AdmissionControl(Duration commit_timeout, Lsn start_lsn)
    : commit_timeout_(commit_timeout), applied_lsn_(start_lsn) {}

void AdmissionControl::record_append(TimePoint now, Lsn end_lsn, Duration wait_duration) {
  if (appends_.empty()) idle_duration_ += now - progress_time_;
  if (appends_.empty() ||
      now - appends_.back().time >= scale_timeout(commit_timeout_, kSampleInterval)) {
    return appends_.push_back({now, end_lsn, wait_duration});
  }
  appends_.back().end_lsn = end_lsn;
  appends_.back().min_wait_duration = std::min(appends_.back().min_wait_duration, wait_duration);
}

void AdmissionControl::record_progress(TimePoint now, Lsn applied_lsn) {
  if (applied_lsn <= applied_lsn_ || appends_.empty()) return;
  // Log that took longer than the shortest span to commit counts only in proportion.
  const Duration span = scale_timeout(commit_timeout_, kOverloadBacklogSpan);
  const Duration elapsed =
      now - std::max(std::exchange(progress_time_, now), appends_.front().time);
  const uint64_t byte_count = applied_lsn - std::exchange(applied_lsn_, applied_lsn);
  const uint64_t previous_bytes = std::exchange(
      counted_bytes_, counted_bytes_ + byte_count / (1 + static_cast<uint64_t>(elapsed / span)));
  const TimePoint busy_time = now - idle_duration_;
  if (progress_.empty() ||
      busy_time - progress_.back().time >= scale_timeout(commit_timeout_, kSampleInterval)) {
    progress_.push_back({busy_time, previous_bytes});
  }
  while (busy_time - progress_.front().time > scale_timeout(commit_timeout_, kBacklogSpan)) {
    progress_.pop_front();
  }

  const Duration late_delay = scale_timeout(commit_timeout_, kLateDelay);
  const Duration delay = now - appends_.front().time + appends_.front().min_wait_duration;
  was_commit_slow_ = delay > scale_timeout(commit_timeout_, kSlowDelay);
  // Refusals keep the commits punctual, so they count as late ones.
  if (std::exchange(has_refused_, false) || delay > late_delay) {
    if (!is_in_late_period(now)) late_begin_time_ = now;
    late_end_time_ = now;
  }
  while (!appends_.empty() && appends_.front().end_lsn <= applied_lsn) appends_.pop_front();
}

uint64_t AdmissionControl::count_applied_bytes(TimePoint begin_time) const {
  const auto sample = std::ranges::lower_bound(progress_, begin_time, {}, &ProgressSample::time);
  return sample == progress_.end() ? 0 : counted_bytes_ - sample->previous_bytes;
}

bool AdmissionControl::is_congested(TimePoint now) const {
  if (!was_commit_slow_ || appends_.empty()) return false;
  const Duration span =
      scale_timeout(commit_timeout_, is_overloaded(now) ? kOverloadBacklogSpan : kBacklogSpan);
  return appends_.back().end_lsn - applied_lsn_ > count_applied_bytes(now - idle_duration_ - span);
}

/// A record that was appended in the period keeps it open, however long it takes to commit.
bool AdmissionControl::is_in_late_period(TimePoint now) const {
  const TimePoint time = appends_.empty() ? now : appends_.front().time;
  return late_end_time_ && time - *late_end_time_ <= scale_timeout(commit_timeout_, kLateDelay);
}

bool AdmissionControl::is_overloaded(TimePoint now) const {
  return is_in_late_period(now) &&
         *late_end_time_ - late_begin_time_ >= scale_timeout(commit_timeout_, kOverloadDelay);
}

Error AdmissionControl::refuse_write() {
  has_refused_ = true;
  return {ErrorCode::kOverloaded,
          fmt::format("more writes arrive than can commit within commit_timeout={}; the write was "
                      "not executed",
                      format_duration(commit_timeout_))};
}

}  // namespace walwitness
