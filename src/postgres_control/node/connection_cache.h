#pragma once

#include <list>

#include "postgres/pq_connection.h"

namespace walwitness::postgres {

/// Keeps the SQL connections that no session uses, since a login costs a hundred times as much as a
/// query. A connection is late while the query of a session that has timed out still runs on it.
class ConnectionCache {
 public:
  /// Exceeds the interval of a controller's queries. An idle connection delays the smart shutdown
  /// of a node that nobody queries.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(8);
  /// Bounds how long a connection that a network outage has stalled can hide a node's return.
  static constexpr Duration kLateTimeout = std::chrono::seconds(3);

  explicit ConnectionCache(EventLoop& loop);

  /// Returns the connection that was stored last, so that surplus ones expire, or nullptr. It is
  /// not late.
  std::unique_ptr<PqConnection> take_connection(const PqOptions& options);
  void store_connection(const PqOptions& options, std::unique_ptr<PqConnection> connection);
  /// Calls `on_answer` when the server has answered, and keeps the connection if it returns true.
  /// `may_await_lock` means that another session's control lock can be the cause of the delay.
  void store_late_connection(const PqOptions& options, std::unique_ptr<PqConnection> connection,
                             bool may_await_lock, std::function<bool()> on_answer);
  /// Calls `on_ended` when a late connection with `options` has answered, failed or expired.
  /// Returns false, without a callback, if there is none. Unless `needs_lock`, one that may await
  /// the control lock does not count: a probe would time out behind it, although the node answers.
  bool wait_for_late_answer(const PqOptions& options, bool needs_lock, Task on_ended);
  void close_connections(const std::string& address);

 private:
  struct Entry {
    std::map<std::string, std::string> parameters;
    std::unique_ptr<PqConnection> connection;
    TimePoint expiry_time;
    bool is_late = false;
    bool may_await_lock = false;
    std::vector<Task> waiters;
  };

  std::list<Entry>::iterator add_entry(const PqOptions& options,
                                       std::unique_ptr<PqConnection> connection, Duration timeout);
  void wake_waiters(Entry& entry);
  void close_expired_connections();

  EventLoop& loop_;
  /// By address, newest first.
  std::map<std::string, std::list<Entry>> entries_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace walwitness::postgres
