#include "postgres/replication_connection.h"

#include "base/check.h"
#include "base/logging.h"
#include "postgres/error_cause.h"
#include "postgres/wire.h"

namespace walwitness::postgres {

ReplicationConnection::ReplicationConnection(EventLoop& loop, PqOptions options)
    : address_(options.address),
      login_(std::make_unique<PqConnection>(loop, std::move(options))),
      process_timer_(loop.create_timer([this] { process_input(); })) {
  login_->release_session(
      [this](Result<ServerSession> session) { finish_login(std::move(session)); });
}

ReplicationConnection::ReplicationConnection(EventLoop& loop, std::string address,
                                             ServerSession session)
    : address_(std::move(address)), process_timer_(loop.create_timer([this] { process_input(); })) {
  start_session(std::move(session));
}

ReplicationConnection::~ReplicationConnection() {
  // Without Terminate, the server logs an unexpected end of the stream.
  if (session_.connection) session_.connection->send_copy(encode_message('X', ""));
}

void ReplicationConnection::finish_login(Result<ServerSession> session) {
  login_sqlstate_ = std::exchange(login_, nullptr)->get_sqlstate();
  session ? start_session(std::move(*session)) : fail(std::move(session.error()));
  process_input();
}

void ReplicationConnection::start_session(ServerSession session) {
  session_ = std::move(session);
  const auto on_data = [this](Bytes data) {
    reader_.set_input(std::move(data));
    process_input();
  };
  const auto on_closed = [this](const Error& error) {
    close_error_ = {ErrorCode::kUnavailable,
                    fmt::format("PostgreSQL at {}: {}", address_, error.message)};
    process_input();
  };
  session_.connection->set_handlers({.on_data = on_data, .on_closed = on_closed});
  update_transport_pause();
}

void ReplicationConnection::execute(std::string text, Callback<PqResult> on_done) {
  start_copy(std::move(text), {.on_done = std::move(on_done)});
}

void ReplicationConnection::start_copy(std::string text, CopyHandlers handlers) {
  commands_.push_back(
      std::make_shared<Command>(Command{.text = std::move(text), .handlers = std::move(handlers)}));
  process_timer_->start({});
}

void ReplicationConnection::send_copy_data(std::string_view body) {
  if (!is_copying_) return;
  session_.connection->send_copy(encode_message('d', "", body.size()));
  session_.connection->send_copy(body);
}

void ReplicationConnection::send_status(const StandbyStatus& status) {
  status_buffer_ = encode_status(status, std::move(status_buffer_));
  send_copy_data(status_buffer_);
}

void ReplicationConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) == is_paused) return;
  is_paused ? update_transport_pause() : process_timer_->start({});
}

/// The reader holds one input at a time, so the transport resumes only after that is used up.
void ReplicationConnection::update_transport_pause() {
  const bool is_paused = is_reading_paused_ || reader_.has_input();
  if (session_.connection && std::exchange(is_transport_paused_, is_paused) != is_paused) {
    session_.connection->set_reading_paused(is_paused);
  }
}

std::string ReplicationConnection::get_server_parameter(const std::string& name) const {
  const auto parameter = session_.parameters.find(name);
  return parameter == session_.parameters.end() ? "" : parameter->second;
}

void ReplicationConnection::process_input() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  while (session_.connection && !is_reading_paused_) {
    send_queued_commands();
    Result<std::optional<ServerMessageReader::Item>> item = reader_.take_item();
    if (item && !*item) {
      if (close_error_) fail(*close_error_);
      break;
    }
    const Status status = item ? handle_item(std::move(**item)) : make_error(item.error());
    if (token.expired()) return;
    if (status) continue;
    fail({status.error().code,
          fmt::format("PostgreSQL at {}: {}", address_, status.error().message)});
  }
  update_transport_pause();
  while (!token.expired() && failure_ && !commands_.empty()) {
    Command& command = *commands_.front();
    if (command.result) command.result = make_error(*failure_);
    finish_command();
  }
}

