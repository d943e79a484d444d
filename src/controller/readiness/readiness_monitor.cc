#include "controller/readiness/readiness_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "controller/maintenance/witness_rules.h"
#include "controller/placement/placement.h"
#include "controller/placement/store_access.h"
#include "controller/readiness/control_loss.h"
#include "protocol/colocation.h"
#include "protocol/database_traits.h"
#include "protocol/failover_policy.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kTickInterval = milliseconds(100);
/// The rounds of all replicas are spread over at least this many ticks.
constexpr size_t kSpreadTickCount = 30;
constexpr size_t kMinStartCount = 8;
/// The full checks that may run at once. All replicas are then checked in about 15 s.
constexpr size_t kMinFullCheckCount = 32;
/// With this many recent claims, only the scheduler's minimum of full checks runs. The promotions
/// of an evacuation need the same machines, and the scheduler does not know of them.
constexpr size_t kMassClaimCount = 16;
constexpr size_t kReplicasPerFullCheck = 25;
/// With the default failure timeout, a suspicion leads to a claim within this time.
constexpr Duration kDeferralDuration = seconds(2);
constexpr Duration kRegistryCheckInterval = seconds(4);

}  // namespace

ReadinessMonitor::ReadinessMonitor(const ControlContext& context, const ClusterState& cluster,
                                   const ControllerOptions& options, Scheduler& scheduler)
    : context_(context),
      cluster_(cluster),
      options_(options),
      check_nodes_(context.nodes, context.loop),
      host_checks_(context.loop, cluster, ReplicaMonitor::kCheckInterval,
                   ReplicaMonitor::kCheckTimeout,
                   std::bind_front(&ReadinessMonitor::handle_host_change, this)),
      replica_environment_{
          context,   check_nodes_,
          cluster,   host_checks_,
          scheduler, std::bind_front(&ReadinessMonitor::handle_finding_change, this)},
      adoption_deadline_(get_time() + ReportReadiness::kInterval),
      // Becoming the leader took a write.
      registry_due_time_(get_time() + kRegistryCheckInterval),
      tick_timer_(context.loop.create_timer([this] { handle_tick(); })) {
  for (const auto& [stream, stored] : cluster.get_streams()) follow_record(stream);
  tick_timer_->start({});
}

void ReadinessMonitor::follow_record(const std::string& stream) {
  const StoredStream* stored = cluster_.find_stream(stream);
  if (!stored || stored->record.active.term == Term{} ||
      !context_.nodes.has_driver(stored->record.active.database)) {
    streams_.erase(stream);
    return;
  }
  const Configuration& active = stored->record.active;
  outdated_hosts_.insert(active.witness.name);
  Stream& state = streams_[stream];
  state.needs_login = get_database_traits(active).needs_login;
  if (!stored->record.pending) {
    state.claim_time.reset();
  } else if (!state.claim_time) {
    state.claim_time = get_time();
  }
  std::erase_if(state.stale_witnesses,
                [&](const auto& name) { return !find_witness(active, name); });
  if (std::exchange(state.term, active.term) != active.term) state.replicas.clear();
  std::erase_if(state.replicas,
                [&](const auto& entry) { return !find_member(active.replicas, entry.first); });
  for (const Member& replica : active.replicas) {
    state.replicas.try_emplace(replica.name, replica_environment_, stream, replica.name)
        .first->second.expedite_retry();
  }
}

void ReadinessMonitor::record_host_status(const HostStatus& status) {
  for (const StreamStatus& report : status.streams) {
    const auto stream = streams_.find(report.stream);
    const StoredStream* stored = cluster_.find_stream(report.stream);
    if (stream == streams_.end() || !stored) continue;
    const Configuration& active = stored->record.active;
    const Member* witness = find_witness(active, status.name);
    if (!witness) continue;
    std::set<std::string>& stale_witnesses = stream->second.stale_witnesses;
    if (report.role != WitnessRole::kStale && report.incarnation == witness->incarnation) {
      stale_witnesses.erase(status.name);
    } else if (stale_witnesses.insert(status.name).second) {
      outdated_hosts_.insert(active.witness.name);
    }
    std::set<std::string>& flagging_witnesses = stream->second.flagging_witnesses;
    if (report.is_primary_asynchronous ? flagging_witnesses.insert(status.name).second
                                       : flagging_witnesses.erase(status.name) > 0) {
      outdated_hosts_.insert(active.witness.name);
    }
    if (witness != &active.witness || report.role != WitnessRole::kServing) continue;
    for (const SlotStatus& slot : report.slots) {
      const auto entry = stream->second.replicas.find(slot.slot.replica);
      if (entry == stream->second.replicas.end()) continue;
      entry->second.record_connection(slot.is_connected);
      // The full checks of a fleet take longer than the previous leader's findings stay valid.
      const ReplicaReadiness* finding = find_replica_readiness(report, entry->first);
      if (finding && report.term == active.term && get_time() < adoption_deadline_) {
        entry->second.adopt_finding(*finding);
      }
    }
  }
}

