#pragma once

#include "postgres/pq_connection.h"
#include "postgres/replication_command.h"
#include "tests/simulation/postgres/message_buffer.h"
#include "tests/simulation/postgres/server.h"

namespace walwitness::simulation {

/// A backend or a WAL sender. Other sessions run between the statements of one query.
class Session {
 public:
  Session(Server& server, std::unique_ptr<Connection> connection);

  bool is_closed() const { return !connection_; }
  bool is_streaming() const { return send_timeline_ != 0; }
  const std::string& get_application_name() const { return application_name_; }
  /// Returns the slot from which it streams, or an empty string.
  const std::string& get_slot() const { return slot_; }
  TimePoint get_reply_time() const { return reply_time_; }
  /// Returns true if it streams, and its own synchronous_standby_names lists it.
  bool is_synchronous() const;

  /// Returns true if it streams to a witness that has asked for the parallel flush.
  bool sends_early() const { return has_parallel_flush_ && is_synchronous(); }

  void schedule_reload();
  void send_wal();
  /// Delays the next statement, as a stopped process does.
  void stall_until(TimePoint time) { resume_time_ = time; }
  void close();

 private:
  using Rows = std::vector<postgres::PqResult::Row>;

  void process_input();
  void report_parameter(std::string_view name, std::string_view value);
  void handle_startup_packet(std::string_view body);
  void schedule_statement(Duration delay = {});
  void finish_statement(const std::optional<Rows>& rows = std::nullopt);
  void fail_statement(std::string_view sqlstate, const std::string& message);

  // In statements.cc. Each finishes or fails the first of statements_, now or later.
  void run_statement();
  void take_lock();
  void apply_set_statement(const std::string& statement);
  void create_slot(const std::string& statement);
  void drop_slot(const std::string& statement);
  void advance_slot(const std::string& statement);
  void write_end_record();
  void run_program(const std::string& statement);
  void read_wal_sample(const std::string& statement);

  // In wal_sender.cc.
  void run_replication_command(const postgres::ReplicationCommand& command);
  void start_replication(const postgres::ReplicationCommand& command);
  void send_buffered_wal();
  void handle_copy_data(std::string_view body);
  void finish_replication();

  Server& server_;
  std::unique_ptr<Connection> connection_;
  MessageBuffer input_;
  bool has_started_ = false;
  std::string application_name_;
  std::string synchronous_names_;
  std::deque<std::string> statements_;
  std::unique_ptr<Timer> statement_timer_;
  TimePoint resume_time_;
  bool has_idle_timeout_ = false;
  /// The value of in_hot_standby that the client knows.
  bool has_reported_recovery_ = false;
  /// The product prepares one statement per session.
  std::string prepared_statement_;
  /// For idle_session_timeout and wal_sender_timeout.
  std::unique_ptr<Timer> timeout_timer_;
  Duration sender_timeout_{};

  TimelineId send_timeline_ = 0;
  Lsn send_lsn_;
  bool has_parallel_flush_ = false;
  /// The end of the log in the last XLogData.
  Lsn reported_flush_lsn_;
  bool has_sent_copy_done_ = false;
  std::string slot_;
  TimePoint reply_time_;
  Lifetime lifetime_;
};

/// Returns the value of a column of the product's status queries. Defined in columns.cc.
std::optional<std::string> evaluate_column(Server& server, const std::string& expression);

}  // namespace walwitness::simulation
