#include "client/log_applier.h"

#include "base/check.h"

namespace walwitness {
namespace {

constexpr uint64_t kMaxBytesPerIteration = 256 * kKiB;
constexpr uint64_t kReadBytes = 4 * kMiB;
constexpr Duration kReadRetryDelay = std::chrono::milliseconds(10);

}  // namespace

LogApplier::LogApplier(EventLoop& loop, CachedLogStore& log, Lsn applied_lsn, Handlers handlers)
    : loop_(loop),
      log_(log),
      handlers_(std::make_shared<Handlers>(std::move(handlers))),
      applied_lsn_(applied_lsn),
      commit_lsn_(applied_lsn),
      input_(applied_lsn),
      decoder_(std::make_shared<RecordDecoder>(applied_lsn)),
      resume_timer_(loop.create_timer([this] { deliver_records(); })),
      read_retry_timer_(loop.create_timer([this] {
        is_reading_ = false;
        schedule_delivery();
      })) {}

Lsn LogApplier::get_limit_lsn() const {
  return std::min(commit_lsn_, log_.get_positions().record_end_lsn);
}

void LogApplier::advance_commit_lsn(Lsn commit_lsn) {
  if (commit_lsn <= commit_lsn_) return;
  commit_lsn_ = commit_lsn;
  schedule_delivery();
}

void LogApplier::schedule_delivery() {
  if (input_.get_start_lsn() >= get_limit_lsn() || std::exchange(is_scheduled_, true)) return;
  loop_.defer(lifetime_.guard([this] { deliver_records(); }));
}

void LogApplier::stop() {
  is_stopped_ = true;
  lifetime_.reset();
  resume_timer_->cancel();
  read_retry_timer_->cancel();
}

void LogApplier::restart(Lsn applied_lsn) {
  stop();
  is_stopped_ = is_scheduled_ = is_reading_ = false;
  applied_lsn_ = commit_lsn_ = applied_lsn;
  input_ = LogQueue(applied_lsn);
  decoder_ = std::make_shared<RecordDecoder>(applied_lsn);
}

void LogApplier::resume(LogQueue data) {
  CHECK(data.get_start_lsn() == get_missing_lsn(), "start_lsn={} differs from missing_lsn={}",
        data.get_start_lsn(), get_missing_lsn());
  is_stopped_ = is_scheduled_ = is_reading_ = false;
  input_ = std::move(data);
  schedule_delivery();
}

void LogApplier::deliver_records() {
  if (is_stopped_) return;
  const Lsn end_lsn = std::min(get_limit_lsn(), input_.get_start_lsn() + kMaxBytesPerIteration);
  while (input_.get_start_lsn() < end_lsn) {
    const Lsn begin_lsn = input_.get_start_lsn();
    const LogQueue& source = input_.get_size() > 0 ? input_ : log_.get_cache();
    if (begin_lsn < source.get_start_lsn()) break;
    const Bytes data = source.get_slice(begin_lsn, end_lsn - begin_lsn);
    if (input_.get_size() == 0) input_.append(data);
    input_.release(begin_lsn + data.size());
    if (!deliver_bytes(data)) return;
  }
  log_.release_cache(input_.get_start_lsn());
  read_ahead();
  // A timer, unlike a deferred task, lets the loop poll for other events first.
  is_scheduled_ = input_.get_start_lsn() >= end_lsn && end_lsn < get_limit_lsn();
  if (is_scheduled_) resume_timer_->start({});
  const auto handlers = handlers_;
  handlers->on_progress();
}

bool LogApplier::deliver_bytes(const Bytes& data) {
  const std::weak_ptr<void> token = lifetime_.get_token();
  const auto handlers = handlers_;
  const auto decoder = decoder_;
  std::string_view input = data.view();
  while (!token.expired()) {
    const auto record = decoder->decode_next(input);
    if (!record) {
      input_ = LogQueue(applied_lsn_);
      decoder_ = std::make_shared<RecordDecoder>(applied_lsn_);
      fail(record.error());
    }
    if (!record || !record->has_value()) return record.has_value();
    applied_lsn_ = (*record)->end_lsn;
    handlers->on_record((*record)->position, (*record)->payload);
  }
  return false;
}

void LogApplier::read_ahead() {
  const Lsn begin_lsn = input_.get_end_lsn();
  const Lsn end_lsn = std::min(get_limit_lsn(), log_.get_cache().get_start_lsn());
  if (is_reading_ || begin_lsn >= end_lsn || input_.get_size() >= kReadBytes) return;
  is_reading_ = true;
  log_.read(begin_lsn, std::min(end_lsn - begin_lsn, kReadBytes),
            lifetime_.guard([this, begin_lsn](Result<Bytes> data) {
              // The records that were read before the damage are delivered first.
              if (!data && (data.error().code == ErrorCode::kUnavailable || input_.get_size() > 0 ||
                            begin_lsn != input_.get_end_lsn())) {
                return read_retry_timer_->start(kReadRetryDelay);
              }
              if (!data) return fail(data.error());
              is_reading_ = false;
              if (begin_lsn == input_.get_end_lsn()) input_.append(std::move(*data));
              schedule_delivery();
            }));
}

void LogApplier::fail(const Error& error) {
  stop();
  const auto handlers = handlers_;
  handlers->on_failed(error);
}

}  // namespace walwitness
