#include "client/synchronization.h"

#include "client/cached_log_store.h"
#include "replication/record_format.h"

namespace walwitness {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kStallTimeout = std::chrono::milliseconds(100);

}  // namespace

Synchronization::Synchronization(EventLoop& loop, LogStore& log, Synchronize request,
                                 Incarnation incarnation, Appender appender, Handlers handlers)
    : loop_(loop),
      log_(log),
      request_(std::move(request)),
      incarnation_(incarnation),
      appender_(appender),
      handlers_(std::move(handlers)),
      progress_time_(loop.get_time()),
      poll_timer_(loop.create_timer([this] { check_progress(); })),
      reply_timer_(loop.create_timer([this] {
        is_copying() ? send_replies(get_response(false)) : finish(get_response(false));
      })) {
  log_.flush(lifetime_.guard([this](const Status& status) {
    status ? check_progress() : finish(make_error(status.error()));
  }));
}

void Synchronization::add_reply(Callback<SynchronizeResponse> reply) {
  replies_.push_back(std::move(reply));
  if (!reply_timer_->is_started()) reply_timer_->start(Synchronize::kReplyInterval);
}

void Synchronization::check_progress() {
  const LogPositions& positions = log_.get_positions();
  if (positions.record_end_lsn >= request_.end_lsn) return finish(get_response(true));
  if (std::exchange(progress_lsn_, positions.write_lsn) != positions.write_lsn) {
    progress_time_ = loop_.get_time();
  }
  const bool is_stalled = loop_.get_time() - progress_time_ >= kStallTimeout &&
                          positions.flush_lsn == positions.write_lsn;
  if (is_copying() || (appender_ == Appender::kReceiver && is_stalled)) return start_copy();
  poll_timer_->start(kPollInterval);
}

void Synchronization::start_copy() {
  appender_ = Appender::kNone;
  handlers_.on_copy_start();
  truncate_to_durable_record(log_);
  std::vector<std::unique_ptr<LogSource>> sources;
  for (const auto* members : {&request_.witness_sources, &request_.database_sources}) {
    for (const Member& member : *members) sources.push_back(create_native_source(loop_, member));
  }
  const Configuration& base = request_.base;
  fetcher_.emplace(loop_, log_,
                   ReadLog{base.stream, base.system_id, base.history, {}, request_.end_lsn}, false,
                   std::move(sources), [this](const Status& status) {
                     status ? finish(get_response(true)) : finish(make_error(status.error()));
                   });
  fetcher_->set_scanner(create_native_scanner(log_.get_positions().write_lsn));
}

SynchronizeResponse Synchronization::get_response(bool is_complete) const {
  return {incarnation_, is_complete, std::min(log_.get_positions().flush_lsn, request_.end_lsn)};
}

void Synchronization::send_replies(const Result<SynchronizeResponse>& response) {
  for (const auto& reply : std::exchange(replies_, {})) reply(response);
}

void Synchronization::finish(const Result<SynchronizeResponse>& response) {
  LogStore& log = log_;
  auto replies = std::exchange(replies_, {});
  // The handler destroys this object, and may change metadata that the replies depend on.
  std::exchange(handlers_.on_done, {})(response && response->is_complete);
  log.flush([response, replies = std::move(replies)](const Status& status) {
    for (const auto& reply : replies) reply(status ? response : make_error(status.error()));
  });
}

}  // namespace walwitness
