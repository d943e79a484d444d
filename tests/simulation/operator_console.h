#pragma once

#include "operator/operations.h"
#include "tests/simulation/cluster.h"
#include "tests/simulation/rollback_votes.h"

namespace walwitness::simulation {

/// Runs the operator's commands, each in a process of its own that faults can reach.
class OperatorConsole {
 public:
  /// `on_stream_added` is invoked for every stream before its creation starts.
  OperatorConsole(Cluster& cluster, std::function<void(Stream&)> on_stream_added);

  /// Both repeat their command until the registry shows its effect.
  void create_stream(const std::string& name);
  void recreate_stream(Stream& stream);

  void promote(PromoteRequest request);
  void evacuate(const std::string& failure_domain);
  void move_stream(const Stream& stream, const Node& host);
  /// Repeats the command until it succeeds.
  void recover_registry(Task on_recovered);
  void drain_host(const Node& host);
  /// Adds the node if it is not a member, and removes it otherwise.
  void toggle_replica(const Node& node);
  void set_retention_cap(const Stream& stream, uint64_t cap_bytes);
  void set_witness_count(const Stream& stream, uint64_t witness_count);
  /// `on_accepted` runs only if the command succeeds.
  void resync_replica(const Node& node, Task on_accepted);

  /// Both act on all running commands.
  void pause_commands(Duration duration);
  void kill_commands();
  /// Kills the running commands and makes all hosts available for placement.
  void cancel_commands();
  /// Makes all hosts available for placement.
  void cancel_drains();
  /// Limits drains and their cancellation until the rollback is reported or recovered.
  void set_rollback_votes(RollbackVotes votes) { rollback_votes_ = std::move(votes); }

 private:
  /// Returns false if a drain of `host`, or its cancellation, could hide a current rollback.
  bool admit_vote_change(const std::string& host, bool is_draining);
  /// Returns the Operator of a new process. The process ends when `create_callback` is invoked.
  Operator& start_command();
  template <typename T>
  Callback<T> create_callback(std::string command, Task on_succeeded = {});
  /// Runs `start` whenever its previous process has ended, until `is_done`, then runs `on_done`.
  void repeat_command(Task start, std::function<bool()> is_done, Task on_done,
                      const Process* previous = nullptr);

  Cluster& cluster_;
  Random& random_;
  std::function<void(Stream&)> on_stream_added_;
  std::vector<Process*> processes_;
  /// The latest `stream create` command, by stream name.
  std::map<std::string, Process*> creation_processes_;
  /// Of the latest rollback.
  std::optional<RollbackVotes> rollback_votes_;
};

}  // namespace walwitness::simulation
