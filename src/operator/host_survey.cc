#include "operator/host_survey.h"

namespace walwitness {
namespace {

/// The multiple of request_timeout for which the survey waits if no host answers.
constexpr int kTimeoutFactor = 3;

}  // namespace

HostSurvey::HostSurvey(const ControlContext& context, ClusterState& cluster,
                       const std::string& stream, Task on_done)
    : cluster_(cluster),
      on_done_(std::move(on_done)),
      timer_(context.loop.create_timer([this] { finish(); })) {
  EventLoop& loop = context.loop;
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (!host.node) continue;
    awaited_hosts_.insert(name);
    auto on_status = [this, name, &loop, start_time = loop.get_time(),
                      timeout = context.options.probe_timeout](const Result<HostStatus>& status) {
      cluster_.record_host_status(name, status);
      awaited_hosts_.erase(name);
      if (awaited_hosts_.empty()) return finish();
      // A process that has needed long for this answer can need as long again for the next.
      if (status) timer_->start(std::max(timeout, loop.get_time() - start_time));
    };
    context.nodes.get_host_status({name, host.node->address}, stream,
                                  kTimeoutFactor * context.options.request_timeout,
                                  lifetime_.guard(on_status));
  }
  if (awaited_hosts_.empty()) timer_->start({});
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
