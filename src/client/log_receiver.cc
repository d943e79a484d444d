#include "client/log_receiver.h"

#include "base/check.h"
#include "replication/record_block.h"

namespace walwitness {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(10);

}  // namespace

LogReceiver::LogReceiver(EventLoop& loop, const Configuration& configuration,
                         const std::string& replica_name, Incarnation incarnation, LogStore& log,
                         LogApplier& applier, Handlers handlers, uint64_t max_record_bytes)
    : open_request_{configuration.stream,
                    configuration.system_id,
                    configuration.term,
                    replica_name,
                    {},
                    incarnation},
      history_(configuration.history),
      revision_(configuration.revision),
      owner_(configuration.witness),
      log_(log),
      applier_(applier),
      handlers_(std::move(handlers)),
      max_record_bytes_(max_record_bytes),
      progress_timer_(loop.create_timer([this] { send_progress(); })),
      session_(loop, fmt::format("stream {}: replica {}", configuration.stream, replica_name),
               configuration.witness.address,
               {ErrorCode::kResyncRequired, ErrorCode::kHistoryDiverged, ErrorCode::kStaleTerm,
                ErrorCode::kWrongSystemId},
               create_session_handlers()) {}

WitnessSession::Handlers LogReceiver::create_session_handlers() {
  return {.on_connecting = [this](Channel& channel) { send_open_request(channel); },
          .on_open_response = [this](const Frame& frame) { return open_session(frame); },
          .on_frame = [this](const Frame& frame) { return receive_frame(frame); },
          .on_keepalive = [this] { send_keepalive(); },
          .on_refused = handlers_.on_stopped};
}

void LogReceiver::set_configuration(const Configuration& configuration) {
  if (configuration.term != open_request_.term || configuration.revision < revision_) return;
  revision_ = configuration.revision;
  const Member previous_owner = std::exchange(owner_, configuration.witness);
  session_.set_address(owner_.address);
  if (owner_.added_revision != previous_owner.added_revision) session_.reconnect();
}

void LogReceiver::handle_progress() {
  update_flow_control();
  if (log_.get_positions().record_end_lsn > reported_lsn_ && !progress_timer_->is_started()) {
    progress_timer_->start(kProgressInterval);
  }
}

void LogReceiver::send_open_request(Channel& channel) {
  truncate_to_durable_record(log_);
  idle_duration_ = kReaderKeepaliveInterval;
  reported_lsn_ = log_.get_positions().record_end_lsn;
  scanner_ = create_native_scanner(reported_lsn_);
  open_request_.position = get_log_position(history_, reported_lsn_);
  channel.send(open_request_, WitnessSession::kOpenRequestId);
}

Status LogReceiver::open_session(const Frame& frame) {
  ASSIGN_OR_RETURN(const auto response, decode_response<OpenReaderResponse>(frame));
  // The flush_lsn of a leaving owner is no read floor: it receives no log.
  if (owner_.state == WitnessState::kLeaving)
    return make_error(ErrorCode::kUnavailable, "witness {} is leaving", owner_.name);
  applier_.advance_commit_lsn(response.commit_lsn);
  handlers_.on_connected(response.flush_lsn);
  return {};
}

Status LogReceiver::receive_frame(const Frame& frame) {
  if (frame.type == LogData::kType) return receive_log(frame);
  if (frame.type != SlotReport::kType) return refuse_frame(frame);
  ASSIGN_OR_RETURN(const auto report, decode_struct<SlotReport>(frame.body));
  handlers_.on_slots(report.slots);
  return {};
}

Status LogReceiver::receive_log(const Frame& frame) {
  ASSIGN_OR_RETURN(const auto message, decode_struct<LogData>(frame.body));
  applier_.advance_commit_lsn(message.commit_lsn);
  if (frame.payload.empty()) return {};
  const Lsn begin_lsn = message.begin_lsn + frame.payload_offset;
  const Lsn write_lsn = log_.get_positions().write_lsn;
  if (begin_lsn != write_lsn) {
    return make_error(begin_lsn > write_lsn ? ErrorCode::kLogGap : ErrorCode::kLogOverwrite,
                      "the witness sent begin_lsn={}, expected {}", begin_lsn, write_lsn);
  }
  if (frame.payload.size() > message.commit_lsn - begin_lsn) {
    return make_error(ErrorCode::kProtocolError, "the witness sent [{}, {}) with commit_lsn={}",
                      begin_lsn, begin_lsn + frame.payload.size(), message.commit_lsn);
  }
  ASSIGN_OR_RETURN(const Lsn record_end_lsn, scanner_->scan(frame.payload.view()));
  // The primary refuses such a record, unless it has not reached this node since its own start.
  if (const uint64_t partial_bytes = write_lsn + frame.payload.size() - record_end_lsn;
      partial_bytes > max_record_bytes_ + kMaxBlockBytes) {
    return make_error(
        ErrorCode::kResyncRequired,
        "the record at lsn={} exceeds the {} bytes that the local log's capacity permits",
        record_end_lsn, max_record_bytes_);
  }
  log_.append(frame.payload, {.record_end_lsn = record_end_lsn, .commit_lsn = record_end_lsn});
  update_flow_control();
  return {};
}

void LogReceiver::update_flow_control() {
  // Both amounts drain without further input, so a record larger than the window still passes.
  const LogPositions& positions = log_.get_positions();
  session_.set_reading_paused(positions.write_lsn - positions.flush_lsn > kWindowBytes ||
                              applier_.get_backlog_bytes() > kWindowBytes);
}

void LogReceiver::send_keepalive() {
  idle_duration_ += kKeepaliveInterval;
  if (idle_duration_ >= kReaderKeepaliveInterval ||
      reported_replay_lsn_ != applier_.get_applied_lsn()) {
    send_progress();
  }
}

void LogReceiver::send_progress() {
  Channel* channel = session_.get_open_channel();
  if (channel == nullptr) return;
  reported_lsn_ = log_.get_positions().record_end_lsn;
  reported_replay_lsn_ = applier_.get_applied_lsn();
  idle_duration_ = {};
  channel->send(ReaderProgress{reported_lsn_, reported_replay_lsn_});
}

}  // namespace walwitness
