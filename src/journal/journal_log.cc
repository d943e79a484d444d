#include "journal/journal_log.h"

#include <utility>

#include "base/check.h"
#include "base/logging.h"

namespace walwitness::journal {
namespace {

/// Bounds the memory and the time that one read takes on the lane's loop.
constexpr uint64_t kMaxReadBytes = 4 * kMiB;

}  // namespace

JournalLog::JournalLog(SharedLogPointer shared, InitialLog initial)
    : shared_(std::move(shared)),
      lane_(*shared_->lane),
      positions_(get_durable_positions(initial.marks, initial.flush_lsn)),
      written_marks_(initial.marks),
      metadata_(std::move(initial.metadata)),
      failure_(std::move(initial.failure)) {
  shared_->store = this;
  for (const LogRange& range : initial.damaged_ranges) record_damage(range);
  if (initial.is_new) add_mutation({.is_lazy = true});
}

JournalLog::~JournalLog() {
  shared_->store = nullptr;
  lane_.detach_log();
}

void JournalLog::set_handlers(Handlers handlers) {
  handlers_ = std::move(handlers);
  if (failure_ || !unreported_damage_.empty()) schedule_callbacks();
}

void JournalLog::add_mutation(Mutation mutation) {
  mutation.marks = written_marks_;
  mutation.ticket = ++last_ticket_;
  if (!failure_) lane_.add_mutation(shared_, std::move(mutation));
}

void JournalLog::set_range(Lsn start_lsn, Lsn write_lsn) {
  lane_.get_port().add_live_bytes(
      static_cast<int64_t>(write_lsn - start_lsn) -
      static_cast<int64_t>(positions_.write_lsn - positions_.start_lsn));
  written_marks_.start_lsn = positions_.start_lsn = start_lsn;
  positions_.write_lsn = write_lsn;
}

void JournalLog::append(Bytes data, AppendMarks marks) {
  const Lsn begin_lsn = positions_.write_lsn;
  CHECK(data.size() <= kMaxLsn - begin_lsn, "{} bytes at write_lsn={} overflow the LSN",
        data.size(), begin_lsn);
  const LogMarks previous = written_marks_;
  set_range(positions_.start_lsn, begin_lsn + data.size());
  written_marks_.record_end_lsn =
      std::clamp(marks.record_end_lsn, previous.record_end_lsn, positions_.write_lsn);
  written_marks_.commit_lsn =
      std::min(std::max(previous.commit_lsn, marks.commit_lsn), written_marks_.record_end_lsn);
  if (data.empty() && written_marks_ == previous) return;
  const bool is_lazy = data.empty() && written_marks_.record_end_lsn == previous.record_end_lsn;
  add_mutation({.lsn = begin_lsn, .data = std::move(data), .is_lazy = is_lazy});
}

void JournalLog::truncate(Lsn end_lsn) {
  CHECK(end_lsn >= positions_.start_lsn && end_lsn <= positions_.write_lsn,
        "end_lsn={} is outside [start_lsn={}, write_lsn={}]", end_lsn, positions_.start_lsn,
        positions_.write_lsn);
  set_range(positions_.start_lsn, end_lsn);
  if (end_lsn <= positions_.flush_lsn) positions_.record_end_lsn = positions_.flush_lsn = end_lsn;
  positions_.commit_lsn = std::min(positions_.commit_lsn, end_lsn);
  written_marks_.record_end_lsn = end_lsn;
  written_marks_.commit_lsn = std::min(written_marks_.commit_lsn, end_lsn);
  add_truncation(EntryType::kTruncate, end_lsn);
}

void JournalLog::reset(Lsn start_lsn) {
  set_range(start_lsn, start_lsn);
  positions_ = {start_lsn, start_lsn, start_lsn, start_lsn, Lsn{}};
  written_marks_ = {start_lsn, start_lsn, Lsn{}};
  add_truncation(EntryType::kReset, start_lsn);
}

void JournalLog::remove() {
  set_range(Lsn{}, Lsn{});
  add_mutation({.type = EntryType::kRemove});
}

void JournalLog::add_truncation(EntryType type, Lsn lsn) {
  add_mutation({.type = type, .lsn = lsn});
  truncation_ticket_ = last_ticket_;
  truncation_sequence_ = UINT64_MAX;
  shared_->staging.bulk_end_lsn = {};
  known_damage_.clear();
  for (LogRange& range : unreported_damage_) {
    range.end_lsn = type == EntryType::kReset ? range.begin_lsn : std::min(range.end_lsn, lsn);
  }
}

void JournalLog::release(Lsn start_lsn) {
  start_lsn = std::min(start_lsn, positions_.record_end_lsn);
  if (start_lsn <= positions_.start_lsn) return;
  set_range(start_lsn, positions_.write_lsn);
  add_mutation({.lsn = positions_.write_lsn, .is_lazy = true});
}

void JournalLog::put_metadata(std::string metadata) {
  CHECK(metadata.size() <= kMaxMetadataBytes, "metadata size={} exceeds the limit of {} bytes",
        metadata.size(), kMaxMetadataBytes);
  metadata_ = metadata;
  add_mutation({.type = EntryType::kMetadataPart,
                .data = Bytes(std::move(metadata)),
                .commits_metadata = true});
}

void JournalLog::flush(Callback<void> on_done) {
  flush_waiters_.push_back({last_ticket_, std::move(on_done)});
  if (failure_ || durable_ticket_ >= last_ticket_) return schedule_callbacks();
  lane_.await_mutations(*shared_, last_ticket_);
}

void JournalLog::set_retention_class(RetentionClass retention) {
  shared_->retention.store(retention, std::memory_order_relaxed);
}

void JournalLog::set_read_priority(ReadPriority priority, const RetainedLog& target_log) {
  read_priority_ = priority;
  target_log_id_ = dynamic_cast<const JournalLog&>(target_log).get_id();
}

Lsn JournalLog::take_eviction_lsn() {
  return shared_->eviction_lsn.load() == Lsn{} ? Lsn{} : shared_->eviction_lsn.exchange({});
}

void JournalLog::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  durable_ticket_ = acknowledgement.ticket;
  bool has_advanced = false;
  if (durable_ticket_ >= truncation_ticket_) {
    truncation_sequence_ = std::min(truncation_sequence_, lane_.get_durable_sequence());
    has_advanced = acknowledgement.flush_lsn > positions_.flush_lsn ||
                   acknowledgement.marks.record_end_lsn > positions_.record_end_lsn;
    positions_.flush_lsn = acknowledgement.flush_lsn;
    positions_.record_end_lsn = acknowledgement.marks.record_end_lsn;
    positions_.commit_lsn = acknowledgement.marks.commit_lsn;
  }
  const std::weak_ptr<void> token = lifetime_.get_token();
  if (has_advanced && handlers_.on_flushed) std::function(handlers_.on_flushed)();
  if (!token.expired()) run_callbacks();
}

