#pragma once

#include "controller/backoff.h"
#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/detection/failure_detector.h"

namespace walwitness {

/// Polls one log host, and keeps its health in the ClusterState current.
class HostMonitor {
 public:
  /// Receives each answer, with the time at which its request was sent.
  using PollHandler = std::function<void(TimePoint request_time, const Result<HostStatus>& status)>;

  HostMonitor(const ControlContext& context, ClusterState& cluster, const DetectionTimes& times,
              std::string host, PollHandler on_poll);

  /// Call it every times.tick_interval. Sends `request` if a poll is due.
  void handle_tick(const GetHostStatus& request);
  HostContact get_contact() const;
  /// Forgets the silence so far, because the controller itself was not running.
  void restart_observation();

 private:
  void send_poll(const std::string& address, const GetHostStatus& request);
  void handle_response(TimePoint request_time, const Result<HostStatus>& status);

  ControlContext context_;
  ClusterState& cluster_;
  DetectionTimes times_;
  std::string host_;
  PollHandler on_poll_;
  TimePoint request_time_;
  TimePoint response_time_;
  bool is_polling_ = false;
  bool has_poll_failed_ = false;
  /// A primary's silence can reach the failure timeout before the next regular poll.
  bool is_primary_about_to_fail_ = false;
  bool is_down_ = false;
  /// Not ready while the host counts as unstable.
  Backoff stability_backoff_;
  Lifetime lifetime_;
};

}  // namespace walwitness
