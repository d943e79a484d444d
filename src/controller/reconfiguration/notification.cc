#include "controller/reconfiguration/notification.h"

#include "base/logging.h"

namespace walwitness {

Notification::Notification(const ControlContext& context, const Configuration& configuration,
                           Task on_done)
    : context_(context),
      on_done_(std::move(on_done)),
      late_response_timer_(context.loop.create_timer([this] { finish(); })) {
  // The witnesses are first, so that they are likely to accept the primary's first connection.
  for (const Member& witness : list_witnesses(configuration)) {
    send_configuration(witness, configuration, witness.name == configuration.witness.name);
  }
  send_configuration(configuration.primary, configuration, true);
  for (const auto* members : {&configuration.replicas, &configuration.previous_witnesses}) {
    for (const Member& member : *members) send_configuration(member, configuration, false);
  }
}

void Notification::send_configuration(const Member& node, const Configuration& configuration,
                                      bool is_required) {
  ++outstanding_count_;
  required_count_ += is_required;
  auto on_applied = [this, name = node.name, is_required](const Status& status) {
    if (!status) log_debug("cannot send a configuration to {}: {}", name, status.error());
    if (is_required && --required_count_ == 0) {
      serving_time_ = context_.loop.get_time();
      late_response_timer_->start(context_.options.late_response_timeout);
    }
    if (--outstanding_count_ == 0) finish();
  };
  context_.nodes.apply_configuration(node, configuration, context_.options.request_timeout,
                                     lifetime_.guard(on_applied));
}

void Notification::finish() {
  lifetime_.reset();
  late_response_timer_->cancel();
  std::exchange(on_done_, {})();
}

}  // namespace walwitness
