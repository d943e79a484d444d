#include "controller/readiness/replica_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "controller/placement/placement.h"

namespace walwitness {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMinRetryDelay = milliseconds(200);
/// For an inspected replica, most corrections change a fingerprint, which ends this delay.
constexpr Duration kMaxRetryDelay = seconds(20);
/// A ready replica that fails a check sooner than this gets a second one within the same timeout.
constexpr Duration kMaxRepeatedDuration = milliseconds(1500);
constexpr Duration kRefusalValidity = seconds(60);

ReplicaReadiness make_finding(const std::string& name, const CandidateReadiness& result) {
  return {.name = name,
          .problem = result.node_problem,
          .replay_lsn = result.replay_lsn,
          .needs_slot_copies = result.needs_slot_copies,
          .restart = result.restart};
}

}  // namespace

ReplicaMonitor::ReplicaMonitor(const ReplicaEnvironment& environment, std::string stream,
                               std::string name)
    : environment_(environment), stream_(std::move(stream)), name_(std::move(name)) {}

TimePoint ReplicaMonitor::get_due_time() const {
  return is_inspecting_ || check_ ? TimePoint::max() : due_time_;
}

void ReplicaMonitor::expedite_retry() {
  if (is_ready()) return;
  due_time_ = {};
  retry_delay_ = inspection_retry_delay_ = {};
  if (checked_finding_ && !checked_finding_->problem.empty()) full_check_time_ = {};
}

void ReplicaMonitor::adopt_finding(const ReplicaReadiness& finding) {
  if (!finding_ && finding.problem.empty()) store_finding(finding);
}

void ReplicaMonitor::record_connection(bool is_connected) {
  if (!std::exchange(is_connected_, is_connected) && is_connected) expedite_retry();
}

std::optional<Configuration> ReplicaMonitor::find_configuration() const {
  // The cluster state can be ahead of the owner of this monitor.
  const StoredStream* stored = environment_.cluster.find_stream(stream_);
  if (!stored || !find_member(stored->record.active.replicas, name_)) return std::nullopt;
  Configuration active = stored->record.active;
  environment_.cluster.refresh_addresses(active);
  return active;
}

void ReplicaMonitor::start_round() {
  round_time_ = get_time();
  due_time_ = round_time_ + kCheckInterval;
  start_inspection(/*is_repeated=*/false);
}

void ReplicaMonitor::start_inspection(bool is_repeated) {
  const std::optional<Configuration> active = find_configuration();
  if (!active) return;
  // The witness itself reports whether the replica reaches it.
  const bool needs_path = checked_finding_ && checked_finding_->problem.empty() &&
                          checked_host_ != active->witness.name;
  is_inspecting_ =
      environment_.context.nodes.get_driver(active->database)
          .inspect_node(*active, *find_member(active->replicas, name_),
                        needs_path ? environment_.cluster.find_node(checked_host_) : nullptr,
                        round_time_ + kCheckTimeout - get_time(),
                        lifetime_.guard(std::bind_front(&ReplicaMonitor::finish_inspection, this,
                                                        is_repeated)));
  if (!is_inspecting_) return start_full_check();
  due_time_ = std::min(due_time_, round_time_ + kInspectionInterval);
}

void ReplicaMonitor::finish_inspection(bool is_repeated, const Result<NodeReadiness>& answer) {
  is_inspecting_ = false;
  const CandidateReadiness result = summarize_node_answer(answer);
  if (!result.is_ready()) {
    if (is_ready() && !is_repeated && get_time() - round_time_ < kMaxRepeatedDuration) {
      return start_inspection(/*is_repeated=*/true);
    }
    // The full check could add nothing, and would load a node that is slow or absent.
    if (!check_) ticket_.reset();
    inspection_retry_delay_ =
        std::clamp(2 * inspection_retry_delay_, kMinRetryDelay, kInspectionInterval);
    due_time_ = std::min(due_time_, round_time_ + inspection_retry_delay_);
    ReplicaReadiness finding = make_finding(name_, result);
    if (answer && finding.restart.reason.empty() && checked_finding_) {
      finding.restart.reason = checked_finding_->restart.reason;
    }
    return store_finding(std::move(finding));
  }
  if (std::exchange(inspection_retry_delay_, {}) != Duration{} && checked_finding_ &&
      !checked_finding_->problem.empty()) {
    full_check_time_ = {};
  }
  node_fingerprint_ = answer->fingerprint;
  const std::optional<Configuration> active = find_configuration();
  if (!active || ticket_) return;
  if (!is_full_check_due(*active)) {
    checked_finding_->replay_lsn = result.replay_lsn;
    if (!checked_finding_->problem.empty()) due_time_ = std::min(due_time_, full_check_time_);
    return store_finding(*checked_finding_);
  }
  ticket_ = environment_.scheduler.request_ticket(WorkClass::kCheck,
                                                  {find_member(active->replicas, name_)->address},
                                                  [this] { start_full_check(); });
  if (ticket_->is_granted()) start_full_check();
}

bool ReplicaMonitor::is_full_check_due(const Configuration& active) {
  if (!checked_finding_ || get_time() >= full_check_time_ ||
      compute_fingerprint(active, checked_host_) != checked_fingerprint_) {
    return true;
  }
  // A choice ranks every log host, so it is repeated only if it can have changed.
  const uint64_t version = environment_.host_checks.get_placement_version();
  const bool is_passing = checked_finding_->problem.empty();
  if (std::exchange(placement_version_, version) == version && (refusals_.empty() || !is_passing)) {
    return false;
  }
  return !is_passing || choose_failover_host(active).value_or("") != checked_host_ ||
         environment_.host_checks.get_problems().contains(checked_host_);
}

