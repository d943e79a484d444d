#include "controller/cluster_status.h"

#include <algorithm>

#include "protocol/asynchronous_primary.h"

namespace walwitness {
namespace {

std::string get_stream_state(const StreamRecord& record, const StreamStatus* status) {
  if (record.active.term == Term{}) return "creating";
  if (record.pending) return "reconfiguring";
  if (!status) return "unknown";
  if (status->role == WitnessRole::kStale) return "stale_witness";
  if (status->role != WitnessRole::kServing) return "not_serving";
  if (status->is_primary_stalled) return "primary_stalled";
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
    if (get_usable_end(active, *status)) {
      summary.status.slot = {name, SlotState::kActive, status->commit_position.lsn};
    }
  }
  return summary;
}

}  // namespace

const StreamStatus* find_stream_report(const Configuration& active,
                                       const Result<HostStatus>* host) {
  if (!host || !*host) return nullptr;
  const std::vector<StreamStatus>& streams = (*host)->streams;
  const auto status = std::ranges::find(streams, active.stream, &StreamStatus::stream);
  return status == streams.end() ? nullptr : &*status;
}

StreamSummary summarize_stream(const StreamRecord& record, const Result<HostStatus>* host,
                               const StatusSnapshot& snapshot) {
  const Configuration& active = record.active;
  const StreamStatus* report = find_stream_report(active, host);
  StreamSummary summary{record, get_stream_state(record, report), report != nullptr};
  StreamStatus& status = summary.status;
  if (report) {
    status = *report;
    status.slots.clear();
    if (report->term > std::max(active.term, record.claimed_term)) {
      status.unprotected_reason = fmt::format(
          "log host {} has term={}, which the registry lacks; if etcd was restored from a "
          "snapshot, run 'walwitness registry recover'",
          active.witness.name, report->term);
    }
  } else if (active.term == Term{}) {
    status.unprotected_reason = "the stream has no active configuration yet";
  } else {
    status.unprotected_reason =
        host && !*host ? fmt::format("log host {} is unreachable: {}", active.witness.name,
                                     host->error().message)
                       : fmt::format("log host {} does not report the stream", active.witness.name);
  }
  if (is_marked_asynchronous(active) || status.is_primary_asynchronous) {
    if (!status.unprotected_reason.empty()) status.unprotected_reason += "; ";
    status.unprotected_reason += describe_asynchronous_primary(active);
  }
  if (!active.history.empty()) {
    status.commit_lsn = std::max(status.commit_lsn, active.history.back().start_lsn);
  }
  for (const auto& [name, node] : snapshot.databases) {
    if (node && get_usable_end(active, *node)) {
      status.commit_lsn = std::max(status.commit_lsn, node->commit_position.lsn);
    }
  }
  for (const Member& replica : active.replicas) {
    ReplicaSummary& added =
        summary.replicas.emplace_back(summarize_replica(active, replica.name, report, snapshot));
    if (added.is_known) added.lag_bytes = status.commit_lsn - added.status.slot.flush_lsn;
  }
  return summary;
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
  summary.usable_bytes = status->usable_bytes;
  summary.live_bytes = status->live_bytes;
  summary.disk_bytes = status->disk_bytes;
  return summary;
}

}  // namespace walwitness
