#include "replication/log_fetcher.h"

#include "base/check.h"

namespace walwitness {
namespace {

constexpr uint64_t kPartBytes = 256 * kKiB;
/// Requested bytes that are not durable yet. Sustains 160 MB/s at a round trip of 100 ms.
constexpr uint64_t kWindowBytes = 16 * kMiB;

bool is_missing_log(const Error& error) {
  switch (error.code) {
    case ErrorCode::kLogNotRetained:
    case ErrorCode::kHistoryDiverged:
    case ErrorCode::kCorruption:
    case ErrorCode::kNotFound:
    case ErrorCode::kWrongSystemId:
      return true;
    default:
      return false;
  }
}

}  // namespace

LogFetcher::LogFetcher(EventLoop& loop, LogStore& log, ReadLog range, bool is_archive,
                       std::vector<std::unique_ptr<LogSource>> sources, Callback<void> on_done)
    : log_(log),
      range_(std::move(range)),
      is_archive_(is_archive),
      sources_(std::move(sources)),
      on_done_(std::move(on_done)),
      requested_lsn_(log.get_positions().write_lsn) {
  loop.defer(lifetime_.guard([this] {
    if (requested_lsn_ >= range_.end_lsn) {
      return log_.flush(lifetime_.guard([this](const Status& status) { finish(status); }));
    }
    if (sources_.empty()) return switch_source({ErrorCode::kNotFound, "no source"});
    request_parts();
  }));
}

void LogFetcher::request_parts() {
  while (requested_lsn_ < range_.end_lsn &&
         requested_lsn_ - log_.get_positions().flush_lsn < kWindowBytes) {
    ReadLog request = range_;
    request.begin_lsn = requested_lsn_;
    request.end_lsn = requested_lsn_ = std::min(requested_lsn_ + kPartBytes, range_.end_lsn);
    sources_[source_index_]->read_log(
        request, source_lifetime_.guard([this, begin_lsn = request.begin_lsn](Result<Bytes> data) {
          receive_part(begin_lsn, std::move(data));
        }));
  }
}

Result<Lsn> LogFetcher::find_record_end(const Bytes& part, Lsn end_lsn) {
  const bool is_last = end_lsn == range_.end_lsn;
  if (!scanner_) return is_last || is_archive_ ? end_lsn : Lsn{};
  ASSIGN_OR_RETURN(const Lsn record_end_lsn, scanner_->scan(part.view()));
  if (is_last && record_end_lsn != end_lsn) {
    return make_error(ErrorCode::kInvalidArgument, "stream {}: end_lsn={} is not a record boundary",
                      range_.stream, end_lsn);
  }
  return record_end_lsn;
}

void LogFetcher::receive_part(Lsn begin_lsn, Result<Bytes> data) {
  received_parts_.emplace(begin_lsn, std::move(data));
  while (auto entry = received_parts_.extract(log_.get_positions().write_lsn)) {
    Result<Bytes>& part = entry.mapped();
    if (!part) return switch_source(part.error());
    failure_count_ = 0;
    has_transient_failure_ = false;
    failure_messages_.clear();
    const Lsn end_lsn = entry.key() + part->size();
    const bool is_last = end_lsn == range_.end_lsn;
    const Result<Lsn> record_end_lsn = find_record_end(*part, end_lsn);
    if (!record_end_lsn) return finish(make_error(record_end_lsn.error()));
    log_.append(std::move(*part), {.record_end_lsn = *record_end_lsn});
    log_.flush(lifetime_.guard([this, is_last](const Status& status) {
      if (is_last || !status) return finish(status);
      request_parts();
    }));
  }
}

void LogFetcher::switch_source(const Error& error) {
  source_lifetime_.reset();
  received_parts_.clear();
  requested_lsn_ = log_.get_positions().write_lsn;
  has_transient_failure_ |= !is_missing_log(error);
  if (!sources_.empty()) {
    failure_messages_ += fmt::format("; {}: {}", sources_[source_index_]->get_name(), error);
  }
  if (++failure_count_ >= sources_.size()) {
    return finish(
        make_error(has_transient_failure_ ? ErrorCode::kUnavailable : ErrorCode::kLogNotRetained,
                   "stream {}: none of {} sources supplies the log at lsn={}{}", range_.stream,
                   sources_.size(), requested_lsn_, failure_messages_));
  }
  source_index_ = (source_index_ + 1) % sources_.size();
  request_parts();
}

void LogFetcher::finish(const Status& status) {
  source_lifetime_.reset();
  lifetime_.reset();
  std::exchange(on_done_, {})(status);
}

}  // namespace walwitness
