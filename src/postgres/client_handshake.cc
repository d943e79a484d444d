#include "postgres/client_handshake.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "io/base64.h"
#include "io/tls.h"
#include "io/tls_context.h"
#include "postgres/compressed_wal.h"
#include "postgres/module_protocol.h"
#include "protocol/identity.h"

namespace walwitness::postgres {
namespace {

constexpr uint32_t kAuthenticationOk = 0;
constexpr uint32_t kAuthenticationSasl = 10;
constexpr uint32_t kAuthenticationSaslContinue = 11;
constexpr uint32_t kAuthenticationSaslFinal = 12;
constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr size_t kNonceBytes = 18;
/// One request for GSSAPI encryption, and one for TLS.
constexpr size_t kMaxEncryptionRequestCount = 2;

bool is_physical_replication(std::string_view value) {
  return value == "true" || value == "on" || value == "yes" || value == "1";
}

void apply_options(const std::string& options, Client& client) {
  client.accepts_compression =
      (options + " ").find(kCompressionOption + std::string(" ")) != std::string::npos;
  const size_t offset = options.find(kStoredEndOption);
  if (!client.accepts_compression || offset == std::string::npos) return;
  std::string_view value = std::string_view(options).substr(offset + strlen(kStoredEndOption));
  client.stored_end_lsn = Lsn{take_number(value)};
}

Status authorize_certificate(const std::string& peer_name, const std::string& stream) {
  if (peer_name.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "this witness has no --postgres-users; set sslcert and sslkey to a "
                      "certificate of database:{}:NAME",
                      stream);
  }
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(peer_name));
  return authorize_read(identity, stream);
}

/// Patroni sends these to every member of its cluster, and one member stands for the witness. That
/// has nothing to reload, and never competes with the leader that asks for failsafe_mode's consent.
std::string answer_patroni_request(std::string_view request) {
  const bool is_accepted =
      request.starts_with("POST /reload ") || request.starts_with("POST /failsafe ");
  const std::string_view body = is_accepted ? "Accepted" : "a witness runs no PostgreSQL server";
  return fmt::format("HTTP/1.1 {}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
                     is_accepted ? "200 OK" : "501 Not Implemented", body.size(), body);
}

/// A standby's readiness check connects with this name and without TLS, and expects the refusal.
constexpr std::string_view kReachabilityProbeUser = "walwitness_check";

}  // namespace

ClientHandshake::ClientHandshake(EventLoop& loop, std::unique_ptr<Connection> connection,
                                 AccessPolicy policy,
                                 std::function<void(std::unique_ptr<Client>)> on_done)
    : loop_(loop), policy_(policy), on_done_(std::move(on_done)), timer_(loop.create_timer([this] {
        refuse_client({ErrorCode::kTimeout, fmt::format("the handshake did not finish within {}",
                                                        format_duration(kTimeout))});
      })) {
  client_->connection = std::move(connection);
  timer_->start(kTimeout);
  set_handlers();
}

void ClientHandshake::set_handlers() {
  client_->connection->set_handlers({.on_data = [this](Bytes data) { receive_data(data); },
                                     .on_closed =
                                         [this](const Error& error) {
                                           log_debug("PostgreSQL client: {}", error);
                                           std::exchange(on_done_, {})(nullptr);
                                         }});
}

void ClientHandshake::receive_data(const Bytes& data) {
  if (state_ == State::kStartup && !client_->input.has_input() &&
      data.view().starts_with("POST /")) {
    state_ = State::kAnsweredHttp;
    client_->connection->send_copy(answer_patroni_request(data.view()));
  }
  // Closing the connection before the client has sent its body could discard the answer.
  if (state_ == State::kAnsweredHttp) return;
  client_->input.add_input(data.view());
  if (const Status status = process_input(); !status) return refuse_client(status.error());
  if (state_ != State::kAuthenticated) return;
  send_authentication(kAuthenticationOk, "");
  std::exchange(on_done_, {})(std::move(client_));
}

Status ClientHandshake::process_input() {
  while (state_ != State::kAuthenticated) {
    const bool is_startup = state_ == State::kStartup;
    ASSIGN_OR_RETURN(
        const std::optional<ClientMessage> message,
        is_startup ? client_->input.take_startup_packet() : client_->input.take_message());
    if (!message) break;
    RETURN_IF_ERROR(is_startup ? handle_startup_packet(message->body)
                               : handle_sasl_message(*message));
  }
  return {};
}

