#include "walwitness/log_writer.h"

#include <deque>

#include "base/check.h"
#include "client/record_buffer.h"
#include "client/witness_session.h"

namespace walwitness {
namespace {

constexpr uint64_t kMaxAppendBytes = kMiB;
/// How long a new commit_lsn waits for an Append with records before it is sent alone.
constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(1);

/// While log is in flight, records are gathered for this long, since a send and its receipt cost
/// more than several commits, and the witness's lane is writing anyway. See journal/lanes.md.
constexpr Duration kSendInterval = std::chrono::microseconds(150);

/// Events only update positions. One deferred task per loop iteration then invokes the handlers
/// and submits the new records, so that they share a local write and a frame.
class NativeLogWriter final : public LogWriter {
 public:
  NativeLogWriter(EventLoop& loop, const Configuration& configuration, LogStore& log,
                  const LogWriterOptions& options, Handlers handlers)
      : loop_(loop),
        open_request_{configuration.stream, configuration.system_id, configuration.term,
                      configuration.primary.name, configuration.primary.incarnation},
        log_(log),
        options_(options),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        commit_lsn_(configuration.history.back().start_lsn),
        witness_flush_lsn_(commit_lsn_),
        submitted_lsn_(commit_lsn_),
        sent_lsn_(commit_lsn_),
        records_(commit_lsn_),
        commit_timer_(loop.create_timer([this] { send_appends(true); })),
        send_timer_(loop.create_timer([this] { send_appends(false); })),
        session_(loop, fmt::format("stream {}: writer", configuration.stream),
                 configuration.witness.address,
                 {ErrorCode::kStaleTerm, ErrorCode::kWrongSystemId, ErrorCode::kWrongIncarnation,
                  ErrorCode::kDataLoss},
                 create_session_handlers()) {
    CHECK(log.get_positions().write_lsn == commit_lsn_,
          "write_lsn={} differs from start_lsn={} of term={}", log.get_positions().write_lsn,
          commit_lsn_, configuration.term);
    log.set_handlers({.on_flushed = lifetime_.guard([this] { schedule_iteration(); }),
                      .on_failed = lifetime_.guard(
                          [this](const Error& error) { stop(error, handlers_->on_failed); })});
  }

  ~NativeLogWriter() override { append_to_log(); }

  Result<Lsn> append(std::string_view payload) override {
    if (payload.size() > kMaxRecordBytes) {
      return make_error(ErrorCode::kLimitExceeded, "record has size={}; the limit is {} bytes",
                        payload.size(), kMaxRecordBytes);
    }
    if (stop_error_) return make_error(*stop_error_);
    records_.append_record(payload, options_.compression);
    schedule_iteration();
    return records_.get_end_lsn();
  }

  bool is_full() const override {
    return records_.get_end_lsn() - commit_lsn_ > options_.max_uncommitted_bytes;
  }
  bool is_at_cap() const override { return records_.get_end_lsn() >= cap_lsn_; }
  Lsn get_commit_lsn() const override { return commit_lsn_; }
  Duration get_witness_silence() const override { return session_.get_silence(); }
  void set_stall(PrimaryStall stall) override { stall_ = stall; }
  void set_witness_address(const std::string& address) override { session_.set_address(address); }

  void confirm_term(Callback<void> on_done) override {
    confirmations_.push_back({sent_sequence_ + 1, std::move(on_done)});
    schedule_iteration();
  }

 private:
  struct Confirmation {
    uint64_t sequence = 0;
    Callback<void> on_done;
  };

  WitnessSession::Handlers create_session_handlers() {
    return {.on_connecting =
                [this](Channel& channel) {
                  channel.send(open_request_, WitnessSession::kOpenRequestId);
                },
            .on_open_response = [this](const Frame& frame) { return open_session(frame); },
            .on_frame = [this](const Frame& frame) { return receive_frame(frame); },
            .on_keepalive =
                [this] {
                  records_.free_idle_slabs();
                  send_appends(true);
                },
            .on_refused = [this](const Error& error) { stop(error, handlers_->on_fenced); }};
  }

