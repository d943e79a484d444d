#include "client/witness_link.h"

#include "base/check.h"

namespace walwitness {
namespace {

constexpr uint64_t kMaxAppendBytes = kMiB;
/// Bounds the send queue of a slow witness while another one confirms the term.
constexpr uint64_t kMaxUnconfirmedCount = 1024;

}  // namespace

WitnessLink::WitnessLink(EventLoop& loop, const Configuration& configuration, const Member& witness,
                         OutgoingLog& log, Handlers handlers)
    : loop_(loop),
      open_request_{
          configuration.stream,       configuration.system_id,           configuration.term,
          configuration.primary.name, configuration.primary.incarnation, witness.added_revision},
      log_(log),
      handlers_(std::move(handlers)),
      // Only the first witness of a term is known to hold the earlier terms.
      progress_{
          .flush_lsn = witness.added_revision == 0 ? configuration.history.back().start_lsn : Lsn{},
          .cap_lsn = {}},
      sent_lsn_(progress_.flush_lsn),
      session_(loop, fmt::format("stream {}: writer", configuration.stream), witness.address,
               {ErrorCode::kStaleTerm, ErrorCode::kWrongSystemId, ErrorCode::kWrongIncarnation,
                ErrorCode::kDataLoss, ErrorCode::kNoSpace},
               create_session_handlers()) {}

WitnessSession::Handlers WitnessLink::create_session_handlers() {
  return {.on_connecting = [this](Channel& channel) { send_open_request(channel); },
          .on_open_response = [this](const Frame& frame) { return open_session(frame); },
          .on_frame = [this](const Frame& frame) { return receive_frame(frame); },
          .on_keepalive =
              [this] {
                request_append();
                handlers_.on_keepalive();
              },
          .on_refused =
              [this](const Error& error) {
                is_refused_ = true;
                progress_ = {.cap_lsn = {}};
                std::function(handlers_.on_refused)(error);
              }};
}

void WitnessLink::send_open_request(Channel& channel) {
  const bool must_skip = progress_.flush_lsn < log_.records.get_start_lsn();
  open_request_.start_lsn = must_skip ? log_.commit_lsn : Lsn{};
  sent_lsn_ = std::max(sent_lsn_, open_request_.start_lsn);
  channel.send(open_request_, WitnessSession::kOpenRequestId);
}

Status WitnessLink::open_session(const Frame& frame) {
  ASSIGN_OR_RETURN(const auto response, decode_response<OpenWriterResponse>(frame));
  if (response.write_lsn < progress_.flush_lsn || response.write_lsn > log_.submitted_lsn) {
    return make_error(ErrorCode::kDataLoss,
                      "stream {}: the witness has write_lsn={}, but it acknowledged {} and the "
                      "primary wrote {}",
                      open_request_.stream, response.write_lsn, progress_.flush_lsn,
                      log_.submitted_lsn);
  }
  sent_lsn_ = response.write_lsn;
  progress_.limit_lsn = {};
  request_append();
  return accept_progress({response.progress.flush_lsn, response.progress.limit_lsn, 0,
                          response.progress.cap_lsn, response.progress.send_time});
}

Status WitnessLink::receive_frame(const Frame& frame) {
  if (frame.type == Acknowledge::kType) {
    ASSIGN_OR_RETURN(const auto progress, decode_struct<Acknowledge>(frame.body));
    return accept_progress(progress);
  }
  if (frame.type != SlotReport::kType) return refuse_frame(frame);
  ASSIGN_OR_RETURN(slot_report_, decode_struct<SlotReport>(frame.body));
  handlers_.on_message();
  return {};
}

Status WitnessLink::accept_progress(const Acknowledge& progress) {
  if (progress.flush_lsn > sent_lsn_ || progress.confirm_sequence > sent_sequence_) {
    return make_error(ErrorCode::kProtocolError,
                      "the witness acknowledged flush_lsn={} and confirm_sequence={}, but only "
                      "{} and {} were sent",
                      progress.flush_lsn, progress.confirm_sequence, sent_lsn_, sent_sequence_);
  }
  // The bound keeps echo_time from overflowing.
  witness_time_ = std::min(progress.send_time, Duration::max() / 2);
  acknowledge_time_ = loop_.get_time();
  progress_ = {std::max(progress_.flush_lsn, progress.flush_lsn),
               std::max(progress_.limit_lsn, progress.limit_lsn),
               std::max(progress_.confirm_sequence, progress.confirm_sequence), progress.cap_lsn};
  handlers_.on_message();
  // The witness has shown that it is alive, so a new session will find it.
  if (const Lsn start_lsn = log_.records.get_start_lsn(); sent_lsn_ < start_lsn) {
    return make_error(ErrorCode::kUnavailable,
                      "the witness needs the log from lsn={}, and the buffer starts at {}",
                      sent_lsn_, start_lsn);
  }
  return {};
}

Lsn WitnessLink::get_needed_lsn(Lsn min_lsn) const {
  if (is_refused_ || sent_lsn_ < min_lsn) return kMaxLsn;
  return std::max({progress_.flush_lsn, open_request_.start_lsn, min_lsn});
}

bool WitnessLink::is_append_due() const {
  const bool is_confirmation_due =
      sent_sequence_ < log_.confirm_sequence &&
      sent_sequence_ - progress_.confirm_sequence < kMaxUnconfirmedCount;
  return is_open() && (is_append_requested_ || is_confirmation_due);
}

void WitnessLink::send_appends() {
  if (!is_append_due() && !has_unsent_log()) return;
  const LogQueue& queue = log_.records.get_queue();
  const Lsn end_lsn = has_unsent_log() ? get_send_limit() : sent_lsn_;
  sent_commit_lsn_ = get_commit_lsn();
  sent_sequence_ = log_.confirm_sequence;
  is_append_requested_ = false;
  const Duration echo_time = witness_time_ > Duration{}
                                 ? witness_time_ + (loop_.get_time() - acknowledge_time_)
                                 : Duration{};
  do {
    const Append message{open_request_.term, sent_lsn_,  sent_commit_lsn_,
                         sent_sequence_,     log_.stall, echo_time};
    sent_lsn_ = std::min(end_lsn, sent_lsn_ + kMaxAppendBytes);
    if (message.begin_lsn < sent_lsn_) queue.collect_slices(message.begin_lsn, sent_lsn_, slices_);
    session_.get_open_channel()->send_with_payload(message, slices_);
    slices_.clear();
  } while (sent_lsn_ < end_lsn);
}

}  // namespace walwitness
