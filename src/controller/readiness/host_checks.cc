#include "controller/readiness/host_checks.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

HostChecks::HostChecks(EventLoop& loop, const ClusterState& cluster, Duration interval,
                       Duration timeout, std::function<void(const std::string& host)> on_failure)
    : loop_(loop),
      cluster_(cluster),
      interval_(interval),
      timeout_(timeout),
      on_failure_(std::move(on_failure)) {}

void HostChecks::handle_tick() {
  const TimePoint now = loop_.get_time();
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (!host.node) {
      checks_.erase(name);
      problems_.erase(name);
      continue;
    }
    Check& check = checks_[name];
    if (check.client || now < check.due_time) continue;
    check.due_time = now + interval_;
    check.client.emplace(loop_, host.node->address)
        .call(CheckReadiness{.timeout = get_remote_timeout(timeout_)}, timeout_,
              std::bind_front(&HostChecks::finish_check, this, name));
  }
}

void HostChecks::finish_check(const std::string& host, const Result<NodeReadiness>& answer) {
  Check& check = checks_.at(host);
  if (answer && answer->problems.empty()) {
    problems_.erase(host);
  } else {
    check.due_time = std::min(check.due_time, loop_.get_time() + kRetryDelay);
    const std::string problem = answer ? answer->problems.front() : answer.error().message;
    if (problems_.insert_or_assign(host, problem).second) {
      log_info("log host {} cannot take part in a new term: {}", host, problem);
      on_failure_(host);
    }
  }
  check.client.reset();
}

std::string HostChecks::describe_problem(const std::string& host) const {
  if (const auto problem = problems_.find(host); problem != problems_.end()) return problem->second;
  const HostState& state = cluster_.get_hosts().at(host);
  if (state.health == HostState::Health::kUsable) return "";
  return state.failure.empty() ? "it has not answered" : state.failure;
}

}  // namespace walwitness
