#pragma once

#include "controller/attempt.h"

namespace walwitness {

struct ReconfigurationResult {
  /// The configuration that was requested and is now active, or the error of the last attempt
  /// that tried to reach it.
  Result<Configuration> configuration;
  /// Of the last attempt that claimed a term, or 0 if nothing was fenced.
  uint64_t attempt_id = 0;
  /// Members that were chosen and then failed.
  std::set<std::string> failed_nodes;
  Duration duration{};
  /// One line with the cause, the outcome and the duration of each step.
  std::string summary;
};

/// The one procedure that changes a stream's term. If a chosen member fails, another attempt tries
/// the next one. If every attempt fails after one has fenced the stream, a last attempt puts the
/// active members back into service.
class Reconfiguration {
 public:
  /// `on_done` may destroy the reconfiguration.
  Reconfiguration(const ControlContext& context, ClusterState& cluster, StoredStream stream,
                  ReconfigurationRequest request, ProgressHandler on_progress,
                  std::function<void(ReconfigurationResult)> on_done);

 private:
  void start_attempt(StoredStream stream, ReconfigurationRequest request);
  void handle_attempt(AttemptResult attempt);
  void exclude_failed_node(const AttemptResult& attempt);
  void readmit_node(const std::string& name);
  void finish();

  ControlContext context_;
  ClusterState& cluster_;
  ReconfigurationRequest request_;
  ProgressHandler on_progress_;
  std::function<void(ReconfigurationResult)> on_done_;
  std::string stream_name_;
  TimePoint start_time_;
  ReconfigurationResult result_;
  std::string step_durations_;
  /// The last host that failed as the witness of the active primary.
  std::string failed_host_;
  /// Hosts that had no space for the log that the replicas need.
  std::set<std::string> full_hosts_;
  bool is_restoring_ = false;
  std::unique_ptr<Attempt> attempt_;
};

}  // namespace walwitness
