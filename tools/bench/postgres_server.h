#pragma once

#include <list>

#include "postgres/copy_messages.h"
#include "postgres/wire.h"
#include "walwitness/event_loop.h"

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

  /// Offers TLS unless `tls` is null.
  static Result<std::unique_ptr<PostgresServer>> create(EventLoop& loop, SystemId system_id,
                                                        std::shared_ptr<TlsContext> tls,
                                                        Handlers handlers);
  PostgresServer(EventLoop& loop, SystemId system_id, std::shared_ptr<TlsContext> tls,
                 Handlers handlers);

  std::string get_address() const { return listener_->get_address(); }
  /// Sends one message to the session that last started replication, if it is still open.
  void send_wal(Lsn begin_lsn, std::vector<Bytes> parts);

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    postgres::MessageSplitter input;
    bool has_started = false;
  };

  void set_handlers(Session& session);
  void close_session(Session& session);
  Status process_input(Session& session);
  Status handle_startup_packet(Session& session, std::string_view body);
  Status handle_message(Session& session, const postgres::ClientMessage& message);
  void run_query(Session& session, std::string_view text);
  void start_replication(Session& session, Lsn start_lsn);
  std::string encode_settings_row() const;

  EventLoop& loop_;
  const SystemId system_id_;
  const std::shared_ptr<TlsContext> tls_;
  const Handlers handlers_;
  std::list<Session> sessions_;
  Session* streaming_session_ = nullptr;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walwitness::bench
