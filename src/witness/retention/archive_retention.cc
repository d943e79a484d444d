#include "witness/retention/archive_retention.h"

#include "base/logging.h"

namespace walwitness {
namespace {

/// PostgreSQL's default segment size.
constexpr uint64_t kSkipBytes = 16 * kMiB;

}  // namespace

void ArchiveRetention::apply_update(const UpdateArchive& request, Callback<EmptyResponse> on_done) {
  const ArchiveState& report = request.state;
  if (report.archived_ranges.size() > ArchiveState::kMaxRangeCount ||
      report.archived_timelines.size() > ArchiveState::kMaxTimelineCount ||
      std::max(report.refused_file.size(), report.missing_file.size()) >
          ArchiveState::kMaxFileNameBytes) {
    return on_done(
        make_error(ErrorCode::kLimitExceeded,
                   "UpdateArchive exceeds {} ranges, {} timelines or {} bytes of a file name",
                   ArchiveState::kMaxRangeCount, ArchiveState::kMaxTimelineCount,
                   ArchiveState::kMaxFileNameBytes));
  }
  switch (request.action) {
    case UpdateArchive::Action::kReportProgress:
      apply_progress(request.state);
      break;
    case UpdateArchive::Action::kReportTimeline:
      state_.foreign_timeline = std::max(state_.foreign_timeline, request.state.foreign_timeline);
      break;
    case UpdateArchive::Action::kReset:
      if (state_.has_gap() || !state_.refused_file.empty()) {
        state_.reset_lsn = context_.log.get_end_lsn();
      }
      state_.gap_begin_lsn = state_.gap_end_lsn = {};
      if (std::exchange(state_.is_disabled, false)) state_.archived_lsn.reset();
      break;
    default:
      return on_done(make_error(ErrorCode::kInvalidArgument, "UpdateArchive has unknown action={}",
                                static_cast<int>(request.action)));
  }
  context_.store.save([this, token = lifetime_.get_token(), saved_lsn = state_.archived_lsn,
                       on_done = std::move(on_done)](const Status& status) {
    if (!status) return on_done(make_error(status.error()));
    // Log is released only now, because a restart would otherwise need it again.
    if (!token.expired() && saved_lsn && saved_lsn == state_.archived_lsn) {
      state_.retained_lsn = std::max(state_.retained_lsn, *saved_lsn);
    }
    on_done(EmptyResponse{});
  });
}

void ArchiveRetention::apply_progress(const ArchiveState& report) {
  state_.add_gap(report.gap_begin_lsn, report.gap_end_lsn);
  state_.is_disabled = report.is_disabled;
  state_.archived_ranges = report.archived_ranges;
  state_.archived_timelines = report.archived_timelines;
  state_.refused_file = report.refused_file;
  state_.missing_file = report.missing_file;
  state_.superseding_timeline = report.superseding_timeline;
  state_.foreign_timeline = std::max(state_.foreign_timeline, report.superseding_timeline);
  if (!report.archived_lsn) return state_.archived_lsn.reset();
  const Lsn lsn = *report.archived_lsn;
  if (!state_.archived_lsn || lsn < *state_.archived_lsn) state_.retained_lsn = lsn;
  state_.archived_lsn = lsn;
}

void ArchiveRetention::enforce_cap(Lsn commit_lsn, const StreamLimits& limits) {
  const LagLimit limit = limits.get_lag_limit(state_.retained_lsn);
  if (!state_.archived_lsn || commit_lsn <= limit.get_end_lsn()) return;
  const uint64_t cap_bytes = limit.cap_bytes;
  const Lsn limit_lsn{commit_lsn - Lsn{cap_bytes}};
  if (state_.retained_lsn <= *state_.archived_lsn && *state_.archived_lsn < limit_lsn) {
    log_warning("stream {}: the unarchived log from lsn={} exceeds cap_bytes={}",
                context_.get_name(), *state_.archived_lsn, cap_bytes);
  }
  state_.retained_lsn = std::max(state_.retained_lsn, limit_lsn);
}

void ArchiveRetention::skip_missing_log(Lsn lsn, const Error& error) {
  if (lsn < get_needed_lsn()) return;
  if (const auto gap = context_.log.find_gap({lsn, context_.log.get_end_lsn()})) {
    const Lsn step_end_lsn{(lsn.value / kSkipBytes + 1) * kSkipBytes};
    const bool is_timeout = error.code != ErrorCode::kLogNotRetained;
    state_.retained_lsn = is_timeout ? gap->end_lsn : std::min(gap->end_lsn, step_end_lsn);
  }
}

}  // namespace walwitness
