#pragma once

#include "controller/reconfiguration/reconfiguration.h"
#include "operator/operations.h"

namespace walwitness {

/// Returns true if a repetition of the request that failed with `error` can succeed.
bool is_transient(const Error& error);

/// Fails if `configuration` has the parallel flush, and its stream or the cluster cannot.
Status check_parallel_flush(const ClusterState& cluster, const Configuration& configuration);

/// One running operator command. Destruction abandons it. The callback that a command receives at
/// its creation is invoked once, and may destroy the command.
class Command {
 public:
  Command(const ControlContext& context, const OperatorOptions& options);
  virtual ~Command() = default;

  /// Runs the command from its beginning. Called again for each retry.
  virtual void run() = 0;

 protected:
  /// Runs the command again after a short delay, or calls `on_done` with `error` if that is
  /// permanent or the retry timeout has passed.
  template <typename T>
  void retry_or_fail(const Error& error, Callback<T>& on_done) {
    if (!schedule_retry(error)) std::exchange(on_done, {})(make_error(error));
  }
  /// Reads the keys that start with each of `prefixes` into `cluster`. Keys that do not decode are
  /// reported and skipped.
  void read_cluster(ClusterState& cluster, const std::vector<std::string>& prefixes,
                    Callback<void> on_done, Registry::Match match = Registry::Match::kPrefix);
  /// Adds or removes a mirror until the stream has its witness_count. A failure is only reported,
  /// because a controller tries again. `on_done` receives the newest known configuration.
  void match_witness_count(Configuration active, std::function<void(Configuration)> on_done);
  void report_progress(const std::string& message) const;
  void run_after(Duration delay);
  void extend_retry_deadline();

  ControlContext context_;
  const OperatorOptions& options_;
  /// Reset before each retry.
  Lifetime lifetime_;

 private:
  bool schedule_retry(const Error& error);

  TimePoint retry_deadline_;
  std::string last_retry_message_;
  std::unique_ptr<Timer> retry_timer_;
  ClusterState witness_cluster_;
  std::unique_ptr<Reconfiguration> witness_change_;
  int witness_conflict_count_ = 0;
};

/// Returns the stream, or why no command can act on it.
Result<StoredStream> get_operable_stream(const ClusterState& cluster, const NodeClient& nodes,
                                         const std::string& name);

Status check_host_registered(const ClusterState& cluster, const std::string& host);

/// Returns the address of a database node that has registered for `stream`.
Result<Member> get_registered_member(const ClusterState& cluster, const std::string& stream,
                                     const std::string& name);

}  // namespace walwitness
