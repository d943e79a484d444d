#include "controller/detection/host_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "base/units.h"

namespace walwitness {

HostMonitor::HostMonitor(const ControlContext& context, ClusterState& cluster,
                         const DetectionTimes& times, std::string host, PollHandler on_poll)
    : context_(context),
      cluster_(cluster),
      times_(times),
      host_(std::move(host)),
      on_poll_(std::move(on_poll)),
      response_time_(context.loop.get_time()),
      stability_backoff_(10 * times.failure_timeout, 600 * times.failure_timeout,
                         60 * times.failure_timeout) {}

void HostMonitor::handle_tick(const GetHostStatus& request) {
  const TimePoint now = context_.loop.get_time();
  HostState& state = cluster_.get_host(host_);
  const HostContact contact = get_contact();
  if (contact.is_suspected && !has_poll_failed_) {
    cluster_.record_host_status(host_, make_error(ErrorCode::kTimeout, "a poll is overdue"));
  }
  if (!is_down_ && contact.silence >= times_.host_timeout) {
    is_down_ = true;
    stability_backoff_.record_event(now);
    log_warning("log host {} has been silent for {}: {}", host_, format_duration(contact.silence),
                state.failure);
  }
  if (is_down_) stability_backoff_.restart(now);
  state.is_unstable = !stability_backoff_.is_ready(now);
  // Half a tick of tolerance keeps timer jitter from skipping a whole tick.
  const Duration interval = is_primary_about_to_fail_ ? times_.tick_interval : times_.poll_interval;
  const bool is_due = now - request_time_ >= interval - times_.tick_interval / 2;
  if (state.node && !is_polling_ && is_due) send_poll(state.node->address, request);
}

HostContact HostMonitor::get_contact() const {
  const TimePoint now = context_.loop.get_time();
  const Duration silence = now - response_time_;
  return {silence, has_poll_failed_ || silence >= times_.poll_interval + times_.probe_timeout};
}

void HostMonitor::restart_observation() {
  lifetime_.reset();
  is_polling_ = false;
  request_time_ = {};
  response_time_ = context_.loop.get_time();
}

void HostMonitor::send_poll(const std::string& address, const GetHostStatus& request) {
  is_polling_ = true;
  request_time_ = context_.loop.get_time();
  auto on_status = [this, request_time = request_time_](const Result<HostStatus>& status) {
    handle_response(request_time, status);
  };
  context_.nodes.poll_host({host_, address}, request, times_.failure_timeout,
                           lifetime_.guard(on_status));
}

void HostMonitor::handle_response(TimePoint request_time, const Result<HostStatus>& status) {
  is_polling_ = false;
  has_poll_failed_ = !status;
  is_primary_about_to_fail_ =
      status && std::ranges::any_of(status->streams, [this](const StreamStatus& stream) {
        return stream.primary_silence < times_.failure_timeout &&
               stream.primary_silence + times_.poll_interval >= times_.failure_timeout;
      });
  cluster_.record_host_status(host_, status);
  if (status) {
    response_time_ = context_.loop.get_time();
    if (std::exchange(is_down_, false)) log_info("log host {} answers again", host_);
  }
  on_poll_(request_time, status);
}

}  // namespace walwitness
