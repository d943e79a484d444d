#pragma once

#include <memory>
#include <optional>

#include "postgres/user_table.h"
#include "postgres/wire.h"
#include "witness/adapter.h"

namespace walwitness::postgres {

/// An authenticated client that has not been told that the server is ready.
struct Client final : IncomingSession {
  void move_to(EventLoop& target, Task on_moved) override {
    connection->move_to(target, std::move(on_moved));
  }
  void send_refusal(const Error& error) override {
    connection->send_copy(encode_error(make_sql_error(error), /*is_fatal=*/true));
  }

  std::unique_ptr<Connection> connection;
  MessageSplitter input;
  std::string stream;
  std::string application_name;
  /// Not a replication connection. Only a replica may open one, for slot synchronization.
  bool is_sql = false;
  /// See kCompressionOption.
  bool accepts_compression = false;
  /// See kStoredEndOption. Rises with the client's reports.
  std::optional<Lsn> stored_end_lsn;
};

inline constexpr char kOnlyReplicationMessage[] =
    "a witness accepts only physical replication connections (replication=true)";

struct AccessPolicy {
  /// Any other user is the name of a stream, which needs a certificate that may read it. Without
  /// users and require_tls, every client is trusted.
  const UserTable* users = nullptr;
  /// If null, TLS is not offered.
  const TlsContext* tls = nullptr;
  bool require_tls = false;
};

/// Negotiates TLS and the protocol version with a new connection, and authenticates it.
class ClientHandshake {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  /// `on_done` gets nullptr if the handshake failed. It must destroy this object.
  ClientHandshake(EventLoop& loop, std::unique_ptr<Connection> connection, AccessPolicy policy,
                  std::function<void(std::unique_ptr<Client>)> on_done);

 private:
  enum class State : uint8_t { kStartup, kScramFirst, kScramFinal, kAuthenticated, kAnsweredHttp };

  void set_handlers();
  void receive_data(const Bytes& data);
  Status process_input();
  Status handle_startup_packet(std::string_view body);
  Status start_encryption(StartupPacket::Kind kind);
  void negotiate_version(const StartupPacket& packet);
  Status handle_sasl_message(const ClientMessage& message);
  void send_authentication(uint32_t code, std::string_view data);
  void refuse_client(const Error& error);

  EventLoop& loop_;
  const AccessPolicy policy_;
  std::function<void(std::unique_ptr<Client>)> on_done_;
  std::unique_ptr<Client> client_ = std::make_unique<Client>();
  std::unique_ptr<Timer> timer_;
  State state_ = State::kStartup;
  size_t encryption_request_count_ = 0;
  bool is_encrypted_ = false;
  std::string user_;
  std::optional<ScramExchange> exchange_;
};

}  // namespace walwitness::postgres
