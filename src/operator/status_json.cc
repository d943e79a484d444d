#include <nlohmann/json.hpp>

#include "operator/status_format.h"
#include "protocol/database_traits.h"
#include "protocol/failover_policy.h"

namespace walwitness {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kStatusVersion = 1;

Json convert_replica(const Configuration& active, const ReplicaSummary& replica) {
  const SlotStatus& status = replica.status;
  Json headroom_seconds;
  if (status.headroom_duration) {
    headroom_seconds = std::chrono::duration<double>(*status.headroom_duration).count();
  }
  return {{"name", replica.name},
          {"state", get_slot_state_name(status.slot.state)},
          {"flush_lsn", status.slot.flush_lsn.value},
          {"is_known", replica.is_known},
          {"is_connected", status.is_connected},
          {"lag_bytes", replica.lag_bytes},
          {"is_falling_behind", status.is_falling_behind},
          {"sent_bytes", status.sent_bytes},
          {"headroom_bytes", status.headroom_bytes},
          {"headroom_seconds", headroom_seconds},
          {"replay_lsn", replica.replay_lsn.value},
          {"replay_lag_bytes", replica.replay_lag_bytes ? Json(*replica.replay_lag_bytes) : Json()},
          {"priority", get_priority(active, replica.name)},
          {"is_promotable", replica.unpromotable_reason.empty()},
          {"unpromotable_reason", replica.unpromotable_reason}};
}

Json convert_latency(const StreamLatency& latency) {
  const auto convert_seconds = [](Duration value) {
    return value == Duration{} ? Json() : Json(std::chrono::duration<double>(value).count());
  };
  return {{"commit_p50_seconds", convert_seconds(latency.commit_p50)},
          {"commit_p99_seconds", convert_seconds(latency.commit_p99)},
          {"round_trip_seconds", convert_seconds(latency.round_trip)}};
}

Json convert_pending(const StreamRecord& record) {
  if (!record.pending) return nullptr;
  return {{"term", record.claimed_term.value},
          {"primary", record.pending->primary},
          {"log_host", record.pending->witness},
          {"cause", record.pending->cause}};
}

Json convert_orphans(const std::vector<OrphanStatus>& orphans) {
  Json array = Json::array();
  for (const OrphanStatus& orphan : orphans) {
    array.push_back({{"stream", orphan.stream},
                     {"log_host", orphan.host},
                     {"term", orphan.term.value},
                     {"start_lsn", orphan.start_lsn.value},
                     {"end_lsn", orphan.end_lsn.value},
                     {"is_offloaded", orphan.is_offloaded}});
  }
  return array;
}

Json convert_stream(const StreamSummary& stream) {
  const Configuration& active = stream.record.active;
  const StreamStatus& status = stream.status;
  Json replicas = Json::array();
  for (const ReplicaSummary& replica : stream.replicas)
    replicas.push_back(convert_replica(active, replica));
  Json witnesses = Json::array();
  for (const WitnessSummary& witness : stream.witnesses) {
    witnesses.push_back({{"name", witness.member.name},
                         {"flush_lsn", witness.flush_lsn.value},
                         {"state", get_witness_state_name(witness.member.state)},
                         {"added_revision", witness.member.added_revision}});
  }
  Json previous_hosts = Json::array();
  for (const Member& witness : active.previous_witnesses) previous_hosts.push_back(witness.name);
  return {{"name", active.stream},
          {"term", active.term.value},
          {"primary", active.primary.name},
          {"primary_address", stream.primary_address},
          {"log_host", active.witness.name},
          {"witnesses", witnesses},
          {"witness_count", active.witness_count},
          {"witness_problem", stream.witness_problem},
          {"latency", convert_latency(status.latency)},
          {"latency_problem", stream.latency_problem},
          {"commit_lsn", status.commit_lsn.value},
          {"replicas", replicas},
          {"state", stream.state},
          {"is_known", stream.is_known},
          {"database", get_database_traits(active).name},
          {"revision", active.revision},
          {"start_lsn", status.start_lsn.value},
          {"flush_lsn", status.flush_lsn.value},
          {"ingest_bytes_per_second", status.ingest_bytes_per_second},
          {"retention_cap_bytes", active.retention_cap_bytes},
          {"effective_cap_bytes", status.effective_cap_bytes},
          {"require_replica", active.require_replica},
          {"has_parallel_flush", active.has_parallel_flush},
          {"parallel_flush_problem", status.parallel_flush_problem},
          {"is_throttled", !status.throttle_reason.empty()},
          {"throttle_reason", status.throttle_reason},
          {"is_protected", status.unprotected_reason.empty()},
          {"unprotected_reason", status.unprotected_reason},
          {"is_auto_failover_enabled", stream.is_auto_failover_enabled},
          {"is_backfilling", status.is_backfilling},
          {"archived_lsn",
           status.archive.archived_lsn ? Json(status.archive.archived_lsn->value) : Json()},
          {"agent_progress", stream.agent_progress},
          {"pending_restarts", stream.pending_restarts},
          {"archive_problem", status.archive.describe_problem()},
          {"offloaded_bytes", status.offloaded_bytes},
          {"offload_error", status.offload_error},
          {"orphaned_bytes", sum_orphaned_bytes(stream.orphans)},
          {"orphans", convert_orphans(stream.orphans)},
          {"previous_log_hosts", previous_hosts},
          {"activation_summary", stream.record.activation_summary},
          {"pending", convert_pending(stream.record)}};
}

Json convert_host(const HostSummary& host) {
  return {{"name", host.node.name},
          {"zone", host.node.zone},
          {"failure_domain", host.node.failure_domain},
          {"address", host.node.address},
          {"state", host.state},
          {"failure", host.failure},
          {"is_draining", host.is_draining},
          {"is_catch_up_starved", host.is_catch_up_starved},
          {"stream_count", host.stream_count},
          {"max_stream_count", host.node.max_stream_count},
          {"usable_bytes", host.usable_bytes},
          {"live_bytes", host.live_bytes},
          {"disk_bytes", host.disk_bytes},
          {"object_store_id",
           host.object_store_id == 0 ? Json() : Json(fmt::format("{:016x}", host.object_store_id))},
          {"object_store_error", host.object_store_error},
          {"orphans", convert_orphans(host.orphans)}};
}

}  // namespace

std::string format_status_json(const ClusterStatus& status) {
  const std::string& rollback_reason = status.registry.rollback_reason;
  Json json = {{"streams", Json::array()},
               {"hosts", Json::array()},
               {"controller", status.leader.empty() ? Json() : Json(status.leader)},
               {"registry_rollback", rollback_reason.empty() ? Json() : Json(rollback_reason)},
               {"is_registry_full", status.registry.is_full},
               {"version", kStatusVersion}};
  for (const StreamSummary& stream : status.streams)
    json["streams"].push_back(convert_stream(stream));
  for (const HostSummary& host : status.hosts) json["hosts"].push_back(convert_host(host));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace walwitness
