#pragma once

#include <list>

#include "postgres/copy_messages.h"
#include "tools/bench/harness.h"
#include "tools/bench/postgres_listener.h"
#include "walwitness/lifetime.h"

namespace walwitness::bench {

/// Answers what a log host asks of a PostgreSQL node, as a healthy node of term 1 and timeline 1
/// would. It listens on the loopback interface and checks no password.
class PostgresServer {
 public:
  static constexpr Term kTerm{1};
  static constexpr Incarnation kIncarnation{1};

  struct Handlers {
    std::function<Lsn()> get_flush_lsn;
    /// Only for a primary. Returns false if the WAL from `start_lsn` is gone.
    std::function<bool(Lsn start_lsn)> on_start;
    /// Follows a successful on_start, once send_wal reaches the new session.
    Task on_streaming;
    std::function<void(Lsn flush_lsn)> on_status;
  };

  /// Offers TLS unless `tls` is null. Handshakes run on `login_loop`, which must not be `loop`.
  static Result<std::unique_ptr<PostgresServer>> create(EventLoop& loop, EventLoop& login_loop,
                                                        SystemId system_id,
                                                        const std::shared_ptr<TlsContext>& tls,
                                                        Handlers handlers);
  PostgresServer(SystemId system_id, Handlers handlers)
      : system_id_(system_id), handlers_(std::move(handlers)) {}

  const std::string& get_address() const { return address_; }
  /// Sends one message to the session that last started replication, if it is still open.
  void send_wal(Lsn begin_lsn, std::vector<Bytes> parts);

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    postgres::MessageSplitter input;
  };

  void start_session(std::unique_ptr<Connection> connection);
  void close_session(Session& session);
  Status process_input(Session& session);
  Status handle_message(Session& session, const postgres::ClientMessage& message);
  void run_query(Session& session, std::string_view text);
  void start_replication(Session& session, Lsn start_lsn);
  std::string encode_settings_row() const;

  const SystemId system_id_;
  const Handlers handlers_;
  std::list<Session> sessions_;
  Session* streaming_session_ = nullptr;
  std::optional<LoopObjects<PostgresListener>> listener_;
  std::string address_;
  Lifetime lifetime_;
};

}  // namespace walwitness::bench
