#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "operator/status_format.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/database_traits.h"
#include "protocol/failover_policy.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

using Row = std::vector<std::string>;

std::string format_known_size(bool is_known, uint64_t byte_count) {
  return is_known ? format_size(byte_count) : "?";
}

std::string format_latency(const StreamSummary& stream, Duration latency) {
  if (!stream.is_known) return "?";
  return latency == Duration{} ? "-" : format_duration(latency);
}

Row format_stream(const StreamSummary& stream) {
  const Configuration& active = stream.record.active;
  const StreamStatus& status = stream.status;
  std::string hosts = active.witness.name.empty() ? "-" : active.witness.name;
  for (const Member& mirror : active.mirrors) hosts += "," + mirror.name;
  return {active.stream,
          stream.state + (status.throttle_reason.empty() ? "" : ",throttled") +
              (status.unprotected_reason.empty() ? "" : ",unprotected") +
              (stream.is_auto_failover_enabled ? "" : ",no-auto-failover"),
          std::to_string(active.term.value),
          active.primary.name,
          hosts,
          fmt::format("{}{}", stream.is_known ? "" : ">=",
                      format_position(active.database, status.commit_lsn)),
          stream.is_known ? format_size(status.ingest_bytes_per_second) + "/s" : "?",
          format_known_size(stream.is_known, status.flush_lsn - status.start_lsn),
          format_known_size(stream.is_known, status.effective_cap_bytes),
          format_latency(stream, status.latency.commit_p99),
          format_latency(stream, status.latency.round_trip)};
}

std::string format_replica_state(const StreamSummary& stream, const ReplicaSummary& replica) {
  if (!replica.is_known) return "unknown";
  const SlotStatus& status = replica.status;
  if (stream.is_known && status.slot.state == SlotState::kActive && !status.is_connected) {
    return "disconnected";
  }
  return std::string(get_slot_state_name(status.slot.state));
}

Row format_replica(const StreamSummary& stream, const ReplicaSummary& replica) {
  const SlotStatus& status = replica.status;
  const char* unbounded_time = stream.is_known ? "-" : "?";
  const char* connection = status.is_connected ? "yes" : "no";
  return {
      stream.record.active.stream,
      replica.name,
      format_replica_state(stream, replica),
      stream.is_known ? connection : "?",
      replica.is_known ? format_position(stream.record.active.database, status.slot.flush_lsn)
                       : "?",
      format_known_size(replica.is_known, replica.lag_bytes),
      format_known_size(stream.is_known, status.headroom_bytes),
      status.headroom_duration ? format_duration(*status.headroom_duration) : unbounded_time,
      format_known_size(replica.replay_lag_bytes.has_value(), replica.replay_lag_bytes.value_or(0)),
      std::to_string(get_priority(stream.record.active, replica.name)),
      replica.unpromotable_reason.empty() ? "yes" : "no"};
}

Row format_host(const HostSummary& host) {
  const bool is_known = host.state != "unreachable";
  return {host.node.name,
          host.state + (host.is_draining ? ",draining" : ""),
          host.node.zone + (host.node.failure_domain.empty() ? "" : "/" + host.node.failure_domain),
          host.node.address,
          fmt::format("{}/{}", host.stream_count, host.node.max_stream_count),
          format_known_size(is_known, host.live_bytes),
          format_known_size(is_known, host.usable_bytes)};
}

/// Returns the label and the text of a note. A PostgreSQL server that is detached or asynchronous
/// commits without a witness, and only a controller's probe shows that.
std::pair<std::string_view, std::string> describe_silent_primary(const StreamSummary& stream) {
  const Configuration& active = stream.record.active;
  const std::string silence = fmt::format("primary {} has been silent for {}", active.primary.name,
                                          format_duration(stream.status.primary_silence));
  if (!get_database_traits(active).can_be_asynchronous) return {"commits nothing", silence};
  if (is_marked_asynchronous(active) || stream.status.is_primary_asynchronous) {
    return {"can commit without its witness", silence + ", and was last seen asynchronous"};
  }
  return {"has no primary", silence + "; its commits wait, unless it is detached or asynchronous"};
}

