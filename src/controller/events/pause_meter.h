#pragma once

#include <algorithm>

#include "protocol/status_messages.h"

namespace walwitness {

/// Measures how long one stream's commits pause between terms, from the reports of its witnesses.
/// That covers every cause and actor, and the attempts that failed. Performs no I/O.
class PauseMeter {
 public:
  /// `report` answers a request of `request_time`. If it is the first to show that a later term can
  /// commit, returns the time since an earlier one last could. That is an upper bound of the pause.
  std::optional<Duration> record_report(TimePoint request_time, TimePoint now,
                                        const StreamStatus& report) {
    if (report.role != WitnessRole::kServing || !report.is_primary_connected ||
        report.is_primary_stalled || report.is_primary_replaying || report.term < term_) {
      return std::nullopt;
    }
    std::optional<Duration> pause;
    if (report.term > term_ && term_ != Term{}) {
      pause = std::chrono::ceil<std::chrono::milliseconds>(now - serving_time_);
    }
    // The connection of a primary that has lost power stays open until its timeout.
    const TimePoint message_time =
        request_time - std::clamp<Duration>(report.primary_silence, {}, std::chrono::hours(24));
    serving_time_ = report.term > term_ ? message_time : std::max(serving_time_, message_time);
    term_ = report.term;
    return pause;
  }

 private:
  /// The newest term that was seen serving, and when it last was.
  Term term_;
  TimePoint serving_time_;
};

}  // namespace walwitness
