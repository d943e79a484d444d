#include "witness/commit/log_appender.h"

#include "base/check.h"
#include "witness/commit/acknowledger.h"

namespace walwitness {
namespace {

/// Bounds the latency samples of a stream whose acknowledgements are withheld.
constexpr size_t kMaxArrivalCount = 1024;
/// Slightly more than a controller's poll interval.
constexpr Duration kLatencyValidity = std::chrono::milliseconds(250);

}  // namespace

LogAppender::LogAppender(Acknowledger& acknowledger, StreamContext context, Handlers handlers)
    : acknowledger_(&acknowledger),
      context_(context),
      handlers_(std::move(handlers)),
      write_lsn_(context.log.get_end_lsn()),
      record_end_lsn_(write_lsn_),
      scanner_(context.adapter.create_scanner(write_lsn_)) {
  CHECK(scanner_, "a writer opens at write_lsn={} before the adapter has its metadata", write_lsn_);
  trace_position(TraceEvent::kWriterOpened, context.metadata.configuration.system_id.value, {});
}

LogAppender::~LogAppender() {
  if (acknowledger_) acknowledger_->remove_writer();
}

void LogAppender::trace_position(TraceEvent event, uint64_t position, TimePoint time) const {
  record_trace({event, context_.metadata.runs.head.value_or(0), position, 0, time});
}

Lsn LogAppender::get_cap_lsn() const {
  return acknowledger_ ? acknowledger_->get_cap_lsn() : write_lsn_;
}

Status LogAppender::append(Lsn begin_lsn, Bytes data) {
  CHECK(acknowledger_, "append at begin_lsn={} on a closed writer", begin_lsn);
  const TimePoint now = context_.shard.loop.get_time();
  acknowledger_->record_primary_message(now);
  if (data.empty()) return {};
  if (begin_lsn != write_lsn_) {
    return make_error(begin_lsn > write_lsn_ ? ErrorCode::kLogGap : ErrorCode::kLogOverwrite,
                      "stream {}: append has begin_lsn={}, expected write_lsn={}",
                      context_.get_name(), begin_lsn, write_lsn_);
  }
  ASSIGN_OR_RETURN(const Lsn record_end_lsn, scanner_->scan(data.view()));
  write_lsn_ += data.size();
  trace_position(TraceEvent::kLogReceived, record_end_lsn.value, now);
  if (record_end_lsn > record_end_lsn_ && arrivals_.size() < kMaxArrivalCount) {
    arrivals_.push_back({record_end_lsn, now});
  }
  acknowledger_->store_log(std::move(data), std::exchange(record_end_lsn_, record_end_lsn),
                           record_end_lsn);
  return {};
}

Status LogAppender::advance_commit_lsn(Lsn commit_lsn) {
  CHECK(acknowledger_, "commit_lsn={} on a closed writer", commit_lsn);
  if (commit_lsn > context_.log.get_end_lsn()) {
    return make_error(ErrorCode::kDataLoss,
                      "stream {}: the primary's commit_lsn={} exceeds the witness's flush_lsn={}",
                      context_.get_name(), commit_lsn, context_.log.get_end_lsn());
  }
  if (commit_lsn > context_.metadata.commit_lsn) {
    context_.metadata.commit_lsn = commit_lsn;
    acknowledger_->report_commit();
  }
  return {};
}

Duration LogAppender::get_acknowledge_delay() const {
  const TimePoint now = context_.shard.loop.get_time();
  return std::max(arrivals_.empty() ? Duration{} : now - arrivals_.front().time,
                  now - acknowledge_time_ < kLatencyValidity ? acknowledge_latency_ : Duration{});
}

bool LogAppender::raise_progress(WriterProgress progress) {
  progress.flush_lsn = std::max(progress.flush_lsn, progress_.flush_lsn);
  progress.limit_lsn = std::max({progress.limit_lsn, progress_.limit_lsn, write_lsn_});
  if (progress.flush_lsn > progress_.flush_lsn) {
    const TimePoint now = context_.shard.loop.get_time();
    acknowledge_time_ = now;
    trace_position(TraceEvent::kLogAcknowledged, progress.flush_lsn.value, now);
    acknowledge_latency_ = arrivals_.empty() ? Duration{} : now - arrivals_.front().time;
    while (!arrivals_.empty() && arrivals_.front().record_end_lsn <= progress.flush_lsn) {
      context_.shard.acknowledge_latency_ns.record((now - arrivals_.front().time).count());
      latencies_.record_commit(now, now - arrivals_.front().time);
      arrivals_.pop_front();
    }
  }
  return std::exchange(progress_, progress) != progress;
}

void LogAppender::notify_progress() {
  const auto on_progress = handlers_.on_progress;
  on_progress(WriterProgress(progress_));
}

void LogAppender::close(const Error& error) {
  std::exchange(acknowledger_, nullptr)->remove_writer();
  std::exchange(handlers_.on_closed, {})(error);
}

}  // namespace walwitness
