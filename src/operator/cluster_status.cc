#include "operator/cluster_status.h"

#include <algorithm>

#include "base/units.h"
#include "controller/maintenance/witness_rules.h"
#include "controller/reconfiguration/seal_rules.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/failover_policy.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

/// Above the round trip between the availability zones of a region, and below that between regions.
constexpr Duration kMaxRoundTrip = std::chrono::milliseconds(10);

std::string describe_distant_witnesses(const StreamSummary& summary) {
  std::string distances;
  for (const WitnessSummary& witness : summary.witnesses) {
    const Duration round_trip = witness.latency.round_trip;
    if (witness.member.state != WitnessState::kCounted || round_trip <= kMaxRoundTrip) continue;
    distances +=
        fmt::format("the round trip from log host {} to primary {} takes {}; ", witness.member.name,
                    summary.record.active.primary.name, format_duration(round_trip));
  }
  if (distances.empty()) return "";
  return fmt::format(
      "{}a commit waits for it, and the limit is {}; check the network, or move the "
      "stream to a log host near the primary",
      distances, format_duration(kMaxRoundTrip));
}

std::string get_stream_state(const StreamRecord& record, const StreamStatus* status) {
  if (record.active.term == Term{}) return "creating";
  if (record.pending) return "reconfiguring";
  if (!status) return "unknown";
  if (status->role == WitnessRole::kStale) return "stale_witness";
  if (status->role != WitnessRole::kServing) return "not_serving";
  if (status->is_primary_stalled) return "primary_stalled";
  if (status->is_primary_replaying) return "reconfiguring";
  return status->is_primary_connected ? "serving" : "no_primary";
}

ReplicaSummary summarize_replica(const Configuration& active, const std::string& name,
                                 const StreamStatus* report, const StatusSnapshot& snapshot) {
  ReplicaSummary summary{.name = name, .status = {.slot = {name, SlotState::kResyncing}}};
  if (report) {
    const auto slot = std::ranges::find(report->slots, name,
                                        [](const SlotStatus& slot) { return slot.slot.replica; });
    if (slot != report->slots.end()) return {name, true, *slot};
  }
  if (const DatabaseStatus* status = snapshot.find_database(name)) {
    summary.is_known = true;
    if (status->unusable_reason.empty() && get_usable_end(active, *status)) {
      summary.status.slot = {name, SlotState::kActive, status->commit_position.lsn};
    }
  }
  return summary;
}

const Result<HostStatus>* find_answer(const HostAnswers& hosts, const std::string& name) {
  const auto answer = hosts.find(name);
  return answer == hosts.end() ? nullptr : &answer->second;
}

/// Returns the witness whose report describes the stream: the first one through which it commits.
std::string choose_reporting_witness(const Configuration& active, const HostAnswers& hosts) {
  for (const Member& witness : list_counted_witnesses(active)) {
    const StreamStatus* report = find_stream_report(active, find_answer(hosts, witness.name));
    if (is_witness_serving(active, witness, report) && report->is_primary_connected) {
      return witness.name;
    }
  }
  return active.witness.name;
}

void summarize_witnesses(StreamSummary& summary, const HostAnswers& hosts,
                         const std::string& reporting_witness) {
  const Configuration& active = summary.record.active;
  size_t working_count = 0;
  for (const Member& witness : list_witnesses(active)) {
    const Result<HostStatus>* host = find_answer(hosts, witness.name);
    const StreamStatus* report = find_stream_report(active, host);
    WitnessSummary& added = summary.witnesses.emplace_back(witness);
    if (report) added.flush_lsn = report->flush_lsn;
    if (report) added.latency = report->latency;
    const bool is_lost = !report || report->role == WitnessRole::kStale ||
                         report->incarnation != witness.incarnation;
    if (is_lost) {
      added.problem = host && !*host ? "it is unreachable: " + host->error().message
                                     : "it has restarted, or its device has failed";
    } else if (witness.state != WitnessState::kCounted) {
      added.problem = fmt::format("it is {}", get_witness_state_name(witness.state));
    } else if (!is_witness_serving(active, witness, report) || !report->is_primary_connected) {
      added.problem = "it does not receive log from the primary";
    } else if (!has_contiguous_log(*report)) {
      added.problem = "it is still copying older log";
    }
    working_count += added.problem.empty();
    std::string& reason = summary.status.unprotected_reason;
    // A controller reports a lost witness too, unless a problem of the whole cluster precedes it.
    const bool has_controller_problem =
        summary.status.readiness && !summary.status.readiness->problem.empty();
    if (is_lost && host && witness.name != reporting_witness && !has_controller_problem) {
      reason += (reason.empty() ? "" : "; ") + describe_lost_witness(witness.name, added.problem);
    }
  }
  if (active.witness_count == 1 || working_count >= active.witness_count) return;
  summary.witness_problem =
      fmt::format("{} of {} log hosts store its log", working_count, active.witness_count);
  for (const WitnessSummary& witness : summary.witnesses) {
    if (witness.problem.empty()) continue;
    summary.witness_problem += fmt::format("; {}: {}", witness.member.name, witness.problem);
  }
  if (summary.witnesses.size() < active.witness_count) {
    summary.witness_problem +=
        "; a controller adds one on a third machine, and logs why if it cannot";
  }
}

