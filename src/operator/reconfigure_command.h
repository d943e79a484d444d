#pragma once

#include "controller/detection/recovery_progress.h"
#include "operator/command.h"

namespace walwitness {

/// Runs the reconfiguration procedure unless the stream already serves as the command asks.
class ReconfigureCommand : public Command {
 public:
  /// The commands of a bulk operation pass one `shared_cluster`, which outlives them, so that each
  /// placement counts the others. Such a command reads only its own stream's record, lets a running
  /// attempt finish first, and starts no term if the goal is already reached.
  ReconfigureCommand(const ControlContext& context, const OperatorOptions& options,
                     std::string stream, Callback<Configuration> on_done,
                     ClusterState* shared_cluster = nullptr);

  void run() final;

 protected:
  /// Returns true if `active` has the members that the command asks for. `first` is the
  /// configuration that the command found when it began.
  virtual bool is_goal_reached(const Configuration& first, const Configuration& active) const = 0;
  virtual Result<ReconfigurationRequest> make_request(const StreamRecord& record) const = 0;
  /// Returns true if the command lasts until the primary has applied the new term.
  virtual bool awaits_primary() const { return false; }
  /// Returns true if it also lasts until a cluster manager has promoted a node, which can be
  /// another one than the command chose. A command that can run as that manager's hook must not
  /// wait.
  virtual bool awaits_election() const { return false; }

  /// Decides whether to retry after an attempt that changed nothing.
  virtual void handle_refusal(const Configuration& /*active*/, const Error& error) {
    retry_or_fail(error, on_done_);
  }
  void finish(Result<Configuration> result) { std::exchange(on_done_, {})(std::move(result)); }

  ClusterState& cluster_;

 private:
  bool is_bulk() const { return &cluster_ != &own_cluster_; }
  void handle_stream_record(const StoredStream& stream);
  bool is_competitor_running(const StoredStream& stream);
  void reconfigure(const StoredStream& stream);
  void handle_result(const Configuration& active, ReconfigurationResult result);
  void wait_for_primary(Configuration active);
  void wait_for_election(const Configuration& active);
  void handle_primary_status(const Configuration& active, const Result<DatabaseStatus>& status,
                             Duration answer_duration);

  ClusterState own_cluster_;
  std::string name_;
  Callback<Configuration> on_done_;
  std::optional<Configuration> first_configuration_;
  /// Set once the goal is reached, after which the command starts no reconfiguration.
  std::string activated_primary_;
  RecoveryProgress progress_;
  /// When activated_primary_ was activated, or last seen to advance.
  TimePoint progress_time_;
  bool has_repeated_configuration_ = false;
  bool was_superseded_ = false;
  /// A pending claim is superseded only once it has stopped being rewritten.
  bool should_await_claim_;
  int64_t seen_revision_ = 0;
  TimePoint seen_time_;
  std::unique_ptr<StatusCollector> collector_;
  std::unique_ptr<Reconfiguration> reconfiguration_;
};

}  // namespace walwitness