/// Covers everything that the result of a full check with `host` is known to depend on.
uint64_t ReplicaMonitor::compute_fingerprint(const Configuration& active,
                                             const std::string& host) const {
  std::string text = fmt::format("{} {} {}", node_fingerprint_.value_or(0),
                                 find_member(active.replicas, name_)->address,
                                 environment_.host_checks.get_fingerprint(host));
  for (const Member& witness : list_witnesses(active)) {
    text +=
        fmt::format(" {} {}", witness.name, environment_.host_checks.get_fingerprint(witness.name));
  }
  for (const auto& [key, value] : active.settings) text += fmt::format(" {}={}", key, value);
  return std::hash<std::string>{}(text);
}

Result<std::string> ReplicaMonitor::choose_failover_host(const Configuration& active) {
  const ClusterState& cluster = environment_.cluster;
  PlacementRequest request{active.stream, cluster.get_zone(name_), active.witness.name};
  separate_from_node(cluster, name_, request);
  separate_from_node(cluster, active.primary.name, request);
  // Only a replica outside the primary's failure domain must take over without that domain's hosts.
  if (!are_nodes_colocated(cluster, name_, active.primary.name)) {
    request.excluded_hosts.merge(list_colocated_hosts(cluster, active.primary.name));
  }
  std::erase_if(refusals_, [&](const auto& entry) { return entry.second <= get_time(); });
  for (const auto& [host, retry_time] : refusals_) request.avoided_hosts.insert(host);
  for (const auto& [host, problem] : environment_.host_checks.get_problems()) {
    request.avoided_hosts.insert(host);
  }
  // After a refusal, the host that the replica already uses is the most likely to work.
  if (!refusals_.empty()) {
    request.checked_host = is_ready() ? finding_->log_host : active.witness.name;
  }
  request.is_load_coarse = true;
  Result<std::string> host = choose_host(cluster, request);
  // Once every host has failed, each is tried again in the same order.
  if (host && request.avoided_hosts.contains(*host)) refusals_.clear();
  return host;
}

void ReplicaMonitor::start_full_check() {
  const std::optional<Configuration> active = find_configuration();
  // A check would compete with the reconfiguration, whose term voids its result.
  if (!active || environment_.cluster.find_stream(stream_)->record.pending) return ticket_.reset();
  placement_version_ = environment_.host_checks.get_placement_version();
  run_full_check({get_time(), choose_failover_host(*active)});
}

void ReplicaMonitor::run_full_check(const Run& run) {
  check_.reset();
  const std::optional<Configuration> active = find_configuration();
  if (!active) return ticket_.reset();
  checked_host_ = run.host.value_or("");
  checked_fingerprint_ = compute_fingerprint(*active, checked_host_);
  const ControlContext& context = environment_.context;
  check_ = std::make_unique<CandidateCheck>(
      ControlContext{context.loop, context.registry, environment_.check_nodes, context.options},
      environment_.cluster, *active, *find_member(active->replicas, name_), checked_host_,
      run.start_time + kCheckTimeout - get_time(),
      [this, run](const CandidateReadiness& result) { finish_full_check(run, result); });
}

void ReplicaMonitor::finish_full_check(Run run, const CandidateReadiness& result) {
  if (is_ready() && !result.is_ready() && !std::exchange(run.is_repeated, true) &&
      get_time() - run.start_time < kMaxRepeatedDuration) {
    return run_full_check(run);
  }
  check_.reset();
  ticket_.reset();
  const std::map<std::string, std::string>& host_problems = environment_.host_checks.get_problems();
  ReplicaReadiness finding = make_finding(name_, result);
  if (finding.problem.empty() && !run.host) {
    finding.problem =
        fmt::format("{}; a failover needs a log host on another machine than {} and the primary",
                    run.host.error().message, name_);
  } else if (finding.problem.empty() && host_problems.contains(*run.host)) {
    finding.problem = fmt::format("log host {}: {}; repair it, or start another one", *run.host,
                                  host_problems.at(*run.host));
  } else if (finding.problem.empty() && !result.host_problem.empty()) {
    refusals_[*run.host] = get_time() + kRefusalValidity;
    finding.problem = result.host_problem;
    // The host that passed the last check is checked again at once, and counts until then.
    if (is_ready() && finding_->log_host != *run.host &&
        check_host(environment_.cluster, finding_->log_host, stream_)) {
      checked_finding_.reset();
      due_time_ = {};
      return;
    }
  }
  if (finding.problem.empty()) {
    finding.log_host = *run.host;
    retry_delay_ = {};
    // Staggers the checks of replicas whose terms began together.
    const uint64_t random = node_fingerprint_ ? environment_.context.loop.generate_random() : 0;
    full_check_time_ = run.start_time + kFullCheckInterval - kInspectionInterval -
                       Duration(random % (kFullCheckInterval / 2).count());
  } else {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    full_check_time_ = run.start_time + retry_delay_;
    due_time_ = std::min(due_time_, full_check_time_);
  }
  checked_finding_ = finding;
  store_finding(std::move(finding));
}

void ReplicaMonitor::store_finding(ReplicaReadiness finding) {
  finding.problem.resize(std::min(finding.problem.size(), kMaxProblemBytes));
  const bool has_passed = finding.problem.empty();
  if (!finding_ || is_ready() != has_passed) {
    environment_.on_changed(stream_);
    if (!has_passed) {
      log_info("stream {}: {} is not promotable: {}", stream_, name_, finding.problem);
    } else if (finding_) {
      log_info("stream {}: {} is promotable", stream_, name_);
    }
  }
  finding_ = std::move(finding);
}

}  // namespace walwitness
