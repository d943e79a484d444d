#include "postgres/standby_session.h"

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "protocol/offloaded_connection.h"

namespace walwitness::postgres {

StandbySession::StandbySession(ClusterView& cluster, std::unique_ptr<Client> client,
                               const std::shared_ptr<WalCompressor>& compressor)
    : cluster_(cluster),
      stream_(cluster.get_stream()),
      client_(std::move(client)),
      receive_time_(stream_.get_loop().get_time()),
      term_request_index_(cluster.request_term_check()) {
  if (client_->accepts_compression) {
    client_->connection =
        compress_connection(compressor, std::move(client_->connection), sent_bytes_);
  }
  if (EventLoop* forwarder_loop = stream_.find_forwarder_loop()) {
    client_->connection =
        offload_connection(stream_.get_loop(), *forwarder_loop, std::move(client_->connection));
  }
}

void StandbySession::handle_state_change() {
  if (is_closed()) return;
  const Status status = cluster_.check_serving();
  if (!status && !cluster_.is_transient(status.error())) return close(status.error());
  if (client_->is_sql &&
      !find_member(stream_.get_configuration().replicas, client_->application_name)) {
    return close({ErrorCode::kUnsupportedVersion, kOnlyReplicationMessage});
  }
  if (state_ != State::kWaitingForStream) {
    if (sender_ && status) sender_->send_available_wal();
  } else if (status) {
    send_greeting();
  } else if (stream_.get_loop().get_time() - receive_time_ >= WalSender::kMaxWait) {
    close(status.error());
  }
}

void StandbySession::handle_tick(TimePoint now) {
  handle_state_change();
  if (is_closed()) return;
  const Duration timeout = client_->is_sql ? kSqlSilenceTimeout : kSilenceTimeout;
  if (now - receive_time_ >= timeout) {
    return close({ErrorCode::kTimeout,
                  fmt::format("the client was silent for {}", format_duration(timeout))});
  }
  // The session stays open, because a standby that was only slow needs seconds to reconnect.
  if (now - receive_time_ >= kSessionTimeout) set_slot_limit(std::nullopt);
  if (now - std::max(receive_time_, keepalive_time_) >= kReaderKeepaliveInterval) {
    keepalive_time_ = now;
    send_keepalive(/*is_reply_requested=*/true);
  } else if (!has_sent_confirmed_end_ && cluster_.is_term_confirmed(term_request_index_)) {
    send_keepalive(/*is_reply_requested=*/false);
  }
}

std::optional<Lsn> StandbySession::get_claimed_lsn() const {
  const bool is_silent = stream_.get_loop().get_time() - receive_time_ >= kSessionTimeout;
  return sender_ && !is_silent ? std::optional(sender_->get_client_lsn()) : std::nullopt;
}

void StandbySession::begin_position_check() {
  checked_lsn_ = get_claimed_lsn();
}

void StandbySession::set_slot_limit(std::optional<Lsn> limit_lsn) {
  if (limit_lsn && !owns_slot() && has_sent_feedback_)
    cluster_.set_replica_feedback(replica_, feedback_);
  slot_limit_lsn_ = limit_lsn;
  if (sender_) sender_->set_slot_limit(limit_lsn);
}

void StandbySession::send_greeting() {
  // A witness stands in for the primary, so it passes target_session_attrs=read-write.
  const std::pair<std::string_view, std::string_view> parameters[] = {
      {"server_version", cluster_.get_metadata()->server_version},
      {"integer_datetimes", "on"},
      {"client_encoding", "SQL_ASCII"},
      {"standard_conforming_strings", "on"},
      {"in_hot_standby", "off"},
      {"default_transaction_read_only", "off"}};
  for (const auto& [name, value] : parameters) {
    send(encode_message('S', FieldWriter().write_string(name).write_string(value).take_output()));
  }
  // A standby names its temporary slot after the process ID.
  const auto process_id = static_cast<uint32_t>(stream_.get_loop().generate_random() >> 34) + 1;
  send(encode_message(
      'K', FieldWriter().write_integer(process_id).write_integer(uint32_t{0}).take_output()));
  send(encode_ready_for_query());
  state_ = State::kReady;
  client_->connection->set_handlers({.on_data =
                                         [this](const Bytes& data) {
                                           receive_time_ = stream_.get_loop().get_time();
                                           client_->input.add_input(data.view());
                                           process_input();
                                         },
                                     .on_sent =
                                         [this] {
                                           process_input();
                                           if (sender_) sender_->resume_sending();
                                         },
                                     .on_closed = [this](const Error& error) { close(error); }});
  process_input();
}

/// Stops reading from a client that does not read the results of its commands.
void StandbySession::process_input() {
  while (!is_closed()) {
    const bool is_blocked = state_ == State::kReady && client_->connection->get_queued_bytes() >=
                                                           stream_.get_options().read_bytes;
    if (std::exchange(is_reading_paused_, is_blocked) != is_blocked) {
      client_->connection->set_reading_paused(is_blocked);
    }
    if (is_blocked) return;
    const Result<std::optional<ClientMessage>> message = client_->input.take_message();
    if (!message) return close(message.error());
    if (!*message) return;
    if (const Status status = handle_message(**message); !status) return close(status.error());
  }
}

Status StandbySession::handle_message(const ClientMessage& message) {
  if (message.type == 'X') return make_error(ErrorCode::kUnavailable, "the client disconnected");
  if (state_ == State::kReady) {
    // Messages of COPY mode can still arrive after an error ended it.
    if (message.type == 'd' || message.type == 'c' || message.type == 'f') return {};
    FieldReader reader(message.body);
    if (const std::string_view text = reader.read_string();
        message.type == 'Q' && reader.is_complete()) {
      run_query(text);
      return {};
    }
  } else if (message.type == 'd') {
    return handle_copy_data(message.body);
  } else if (message.type == 'c') {
    if (state_ == State::kStreaming) send(encode_message('c', ""));
    finish_replication(std::exchange(ended_timeline_, std::nullopt));
    return {};
  }
  return make_error(ErrorCode::kProtocolError, "unexpected or malformed message of type={:#04x}",
                    static_cast<uint8_t>(message.type));
}

Status StandbySession::handle_copy_data(std::string_view body) {
  ASSIGN_OR_RETURN(const ReceiverMessage message, parse_receiver_message(body));
  if (const auto* status = std::get_if<StandbyStatus>(&message)) {
    if (auto& lsn = client_->stored_end_lsn) lsn = std::max(*lsn, status->flush_lsn);
    if (status->is_reply_requested) send_keepalive(/*is_reply_requested=*/false);
    return sender_ ? sender_->handle_status(*status) : Status();
  }
  feedback_ = std::get<Feedback>(message);
  has_sent_feedback_ = true;
  if (owns_slot()) cluster_.set_replica_feedback(replica_, feedback_);
  return {};
}

void StandbySession::finish_replication(const std::optional<TimelineRange>& ended_timeline) {
  sender_.reset();
  state_ = State::kReady;
  if (ended_timeline) {
    send(encode_row({{"next_tli", std::to_string(ended_timeline->next_timeline)},
                     {"next_tli_startpos", format_lsn(ended_timeline->end_lsn)}}));
  }
  send(encode_command_complete("START_STREAMING"));
  send_result("START_REPLICATION", {});
}

void StandbySession::fail_replication(const SqlError& error) {
  log_info("stream {}: cannot stream to '{}' at {}: {}", cluster_.get_name(),
           client_->application_name, client_->connection->get_peer_address(), error.message);
  send(encode_error(error, /*is_fatal=*/false) + encode_ready_for_query());
  state_ = State::kReady;
  sender_.reset();
}

void StandbySession::send_result(std::string_view tag, const std::vector<Column>& columns) {
  if (!columns.empty()) send(encode_row(columns));
  send(encode_command_complete(tag) + encode_ready_for_query());
}

/// Queued WAL shows just as well that the server is alive, and the client answers it.
void StandbySession::send_keepalive(bool is_reply_requested) {
  if (state_ != State::kStreaming || client_->connection->get_queued_bytes() > 0) return;
  has_sent_confirmed_end_ = cluster_.is_term_confirmed(term_request_index_);
  const Lsn end_lsn = cluster_.get_reported_end_lsn(term_request_index_, sender_->get_timeline());
  send(encode_message('d', encode_keepalive({end_lsn, is_reply_requested})));
}

void StandbySession::close(const Error& error) {
  const std::string message =
      fmt::format("stream {}: closed the session of '{}' at {}: {}", cluster_.get_name(),
                  client_->application_name, client_->connection->get_peer_address(), error);
  if (replica_.empty()) {
    log_debug("{}", message);
  } else {
    log_info("{}", message);
  }
  client_->send_refusal(error);
  state_ = State::kClosed;
  sender_.reset();
  client_.reset();
}

}  // namespace walwitness::postgres
