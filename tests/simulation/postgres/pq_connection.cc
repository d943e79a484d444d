// The simulator's PqConnection, which the linker takes instead of the one that uses libpq. It
// speaks the same protocol over the simulated network, without TLS and authentication.

#include "postgres/pq_connection.h"

#include "postgres/error_cause.h"
#include "postgres_control/node/statements.h"
#include "tests/simulation/postgres/cost_model.h"
#include "tests/simulation/postgres/message_buffer.h"

namespace walwitness::postgres {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;

std::string encode_startup_packet(const PqOptions& options) {
  FieldWriter writer;
  writer.write_integer(kProtocolVersion);
  for (const char* name : {"user", "application_name", "replication", "options"}) {
    const auto parameter = options.parameters.find(name);
    if (parameter != options.parameters.end()) {
      writer.write_string(name).write_string(parameter->second);
    }
  }
  return encode_message(' ', writer.write_string("").take_output()).substr(1);
}

}  // namespace

std::string PqResult::get_text(size_t row_index, size_t column_index) const {
  const bool exists = row_index < rows.size() && column_index < rows[row_index].size();
  return exists ? rows[row_index][column_index].value_or("") : "";
}

struct PqConnection::Handle {
  std::unique_ptr<Connection> connection;
  simulation::MessageBuffer input;
  std::map<std::string, std::string> server_parameters;
  bool is_closed = false;
};

PqConnection::PqConnection(EventLoop& loop, PqOptions options)
    : loop_(loop),
      options_(std::move(options)),
      handle_(std::make_shared<Handle>(loop.get_plain_network().connect(options_.address))),
      connect_timer_(loop.create_timer([this] {
        fail({ErrorCode::kTimeout, options_.address + " did not accept a connection"});
      })),
      process_timer_(loop.create_timer([this] { process_socket(); })) {
  connect_timer_->start(options_.connect_timeout);
  const Task send_packet = [this] {
    handle_->connection->send_copy(encode_startup_packet(options_));
  };
  auto* costs = simulation::CostModel::find_instance();
  costs ? costs->delay_login(loop, options_.address, handle_, send_packet) : send_packet();
  handle_->connection->set_handlers({.on_data =
                                         [this](const Bytes& data) {
                                           handle_->input.add_input(data.view());
                                           process_socket();
                                         },
                                     .on_closed =
                                         [this](const Error&) {
                                           handle_->is_closed = true;
                                           process_socket();
                                         }});
}

PqConnection::~PqConnection() = default;

void PqConnection::execute(std::string text, std::vector<std::string> parameters,
                           Callback<PqResult> on_done) {
  for (size_t index = 0; index < parameters.size(); ++index) {
    const std::string placeholder = fmt::format("${}", index + 1);
    while (text.find(placeholder) != text.npos) {
      text.replace(text.find(placeholder), placeholder.size(), quote_literal(parameters[index]));
    }
  }
  commands_.push_back(std::make_shared<Command>(Command{std::move(text), {}, std::move(on_done)}));
  process_timer_->start({});
}

/// The command is never sent, and reports a failed login.
void PqConnection::release_session(Callback<ServerSession> on_done) {
  on_released_ = on_done;
  execute("", [on_done = std::move(on_done)](const Result<PqResult>& result) {
    on_done(make_error(result.error()));
  });
}

void PqConnection::detach_session() {
  ServerSession session{std::move(handle_->connection), get_server_address()};
  for (auto& [name, value] : session.parameters) value = handle_->server_parameters[name];
  is_connected_ = false;
  commands_.clear();
  Callback<ServerSession>{on_released_}(std::move(session));
}

std::string PqConnection::get_server_parameter(const std::string& name) const {
  return is_connected_ ? handle_->server_parameters[name] : "";
}

bool PqConnection::has_revoked_server() const {
  return false;
}

std::string PqConnection::get_server_address() const {
  return options_.address.substr(0, options_.address.find(':'));
}

void PqConnection::process_socket() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  while (!token.expired() && !failure_ && advance_command()) {
  }
  while (!token.expired() && failure_ && !commands_.empty()) {
    if (commands_.front()->result) commands_.front()->result = make_error(*failure_);
    finish_command();
  }
}

bool PqConnection::advance_command() {
  // A handler can destroy `this` while it runs.
  const std::shared_ptr<Command> command =
      is_connected_ && !commands_.empty() ? commands_.front() : nullptr;
  if (is_connected_ && !command) return false;
  if (command && !std::exchange(command->is_sent, true)) {
    const Task send_query = [this, message = encode_message('Q', command->text + '\0')] {
      handle_->connection->send_copy(message);
    };
    auto* costs = simulation::CostModel::find_instance();
    costs ? costs->delay_query(loop_, options_.address, command->text, handle_, send_query)
          : send_query();
  }
  const std::optional<ClientMessage> message = handle_->input.take_message();
  if (!message) {
    if (handle_->is_closed) fail({ErrorCode::kUnavailable, options_.address + " has closed"});
    return false;
  }
  FieldReader reader(message->body);
  if (message->type == 'S') {
    const std::string name(reader.read_string());
    handle_->server_parameters[name] = reader.read_string();
  } else if (message->type == 'E') {
    const ServerError server_error = parse_server_error(message->body);
    const Error error{classify_sqlstate(server_error.sqlstate),
                      options_.address + ": " + server_error.message};
    (command ? command->sqlstate : handshake_sqlstate_) = server_error.sqlstate;
    if (command) command->result = make_error(error);
    if (server_error.message.starts_with("FATAL")) fail(error);
  } else if (!command) {
    is_connected_ = message->type == 'Z';
    if (is_connected_) connect_timer_->cancel();
    if (is_connected_ && on_released_) detach_session();
  } else if (message->type == 'T') {
    command->result = PqResult{};
  } else if (message->type == 'D') {
    command->result->rows.push_back(parse_data_row(message->body).value());
  } else if (message->type == 'Z') {
    finish_command();
  }
  return true;
}

bool PqConnection::finish_command() {
  const std::shared_ptr<Command> command = std::move(commands_.front());
  commands_.pop_front();
  sqlstate_ = command->is_sent ? command->sqlstate : handshake_sqlstate_;
  command->on_done(std::move(command->result));
  return true;
}

void PqConnection::fail(Error error) {
  failure_ = std::move(error);
  is_connected_ = false;
  handle_.reset();
  connect_timer_->cancel();
  process_timer_->start({});
}

}  // namespace walwitness::postgres