void ReadinessMonitor::defer_inspections(const Configuration& active) {
  const auto stream = streams_.find(active.stream);
  if (stream == streams_.end() || !get_database_traits(active).needs_login) return;
  // A stream that is suspected again and again must still be inspected.
  if (get_time() < stream->second.resume_time + ReplicaMonitor::kInspectionInterval) return;
  stream->second.resume_time = get_time() + kDeferralDuration;
}

void ReadinessMonitor::handle_tick() {
  tick_timer_->start(kTickInterval);
  host_checks_.handle_tick();
  start_due_rounds();
  if (get_time() >= registry_due_time_) check_registry();
  if (get_time() >= report_due_time_) {
    report_due_time_ = get_time() + ReportReadiness::kInterval;
    for (const auto& [host, state] : cluster_.get_hosts()) outdated_hosts_.insert(host);
  }
  if (outdated_hosts_.empty()) return;
  const std::string problem = describe_common_problem();
  for (const std::string& host : std::exchange(outdated_hosts_, {})) send_report(host, problem);
}

void ReadinessMonitor::handle_host_change(const std::string& host) {
  report_due_time_ = {};
  const std::set<std::string>& witnessed_streams = cluster_.get_hosts().at(host).streams;
  for (auto& [stream, state] : streams_) {
    for (auto& [name, replica] : state.replicas) {
      if (witnessed_streams.contains(stream) || replica.get_checked_host() == host) {
        replica.expedite_round();
      }
    }
  }
}

void ReadinessMonitor::handle_finding_change(const std::string& stream) {
  if (const StoredStream* stored = cluster_.find_stream(stream)) {
    outdated_hosts_.insert(stored->record.active.witness.name);
  }
}

void ReadinessMonitor::start_due_rounds() {
  std::vector<ReplicaMonitor*> due_replicas;
  size_t replica_count = 0;
  size_t first_contact_count = 0;
  size_t claim_count = 0;
  const TimePoint now = get_time();
  for (auto& [stream, state] : streams_) {
    replica_count += state.replicas.size();
    claim_count += state.claim_time && now - *state.claim_time < ReplicaMonitor::kCheckInterval;
    // A check would compete with the reconfiguration, whose term voids its result.
    if (state.claim_time || now < state.resume_time) continue;
    for (auto& [name, replica] : state.replicas) {
      if (replica.get_due_time() > now) continue;
      const bool may_log_in = state.needs_login && !replica.has_started();
      if (may_log_in && ++first_contact_count > DatabaseDriver::kMaxFirstContactCount) continue;
      due_replicas.push_back(&replica);
    }
  }
  const size_t check_count = std::max(kMinFullCheckCount, replica_count / kReplicasPerFullCheck);
  replica_environment_.scheduler.set_max_count(WorkClass::kCheck,
                                               claim_count < kMassClaimCount ? check_count : 0);
  std::ranges::stable_sort(due_replicas, {}, &ReplicaMonitor::get_due_time);
  due_replicas.resize(
      std::min(due_replicas.size(), std::max(kMinStartCount, replica_count / kSpreadTickCount)));
  for (ReplicaMonitor* replica : due_replicas) replica->start_round();
}

void ReadinessMonitor::check_registry() {
  registry_due_time_ = TimePoint::max();
  auto on_written = [this](const Result<int64_t>& revision) {
    registry_due_time_ = get_time() + (revision ? kRegistryCheckInterval : seconds(1));
    registry_problem_ =
        revision ? ""
                 : fmt::format(
                       "controller {} cannot write to etcd: {}; check etcd's quorum, its "
                       "alarms and the controller's grant",
                       options_.name, revision.error().message.substr(0, kMaxProblemBytes));
  };
  context_.registry.write({.key = kWriteCheckKey, .value = options_.name},
                          lifetime_.guard(on_written));
}

std::string ReadinessMonitor::describe_common_problem() const {
  if (const std::string reason = cluster_.get_rollback_reason(); !reason.empty()) {
    return describe_rollback(reason);
  }
  if (context_.registry.get_health().is_full) return std::string(kRegistryFullMessage);
  return registry_problem_.empty() ? describe_vote_problem({}) : registry_problem_;
}

