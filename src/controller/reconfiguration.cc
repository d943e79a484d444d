#include "controller/reconfiguration.h"

#include "base/units.h"
#include "protocol/position_format.h"

namespace walwitness {

Reconfiguration::Reconfiguration(const ControlContext& context, ClusterState& cluster,
                                 StoredStream stream, ReconfigurationRequest request,
                                 ProgressHandler on_progress,
                                 std::function<void(ReconfigurationResult)> on_done)
    : context_(context),
      cluster_(cluster),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      cause_(request.cause),
      start_time_(context.loop.get_time()),
      policy_(stream.record, request) {
  start_attempt(std::move(stream), std::move(request));
}

void Reconfiguration::start_attempt(StoredStream stream, ReconfigurationRequest request) {
  runner_ = std::make_unique<AttemptRunner>(
      context_, cluster_, std::move(stream), std::move(request), on_progress_,
      std::bind_front(&Reconfiguration::handle_attempt, this));
}

void Reconfiguration::handle_attempt(const AttemptResult& attempt, StoredStream stream) {
  runner_.reset();
  step_durations_ += fmt::format(" [{}]", attempt.step_durations);
  if (!attempt.failed_node.empty()) on_progress_(attempt.status.error().message);
  if (auto request = policy_.review_attempt(attempt, stream.record)) {
    return start_attempt(std::move(stream), std::move(*request));
  }
  ReconfigurationResult result = policy_.get_result();
  const Result<Configuration>& next = result.configuration;
  const std::string outcome =
      next ? fmt::format("activated term={} primary={} log_host={} start_lsn={}", next->term,
                         next->primary.name, next->witness.name,
                         format_position(next->database, next->history.back().start_lsn))
           : fmt::format("not reconfigured: {};", next.error().message);
  result.duration = attempt.end_time - start_time_;
  result.summary =
      fmt::format("stream {}: {} cause={} total={}{}", stream.record.active.stream, outcome,
                  get_cause_name(cause_), format_duration(result.duration), step_durations_);
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace walwitness