  Status open_session(const Frame& frame) {
    ASSIGN_OR_RETURN(const auto response, decode_response<OpenWriterResponse>(frame));
    if (response.write_lsn < witness_flush_lsn_ || response.write_lsn > submitted_lsn_) {
      return make_error(ErrorCode::kDataLoss,
                        "stream {}: the witness has write_lsn={}, but it acknowledged {} and the "
                        "primary wrote {}",
                        open_request_.stream, response.write_lsn, witness_flush_lsn_,
                        submitted_lsn_);
    }
    sent_lsn_ = response.write_lsn;
    limit_lsn_ = {};
    is_append_due_ = true;
    return accept_progress(
        {response.progress.flush_lsn, response.progress.limit_lsn, 0, response.progress.cap_lsn});
  }

  Status receive_frame(const Frame& frame) {
    if (frame.type == Acknowledge::kType) {
      ASSIGN_OR_RETURN(const auto progress, decode_struct<Acknowledge>(frame.body));
      return accept_progress(progress);
    }
    if (frame.type != SlotReport::kType) return refuse_frame(frame);
    ASSIGN_OR_RETURN(slot_report_, decode_struct<SlotReport>(frame.body));
    schedule_iteration();
    return {};
  }

  Status accept_progress(const Acknowledge& progress) {
    if (progress.flush_lsn > sent_lsn_ || progress.confirm_sequence > sent_sequence_) {
      return make_error(ErrorCode::kProtocolError,
                        "the witness acknowledged flush_lsn={} and confirm_sequence={}, but only "
                        "{} and {} were sent",
                        progress.flush_lsn, progress.confirm_sequence, sent_lsn_, sent_sequence_);
    }
    witness_flush_lsn_ = std::max(witness_flush_lsn_, progress.flush_lsn);
    limit_lsn_ = std::max(limit_lsn_, progress.limit_lsn);
    was_at_cap_ |= is_at_cap();
    cap_lsn_ = progress.cap_lsn;
    confirmed_sequence_ = std::max(confirmed_sequence_, progress.confirm_sequence);
    schedule_iteration();
    return {};
  }

  void schedule_iteration() {
    if (std::exchange(is_iteration_scheduled_, true)) return;
    loop_.defer(lifetime_.guard([this] {
      is_iteration_scheduled_ = false;
      if (!invoke_handlers()) return;
      append_to_log();
      send_appends(std::exchange(is_append_due_, false));
    }));
  }

  /// Returns false if a handler destroyed the writer.
  bool invoke_handlers() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    const auto handlers = handlers_;
    const Lsn commit_lsn = std::min(witness_flush_lsn_, log_.get_positions().record_end_lsn);
    if (commit_lsn > commit_lsn_ && !stop_error_) {
      commit_lsn_ = commit_lsn;
      records_.get_queue().release(commit_lsn);
      handlers->on_commit(commit_lsn);
      if (token.expired()) return false;
    }
    while (!confirmations_.empty() &&
           (stop_error_ || confirmations_.front().sequence <= confirmed_sequence_)) {
      const Callback<void> on_done = std::move(confirmations_.front().on_done);
      confirmations_.pop_front();
      on_done(stop_error_ ? Status(make_error(*stop_error_)) : Status());
      if (token.expired()) return false;
    }
    if (std::exchange(was_at_cap_, false) && !is_at_cap() && handlers->on_below_cap) {
      handlers->on_below_cap();
      if (token.expired()) return false;
    }
    if (const auto report = std::exchange(slot_report_, {}); report && handlers->on_slots) {
      handlers->on_slots(report->slots);
    }
    return !token.expired();
  }

