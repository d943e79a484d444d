#pragma once

#include <list>

#include "postgres/copy_messages.h"
#include "replication/log_queue.h"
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
    /// Only for a primary, as is on_status. Outlives the server.
    const LogQueue* wal = nullptr;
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
  /// Sends each streaming session the WAL that it lacks, as far as its send queue allows.
  void send_wal();
  /// Returns the lowest position that a slot has reported, or kMaxLsn if there is no slot.
  Lsn get_oldest_slot_lsn() const;

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    postgres::MessageSplitter input;
    /// Set while the session streams. An entry of slot_lsns_.
    Lsn* slot_lsn = nullptr;
    Lsn sent_lsn;
  };

  void start_session(std::unique_ptr<Connection> connection);
  void close_session(Session& session);
  Status process_input(Session& session);
  Status handle_message(Session& session, const postgres::ClientMessage& message);
  void run_query(Session& session, std::string_view text);
  void start_replication(Session& session, const std::string& slot_name, Lsn start_lsn);
  void send_session_wal(Session& session);
  std::string encode_settings_row() const;

  const SystemId system_id_;
  const Handlers handlers_;
  std::list<Session> sessions_;
  std::map<std::string, Lsn> slot_lsns_;
  std::vector<Bytes> parts_;
  std::optional<LoopObjects<PostgresListener>> listener_;
  std::string address_;
  Lifetime lifetime_;
};

}  // namespace walwitness::bench
