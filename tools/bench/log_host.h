#pragma once

#include "protocol/rpc_client.h"
#include "protocol/status_messages.h"
#include "tools/bench/harness.h"
#include "tools/bench/process.h"
#include "tools/bench/resource_usage.h"

namespace walwitness::bench {

struct LogHostOptions {
  /// If set, that running witness is used and the other fields are not.
  std::string address;
  /// The journal of each device is a temporary directory inside one of these.
  std::vector<std::string> directories;
  bool accepts_standbys = false;
  /// See base/trace.h.
  bool is_traced = false;
  /// Further arguments of `walwitness serve`.
  Arguments arguments;
};

/// A standalone witness, used from the coordinator thread.
class LogHost {
 public:
  /// Returns once the witness answers and has stopped preparing spare segments.
  static Result<std::unique_ptr<LogHost>> open(EventLoop& loop, const LogHostOptions& options);
  LogHost(EventLoop& loop, std::string address);

  /// Creates empty streams, and sets the term, witness and history of their configurations.
  Status create_streams(std::span<Configuration* const> configurations, Lsn start_lsn);
  /// Lists this host as a counted mirror of the empty streams, here and on their `owner`.
  Status join_streams(std::span<Configuration* const> configurations, LogHost& owner);
  /// Waits until the primary of each stream is connected, and every replica to its owner.
  Status wait_for_sessions(std::span<Configuration* const> configurations);
  /// Kills the process and starts it again at `start_time`, without waiting for its recovery.
  Status restart_process(TimePoint start_time = {});
  void set_frozen(bool is_frozen) const;
  /// Kills the process, unless the witness was already running.
  void stop_process() { process_.reset(); }

  /// Thread-safe.
  Result<HostStatus> fetch_status();
  /// Returns the usage summed over restarts, or nullopt for a witness that was already running.
  std::optional<ProcessUsage> read_usage() const;
  Status check_running() const;
  /// Both require LogHostOptions::is_traced.
  pid_t get_pid() const { return process_->get_pid(); }
  const std::string& get_trace_directory() const { return directories_.back()->get_path(); }
  /// Requires LogHostOptions::accepts_standbys.
  const std::string& get_standby_address() const { return standby_address_; }

 private:
  template <typename Request>
  Result<typename Request::Response> call(const Request& request);
  Status start_process(const LogHostOptions& options);
  Status wait_until_ready();
  Status create_stream(Configuration& configuration, Lsn start_lsn);
  Status join_stream(Configuration& configuration, LogHost& owner);
  /// Repeats `request`, with an active slot per replica, until it is complete.
  Result<Member> synchronize(Synchronize request);

  EventLoop& loop_;
  Member witness_;
  std::string standby_address_;
  LoopObjects<RpcClient> client_;
  std::vector<std::unique_ptr<TemporaryDirectory>> directories_;
  Arguments command_;
  std::unique_ptr<ChildProcess> process_;
  ProcessUsage earlier_usage_;
};

}  // namespace walwitness::bench
