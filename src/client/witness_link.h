#pragma once

#include "client/record_buffer.h"
#include "client/witness_session.h"

namespace walwitness {

/// What a LogWriter sends to each of its witnesses.
struct OutgoingLog {
  explicit OutgoingLog(Lsn start_lsn)
      : records(start_lsn), commit_lsn(start_lsn), submitted_lsn(start_lsn) {}

  /// Holds the log from commit_lsn, and older log for a witness that lags.
  RecordBuffer records;
  Lsn commit_lsn;
  /// End of the records that were passed to the local log. No others are sent.
  Lsn submitted_lsn;
  uint64_t confirm_sequence = 0;
  PrimaryStall stall = PrimaryStall::kNone;
};

/// A primary's writer session with one membership of one witness, across reconnections. Only
/// on_refused may destroy the link.
class WitnessLink {
 public:
  struct Handlers {
    /// The witness has opened the session, or sent positions or slots.
    Task on_message;
    /// is_append_due has become true, because the session needs a keepalive.
    Task on_keepalive;
    /// The witness refuses for good, or its log contradicts its acknowledgements.
    std::function<void(const Error& error)> on_refused;
  };

  /// `log` must outlive the link.
  WitnessLink(EventLoop& loop, const Configuration& configuration, const Member& witness,
              OutgoingLog& log, Handlers handlers);

  uint64_t get_added_revision() const { return open_request_.added_revision; }
  bool is_open() const { return session_.get_open_channel() != nullptr; }
  bool is_refused() const { return is_refused_; }
  Duration get_silence() const { return session_.get_silence(); }
  /// Returns the highest values that the witness has sent, except cap_lsn, which is the last.
  const Acknowledge& get_progress() const { return progress_; }
  Lsn get_sent_lsn() const { return sent_lsn_; }
  /// Returns the position from which the link may still send, or kMaxLsn if it has fallen behind
  /// `min_lsn` and so will skip.
  Lsn get_needed_lsn(Lsn min_lsn) const;
  std::optional<SlotReport> take_slot_report() { return std::exchange(slot_report_, {}); }

  /// Each is false while the session is closed.
  bool is_append_due() const;
  bool has_unsent_log() const {
    return is_open() && sent_lsn_ < get_send_limit() && sent_lsn_ >= log_.records.get_start_lsn();
  }
  bool has_unsent_commit() const { return is_open() && sent_commit_lsn_ < get_commit_lsn(); }

  /// Makes an Append due even without records.
  void request_append() { is_append_requested_ = true; }
  /// Sends the records that the window permits, or an empty Append if one is due.
  void send_appends();
  void set_address(const std::string& address) { session_.set_address(address); }
  void stop() { session_.stop(); }

 private:
  WitnessSession::Handlers create_session_handlers();
  void send_open_request(Channel& channel);
  Status open_session(const Frame& frame);
  Status receive_frame(const Frame& frame);
  Status accept_progress(const Acknowledge& progress);
  Lsn get_send_limit() const { return std::min(log_.submitted_lsn, progress_.limit_lsn); }
  /// A witness is never told of a commit that it does not hold.
  Lsn get_commit_lsn() const { return std::min(log_.commit_lsn, progress_.flush_lsn); }

  EventLoop& loop_;
  OpenWriter open_request_;
  OutgoingLog& log_;
  const Handlers handlers_;
  /// Invariant: progress_.flush_lsn <= sent_lsn_ <= log_.submitted_lsn.
  Acknowledge progress_;
  Lsn sent_lsn_;
  Lsn sent_commit_lsn_;
  uint64_t sent_sequence_ = 0;
  /// The send_time of the session's last Acknowledge, and when that arrived.
  Duration witness_time_{};
  TimePoint acknowledge_time_;
  bool is_append_requested_ = false;
  bool is_refused_ = false;
  std::optional<SlotReport> slot_report_;
  std::vector<Bytes> slices_;
  WitnessSession session_;
};

}  // namespace walwitness