void JournalLog::handle_failure(const Error& error) {
  failure_ = error;
  run_callbacks();
}

void JournalLog::handle_damage(const LogRange& range, uint64_t catalog_sequence) {
  // The range may have been rewritten since. Otherwise a read or the next scrub finds it again.
  if (catalog_sequence < truncation_sequence_ && durable_ticket_ >= truncation_ticket_) return;
  record_damage(range);
  run_callbacks();
}

void JournalLog::record_damage(LogRange range) {
  range.begin_lsn = std::max(range.begin_lsn, positions_.start_lsn);
  range.end_lsn = std::min(range.end_lsn, positions_.flush_lsn);
  if (range.begin_lsn >= range.end_lsn) return;
  const auto next = known_damage_.upper_bound({range.log_id, range.begin_lsn, kMaxLsn});
  if (next != known_damage_.begin() && std::prev(next)->end_lsn >= range.end_lsn) return;
  known_damage_.insert(range);
  unreported_damage_.push_back(range);
  log_error("journal: log {} is damaged in [{}, {})", range.log_id, range.begin_lsn, range.end_lsn);
  lane_.get_port().count_damaged_range();
}

void JournalLog::schedule_callbacks() {
  lane_.get_loop().defer(lifetime_.guard([this] { run_callbacks(); }));
}

