#include "postgres/pq_connection.h"

#include <fmt/ranges.h>
#include <libpq-fe.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/logging.h"
#include "io/address_cache.h"
#include "io/tcp_network.h"
#include "io/tls.h"
#include "io/tls_observer.h"
#include "postgres/error_cause.h"
#include "postgres/pq_socket.h"

namespace walwitness::postgres {
namespace {

/// Bounds the work of one loop iteration.
constexpr int kMaxReadCount = 16;

bool is_socket_ready(const PGconn* connection, int16_t events) {
  pollfd request{.fd = PQsocket(connection), .events = events};
  return ::poll(&request, 1, 0) != 0;
}

/// Joins the lines of a libpq message.
std::string format_message(const char* text) {
  std::string message = text == nullptr ? "" : text;
  std::erase(message, '\t');
  std::ranges::replace(message, '\n', ' ');
  return message.substr(0, message.find_last_not_of(' ') + 1);
}

/// libpq prefers `hostaddr` from PGHOSTADDR or PGSERVICE to `host`, and no parameter can reset it.
bool has_default_host_address() {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(PQconndefaults(),
                                                                             PQconninfoFree);
  for (const PQconninfoOption* option = options.get(); option && option->keyword; ++option) {
    if (std::string_view(option->keyword) == "hostaddr") return option->val != nullptr;
  }
  return false;
}

/// Gives libpq the addresses of the host, which it would otherwise look up for each connection.
Status add_host_addresses(std::map<std::string, std::string>& parameters,
                          const std::string& address) {
  if (has_default_host_address()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "unset PGHOSTADDR, or a PGSERVICE with hostaddr, which would replace the address {}",
        address);
  }
  const std::string host = parameters.at("host");
  if (host.starts_with('/') || host.starts_with('@')) return {};
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> peers, resolve_peer_address(address));
  std::vector<std::string> numeric_hosts;
  numeric_hosts.reserve(peers.size());
  for (const SocketAddress& peer : peers)
    numeric_hosts.push_back(parse_address(format_address(peer))->host);
  parameters["host"] = fmt::format("{}", fmt::join(std::vector(peers.size(), host), ","));
  parameters["hostaddr"] = fmt::format("{}", fmt::join(numeric_hosts, ","));
  return {};
}

/// libpq's `sslcrl` would also refuse every server of a CA for which the file has no list.
bool is_server_revoked(PGconn* connection) {
  const auto* session = static_cast<const SSL*>(PQsslStruct(connection, "OpenSSL"));
  X509* certificate = session ? SSL_get0_peer_certificate(session) : nullptr;
  const std::shared_ptr<const TlsContext> context = get_process_tls_context();
  return certificate && context && context->is_revoked(*certificate);
}

PGconn* start_connection(const std::map<std::string, std::string>& parameters) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : parameters) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  PGconn* connection = PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/0);
  PQsetErrorVerbosity(connection, PQERRORS_VERBOSE);
  PQsetNoticeProcessor(
      connection,
      [](void*, const char* text) { log_debug("PostgreSQL notice: {}", format_message(text)); },
      nullptr);
  return connection;
}

}  // namespace

std::string PqResult::get_text(size_t row_index, size_t column_index) const {
  if (row_index >= rows.size() || column_index >= rows[row_index].size()) return {};
  return rows[row_index][column_index].value_or("");
}

struct PqConnection::Handle {
  std::map<std::string, std::string> parameters;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection{nullptr, PQfinish};
  PostgresPollingStatusType polling_status = PGRES_POLLING_WRITING;
  Status resolution;
};

PqConnection::PqConnection(EventLoop& loop, PqOptions options)
    : loop_(loop),
      options_(std::move(options)),
      handle_(std::make_shared<Handle>(Handle{.parameters = options_.parameters})),
      connect_timer_(loop.create_timer([this] {
        fail({ErrorCode::kTimeout,
              fmt::format("PostgreSQL at {} did not accept a connection in {} ms", options_.address,
                          options_.connect_timeout / std::chrono::milliseconds(1))});
      })),
      process_timer_(loop.create_timer([this] { process_socket(); })) {
  const Result<HostAndPort> address = parse_address(options_.address);
  if (!address) {
    fail(address.error());
    return;
  }
  // GSSAPI would take precedence over `sslmode`, and buffers input that has_unread_input misses.
  handle_->parameters["gssencmode"] = "disable";
  handle_->parameters["target_session_attrs"] = "any";
  handle_->parameters["host"] = address->host;
  handle_->parameters["port"] = std::to_string(address->port);
  connect_timer_->start(options_.connect_timeout);
  run_handshake_step();
}

PqConnection::~PqConnection() = default;