/// Returns why the members' logs permit no new term, or an empty string.
std::string describe_blocked_seal(const Configuration& active, const HostAnswers& hosts,
                                  StatusSnapshot snapshot) {
  if (snapshot.databases.size() < list_database_nodes(active).size()) return "";
  for (const Member& witness : list_witnesses(active)) {
    const Result<HostStatus>* host = find_answer(hosts, witness.name);
    if (!host || !*host) continue;
    const StreamStatus* report = find_stream_report(active, host);
    snapshot.witnesses.emplace(witness.name, report ? std::optional(*report) : std::nullopt);
  }
  const Result<SealOutcome> outcome = predict_log_end(active, snapshot, {});
  return outcome ? "" : outcome.error().message;
}

}  // namespace

const StreamStatus* find_stream_report(const Configuration& active,
                                       const Result<HostStatus>* host) {
  if (!host || !*host) return nullptr;
  const std::vector<StreamStatus>& streams = (*host)->streams;
  const auto status = std::ranges::find(streams, active.stream, &StreamStatus::stream);
  return status == streams.end() ? nullptr : &*status;
}

StreamSummary summarize_stream(const StreamRecord& record, const HostAnswers& hosts,
                               const StatusSnapshot& snapshot) {
  const Configuration& active = record.active;
  const std::string reporting_witness = choose_reporting_witness(active, hosts);
  const Result<HostStatus>* host = find_answer(hosts, reporting_witness);
  const StreamStatus* report = find_stream_report(active, host);
  StreamSummary summary{record, get_stream_state(record, report), report != nullptr};
  StreamStatus& status = summary.status;
  if (report) {
    status = *report;
    // The text below says more about an asynchronous primary.
    status.is_primary_asynchronous = false;
    status.unprotected_reason = describe_unprotected(status);
    status.is_primary_asynchronous = report->is_primary_asynchronous;
    summary.is_unprotected_by_replicas = is_unprotected_by_replicas(status);
    status.slots.clear();
    if (report->term > std::max(active.term, record.claimed_term)) {
      status.unprotected_reason = fmt::format(
          "log host {} has term={}, which the registry lacks; if etcd was restored from a "
          "snapshot, run 'walwitness registry recover'",
          reporting_witness, report->term);
    }
  } else if (active.term == Term{}) {
    status.unprotected_reason = "the stream has no active configuration yet";
  } else {
    status.unprotected_reason =
        host && !*host ? fmt::format("log host {} is unreachable: {}", active.witness.name,
                                     host->error().message)
                       : fmt::format("log host {} does not report the stream", active.witness.name);
  }
  // Each witness checks the primary by itself, and any of them can forbid a promotion.
  for (const Member& witness : list_witnesses(active)) {
    const StreamStatus* other = find_stream_report(active, find_answer(hosts, witness.name));
    status.is_primary_asynchronous |= other && other->is_primary_asynchronous;
  }
  if (is_marked_asynchronous(active) || status.is_primary_asynchronous) {
    if (!status.unprotected_reason.empty()) status.unprotected_reason += "; ";
    status.unprotected_reason += describe_asynchronous_primary(active);
  }
  if (const std::string reason = describe_blocked_seal(active, hosts, snapshot); !reason.empty()) {
    status.unprotected_reason += (status.unprotected_reason.empty() ? "" : "; ") + reason;
  }
  summarize_witnesses(summary, hosts, reporting_witness);
  for (const auto& [name, answer] : hosts) {
    if (!answer) continue;
    std::ranges::copy_if(
        answer->orphans, std::back_inserter(summary.orphans),
        [&](const OrphanStatus& orphan) { return orphan.stream == active.stream; });
  }
  summary.latency_problem = describe_distant_witnesses(summary);
  summary.is_auto_failover_enabled =
      is_auto_failover_enabled(active) &&
      (!status.readiness || status.readiness->is_auto_failover_enabled);
  if (!active.history.empty()) {
    status.commit_lsn = std::max(status.commit_lsn, active.history.back().start_lsn);
  }
  for (const auto& [name, node] : snapshot.databases) {
    if (node && get_usable_end(active, *node)) {
      status.commit_lsn = std::max(status.commit_lsn, node->commit_position.lsn);
    }
  }
  if (!status.primary_restart.reason.empty()) {
    summary.pending_restarts[active.primary.name] = status.primary_restart.reason;
  }
  for (const Member& replica : active.replicas) {
    const ReplicaReadiness* readiness = find_replica_readiness(status, replica.name);
    if (readiness && !readiness->restart.reason.empty()) {
      summary.pending_restarts[replica.name] = readiness->restart.reason;
    }
    ReplicaSummary& added =
        summary.replicas.emplace_back(summarize_replica(active, replica.name, report, snapshot));
    if (added.is_known) added.lag_bytes = status.commit_lsn - added.status.slot.flush_lsn;
    added.unpromotable_reason =
        report ? describe_unpromotable(*report, replica.name) : "the log host does not report it";
    if (added.status.replay_lsn != Lsn{}) {
      added.replay_lsn = added.status.replay_lsn;
    } else if (readiness) {
      added.replay_lsn = readiness->replay_lsn;
    } else if (const DatabaseStatus* node = snapshot.find_database(replica.name)) {
      added.replay_lsn = node->replay_lsn;
    }
    const bool is_replay_known = added.replay_lsn != Lsn{} || status.commit_lsn == Lsn{};
    if (is_replay_known) added.replay_lag_bytes = status.commit_lsn - added.replay_lsn;
  }
  return summary;
}