void JournalLog::run_callbacks() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  if (failure_ && handlers_.on_failed && !std::exchange(is_failure_reported_, true)) {
    std::function(handlers_.on_failed)(*failure_);
  }
  while (!token.expired() && handlers_.on_damaged && !unreported_damage_.empty()) {
    const LogRange range = unreported_damage_.front();
    unreported_damage_.pop_front();
    const Lsn begin_lsn = std::max(range.begin_lsn, positions_.start_lsn);
    if (begin_lsn < range.end_lsn) std::function(handlers_.on_damaged)(begin_lsn, range.end_lsn);
  }
  // A flush that a callback adds waits for its own turn, so that a retry cannot loop here.
  for (size_t count = token.expired() ? 0 : flush_waiters_.size(); count > 0; --count) {
    if (token.expired() || (!failure_ && flush_waiters_.front().ticket > durable_ticket_)) return;
    const Callback<void> on_done = std::move(flush_waiters_.front().on_done);
    flush_waiters_.pop_front();
    on_done(failure_ ? Status(make_error(*failure_)) : Status());
  }
}

void JournalLog::read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) {
  if (begin_lsn < positions_.start_lsn || begin_lsn >= positions_.flush_lsn) {
    const auto error = make_error(ErrorCode::kLogNotRetained, "lsn={} is outside [{}, {})",
                                  begin_lsn, positions_.start_lsn, positions_.flush_lsn);
    return lane_.get_loop().defer(
        lifetime_.guard([error, on_done = std::move(on_done)] { on_done(error); }));
  }
  auto* cursor = std::ranges::find(cursors_, begin_lsn, &Cursor::end_lsn);
  const bool is_sequential = cursor != cursors_.end();
  if (!is_sequential) cursor = std::ranges::min_element(cursors_, {}, &Cursor::read_number);
  *cursor = {.read_number = ++read_count_};

  const uint64_t size =
      std::min(std::clamp<uint64_t>(max_bytes, 1, kMaxReadBytes), positions_.flush_lsn - begin_lsn);
  const ReadRequest request{{get_id(), begin_lsn, begin_lsn + size},
                            static_cast<uint32_t>(cursor - cursors_.begin()),
                            is_sequential,
                            false,
                            read_priority_,
                            target_log_id_,
                            lane_.get_durable_sequence()};
  lane_.get_port().submit_read(
      lane_, request,
      lifetime_.guard([this, request, truncation_ticket = truncation_ticket_,
                       on_done = std::move(on_done)](Result<VerifiedRead> read) {
        on_done(finish_read(request, truncation_ticket, std::move(read)));
      }));
}

Result<Bytes> JournalLog::finish_read(const ReadRequest& request, uint64_t truncation_ticket,
                                      Result<VerifiedRead> read) {
  const Lsn begin_lsn = request.range.begin_lsn;
  if (truncation_ticket != truncation_ticket_) {
    return make_error(ErrorCode::kUnavailable, "a truncate or reset overtook the read at lsn={}",
                      begin_lsn);
  }
  RETURN_IF_ERROR(read);
  const VerifiedRead& verified = *read;
  // Unreadable bytes can become readable, and are reported again if they fail again.
  std::erase_if(known_damage_, [&](const LogRange& range) {
    return std::max(range.begin_lsn, begin_lsn) <
           std::min(range.end_lsn, begin_lsn + verified.data.size());
  });
  if (verified.damaged_range) {
    record_damage(*verified.damaged_range);
    schedule_callbacks();
  }
  cursors_[request.cursor].end_lsn = begin_lsn + verified.data.size();
  return verified.get_data();
}

}  // namespace walwitness::journal