PGconn* PqConnection::get_connection() const {
  return handle_->connection.get();
}

// Name resolution, the password file, TLS and SCRAM each block for milliseconds or longer.
void PqConnection::run_handshake_step() {
  watch_.reset();
  loop_.run_blocking(
      [weak_handle = std::weak_ptr(handle_), address = options_.address,
       is_released = bool(on_released_)] {
        // Steps that wait behind a silent name server must not outlast their connections.
        const std::shared_ptr<Handle> handle = weak_handle.lock();
        if (!handle) return;
        if (handle->connection) {
          const auto poll = [&] {
            handle->polling_status = PQconnectPoll(handle->connection.get());
          };
          return is_released ? observe_new_tls_sessions(poll) : poll();
        }
        handle->resolution = add_host_addresses(handle->parameters, address);
        if (handle->resolution) handle->connection.reset(start_connection(handle->parameters));
      },
      lifetime_.guard([this] { finish_handshake_step(); }));
}

void PqConnection::finish_handshake_step() {
  if (failure_) return;
  if (!handle_->resolution) return fail(handle_->resolution.error());
  if (PQstatus(get_connection()) == CONNECTION_BAD) {
    const HandshakeFailure failure = parse_handshake_failure(PQerrorMessage(get_connection()));
    handshake_sqlstate_ = failure.sqlstate;
    return fail({failure.code, fmt::format("PostgreSQL at {}: {}", options_.address,
                                           format_message(failure.message.c_str()))});
  }
  // The step that ends the TLS handshake returns before the login is sent.
  if (is_server_revoked(get_connection())) {
    return fail({ErrorCode::kPermissionDenied,
                 fmt::format("PostgreSQL at {}: certificate revoked", options_.address)});
  }
  if (handle_->polling_status != PGRES_POLLING_OK) {
    // Each step can replace the socket.
    watch_socket([this] { continue_handshake(); });
    return;
  }
  if (on_released_) return detach_session();
  connect_timer_->cancel();
  PQsetErrorVerbosity(get_connection(), PQERRORS_DEFAULT);
  if (PQsetnonblocking(get_connection(), 1) != 0) return fail_with_libpq_error();
  is_connected_ = watch_socket([this] { process_socket(); });
}

void PqConnection::continue_handshake() {
  const bool is_reading = handle_->polling_status == PGRES_POLLING_READING;
  if (is_socket_ready(get_connection(), is_reading ? POLLIN : POLLOUT)) run_handshake_step();
}

void PqConnection::detach_session() {
  const auto session = std::make_shared<ServerSession>();
  session->server_address = PQhostaddr(get_connection());
  for (auto& [name, value] : session->parameters) {
    value = format_message(PQparameterStatus(get_connection(), name.c_str()));
  }
  const auto detached = std::make_shared<Result<DetachedSocket>>();
  loop_.run_blocking(
      [handle = handle_, detached] { *detached = detach_socket(handle->connection.release()); },
      lifetime_.guard([this, session, detached] {
        if (failure_) return;
        if (!*detached) return fail(detached->error());
        auto& [socket, tls_session] = **detached;
        session->connection = adopt_socket(loop_, std::move(socket), options_.address);
        if (tls_session) {
          session->connection =
              adopt_tls_session(loop_, std::move(session->connection), std::move(tls_session));
        }
        connect_timer_->cancel();
        commands_.clear();
        Callback<ServerSession>{on_released_}(std::move(*session));
      }));
}

bool PqConnection::watch_socket(const Task& on_ready) {
  Result<std::unique_ptr<DescriptorWatch>> watch =
      loop_.watch_descriptor(PQsocket(get_connection()), on_ready);
  if (watch) {
    watch_ = std::move(*watch);
  } else {
    fail(watch.error());
  }
  return watch.has_value();
}

void PqConnection::execute(std::string text, std::vector<std::string> parameters,
                           Callback<PqResult> on_done) {
  commands_.push_back(std::make_shared<Command>(
      Command{std::move(text), std::move(parameters), std::move(on_done)}));
  process_timer_->start({});
}

/// The command is never sent, and reports a failed login.
void PqConnection::release_session(Callback<ServerSession> on_done) {
  on_released_ = on_done;
  execute("", [on_done = std::move(on_done)](const Result<PqResult>& result) {
    on_done(make_error(result.error()));
  });
}

std::string PqConnection::get_server_parameter(const std::string& name) const {
  const char* value = is_connected_ ? PQparameterStatus(get_connection(), name.c_str()) : nullptr;
  return value == nullptr ? "" : value;
}

std::string PqConnection::get_server_address() const {
  return is_connected_ ? PQhostaddr(get_connection()) : "";
}