  void append_to_log() {
    const LogQueue& queue = records_.get_queue();
    while (submitted_lsn_ < queue.get_end_lsn()) {
      // Every slice of the queue ends at a record boundary.
      Bytes data = queue.get_slice(submitted_lsn_, SIZE_MAX);
      submitted_lsn_ += data.size();
      log_.append(std::move(data), {.record_end_lsn = submitted_lsn_, .commit_lsn = commit_lsn_});
    }
  }

  /// Sends the records that the window permits. `is_due` sends an Append even without records.
  void send_appends(bool is_due) {
    Channel* channel = session_.get_open_channel();
    if (channel == nullptr) return;
    if (!confirmations_.empty() && confirmations_.back().sequence > sent_sequence_) {
      ++sent_sequence_;
      is_due = true;
    }
    const Lsn end_lsn = std::max(sent_lsn_, std::min(submitted_lsn_, limit_lsn_));
    if (!is_due && sent_lsn_ == end_lsn) {
      if (sent_commit_lsn_ < commit_lsn_ && !commit_timer_->is_started()) {
        commit_timer_->start(kCommitNoticeDelay);
      }
      return;
    }
    const TimePoint now = loop_.get_time();
    if (!is_due && witness_flush_lsn_ < sent_lsn_ && now < next_send_time_) {
      if (!send_timer_->is_started()) send_timer_->start(next_send_time_ - now);
      return;
    }
    next_send_time_ = now + kSendInterval;
    send_timer_->cancel();
    do {
      const Append message{open_request_.term, sent_lsn_, commit_lsn_, sent_sequence_, stall_};
      sent_lsn_ = std::min(end_lsn, sent_lsn_ + kMaxAppendBytes);
      records_.get_queue().collect_slices(message.begin_lsn, sent_lsn_, slices_);
      channel->send_with_payload(message, slices_);
      slices_.clear();
    } while (sent_lsn_ < end_lsn);
    sent_commit_lsn_ = commit_lsn_;
    commit_timer_->cancel();
  }

  void stop(const Error& error, std::function<void(Error)> on_stopped) {
    if (stop_error_) return;
    stop_error_ = error;
    session_.stop();
    schedule_iteration();
    if (on_stopped) on_stopped(error);
  }

  EventLoop& loop_;
  const OpenWriter open_request_;
  LogStore& log_;
  const LogWriterOptions options_;
  /// Shared, so that a running handler survives the writer.
  const std::shared_ptr<Handlers> handlers_;
  /// Invariant: commit_lsn_ <= witness_flush_lsn_ <= sent_lsn_ <= submitted_lsn_.
  Lsn commit_lsn_;
  Lsn witness_flush_lsn_;
  /// End of the records that were passed to the local log.
  Lsn submitted_lsn_;
  Lsn sent_lsn_;
  Lsn sent_commit_lsn_;
  Lsn limit_lsn_;
  Lsn cap_lsn_;
  bool was_at_cap_ = false;
  /// Holds the log from commit_lsn_.
  RecordBuffer records_;
  std::vector<Bytes> slices_;
  std::deque<Confirmation> confirmations_;
  uint64_t sent_sequence_ = 0;
  uint64_t confirmed_sequence_ = 0;
  PrimaryStall stall_ = PrimaryStall::kNone;
  std::optional<SlotReport> slot_report_;
  std::optional<Error> stop_error_;
  bool is_iteration_scheduled_ = false;
  bool is_append_due_ = false;
  TimePoint next_send_time_;
  std::unique_ptr<Timer> commit_timer_;
  std::unique_ptr<Timer> send_timer_;
  WitnessSession session_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<LogWriter> create_log_writer(EventLoop& loop, const Configuration& configuration,
                                             LogStore& log, const LogWriterOptions& options,
                                             LogWriter::Handlers handlers) {
  CHECK(!configuration.history.empty(), "stream {} has no active term", configuration.stream);
  return std::make_unique<NativeLogWriter>(loop, configuration, log, options, std::move(handlers));
}

}  // namespace walwitness