/// Pipelines the commands up to the first that can enter COPY BOTH mode, which admits no query.
void ReplicationConnection::send_queued_commands() {
  for (const std::shared_ptr<Command>& command : commands_) {
    if (!std::exchange(command->is_sent, true)) {
      session_.connection->send_copy(
          encode_message('Q', FieldWriter().write_string(command->text).take_output()));
    }
    if (command->handlers.on_message) return;
  }
}

Status ReplicationConnection::handle_item(ServerMessageReader::Item item) {
  // A handler can destroy `this` while it runs.
  const std::shared_ptr<Command> command = commands_.empty() ? nullptr : commands_.front();
  if (auto* wal = std::get_if<WalData>(&item)) {
    if (!is_copying_) return make_error(ErrorCode::kProtocolError, "it sent WAL outside COPY");
    if (command->handlers.on_wal) command->handlers.on_wal(std::move(*wal));
    return {};
  }
  const auto& message = std::get<ServerMessage>(item);
  if (message.type == 'N') {
    log_debug("PostgreSQL notice: {}", parse_server_error(message.body).message);
  } else if (message.type == 'E') {
    record_server_error(message.body);
  } else if (message.type == 'S') {
    FieldReader reader(message.body);
    const auto parameter = session_.parameters.find(std::string(reader.read_string()));
    if (parameter != session_.parameters.end()) parameter->second = reader.read_string();
  } else if (command) {
    return handle_reply(*command, message);
  } else {
    return make_error(ErrorCode::kProtocolError, "it sent a message of type={:#04x} to no command",
                      static_cast<uint8_t>(message.type));
  }
  return {};
}

Status ReplicationConnection::handle_reply(Command& command, const ServerMessage& message) {
  switch (message.type) {
    case 'd':
      // A WAL sender can send keepalives after its CopyDone.
      if (is_copying_) command.handlers.on_message(message.body);
      return {};
    case 'W':
      if (!command.handlers.on_message) break;
      is_copying_ = true;
      if (command.handlers.on_started) command.handlers.on_started();
      return {};
    case 'c':
      if (std::exchange(is_copying_, false)) {
        session_.connection->send_copy(encode_message('c', ""));
      }
      return {};
    case 'T':
      if (command.result) command.result->rows.clear();
      return {};
    case 'D': {
      ASSIGN_OR_RETURN(PqResult::Row row, parse_data_row(message.body));
      if (command.result) command.result->rows.push_back(std::move(row));
      return {};
    }
    case 'C':
    case 'I':
      is_copying_ = false;
      return {};
    case 'Z':
      finish_command();
      return {};
    default:
      break;
  }
  return make_error(ErrorCode::kProtocolError, "it sent an unexpected message of type={:#04x}",
                    static_cast<uint8_t>(message.type));
}

/// An error between commands is fatal, and precedes the end of the stream.
void ReplicationConnection::record_server_error(std::string_view body) {
  const ServerError server_error = parse_server_error(body);
  const std::string message = fmt::format("PostgreSQL at {}: {}", address_, server_error.message);
  is_copying_ = false;
  if (commands_.empty()) return fail({ErrorCode::kUnavailable, message});
  Command& command = *commands_.front();
  if (!command.result) return;
  command.sqlstate = server_error.sqlstate;
  command.result = make_error(Error{classify_sqlstate(command.sqlstate), message});
}

void ReplicationConnection::finish_command() {
  const std::shared_ptr<Command> command = std::move(commands_.front());
  commands_.pop_front();
  is_copying_ = false;
  sqlstate_ = command->is_sent ? command->sqlstate : login_sqlstate_;
  command->handlers.on_done(std::move(command->result));
}

void ReplicationConnection::fail(Error error) {
  failure_ = std::move(error);
  is_copying_ = false;
  session_.connection.reset();
}

}  // namespace walwitness::postgres