bool PqConnection::has_revoked_server() const {
  return is_connected_ && is_server_revoked(get_connection());
}

void PqConnection::process_socket() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  for (int read_count = 0; is_connected_; ++read_count) {
    if (read_count == kMaxReadCount) return process_timer_->start({});
    const bool is_open = PQflush(get_connection()) >= 0 && PQconsumeInput(get_connection());
    // Input that preceded the end of the stream is still delivered.
    while (advance_command()) {
    }
    if (token.expired() || failure_) break;
    if (!is_open) fail_with_libpq_error();
    if (is_open && !has_unread_input()) return;
  }
  while (!token.expired() && failure_ && !commands_.empty()) {
    Command& command = *commands_.front();
    if (command.result) command.result = make_error(*failure_);
    finish_command();
  }
}

// libpq does not tell whether a read emptied the socket, and the watch is edge-triggered.
bool PqConnection::has_unread_input() const {
  const auto* session = static_cast<const SSL*>(PQsslStruct(get_connection(), "OpenSSL"));
  return (session != nullptr && SSL_pending(session) > 0) ||
         is_socket_ready(get_connection(), POLLIN);
}

bool PqConnection::advance_command() {
  if (commands_.empty() || failure_) return false;
  Command& command = *commands_.front();
  if (!command.is_sent) send_command(command);
  return !failure_ && read_result(command);
}

void PqConnection::send_command(Command& command) {
  command.is_sent = true;
  std::vector<const char*> values;
  values.reserve(command.parameters.size());
  for (const std::string& parameter : command.parameters) values.push_back(parameter.c_str());
  const int is_queued = values.empty() ? PQsendQuery(get_connection(), command.text.c_str())
                                       : PQsendQueryParams(get_connection(), command.text.c_str(),
                                                           static_cast<int>(values.size()), nullptr,
                                                           values.data(), nullptr, nullptr, 0);
  if (is_queued == 0) fail_with_libpq_error();
}

bool PqConnection::read_result(Command& command) {
  if (PQisBusy(get_connection()) != 0) return false;
  if (PQstatus(get_connection()) == CONNECTION_BAD) {
    fail_with_libpq_error();
    return false;
  }
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(get_connection()),
                                                             PQclear);
  if (!result) return finish_command();
  const ExecStatusType status = PQresultStatus(result.get());
  if (status == PGRES_COPY_IN) {
    if (PQputCopyEnd(get_connection(), nullptr) < 0) fail_with_libpq_error();
  } else if (status == PGRES_COPY_BOTH || status == PGRES_COPY_OUT) {
    fail({ErrorCode::kProtocolError,
          fmt::format("PostgreSQL at {} started an unexpected COPY", options_.address)});
  } else {
    record_result(command, *result);
  }
  return true;
}

void PqConnection::record_result(Command& command, const PGresult& result) {
  if (!command.result) return;
  const ExecStatusType status = PQresultStatus(&result);
  if (status == PGRES_FATAL_ERROR || status == PGRES_BAD_RESPONSE) {
    command.sqlstate = format_message(PQresultErrorField(&result, PG_DIAG_SQLSTATE));
    command.result = make_error(classify_sqlstate(command.sqlstate), "PostgreSQL at {}: {}",
                                options_.address, format_message(PQresultErrorMessage(&result)));
  }
  if (status != PGRES_TUPLES_OK) return;
  command.result->rows.clear();
  for (int row_index = 0; row_index < PQntuples(&result); ++row_index) {
    PqResult::Row& row = command.result->rows.emplace_back(PQnfields(&result));
    for (int column_index = 0; column_index < PQnfields(&result); ++column_index) {
      if (PQgetisnull(&result, row_index, column_index) != 0) continue;
      row[column_index].emplace(PQgetvalue(&result, row_index, column_index),
                                PQgetlength(&result, row_index, column_index));
    }
  }
}

bool PqConnection::finish_command() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  const std::shared_ptr<Command> command = std::move(commands_.front());
  commands_.pop_front();
  sqlstate_ = command->is_sent ? command->sqlstate : handshake_sqlstate_;
  command->on_done(std::move(command->result));
  return !token.expired();
}

void PqConnection::fail_with_libpq_error() {
  fail({ErrorCode::kUnavailable, fmt::format("PostgreSQL at {}: {}", options_.address,
                                             format_message(PQerrorMessage(get_connection())))});
}

void PqConnection::fail(Error error) {
  if (failure_) return;
  failure_ = std::move(error);
  is_connected_ = false;
  watch_.reset();
  handle_.reset();
  connect_timer_->cancel();
  process_timer_->start({});
}

}  // namespace walwitness::postgres