std::string ReadinessMonitor::describe_stream_problem(const StreamRecord& record,
                                                      const std::string& host) const {
  const Configuration& active = record.active;
  const std::optional<TimePoint>& claim_time = streams_.at(active.stream).claim_time;
  if (record.pending && claim_time && get_time() - *claim_time >= ReplicaMonitor::kCheckInterval) {
    return fmt::format(
        "the reconfiguration to primary {} and log host {} is unfinished, and a failover may have "
        "to wait for them; see the controller's log",
        record.pending->primary, record.pending->witness);
  }
  if (std::string problem = describe_witness_problem(active, host); !problem.empty())
    return problem;
  if (std::string problem = describe_store_problem(cluster_, active); !problem.empty())
    return problem;
  if (std::ranges::binary_search(cluster_.get_cluster_record().unconfirmed_streams,
                                 active.stream)) {
    return describe_unconfirmed_record(active);
  }
  if (const std::string witness = find_colocated_witness(cluster_, active); !witness.empty()) {
    return fmt::format(
        "log host {} shares a machine or failure domain with the primary or another witness; start "
        "a log host outside it, or move the stream",
        witness);
  }
  if (std::string problem = describe_control_loss(
          cluster_, {context_.registry.get_members(), options_.registry_failure_domains},
          locate_node(cluster_, active.primary.name));
      !problem.empty()) {
    return problem;
  }
  const std::set<std::string> lost_hosts = list_colocated_hosts(cluster_, active.primary.name);
  return lost_hosts.empty() ? "" : describe_vote_problem(lost_hosts);
}

std::string ReadinessMonitor::describe_vote_problem(const std::set<std::string>& lost_hosts) const {
  std::set<std::string> usable_hosts;
  std::string host_problems;
  const std::vector<Voter> voters = cluster_.list_voters();
  for (const Voter& voter : voters) {
    const std::string problem =
        lost_hosts.contains(voter.name)
            ? "it would be lost with the primary's machine or failure domain"
            : host_checks_.describe_problem(voter.name);
    if (problem.empty()) {
      usable_hosts.insert(voter.name);
    } else {
      host_problems += fmt::format("; {}: {}", voter.name, problem);
    }
  }
  if (count_votes(voters, usable_hosts) != VoteShare::kMinority) {
    if (!cluster_.has_store_restarted() || holds_majority(voters, usable_hosts)) return "";
    return fmt::format("{}; repair the others, or drain those that are lost{}",
                       kStoreRestartMessage, host_problems.substr(0, kMaxProblemBytes));
  }
  return "the usable log hosts hold less than half of the votes that a new term needs; repair the "
         "others, or drain those that are lost" +
         host_problems.substr(0, kMaxProblemBytes);
}

std::string ReadinessMonitor::describe_witness_problem(const Configuration& active,
                                                       const std::string& host) const {
  for (const Member& witness : list_witnesses(active)) {
    const HostState& state = cluster_.get_hosts().at(witness.name);
    if (witness.name == host) continue;
    if (state.health == HostState::Health::kUnusable) {
      return describe_lost_witness(witness.name, state.failure.substr(0, kMaxProblemBytes));
    }
    if (streams_.at(active.stream).stale_witnesses.contains(witness.name)) {
      return describe_lost_witness(witness.name, "it has restarted, or its device has failed");
    }
    if (streams_.at(active.stream).flagging_witnesses.contains(witness.name)) {
      return fmt::format("log host {} has not yet found the primary synchronous", witness.name);
    }
  }
  return "";
}

void ReadinessMonitor::send_report(const std::string& host, const std::string& problem) {
  const auto host_state = cluster_.get_hosts().find(host);
  if (host_state == cluster_.get_hosts().end() || !host_state->second.node) return;
  ReportReadiness report;
  for (const std::string& stream : host_state->second.streams) {
    const auto state = streams_.find(stream);
    const StoredStream* stored = cluster_.find_stream(stream);
    if (state == streams_.end() || !stored) continue;
    Configuration active = stored->record.active;
    cluster_.refresh_addresses(active);
    StreamReadiness readiness{
        stream, state->second.term,
        problem.empty() ? describe_stream_problem(stored->record, host) : problem};
    readiness.is_auto_failover_enabled =
        options_.is_auto_failover_enabled && is_auto_failover_enabled(active);
    bool has_ready_replica = false;
    for (const auto& [name, replica] : state->second.replicas) {
      if (!replica.get_finding()) continue;
      ReplicaReadiness& finding = readiness.replicas.emplace_back(*replica.get_finding());
      finding.needs_operator = get_priority(active, name) == 0;
      const Member* member = find_member(active.replicas, name);
      finding.is_colocated = member && are_colocated(*member, active.primary);
      has_ready_replica |= replica.is_ready();
    }
    const bool is_decided = has_ready_replica || !readiness.problem.empty() ||
                            readiness.replicas.size() == state->second.replicas.size();
    if (is_decided) report.streams.push_back(std::move(readiness));
  }
  limit_problem_texts(report);
  context_.nodes.call({host, host_state->second.node->address}, report, ReportReadiness::kValidity,
                      [host](const Result<EmptyResponse>& response) {
                        if (!response) log_debug("cannot report to {}: {}", host, response.error());
                      });
}

}  // namespace walwitness
