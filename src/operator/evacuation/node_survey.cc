#include "operator/evacuation/node_survey.h"

#include <algorithm>

#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

/// Of logins to nodes that are expected to answer. A probe of a lost machine costs no CPU time.
constexpr size_t kMaxLoginCount = 128;
/// Each failed control login doubles the timeout, up to this multiple of probe_timeout.
constexpr int kMaxTimeoutFactor = 8;

template <typename NodeStatus>
bool has_answer(const std::map<std::string, Result<NodeStatus>>& answers, const std::string& name) {
  const auto answer = answers.find(name);
  return answer != answers.end() && answer->second;
}

}  // namespace

NodeSurvey::NodeSurvey(const ControlContext& context, ClusterState& cluster,
                       std::vector<Configuration> streams, bool expects_failures, Task on_done)
    : context_(context),
      cluster_(cluster),
      streams_(std::move(streams)),
      on_done_(std::move(on_done)),
      round_count_(expects_failures ? 1 : 0),
      timeout_(context.options.probe_timeout) {
  for (Configuration& active : streams_) cluster.refresh_addresses(active);
  start_round();
}

void NodeSurvey::start_round() {
  ++round_count_;
  is_round_inconclusive_ = has_control_failed_ = has_round_ended_ = false;
  // The first round only selects the streams whose nodes are probed, so it needs no full timeout.
  probe_hosts(round_count_ == 1 ? timeout_ / 2 : timeout_);
  if (round_count_ > 1) probe_databases();
  if (round_count_ > 2 && outstanding_count_ > 0 && !databases_.empty()) start_control_login();
  // Ends the round even if there was nothing to probe.
  ++outstanding_count_;
  context_.loop.defer(lifetime_.guard([this] { count_probe(); }));
}

void NodeSurvey::probe_hosts(Duration timeout) {
  std::map<std::string, std::string> addresses;
  // After a rollback of the registry, a witness can lack its record.
  for (const Configuration& active : streams_) {
    for (const Member& host : list_log_hosts(active)) addresses[host.name] = host.address;
  }
  for (const auto& [name, host] : cluster_.get_hosts()) {
    if (host.node) addresses[name] = host.node->address;
  }
  for (const auto& [name, address] : addresses) {
    if (has_answer(hosts_, name)) continue;
    ++outstanding_count_;
    auto on_status = [this, name](const Result<HostStatus>& status) {
      cluster_.record_host_status(name, status);
      hosts_.insert_or_assign(name, status);
      is_round_inconclusive_ |= status.has_value();
      count_probe();
    };
    context_.nodes.get_host_status({name, address}, "", timeout, lifetime_.guard(on_status));
  }
}

void NodeSurvey::probe_databases() {
  for (const Configuration& active : streams_) {
    const bool is_failed = !is_committing(active);
    const std::string zone = cluster_.get_zone(active.primary.name);
    for (const Member& node : list_database_nodes(active)) {
      if (round_count_ > 2) {
        const auto answer = databases_.find(node.name);
        if (answer != databases_.end() && !answer->second)
          probe_database({&active, node}, timeout_, false);
      } else if (is_failed && cluster_.get_zone(node.name) == zone) {
        probe_database({&active, node}, timeout_, false);
      } else if (is_failed) {
        queue_.push_back({&active, node});
      }
    }
  }
  start_queued_probes();
}

void NodeSurvey::start_queued_probes() {
  for (; !queue_.empty() && running_login_count_ < kMaxLoginCount; queue_.pop_front()) {
    probe_database(queue_.front(), context_.options.request_timeout, true);
  }
}

void NodeSurvey::probe_database(const Probe& probe, Duration timeout, bool is_queued) {
  ++(is_queued ? running_login_count_ : outstanding_count_);
  auto on_status = [this, probe, is_queued](const Result<DatabaseStatus>& status) {
    databases_.insert_or_assign(probe.node.name, status);
    is_round_inconclusive_ |= status.has_value() != is_queued;
    if (status) control_probe_ = probe;
    if (!is_queued) return count_probe();
    --running_login_count_;
    start_queued_probes();
    if (has_round_ended_) finish_round_if_complete();
  };
  context_.nodes.get_database_status(*probe.active, probe.node, timeout,
                                     lifetime_.guard(on_status));
}

/// It starts last, so it waits behind every other handshake of the round.
void NodeSurvey::start_control_login() {
  has_control_failed_ = !control_probe_;
  if (has_control_failed_) return;
  ++outstanding_count_;
  control_nodes_ = std::make_unique<NodeClient>(context_.loop, context_.options.driver_factories);
  control_nodes_->get_database_status(*control_probe_->active, control_probe_->node, timeout_,
                                      lifetime_.guard([this](const Result<DatabaseStatus>& status) {
                                        has_control_failed_ = !status;
                                        count_probe();
                                      }));
}

/// The round ends in a later event, which may destroy control_nodes_.
void NodeSurvey::count_probe() {
  if (--outstanding_count_ == 0) context_.loop.defer(lifetime_.guard([this] { end_round(); }));
}

void NodeSurvey::end_round() {
  has_round_ended_ = true;
  finish_round_if_complete();
}

void NodeSurvey::finish_round_if_complete() {
  // Refused probes end a round before any node for the next control login is known.
  if (!control_probe_ && running_login_count_ > 0) return;
  const bool may_double =
      has_control_failed_ && timeout_ < kMaxTimeoutFactor * context_.options.probe_timeout;
  if (may_double) timeout_ *= 2;
  if (round_count_ <= 2 || is_round_inconclusive_ || may_double) return start_round();
  if (running_login_count_ > 0) return;
  if (has_control_failed_)
    std::erase_if(databases_, [](const auto& entry) { return !entry.second; });
  std::exchange(on_done_, {})();
}

bool NodeSurvey::is_committing(const Configuration& active) const {
  const StatusSnapshot snapshot = build_snapshot(active);
  bool is_primary_heard = false;
  for (const Member& witness : list_witnesses(active)) {
    const StreamStatus* status = snapshot.find_witness(witness.name);
    if (!status) return false;
    is_primary_heard |= is_witness_serving(active, witness, status) &&
                        status->is_primary_connected &&
                        status->primary_silence < kDefaultFailureTimeout;
  }
  return is_primary_heard;
}

StatusSnapshot NodeSurvey::build_snapshot(const Configuration& active) const {
  StatusSnapshot snapshot;
  for (const Member& node : list_database_nodes(active)) {
    if (const auto answer = databases_.find(node.name); answer != databases_.end())
      snapshot.databases.insert(*answer);
    const NodeRecord* record = cluster_.find_node(node.name);
    if (record && record->log_report) snapshot.log_reports[node.name] = *record->log_report;
  }
  for (const Member& host : list_log_hosts(active)) {
    const auto answer = hosts_.find(host.name);
    if (answer == hosts_.end()) continue;
    if (!answer->second) {
      snapshot.witnesses.emplace(host.name, make_error(answer->second.error()));
      continue;
    }
    const std::vector<StreamStatus>& streams = answer->second->streams;
    const auto status = std::ranges::find(streams, active.stream, &StreamStatus::stream);
    snapshot.witnesses.emplace(host.name,
                               status == streams.end() ? std::nullopt : std::optional(*status));
  }
  return snapshot;
}

std::set<std::string> NodeSurvey::list_unreachable_nodes() const {
  std::set<std::string> names;
  for (const auto& [name, status] : hosts_) {
    if (!status) names.insert(name);
  }
  for (const auto& [name, status] : databases_) {
    if (!status) names.insert(name);
  }
  return names;
}

}  // namespace walwitness
