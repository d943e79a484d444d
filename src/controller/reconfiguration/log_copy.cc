#include "controller/reconfiguration/log_copy.h"

#include "base/units.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
/// Paces the requests to a node that answers at once.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds(10);

}  // namespace

LogCopy::LogCopy(const ControlContext& context, DatabaseKind kind, Member node, Synchronize request,
                 Duration stall_timeout, ProgressHandler on_progress, Callback<Incarnation> on_done,
                 bool should_retry)
    : context_(context),
      kind_(kind),
      node_(std::move(node)),
      request_(std::move(request)),
      stall_timeout_(stall_timeout),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      should_retry_(should_retry),
      advance_time_(context.loop.get_time()),
      report_time_(advance_time_),
      repeat_timer_(context.loop.create_timer([this] { send_request(); })) {
  send_request();
}

void LogCopy::send_request() {
  request_time_ = context_.loop.get_time();
  context_.nodes.get_driver(kind_).synchronize(
      node_, request_, context_.options.request_timeout,
      lifetime_.guard([this](const auto& response) { handle_response(response); }));
}

void LogCopy::handle_response(const Result<SynchronizeResponse>& response) {
  const auto finish = [this](Result<Incarnation> result) {
    std::exchange(on_done_, {})(std::move(result));
  };
  const TimePoint now = context_.loop.get_time();
  if (!response) {
    if (should_retry_ && response.error().code == ErrorCode::kUnavailable &&
        now - advance_time_ < stall_timeout_) {
      return repeat_timer_->start(kMinRequestInterval);
    }
    return finish(make_error(response.error().code, "{} cannot synchronize: {}", node_.name,
                             response.error().message));
  }
  if (response->is_complete) return finish(response->incarnation);

  // A node that repeats a failed copy reports lower positions again, which is no progress.
  if (response->flush_lsn > flush_lsn_) {
    flush_lsn_ = response->flush_lsn;
    advance_time_ = now;
  }
  if (now - advance_time_ >= stall_timeout_) {
    return finish(make_error(
        ErrorCode::kTimeout, "{} made no progress for {}: flush_lsn={}, end_lsn={}", node_.name,
        format_duration(now - advance_time_), format_position(request_.base.database, flush_lsn_),
        format_position(request_.base.database, request_.end_lsn)));
  }
  if (now - report_time_ >= kReportInterval) {
    report_time_ = now;
    on_progress_(request_.should_load_offloaded_log && request_.witness_sources.empty()
                     ? fmt::format("{} has verified {} of offloaded log", node_.name,
                                   format_size(flush_lsn_ - request_.start_lsn))
                     : fmt::format("{} has {} left to copy", node_.name,
                                   format_size(request_.end_lsn - flush_lsn_)));
  }
  repeat_timer_->start(std::max(request_time_ + kMinRequestInterval - now, Duration{}));
}

}  // namespace walwitness
