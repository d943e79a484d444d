#include "witness/native/native_sessions.h"

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

/// Sends are most of an idle stream's cost. A primary that a controller probes asks for one sooner.
constexpr Duration kIdleAcknowledgeInterval = std::chrono::milliseconds(500);

template <typename Message>
Result<Message> decode_session_message(const Frame& frame) {
  if (frame.type == Message::kType && frame.request_id == 0) {
    return decode_struct<Message>(frame.body);
  }
  return make_error(
      ErrorCode::kProtocolError,
      "received message type={} with request_id={}, expected type={} with request_id=0",
      static_cast<int>(frame.type), frame.request_id, static_cast<int>(Message::kType));
}

}  // namespace

NativeSession::NativeSession(AdapterStream& stream, std::unique_ptr<Channel> channel,
                             uint32_t request_id, Task on_ended)
    : stream_(stream),
      channel_(std::move(channel)),
      request_id_(request_id),
      on_ended_(std::move(on_ended)) {}

void NativeSession::start_receiving() {
  receive_time_ = stream_.get_loop().get_time();
  channel_->set_handlers({.on_frame =
                              [this](const Frame& frame) {
                                has_received_ = true;
                                const Status status = handle_frame(frame);
                                if (status) return;
                                log_warning("stream {}: closing the session of {}: {}",
                                            stream_.get_configuration().stream,
                                            channel_->get_connection().get_peer_address(),
                                            status.error());
                                end(status.error());
                              },
                          .on_sent =
                              [this] {
                                send_slot_report();
                                send_pending();
                              },
                          .on_closed = [this](const Error&) { std::exchange(on_ended_, {})(); }});
  send_slot_report();
}

void NativeSession::end(const Error& error) {
  channel_->send_error(error, request_id_);
  std::exchange(on_ended_, {})();
}

bool NativeSession::can_send() const {
  return channel_->get_connection().get_queued_bytes() < stream_.get_options().read_bytes;
}

void NativeSession::handle_tick(TimePoint now) {
  if (request_id_ != 0) return;
  if (std::exchange(has_received_, false)) receive_time_ = now;
  if (now - receive_time_ >= kSessionTimeout) {
    return end({ErrorCode::kTimeout, fmt::format("no message arrived within timeout={}",
                                                 format_duration(kSessionTimeout))});
  }
  send_keepalive();
}

void NativeSession::handle_slots_change() {
  is_slot_report_due_ = true;
  if (request_id_ == 0) send_slot_report();
}

void NativeSession::send_slot_report() {
  if (!is_slot_report_due_ || !can_send()) return;
  is_slot_report_due_ = false;
  channel_->send(SlotReport{stream_.get_durable_slots()});
}

void NativeWriterSession::open() {
  if (const Status skipped = stream_.skip_log(start_lsn_); !skipped) return end(skipped.error());
  Result<std::unique_ptr<StreamWriter>> writer =
      stream_.open_writer({.on_progress = [this](const WriterProgress&) { request_acknowledge(); },
                           .on_closed = [this](const Error& error) { end(error); }});
  if (!writer) return end(writer.error());
  writer_ = std::move(*writer);
  term_ = stream_.get_configuration().term;
  accept_request(OpenWriterResponse{writer_->get_write_lsn(), make_acknowledge()});
}

Acknowledge NativeWriterSession::make_acknowledge() const {
  const WriterProgress progress = writer_->get_progress();
  return {progress.flush_lsn, progress.limit_lsn, confirm_sequence_, writer_->get_cap_lsn(),
          stream_.get_loop().get_time().time_since_epoch()};
}

