#include "controller/readiness/host_checks.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

HostChecks::HostChecks(EventLoop& loop, const ClusterState& cluster, Duration interval,
                       Duration timeout, std::function<void(const std::string& host)> on_change)
    : loop_(loop),
      cluster_(cluster),
      interval_(interval),
      timeout_(timeout),
      on_change_(std::move(on_change)) {}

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
  update_placement_version();
}

void HostChecks::update_placement_version() {
  std::string text;
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (!host.node) continue;
    text += name + '@' + host.node->zone + '/' + host.node->failure_domain + host.node->address;
    for (const bool flag :
         {host.is_draining, host.health == HostState::Health::kUsable, host.is_unstable,
          host.is_slow, host.has_hung_reads, problems_.contains(name),
          host.streams.size() >= host.node->max_stream_count}) {
      text += flag ? '1' : '0';
    }
  }
  placement_version_ = std::hash<std::string>{}(text);
}

uint64_t HostChecks::get_fingerprint(const std::string& host) const {
  const auto check = checks_.find(host);
  const NodeRecord* node = cluster_.find_node(host);
  if (check == checks_.end() || !node) return 0;
  return check->second.fingerprint ^ std::hash<std::string>{}(node->address + node->client_address);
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
      on_change_(host);
    }
  }
  if (answer && std::exchange(check.fingerprint, answer->fingerprint) != answer->fingerprint) {
    on_change_(host);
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
