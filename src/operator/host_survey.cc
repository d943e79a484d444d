#include "operator/host_survey.h"

namespace walwitness {
namespace {

/// The multiple of request_timeout after which the survey ends in any case.
constexpr int kTimeoutFactor = 3;
constexpr int kTickCount = 50;

}  // namespace

HostSurvey::HostSurvey(const ControlContext& context, ClusterState& cluster,
                       const std::string& stream, Task on_done)
    : cluster_(cluster),
      on_done_(std::move(on_done)),
      tick_interval_(context.options.probe_timeout / kTickCount),
      timer_(context.loop.create_timer([this] { count_tick(); })) {
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (!host.node) continue;
    awaited_hosts_.insert(name);
    auto on_status = [this, name](const Result<HostStatus>& status) {
      cluster_.record_host_status(name, status);
      awaited_hosts_.erase(name);
      if (awaited_hosts_.empty()) return finish();
      if (!status) return;
      remaining_tick_count_ = kTickCount;
      timer_->start(tick_interval_);
    };
    context.nodes.get_host_status({name, host.node->address}, stream,
                                  kTimeoutFactor * context.options.request_timeout,
                                  lifetime_.guard(on_status));
  }
  if (awaited_hosts_.empty()) timer_->start({});
}

void HostSurvey::count_tick() {
  --remaining_tick_count_ > 0 ? timer_->start(tick_interval_) : finish();
}

void HostSurvey::finish() {
  lifetime_.reset();
  timer_->cancel();
  for (const std::string& name : awaited_hosts_) {
    cluster_.record_host_status(
        name, make_error(ErrorCode::kTimeout, "it did not answer, whereas other log hosts did"));
  }
  std::exchange(on_done_, {})();
}

}  // namespace walwitness