Status ClientHandshake::handle_startup_packet(std::string_view body) {
  ASSIGN_OR_RETURN(StartupPacket packet, parse_startup_packet(body));
  if (packet.kind == StartupPacket::Kind::kCancelRequest) {
    return make_error(ErrorCode::kNotFound, "a witness has no query to cancel");
  }
  if (packet.kind != StartupPacket::Kind::kStartup) return start_encryption(packet.kind);
  negotiate_version(packet);
  user_ = packet.parameters["user"].substr(0, kMaxNameBytes + 1);
  client_->application_name = packet.parameters["application_name"].substr(0, kMaxNameBytes + 1);
  if (policy_.require_tls && !is_encrypted_) {
    return make_error(ErrorCode::kPermissionDenied,
                      "this witness accepts only TLS connections; set sslmode=verify-full");
  }
  client_->is_sql =
      !packet.parameters.contains("replication") && !client_->application_name.empty();
  if (!client_->is_sql && !is_physical_replication(packet.parameters["replication"])) {
    return make_error(ErrorCode::kUnsupportedVersion, "{}", kOnlyReplicationMessage);
  }
  apply_options(packet.parameters["options"], *client_);
  User user = policy_.users ? policy_.users->get_user(user_) : User();
  const std::string peer_name = client_->connection->get_peer_name().value_or("");
  if (!policy_.users || (user.stream.empty() && !peer_name.empty())) {
    RETURN_IF_ERROR(validate_name("stream", user_));
    if (policy_.users || policy_.require_tls)
      RETURN_IF_ERROR(authorize_certificate(peer_name, user_));
    client_->stream = user_;
    state_ = State::kAuthenticated;
    return {};
  }
  client_->stream = std::move(user.stream);
  const std::string binding = is_encrypted_ ? policy_.tls->get_channel_binding() : "";
  exchange_.emplace(std::move(user.verifier), encode_base64(generate_secret(kNonceBytes)), binding);
  FieldWriter mechanisms;
  if (!binding.empty()) mechanisms.write_string(kScramBindingMechanism);
  send_authentication(kAuthenticationSasl,
                      mechanisms.write_string(kScramMechanism).write_string("").take_output());
  state_ = State::kScramFirst;
  return {};
}

Status ClientHandshake::start_encryption(StartupPacket::Kind kind) {
  // Bytes that were sent before the answer would otherwise be taken as encrypted.
  if (is_encrypted_ || client_->input.has_input() ||
      ++encryption_request_count_ > kMaxEncryptionRequestCount) {
    return make_error(ErrorCode::kProtocolError,
                      "an encryption request was repeated or followed by unencrypted data");
  }
  is_encrypted_ = kind == StartupPacket::Kind::kTlsRequest && policy_.tls;
  client_->connection->send_copy(is_encrypted_ ? "S" : "N");
  if (!is_encrypted_) return {};
  client_->connection = start_tls(loop_, std::move(client_->connection), *policy_.tls,
                                  {.require_client_certificate = false});
  set_handlers();
  return {};
}

void ClientHandshake::negotiate_version(const StartupPacket& packet) {
  FieldWriter unknown_options;
  uint32_t option_count = 0;
  for (const auto& [key, value] : packet.parameters) {
    if (!key.starts_with("_pq_.")) continue;
    unknown_options.write_string(key);
    ++option_count;
  }
  if (packet.minor_version == 0 && option_count == 0) return;
  FieldWriter body;
  body.write_integer(kProtocolVersion).write_integer(option_count);
  client_->connection->send_copy(
      encode_message('v', body.write_bytes(unknown_options.take_output()).take_output()));
}

Status ClientHandshake::handle_sasl_message(const ClientMessage& message) {
  if (message.type != 'p') {
    return make_error(ErrorCode::kProtocolError, "expected a SASL response, not type={:#04x}",
                      static_cast<uint8_t>(message.type));
  }
  if (state_ == State::kScramFinal) {
    ASSIGN_OR_RETURN(const std::string server_final, exchange_->answer_final(message.body));
    send_authentication(kAuthenticationSaslFinal, server_final);
    state_ = State::kAuthenticated;
    return {};
  }
  FieldReader reader(message.body);
  const std::string_view mechanism = reader.read_string();
  const std::string_view client_first = reader.read_bytes(reader.read_integer<uint32_t>());
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kProtocolError, "expected a SASL response for {}",
                      kScramMechanism);
  }
  ASSIGN_OR_RETURN(const std::string server_first,
                   exchange_->answer_first(client_first, mechanism));
  send_authentication(kAuthenticationSaslContinue, server_first);
  state_ = State::kScramFinal;
  return {};
}

void ClientHandshake::send_authentication(uint32_t code, std::string_view data) {
  client_->connection->send_copy(
      encode_message('R', FieldWriter().write_integer(code).write_bytes(data).take_output()));
}

void ClientHandshake::refuse_client(const Error& error) {
  const std::string peer = client_->connection->get_peer_address();
  const bool is_probe = user_ == kReachabilityProbeUser && !is_encrypted_ && policy_.require_tls;
  if (error.code == ErrorCode::kPermissionDenied && !is_probe) {
    log_warning("refused PostgreSQL user '{}' from {}: {}", user_, peer, error.message);
  } else {
    log_debug("refused the PostgreSQL client at {}: {}", peer, error);
  }
  if (error.code == ErrorCode::kPermissionDenied && state_ == State::kScramFinal) {
    client_->connection->send_copy(
        encode_error({sqlstate::kInvalidPassword,
                      fmt::format("password authentication failed for user \"{}\"", user_)},
                     /*is_fatal=*/true));
  } else if (error.code != ErrorCode::kNotFound) {  // A cancel request gets no response.
    client_->send_refusal(error);
  }
  std::exchange(on_done_, {})(nullptr);
}

}  // namespace walwitness::postgres
