#include "replication/log_fetcher.h"

#include <algorithm>

#include "base/check.h"

namespace walwitness {
namespace {

constexpr uint64_t kPartBytes = 256 * kKiB;
/// Requested bytes that are not durable yet. Sustains 160 MB/s at a round trip of 100 ms.
constexpr uint64_t kWindowBytes = 16 * kMiB;
/// A part that no single source holds is requested again in this many pieces.
constexpr uint64_t kSplitCount = 64;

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

/// Returns true if the source may supply the first bytes of a range that it refused with `error`.
bool may_have_prefix(const Error& error) {
  return error.code == ErrorCode::kIoError ||
         (is_missing_log(error) && error.code != ErrorCode::kNotFound &&
          error.code != ErrorCode::kWrongSystemId);
}

}  // namespace

LogFetcher::LogFetcher(EventLoop& loop, LogStore& log, ReadLog range, bool is_archive,
                       std::vector<std::unique_ptr<LogSource>> sources, Callback<void> on_done)
    : log_(log),
      range_(std::move(range)),
      is_archive_(is_archive),
      sources_(std::move(sources)),
      on_done_(std::move(on_done)),
      requested_lsn_(log.get_positions().write_lsn),
      stall_timer_(loop.create_timer([this] { handle_stall(); })) {
  loop.defer(lifetime_.guard([this] {
    if (requested_lsn_ >= range_.end_lsn) {
      // An interrupted copy to a later end can have stopped exactly here, without a mark.
      if (requested_lsn_ == range_.end_lsn) log_.append({}, {.record_end_lsn = range_.end_lsn});
      return log_.flush(lifetime_.guard([this](const Status& status) { finish(status); }));
    }
    if (sources_.empty()) return switch_source({ErrorCode::kNotFound, "no source"});
    request_parts();
  }));
}

uint64_t LogFetcher::get_part_size(Lsn begin_lsn) const {
  if (begin_lsn < split_end_lsn_) return std::min(split_part_bytes_, split_end_lsn_ - begin_lsn);
  return std::min(kPartBytes, range_.end_lsn - begin_lsn);
}

void LogFetcher::request_parts() {
  while (requested_lsn_ < range_.end_lsn &&
         requested_lsn_ - log_.get_positions().flush_lsn < kWindowBytes) {
    if (!is_archive_ && !stall_timer_->is_started()) stall_timer_->start(stall_timeout_);
    ReadLog request = range_;
    request.begin_lsn = requested_lsn_;
    request.end_lsn = requested_lsn_ = requested_lsn_ + get_part_size(requested_lsn_);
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
    const Lsn end_lsn = entry.key() + part->size();
    clear_failures(end_lsn);
    stall_timer_->cancel();
    if (!is_archive_ && end_lsn < requested_lsn_) stall_timer_->start(stall_timeout_);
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

/// A node whose disk hangs still answers probes, and a reconfiguration would time out before the
/// read.
void LogFetcher::handle_stall() {
  if (failures_.size() + 1 >= sources_.size()) return;
  stall_timeout_ *= 2;
  use_next_source();
}

void LogFetcher::switch_source(const Error& error) {
  requested_lsn_ = log_.get_positions().write_lsn;
  if (!sources_.empty()) failures_[source_index_] = error;
  if (failures_.size() == sources_.size() && !split_failed_part()) {
    std::string messages;
    bool is_final = true;
    for (const auto& [index, failure] : failures_) {
      messages += fmt::format("; {}: {}", sources_[index]->get_name(), failure);
      is_final &= is_missing_log(failure);
    }
    return finish(make_error(is_final ? ErrorCode::kLogNotRetained : ErrorCode::kUnavailable,
                             "stream {}: none of {} sources supplies the log at lsn={}{}",
                             range_.stream, sources_.size(), requested_lsn_, messages));
  }
  use_next_source();
}

void LogFetcher::use_next_source() {
  source_lifetime_.reset();
  stall_timer_->cancel();
  received_parts_.clear();
  requested_lsn_ = log_.get_positions().write_lsn;
  do {
    source_index_ = (source_index_ + 1) % sources_.size();
  } while (failures_.contains(source_index_));
  request_parts();
}

bool LogFetcher::split_failed_part() {
  const uint64_t part_size = get_part_size(requested_lsn_);
  if (part_size == 1 ||
      std::ranges::none_of(failures_, may_have_prefix, &decltype(failures_)::value_type::second)) {
    return false;
  }
  split_end_lsn_ = requested_lsn_ + part_size;
  split_part_bytes_ = (part_size + kSplitCount - 1) / kSplitCount;
  clear_failures(requested_lsn_);
  return true;
}

void LogFetcher::clear_failures(Lsn lsn) {
  std::erase_if(failures_, [&](const auto& entry) {
    return lsn >= split_end_lsn_ || may_have_prefix(entry.second);
  });
}

void LogFetcher::finish(const Status& status) {
  source_lifetime_.reset();
  lifetime_.reset();
  stall_timer_->cancel();
  std::exchange(on_done_, {})(status);
}

}  // namespace walwitness
