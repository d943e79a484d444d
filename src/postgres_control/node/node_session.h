#pragma once

#include "postgres_control/node/connection_cache.h"
#include "postgres_control/node/node_plans.h"

namespace walwitness::postgres {

class SessionPool;

/// One operation's exclusive use of an SQL connection. The first error, or the timeout, ends the
/// session and goes to its failure handler, so the other callbacks handle only success. The
/// timeout measures a stall: it restarts at the first answer to each statement, so that distance
/// does not use it up, whereas a repeated statement is a poll.
///
/// Slow logins cause no further ones. A session waits while another logs in to its node. If one
/// times out in its first read of the state, or began with read_state, its connection stays open
/// for the late answer, and the next sessions wait for that.
class NodeSession {
 public:
  using FailureHandler = std::function<void(Error error)>;

  NodeSession(SessionPool& pool, PqOptions options, Duration timeout, FailureHandler on_failed);

  void run_query(std::string text, std::function<void(const PqResult&)> on_result);
  void run_statements(Statements statements, Task on_done);
  void read_state(std::function<void(const NodeState&)> on_state);
  /// Like read_state, but first waits for the node's control lock, and holds it until the session
  /// ends. No other controller or command can then change the node between a check and an action.
  void lock_and_read_state(std::function<void(const NodeState&)> on_state);
  void run_after(Duration delay, Task task);
  Duration get_remaining_time() const;
  /// Makes the next session use a new connection.
  void close_at_end() { should_close_ = true; }

  /// Returns a callable that forwards to `function` while the session lasts.
  template <typename Function>
  auto guard(Function function) const {
    return lifetime_.guard(std::move(function));
  }

  /// Both destroy the session.
  void fail(Error error);
  template <typename T>
  void finish(Callback<T> on_done, std::type_identity_t<Result<T>> result) {
    release();
    on_done(std::move(result));
  }

 private:
  void acquire_connection(const Task& on_acquired);
  void end_login();
  void restart_timeout();
  void handle_timeout();
  void query_state(const std::string& prefix, std::function<void(const NodeState&)> on_state);
  /// Corrects state.replay_timeline, which no SQL function returns.
  void read_replay_timeline(NodeState state, std::function<void(const NodeState&)> on_state);
  /// An exclusive lock on a catalog blocks the sessions of its database, and a standby keeps one
  /// that it has replayed until its promotion. So after a timeout, sessions use another database.
  std::unique_ptr<PqConnection> open_connection() const;
  PqOptions get_connection_options() const;
  /// Such a connection runs SQL too, and does not count against max_connections.
  std::unique_ptr<PqConnection> open_wal_sender() const;
  void release();

  SessionPool& pool_;
  const PqOptions options_;
  const Duration timeout_;
  TimePoint deadline_;
  FailureHandler on_failed_;
  bool uses_other_database_ = false;
  std::unique_ptr<PqConnection> connection_;
  std::unique_ptr<PqConnection> replication_connection_;
  /// True until a pooled connection has answered. Its server may have restarted.
  bool may_reconnect_ = false;
  /// The hashes of the statements that the node has answered.
  std::set<size_t> answered_texts_;
  bool may_answer_late_ = false;
  /// Set while the session is in SessionPool::logins_.
  std::optional<std::pair<std::string, bool>> login_key_;
  std::vector<Task> login_waiters_;
  bool holds_lock_ = false;
  /// Either keeps connection_ out of the pool: a witness can need the WAL sender, and a smart
  /// shutdown waits for every session.
  bool is_wal_sender_ = false;
  bool is_node_stopping_ = false;
  bool should_close_ = false;
  bool has_timed_out_ = false;
  std::unique_ptr<Timer> timeout_timer_;
  std::unique_ptr<Timer> delay_timer_;
  Lifetime lifetime_;
};

/// Owns the running sessions, and keeps their connections open for a while afterwards.
class SessionPool {
 public:
  explicit SessionPool(EventLoop& loop) : loop_(loop), connections_(loop) {}

  NodeSession& open_session(PqOptions options, Duration timeout,
                            NodeSession::FailureHandler on_failed);
  /// Takes over which timeline `other` has seen the node at `address` replay, which saves a login.
  void copy_replay_timeline(const SessionPool& other, const std::string& address);

 private:
  friend class NodeSession;

  EventLoop& loop_;
  ConnectionCache connections_;
  /// By address: the last timeline that a standby was seen to replay.
  std::map<std::string, std::pair<Incarnation, TimelineId>> replay_timelines_;
  /// Until when sessions avoid the configured database.
  struct Blockage {
    TimePoint end_time;
    /// Applies only to sessions that take the control lock, which may have caused their timeout.
    TimePoint lock_end_time;
  };
  /// By address.
  std::map<std::string, Blockage> blockages_;
  /// By address, and whether it uses the other database: a session whose new connection has not
  /// answered yet.
  std::map<std::pair<std::string, bool>, NodeSession*> logins_;
  std::map<const NodeSession*, std::unique_ptr<NodeSession>> sessions_;
};

}  // namespace walwitness::postgres
