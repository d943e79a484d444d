#pragma once

#include "postgres/pq_connection.h"
#include "postgres/server_message_reader.h"

namespace walwitness::postgres {

/// A client for replication commands and COPY BOTH. libpq logs in, with all its methods and TLS
/// checks, and this class then speaks the simple query protocol on the same socket; see
/// journal/wal-client.md. The rules for commands, callbacks and errors are those of PqConnection.
class ReplicationConnection {
 public:
  struct CopyHandlers {
    /// Optional. The server entered COPY BOTH mode.
    std::function<void()> on_started;
    /// Optional. The next part of an XLogData message, cut anywhere. It can be empty.
    std::function<void(WalData wal)> on_wal;
    /// The body of any other CopyData message, valid until the connection is next used.
    std::function<void(std::string_view body)> on_message;
    /// The command ended, with the row that follows the end of a timeline if there is one. The
    /// server's CopyDone is answered automatically.
    Callback<PqResult> on_done;
  };

  /// Starts to connect.
  ReplicationConnection(EventLoop& loop, PqOptions options);
  /// Speaks the protocol on a session that is ready for a query. `address` is for messages.
  ReplicationConnection(EventLoop& loop, std::string address, ServerSession session);
  ~ReplicationConnection();

  void execute(std::string text, Callback<PqResult> on_done);
  /// Runs a command that can enter COPY BOTH mode.
  void start_copy(std::string text, CopyHandlers handlers);
  /// Both send at the end of the loop iteration, and do nothing outside COPY BOTH mode.
  void send_copy_data(std::string_view body);
  void send_status(const StandbyStatus& status);
  /// While reading is paused, no handler is invoked and a closed socket is not noticed.
  void set_reading_paused(bool is_paused);

  /// Returns the server's IP address, or an empty string before the login has ended.
  const std::string& get_server_address() const { return session_.server_address; }
  /// Returns true if no command is queued or running.
  bool is_idle() const { return commands_.empty(); }
  /// Returns the SQLSTATE of the last completed command, or an empty string if it had none.
  const std::string& get_sqlstate() const { return sqlstate_; }
  /// Returns a value that the server reported; see ServerSession::parameters.
  std::string get_server_parameter(const std::string& name) const;

 private:
  struct Command {
    std::string text;
    CopyHandlers handlers;
    bool is_sent = false;
    Result<PqResult> result;
    std::string sqlstate;
  };

  void finish_login(Result<ServerSession> session);
  void start_session(ServerSession session);
  void process_input();
  /// These can destroy `this`.
  Status handle_item(ServerMessageReader::Item item);
  Status handle_reply(Command& command, const ServerMessage& message);
  void finish_command();

  void send_queued_commands();
  void record_server_error(std::string_view body);
  void update_transport_pause();
  void fail(Error error);

  const std::string address_;
  /// Exists until the login has ended.
  std::unique_ptr<PqConnection> login_;
  std::string login_sqlstate_;
  /// Has no connection during the login and after a failure.
  ServerSession session_;
  ServerMessageReader reader_;
  std::unique_ptr<Timer> process_timer_;
  std::deque<std::shared_ptr<Command>> commands_;
  /// Becomes failure_ once the received messages are handled.
  std::optional<Error> close_error_;
  std::optional<Error> failure_;
  std::string sqlstate_;
  /// Keeps its capacity between messages.
  std::string status_buffer_;
  bool is_copying_ = false;
  bool is_reading_paused_ = false;
  bool is_transport_paused_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