Status NativeWriterSession::handle_frame(const Frame& frame) {
  ASSIGN_OR_RETURN(const Append append, decode_session_message<Append>(frame));
  if (append.term != term_) {
    return make_error(append.term < term_ ? ErrorCode::kStaleTerm : ErrorCode::kProtocolError,
                      "Append has term={} in a session of term={}", append.term, term_);
  }
  const Lsn begin_lsn = append.begin_lsn + frame.payload_offset;
  const Lsn limit_lsn = writer_->get_progress().limit_lsn;
  if (begin_lsn == writer_->get_write_lsn() && frame.payload.size() > limit_lsn - begin_lsn) {
    return make_error(ErrorCode::kLimitExceeded, "Append reaches lsn={}, past limit_lsn={}",
                      begin_lsn + frame.payload.size(), limit_lsn);
  }
  RETURN_IF_ERROR(writer_->advance_commit_lsn(append.commit_lsn));
  writer_->set_stall(append.stall);
  if (append.echo_time > Duration{} && std::exchange(is_round_trip_due_, false)) {
    const Duration round_trip = stream_.get_loop().get_time() - TimePoint(append.echo_time);
    // The two clocks' rates differ slightly, which can make a short round trip negative.
    if (round_trip > -kKeepaliveInterval && round_trip < kSessionTimeout)
      writer_->record_round_trip(round_trip);
  }
  const size_t overhead_bytes =
      frame.payload_offset == 0 ? sizeof(FrameHeader) + frame.body.size() : 0;
  RETURN_IF_ERROR(writer_->append(begin_lsn, packer_.pack_payload(frame.payload, overhead_bytes)));
  // Fencing destroys the session, so the term is current for as long as frames arrive here.
  if (append.confirm_sequence > confirm_sequence_) {
    confirm_sequence_ = append.confirm_sequence;
    stream_.get_loop().allow_polling();
    request_acknowledge();
  }
  return {};
}

void NativeWriterSession::send_keepalive() {
  is_round_trip_due_ = true;
  idle_duration_ += kKeepaliveInterval;
  if (idle_duration_ >= kIdleAcknowledgeInterval || sent_cap_lsn_ != writer_->get_cap_lsn()) {
    request_acknowledge();
  }
}

void NativeWriterSession::request_acknowledge() {
  is_acknowledge_due_ = true;
  send_pending();
}

void NativeWriterSession::send_pending() {
  if (!is_acknowledge_due_ || !can_send()) return;
  is_acknowledge_due_ = false;
  const Acknowledge acknowledge = make_acknowledge();
  sent_cap_lsn_ = acknowledge.cap_lsn;
  idle_duration_ = {};
  channel_->send(acknowledge);
}

void NativeReaderSession::open() {
  stream_.open_reader(
      request_, lifetime_.guard([this](Result<std::unique_ptr<StreamReader>> reader) {
        if (!reader) return end(reader.error());
        reader_ = std::move(*reader);
        reader_->set_handlers({.on_readable = [this] { send_available_log(); },
                               .on_closed = [this](const Error& error) { end(error); }});
        accept_request(OpenReaderResponse{stream_.get_flush_lsn(), stream_.get_commit_lsn()});
      }));
}

void NativeReaderSession::handle_state_change() {
  const std::string address = get_replica_address(stream_.get_configuration(), request_.replica);
  if (address.empty() || address == address_) return;
  end({ErrorCode::kUnavailable,
       fmt::format("replica {} has moved to {}", request_.replica, address)});
}

Status NativeReaderSession::handle_frame(const Frame& frame) {
  ASSIGN_OR_RETURN(const ReaderProgress progress, decode_session_message<ReaderProgress>(frame));
  if (progress.flush_lsn > reader_->get_next_lsn() || !frame.payload.empty()) {
    return make_error(
        ErrorCode::kProtocolError,
        "ReaderProgress has flush_lsn={} and payload_size={}; expected no payload and "
        "at most sent_lsn={}",
        progress.flush_lsn, frame.payload.size(), reader_->get_next_lsn());
  }
  reader_->report_flush_lsn(progress.flush_lsn);
  reader_->report_replay_lsn(progress.replay_lsn);
  return {};
}

void NativeReaderSession::send_keepalive() {
  idle_duration_ += kKeepaliveInterval;
  const bool is_due =
      idle_duration_ >= kReaderKeepaliveInterval || sent_commit_lsn_ < stream_.get_commit_lsn();
  if (is_due && can_send()) send_log_data(reader_->get_next_lsn());
}

void NativeReaderSession::send_log_data(Lsn begin_lsn) {
  sent_commit_lsn_ = stream_.get_commit_lsn();
  idle_duration_ = {};
  channel_->send_with_payload(LogData{begin_lsn, sent_commit_lsn_}, parts_);
  parts_.clear();
}

/// Log that was committed during a send waits for StreamOptions::forward_interval.
void NativeReaderSession::send_pending() {
  if (is_held_back_) send_available_log();
}

void NativeReaderSession::send_available_log() {
  const size_t max_bytes = std::min(stream_.get_options().read_bytes, kMaxFramePayloadBytes);
  is_held_back_ = false;
  while (can_send()) {
    const Lsn begin_lsn = reader_->get_next_lsn();
    const size_t size = reader_->take_log(max_bytes, parts_);
    if (size == 0) return;
    reader_->report_sent_bytes(size);
    send_log_data(begin_lsn);
  }
  is_held_back_ = true;
}

}  // namespace walwitness