std::vector<std::string> list_notes(const ClusterStatus& status) {
  std::vector<std::string> notes;
  for (const StreamSummary& stream : status.streams) {
    const auto add_note = [&](std::string_view label, const std::string& text) {
      if (text.empty()) return;
      notes.push_back(fmt::format("stream {} {}: {}", stream.record.active.stream, label, text));
    };
    if (stream.state == "no_primary") {
      const auto [label, text] = describe_silent_primary(stream);
      add_note(label, text);
    }
    if (stream.status.is_primary_stalled &&
        !get_database_traits(stream.record.active).needs_login) {
      add_note("commits nothing", fmt::format("the disk of primary {} is full or hangs",
                                              stream.record.active.primary.name));
    }
    add_note("lacks a log host", stream.witness_problem);
    add_note("has a distant log host", stream.latency_problem);
    add_note("is throttled", stream.status.throttle_reason);
    add_note("is unprotected", stream.status.unprotected_reason);
    add_note("does not flush in parallel", stream.status.parallel_flush_problem);
    for (const auto& [node, progress] : stream.agent_progress)
      add_note("needs a repair of " + node, progress);
    for (const auto& [node, reason] : stream.pending_restarts)
      add_note("needs a restart of " + node, reason);
    add_note("has an archive problem", stream.status.archive.describe_problem());
    if (const uint64_t byte_count = stream.status.offloaded_bytes; byte_count > 0) {
      add_note("has log in the object store", format_size(byte_count));
    }
    add_note("cannot use the object store", stream.status.offload_error);
    for (const ReplicaSummary& replica : stream.replicas) {
      if (replica.status.is_falling_behind) {
        add_note("has a replica that does not catch up",
                 fmt::format("{} lags by {}; check its link and its disk, and the log host's load",
                             replica.name, format_size(replica.lag_bytes)));
      }
      if (!stream.is_known || (stream.is_unprotected_by_replicas && replica.is_known)) continue;
      add_note(fmt::format("cannot promote {}", replica.name), replica.unpromotable_reason);
    }
    if (const auto& pending = stream.record.pending) {
      add_note("is being reconfigured",
               fmt::format("term={} primary={} log_host={} cause={}", stream.record.claimed_term,
                           pending->primary, pending->witness, pending->cause));
    }
  }
  for (const HostSummary& host : status.hosts) {
    for (const OrphanStatus& orphan : host.orphans) notes.push_back(describe_orphan(orphan));
    if (host.is_catch_up_starved) {
      notes.push_back(fmt::format(
          "log host {} is too busy for its lagging replicas to catch up; move streams off it",
          host.node.name));
    }
    if (!host.object_store_error.empty()) {
      notes.push_back(fmt::format("log host {} cannot use its object store: {}", host.node.name,
                                  host.object_store_error));
    }
    if (host.failure.empty()) continue;
    notes.push_back(fmt::format("log host {} is {}: {}", host.node.name, host.state, host.failure));
  }
  if (status.streams.empty())
    notes.emplace_back(status.is_filtered ? "no stream has a problem" : "no streams");
  notes.push_back(status.leader.empty() ? "no controller is the leader: failures are not repaired"
                                        : "controller " + status.leader + " is the leader");
  if (const std::string& reason = status.registry.rollback_reason; !reason.empty()) {
    notes.push_back(describe_rollback(reason));
  }
  if (status.registry.is_full) notes.emplace_back(kRegistryFullMessage);
  return notes;
}

}  // namespace

std::string format_table(const std::vector<Row>& rows) {
  if (rows.size() == 1) return "";
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      const size_t width = index + 1 == row.size() ? 0 : widths[index] + 2;
      text += fmt::format("{:{}}", replace_control_characters(row[index]), width);
    }
    text += '\n';
  }
  return text + '\n';
}

std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char code) { return code < 0x20 || code == 0x7f; }, '?');
  return text;
}

std::string format_status_table(const ClusterStatus& status) {
  std::vector<Row> streams = {{"STREAM", "STATE", "TERM", "PRIMARY", "LOG HOST", "COMMIT LSN",
                               "RATE", "RETAINED", "CAP", "HOST P99", "ROUND TRIP"}};
  std::vector<Row> replicas = {{"STREAM", "REPLICA", "STATE", "CONNECTED", "FLUSH LSN", "LAG",
                                "BYTES LEFT", "TIME LEFT", "REPLAY LAG", "PRIORITY", "PROMOTABLE"}};
  std::vector<Row> hosts = {
      {"LOG HOST", "STATE", "ZONE", "ADDRESS", "STREAMS", "USED", "CAPACITY"}};
  for (const StreamSummary& stream : status.streams) {
    streams.push_back(format_stream(stream));
    for (const ReplicaSummary& replica : stream.replicas) {
      replicas.push_back(format_replica(stream, replica));
    }
  }
  for (const HostSummary& host : status.hosts) hosts.push_back(format_host(host));
  std::string text = format_table(streams) + format_table(replicas) + format_table(hosts);
  for (const std::string& note : list_notes(status))
    text += replace_control_characters(note) + '\n';
  return text;
}

}  // namespace walwitness
