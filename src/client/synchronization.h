#pragma once

#include "replication/log_fetcher.h"

namespace walwitness {

/// Extends the local log through one Synchronize request's end_lsn, and answers that request and
/// its repetitions. The log must already be a prefix of base.history. Log above end_lsn stays until
/// an active history abandons it, because the claimed term may never become active.
class Synchronization {
 public:
  /// Who else appends to the log.
  enum class Appender : uint8_t {
    kNone,
    kReceiver,  ///< Wait for it, and copy if it stalls.
    kWriter,    ///< Only wait for it.
  };

  struct Handlers {
    /// The copy starts, and nothing else may append to the log from now on.
    std::function<void()> on_copy_start;
    /// The requests were answered. Must destroy the object.
    std::function<void(bool is_complete)> on_done;
  };

  Synchronization(EventLoop& loop, LogStore& log, Synchronize request, Incarnation incarnation,
                  Appender appender, Handlers handlers);

  const Synchronize& get_request() const { return request_; }
  bool is_copying() const { return appender_ == Appender::kNone; }

  /// `reply` is invoked on completion, or after Synchronize::kReplyInterval.
  void add_reply(Callback<SynchronizeResponse> reply);
  /// Answers the waiting requests. The caller then destroys the object.
  void cancel(const Error& error) { send_replies(make_error(error)); }

 private:
  void check_progress();
  void start_copy();
  SynchronizeResponse get_response(bool is_complete) const;
  void send_replies(const Result<SynchronizeResponse>& response);
  void finish(const Result<SynchronizeResponse>& response);

  EventLoop& loop_;
  LogStore& log_;
  const Synchronize request_;
  const Incarnation incarnation_;
  Appender appender_;
  Handlers handlers_;
  std::vector<Callback<SynchronizeResponse>> replies_;
  /// When write_lsn was last seen to advance, and its value.
  TimePoint progress_time_;
  Lsn progress_lsn_;
  std::unique_ptr<Timer> poll_timer_;
  std::unique_ptr<Timer> reply_timer_;
  std::optional<LogFetcher> fetcher_;
  Lifetime lifetime_;
};

}  // namespace walwitness
