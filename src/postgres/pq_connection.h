#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

struct pg_conn;
struct pg_result;

namespace walwitness::postgres {

struct PqOptions {
  /// HOST:PORT.
  std::string address;
  /// libpq keywords, such as `user` and `replication`. Values are literal. libpq takes the others,
  /// and the password, from its environment variables and its password file.
  std::map<std::string, std::string> parameters;
  Duration connect_timeout = std::chrono::seconds(5);
};

/// The last rows that a command returned, as text. NULL is nullopt.
struct PqResult {
  using Row = std::vector<std::optional<std::string>>;
  std::vector<Row> rows;

  /// Returns an empty string for NULL, and for a row or column that does not exist.
  std::string get_text(size_t row_index, size_t column_index) const;
};

/// A connection after its login, on which the server waits for a query.
struct ServerSession {
  /// Has no handlers.
  std::unique_ptr<Connection> connection;
  /// The server's IP address.
  std::string server_address;
  /// The reported values of these parameters. Empty if the server reported none.
  std::map<std::string, std::string> parameters = {{"server_version", ""},
                                                   {"in_hot_standby", ""},
                                                   {"walwitness_sender.parallel_flush", ""},
                                                   {"walwitness_sender.incarnation", ""}};
};

/// A libpq connection that never blocks its loop. Commands run in order, and can be queued before
/// the connection is established. No callback runs inside a method, and any callback may destroy
/// the connection. Destruction closes it and cancels all callbacks.
///
/// A failed connection fails every queued and later command with the same error: kTimeout, or a
/// code from error_cause.h. An error from the server fails one command. Only connecting has a
/// timeout.
class PqConnection {
 public:
  /// Starts to connect.
  PqConnection(EventLoop& loop, PqOptions options);
  ~PqConnection();

  /// Runs SQL or a replication command. With `parameters` ($1, $2, ...), `text` must be one SQL
  /// statement. Without, the simple query protocol is used.
  void execute(std::string text, std::vector<std::string> parameters, Callback<PqResult> on_done);
  void execute(std::string text, Callback<PqResult> on_done) {
    execute(std::move(text), {}, std::move(on_done));
  }

  /// Passes the session to `on_done` after the login. Must directly follow the constructor, and no
  /// command may follow it.
  void release_session(Callback<ServerSession> on_done);

  /// Returns the server's IP address, or an empty string while not connected.
  std::string get_server_address() const;
  /// Returns true if a list that was loaded after the handshake revokes the server's certificate.
  bool has_revoked_server() const;
  bool has_failed() const { return failure_.has_value(); }
  /// Returns true if no command is queued or running.
  bool is_idle() const { return commands_.empty(); }
  /// Returns the SQLSTATE of the last completed command, or an empty string if it had none.
  const std::string& get_sqlstate() const { return sqlstate_; }
  /// Returns a value that the server reported, such as `server_version`, or an empty string.
  std::string get_server_parameter(const std::string& name) const;
  /// The flag is the caller's, for statements that it prepares once per connection.
  bool is_prepared() const { return is_prepared_; }
  void mark_prepared() { is_prepared_ = true; }

 private:
  struct Command {
    std::string text;
    std::vector<std::string> parameters;
    Callback<PqResult> on_done;
    bool is_sent = false;
    Result<PqResult> result;
    std::string sqlstate;
  };
  /// Shared with the worker thread that runs a step of the handshake.
  struct Handle;

  void run_handshake_step();
  void finish_handshake_step();
  void continue_handshake();
  void detach_session();
  bool watch_socket(const Task& on_ready);

  void process_socket();
  /// These return false if nothing more can be done without input, or if `this` was destroyed.
  bool advance_command();
  bool read_result(Command& command);
  bool finish_command();

  void send_command(Command& command);
  void record_result(Command& command, const pg_result& result);
  bool has_unread_input() const;
  void fail_with_libpq_error();
  void fail(Error error);
  pg_conn* get_connection() const;

  EventLoop& loop_;
  const PqOptions options_;
  std::shared_ptr<Handle> handle_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> connect_timer_;
  std::unique_ptr<Timer> process_timer_;
  std::deque<std::shared_ptr<Command>> commands_;
  /// Set by release_session.
  Callback<ServerSession> on_released_;
  std::optional<Error> failure_;
  std::string sqlstate_;
  std::string handshake_sqlstate_;
  bool is_connected_ = false;
  bool is_prepared_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
