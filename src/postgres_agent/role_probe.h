#pragma once

#include <filesystem>
#include <list>

#include "postgres/pq_connection.h"

namespace walwitness::postgres {

enum class ServerRole : uint8_t {
  kDown,  ///< Accepts no connection, or does not answer.
  kNone,  ///< Runs, but serves no client: a primary without a confirmed term, or a stale standby.
  kPrimary,  ///< Its term was confirmed after the request.
  kReplica,
};

struct ProbeResult {
  ServerRole role = ServerRole::kDown;
  /// Why the role is kDown or kNone.
  std::string reason;
};

/// Asks the server of a data directory what it would do for a client. It needs neither the registry
/// nor a cache, so an answer is as current as a client's statement.
class RoleProbe {
 public:
  static constexpr Duration kRequestTimeout = std::chrono::seconds(1);

  RoleProbe(EventLoop& loop, std::filesystem::path data_directory);

  /// Answers within kRequestTimeout, from a probe that starts after this call. Concurrent requests
  /// share one probe, and at most one statement waits on the server.
  void check_role(std::function<void(const ProbeResult&)> on_done);

 private:
  struct Request {
    std::function<void(const ProbeResult&)> on_done;
    std::unique_ptr<Timer> timer;
    bool is_probed = false;
  };

  void start_probe();
  void handle_state(const PqResult& state);
  void finish_probe(const ProbeResult& result);

  EventLoop& loop_;
  const std::filesystem::path data_directory_;
  std::unique_ptr<PqConnection> connection_;
  bool is_probing_ = false;
  /// The last error that was logged, until a login succeeds.
  std::string login_error_;
  /// The answer for a request that times out.
  ProbeResult timeout_result_;
  std::list<Request> requests_;
  std::unique_ptr<Timer> start_timer_;
  /// Runs until connection_ must be closed.
  std::unique_ptr<Timer> session_timer_;
};

}  // namespace walwitness::postgres
