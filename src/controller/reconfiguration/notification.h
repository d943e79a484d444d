#pragma once

#include "controller/control_context.h"

namespace walwitness {

/// Sends an active configuration to all its members. Failures are not reported: each node also
/// watches the registry, and a controller sends it again.
class Notification {
 public:
  /// `on_done` runs once the primary and the witness have answered, and the other members have
  /// answered or exceeded late_response_timeout. It may destroy the notification.
  Notification(const ControlContext& context, const Configuration& configuration, Task on_done);

  /// When the later of the primary and the witness answered.
  TimePoint get_serving_time() const { return serving_time_; }

 private:
  void send_configuration(const Member& node, const Configuration& configuration, bool is_required);
  void finish();

  ControlContext context_;
  Task on_done_;
  size_t outstanding_count_ = 0;
  size_t required_count_ = 0;
  TimePoint serving_time_;
  std::unique_ptr<Timer> late_response_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