bool has_problem(const StreamSummary& stream) {
  return stream.state != "serving" || !stream.status.unprotected_reason.empty() ||
         !stream.status.throttle_reason.empty() || !stream.witness_problem.empty() ||
         !stream.latency_problem.empty() || !stream.status.archive.describe_problem().empty() ||
         !stream.status.offload_error.empty() || !stream.pending_restarts.empty() ||
         !stream.orphans.empty() ||
         std::ranges::any_of(stream.replicas, [](const ReplicaSummary& replica) {
           return !replica.unpromotable_reason.empty() || replica.status.is_falling_behind;
         });
}

Result<ClusterStatus> filter_status(ClusterStatus status, const std::vector<std::string>& names,
                                    bool needs_problem) {
  if (names.empty() && !needs_problem) return status;
  const auto get_name = [](const StreamSummary& stream) { return stream.record.active.stream; };
  for (const std::string& name : names) {
    if (std::ranges::count(status.streams, name, get_name) > 0) continue;
    return make_error(ErrorCode::kNotFound, "stream {} does not exist", name);
  }
  std::erase_if(status.streams, [&](const StreamSummary& stream) {
    return (!names.empty() && std::ranges::count(names, get_name(stream)) == 0) ||
           (needs_problem && !has_problem(stream));
  });
  for (HostSummary& host : status.hosts) {
    std::erase_if(host.orphans, [&](const OrphanStatus& orphan) {
      return !names.empty() && std::ranges::count(names, orphan.stream) == 0;
    });
  }
  std::erase_if(status.hosts, [&](const HostSummary& host) {
    const bool is_listed_problem =
        names.empty() && (host.state != "up" || !host.object_store_error.empty());
    return !is_listed_problem && host.orphans.empty() &&
           std::ranges::none_of(status.streams, [&](const auto& stream) {
             return find_member(list_log_hosts(stream.record.active), host.node.name) != nullptr;
           });
  });
  status.is_filtered = true;
  return status;
}

HostSummary summarize_host(const HostState& state, const Result<HostStatus>& status) {
  HostSummary summary{
      .node = *state.node, .is_draining = state.is_draining, .stream_count = state.streams.size()};
  if (!status) {
    summary.state = "unreachable";
    summary.failure = status.error().message;
    return summary;
  }
  summary.state = status->failure.empty() ? "up" : "failed";
  summary.failure = status->failure;
  summary.is_catch_up_starved = status->is_catch_up_starved;
  summary.usable_bytes = status->usable_bytes;
  summary.live_bytes = status->live_bytes;
  summary.disk_bytes = status->disk_bytes;
  summary.object_store_id = status->object_store_id;
  summary.object_store_error = status->object_store_error;
  summary.orphans = status->orphans;
  return summary;
}

std::string describe_orphan(const OrphanStatus& orphan) {
  const std::string command =
      orphan.is_offloaded ? fmt::format("object-store export --stream {} --term {} --start-lsn {}",
                                        orphan.stream, orphan.term, orphan.start_lsn)
                          : "journal export";
  return fmt::format(
      "stream {0} has orphaned log: {1} keeps {2} of term {3} outside its history, which can "
      "hold acknowledged commits; save it with '{4}', then run 'stream "
      "discard-orphaned {0}'",
      orphan.stream, orphan.is_offloaded ? "the object store" : orphan.host,
      format_size(orphan.end_lsn - orphan.start_lsn), orphan.term, command);
}

}  // namespace walwitness
