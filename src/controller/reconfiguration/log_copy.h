#pragma once

#include "controller/control_context.h"

namespace walwitness {

using ProgressHandler = std::function<void(const std::string& message)>;

/// Repeats a Synchronize until the node is complete, fails or stalls.
class LogCopy {
 public:
  /// `kind` is kNative for a witness. `on_done` receives the node's incarnation, and may destroy
  /// the copy. With `should_retry`, kUnavailable only counts as a lack of progress.
  LogCopy(const ControlContext& context, DatabaseKind kind, Member node, Synchronize request,
          Duration stall_timeout, ProgressHandler on_progress, Callback<Incarnation> on_done,
          bool should_retry = false);

 private:
  void send_request();
  void handle_response(const Result<SynchronizeResponse>& response);

  ControlContext context_;
  DatabaseKind kind_;
  Member node_;
  Synchronize request_;
  Duration stall_timeout_;
  ProgressHandler on_progress_;
  Callback<Incarnation> on_done_;
  bool should_retry_;
  Lsn flush_lsn_;
  TimePoint request_time_;
  TimePoint advance_time_;
  TimePoint report_time_;
  std::unique_ptr<Timer> repeat_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
