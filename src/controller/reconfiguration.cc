#include "controller/reconfiguration.h"

#include "base/units.h"
#include "controller/recovery_policy.h"

namespace walwitness {
namespace {

constexpr size_t kMaxFailedNodeCount = 4;

/// Returns true if another attempt or a deletion now decides what becomes of the stream.
bool is_superseded(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kStaleTerm;
}

}  // namespace

Reconfiguration::Reconfiguration(const ControlContext& context, ClusterState& cluster,
                                 StoredStream stream, ReconfigurationRequest request,
                                 ProgressHandler on_progress,
                                 std::function<void(ReconfigurationResult)> on_done)
    : context_(context),
      cluster_(cluster),
      request_(std::move(request)),
      on_progress_(std::move(on_progress)),
      on_done_(std::move(on_done)),
      stream_name_(stream.record.active.stream),
      start_time_(context.loop.get_time()) {
  if (request_.cause == Cause::kLinkFailed) failed_host_ = stream.record.active.witness.name;
  start_attempt(std::move(stream), request_);
}

void Reconfiguration::start_attempt(StoredStream stream, ReconfigurationRequest request) {
  attempt_.reset();
  attempt_ = std::make_unique<Attempt>(
      context_, cluster_, std::move(stream), std::move(request), on_progress_,
      [this](AttemptResult attempt) { handle_attempt(std::move(attempt)); });
}

void Reconfiguration::handle_attempt(AttemptResult attempt) {
  step_durations_ += fmt::format(" [{}]", attempt.step_durations);
  result_.duration = attempt.end_time - start_time_;
  if (attempt.attempt_id != 0) result_.attempt_id = attempt.attempt_id;
  const StreamRecord& record = attempt.stream.record;
  if (is_restoring_) {
    result_.configuration.error().message +=
        attempt.status ? fmt::format("; the previous members serve in term {}", record.active.term)
                       : fmt::format(
                             "; the stream stays fenced until a controller or another "
                             "command reconfigures it: {}",
                             attempt.status.error().message);
    return finish();
  }
  if (attempt.status) {
    result_.configuration = record.active;
    return finish();
  }
  const Error& error = attempt.status.error();
  if (is_superseded(error)) {
    result_.configuration = make_error(ErrorCode::kConflict, "{}", error.message);
    return finish();
  }
  // That no further member exists explains less than the failure of the last one.
  if (result_.failed_nodes.empty() || !attempt.failed_node.empty() || attempt.attempt_id != 0) {
    result_.configuration = make_error(error);
  }
  if (!attempt.failed_node.empty() && result_.failed_nodes.size() < kMaxFailedNodeCount) {
    on_progress_(error.message);
    exclude_failed_node(attempt);
    if (request_.may_promote || request_.may_place || request_.assignments.size() > 1) {
      return start_attempt(attempt.stream, request_);
    }
  }
  if (!full_hosts_.empty() && !request_.may_defer_backlog && !is_planned(request_.cause)) {
    request_.may_defer_backlog = true;
    for (const std::string& host : full_hosts_) readmit_node(host);
    return start_attempt(attempt.stream, request_);
  }
  if (result_.attempt_id == 0 || record.active.term == Term{}) return finish();
  is_restoring_ = true;
  ReconfigurationRequest restoration = make_in_place_request(record, request_.cause);
  restoration.unreachable_nodes = request_.unreachable_nodes;
  start_attempt(attempt.stream, std::move(restoration));
}

void Reconfiguration::exclude_failed_node(const AttemptResult& attempt) {
  result_.failed_nodes.insert(attempt.failed_node);
  request_.excluded_nodes.insert(attempt.failed_node);
  if (attempt.status.error().code == ErrorCode::kNoSpace) {
    full_hosts_.insert(attempt.failed_node);
    return;
  }
  const StreamRecord& record = attempt.stream.record;
  const std::string& primary = record.active.primary.name;
  if (attempt.attempt_id == 0 || !request_.may_promote || record.active.term == Term{} ||
      record.pending->primary != primary || record.pending->witness != attempt.failed_node) {
    return;
  }
  // The primary alone has the end of the log. If two hosts cannot reach it, the primary is cut off.
  const std::string first_host = std::exchange(failed_host_, attempt.failed_node);
  if (first_host.empty()) return;
  readmit_node(first_host);
  readmit_node(failed_host_);
  result_.failed_nodes.insert(primary);
  request_.excluded_nodes.insert(primary);
}

void Reconfiguration::readmit_node(const std::string& name) {
  result_.failed_nodes.erase(name);
  request_.excluded_nodes.erase(name);
}

void Reconfiguration::finish() {
  attempt_.reset();
  const Result<Configuration>& next = result_.configuration;
  const std::string outcome =
      next ? fmt::format("activated term={} primary={} log_host={} start_lsn={}", next->term,
                         next->primary.name, next->witness.name, next->history.back().start_lsn)
           : fmt::format("not reconfigured: {};", next.error().message);
  result_.summary = fmt::format("stream {}: {} cause={} total={}{}", stream_name_, outcome,
                                get_cause_name(request_.cause), format_duration(result_.duration),
                                step_durations_);
  std::exchange(on_done_, {})(std::move(result_));
}

}  // namespace walwitness
