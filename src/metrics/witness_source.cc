#include <array>
#include <nlohmann/json.hpp>

#include "metrics/sources.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

constexpr double kNanosecondsPerSecond = 1e9;
constexpr std::array kLatencyBounds = {0.0001, 0.00025, 0.0005, 0.00075, 0.001, 0.0015,
                                       0.002,  0.003,   0.005,  0.01,    0.025, 0.05,
                                       0.1,    0.25,    1.0,    5.0};
constexpr std::array kBatchBounds = {4096.0, 16384.0, 65536.0, 262144.0, 1048576.0, 4194304.0};
constexpr auto kRoleNames = std::to_array<std::string_view>({"serving", "sealed", "stale"});

void add_journal_metrics(MetricWriter& writer, const JournalStatistics& journal,
                         const MetricLabels& labels) {
  writer.add_histogram("journal_flush_latency_seconds", "Duration of one durable write.",
                       journal.flush_latency_ns, kNanosecondsPerSecond, kLatencyBounds, labels);
  writer.add_histogram("journal_batch_bytes", "Size of one durable write.", journal.batch_bytes, 1,
                       kBatchBounds, labels);
  writer.add_counter("journal_appended_bytes_total", "Log that was appended.",
                     journal.appended_bytes, labels);
  writer.add_counter("journal_written_bytes_total", "All bytes written to the device.",
                     journal.written_bytes, labels);
  writer.add_counter("journal_compacted_bytes_total", "Log that compaction copied.",
                     journal.compacted_bytes, labels);
  writer.add_counter("journal_read_bytes_total", "Bytes read from the device.", journal.read_bytes,
                     labels);
  writer.add_counter("journal_damaged_ranges_total", "Log ranges that failed their checksum.",
                     journal.damaged_range_count, labels);
  writer.add_gauge("journal_recovery_problems", "Damaged or missing files and batches at startup.",
                   journal.recovery_problem_count, labels);
}

void add_replica_metrics(MetricWriter& writer, const StreamStatus& stream,
                         const SlotStatus& status) {
  const Slot& slot = status.slot;
  const MetricLabels labels = {{"stream", stream.stream}, {"replica", slot.replica}};
  for (const SlotState state : {SlotState::kActive, SlotState::kResyncing, SlotState::kBroken}) {
    writer.add_gauge("replica_state", "1 for the state of the replica's slot.", slot.state == state,
                     {labels[0], labels[1], {"state", get_slot_state_name(state)}});
  }
  writer.add_gauge("replica_connected", "1 if the replica is connected.", status.is_connected,
                   labels);
  writer.add_gauge("replica_promotable", "1 if the replica could take over now.",
                   describe_unpromotable(stream, slot.replica).empty(), labels);
  writer.add_counter("replica_sent_bytes_total", "Log sent to the replica, after compression.",
                     status.sent_bytes, labels);
  if (slot.state == SlotState::kBroken) return;
  writer.add_gauge("replica_falling_behind", "1 if the replica is connected, but does not gain.",
                   status.is_falling_behind, labels);
  writer.add_gauge("replica_lag_bytes", "Committed log that the replica does not hold durably.",
                   stream.commit_lsn - slot.flush_lsn, labels);
  if (status.replay_lsn != Lsn{}) {
    writer.add_gauge("replica_replay_lag_bytes", "Committed log that the replica has not applied.",
                     stream.commit_lsn - status.replay_lsn, labels);
  }
  writer.add_gauge("replica_headroom_bytes", "Further lag at which the replica passes a cap.",
                   status.headroom_bytes, labels);
  writer.add_gauge("replica_headroom_seconds", "Time until a cap at the present growth of the lag.",
                   status.headroom_duration
                       ? std::chrono::duration<double>(*status.headroom_duration).count()
                       : std::numeric_limits<double>::infinity(),
                   labels);
}

void add_latency_metrics(MetricWriter& writer, const StreamLatency& latency,
                         const MetricLabels& labels) {
  const auto add_duration = [&](std::string_view name, std::string_view help, Duration value) {
    writer.add_gauge(name, help,
                     value == Duration{} ? std::numeric_limits<double>::quiet_NaN()
                                         : std::chrono::duration<double>(value).count(),
                     labels);
  };
  add_duration("stream_commit_p50_seconds", "Median time of recent commits on this host.",
               latency.commit_p50);
  add_duration("stream_commit_p99_seconds", "99th percentile of that time.", latency.commit_p99);
  add_duration("stream_round_trip_seconds", "Shortest recent round trip to the primary.",
               latency.round_trip);
}

void add_stream_metrics(MetricWriter& writer, const StreamStatus& stream) {
  const MetricLabels labels = {{"stream", stream.stream}};
  writer.add_gauge("stream_retained_bytes", "Log that this host stores.",
                   stream.flush_lsn - stream.start_lsn, labels);
  if (stream.role == WitnessRole::kRetired) return;
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    writer.add_gauge("stream_role", "1 for this host's role in the stream.",
                     index == static_cast<size_t>(stream.role),
                     {labels[0], {"role", kRoleNames.at(index)}});
  }
  writer.add_gauge("stream_offloaded_bytes", "Log in the object store, before compression.",
                   stream.offloaded_bytes, labels);
  writer.add_gauge("stream_offload_error", "1 while the stream cannot write or read its objects.",
                   !stream.offload_error.empty(), labels);
  writer.add_gauge("stream_term", "Term of the newest configuration.", stream.term.value, labels);
  writer.add_gauge("stream_mirror", "1 if another host feeds the stream's replicas.",
                   stream.is_mirror, labels);
  if (!stream.is_mirror) {
    writer.add_gauge("stream_protected", "1 if a promotion would finish with nothing lost.",
                     describe_unprotected(stream).empty(), labels);
  }
  if (stream.role != WitnessRole::kServing) return;
  writer.add_gauge("stream_auto_failover", "0 if only an operator may promote a replica.",
                   !stream.readiness || stream.readiness->is_auto_failover_enabled, labels);
  writer.add_gauge("stream_commit_lsn", "End of the committed log.", stream.commit_lsn.value,
                   labels);
  writer.add_gauge("stream_ingest_bytes_per_second", "Log committed in the last second.",
                   stream.ingest_bytes_per_second, labels);
  writer.add_gauge("stream_primary_connected", "1 if the primary is connected.",
                   stream.is_primary_connected, labels);
  add_latency_metrics(writer, stream.latency, labels);
  writer.add_gauge("stream_primary_stalled", "1 if the primary's disk blocks commits.",
                   stream.is_primary_stalled, labels);
  writer.add_gauge("stream_throttled", "1 if retention slows or stops commits.",
                   !stream.throttle_reason.empty(), labels);
  writer.add_gauge("stream_backfilling", "1 while a replica needs log from another node.",
                   stream.is_backfilling, labels);
  writer.add_gauge("stream_unarchived_bytes", "Log that the database has yet to archive.",
                   stream.commit_lsn - stream.archive.archived_lsn.value_or(kMaxLsn), labels);
  writer.add_gauge("stream_archive_problem",
                   "1 if the archive has a gap, or a promotion would leave one.",
                   !stream.archive.describe_problem().empty(), labels);
  writer.add_gauge("stream_cap_bytes", "The lower of the stream cap and the host cap.",
                   stream.effective_cap_bytes, labels);
  writer.add_gauge("stream_host_cap_bytes", "Log that the host has room to keep for the stream.",
                   stream.host_cap_bytes, labels);
  if (stream.is_mirror) return;
  for (const SlotStatus& slot : stream.slots) add_replica_metrics(writer, stream, slot);
}

MetricWriter convert_metrics(const WitnessMetrics& metrics,
                             const std::vector<std::string>& data_directories) {
  MetricWriter writer;
  const HostStatus& host = metrics.status;
  writer.add_histogram("commit_latency_seconds",
                       "Time from the receipt of log until it may be acknowledged.",
                       metrics.acknowledge_latency_ns, kNanosecondsPerSecond, kLatencyBounds);
  writer.add_gauge("host_usable_bytes", "Log that the devices can hold.", host.usable_bytes);
  writer.add_gauge("host_live_bytes", "Log that the devices hold.", host.live_bytes);
  writer.add_gauge("host_missing_bytes", "Usable space that full file systems withhold.",
                   host.missing_bytes);
  writer.add_gauge("host_catch_up_starved", "1 while commits keep lagging replicas from gaining.",
                   host.is_catch_up_starved);
  writer.add_gauge("host_disk_bytes", "Size of the journal files.", host.disk_bytes);
  writer.add_gauge("host_failed_devices", "Devices that had an I/O error.",
                   metrics.failed_device_count);
  for (size_t index = 0; index < metrics.journals.size(); ++index) {
    add_journal_metrics(writer, metrics.journals[index], {{"directory", data_directories[index]}});
  }
  for (const StreamStatus& stream : host.streams) add_stream_metrics(writer, stream);
  std::map<std::string, uint64_t> orphaned_bytes;
  for (const StreamStatus& stream : host.streams) orphaned_bytes[stream.stream] = 0;
  for (const OrphanStatus& orphan : host.orphans) {
    orphaned_bytes[orphan.stream] += orphan.end_lsn - orphan.start_lsn;
  }
  for (const auto& [stream, byte_count] : orphaned_bytes) {
    writer.add_gauge("stream_orphaned_bytes", "Log that an override dropped, and this host keeps.",
                     byte_count, {{"stream", stream}});
  }
  return writer;
}

/// A path can hold any bytes, but one label that is not UTF-8 makes Prometheus reject the page.
std::string replace_invalid_utf8(const std::string& text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace

MonitoringSource create_witness_source(Witness& witness, std::vector<std::string> data_directories,
                                       const ThreadedStore* store) {
  for (std::string& directory : data_directories) directory = replace_invalid_utf8(directory);
  const auto collect_metrics = [&witness, data_directories,
                                store](const Callback<MetricWriter>& on_done) {
    witness.collect_metrics(
        [data_directories, store, on_done](const Result<WitnessMetrics>& metrics) {
          if (!metrics) return on_done(make_error(metrics.error()));
          MetricWriter writer = convert_metrics(*metrics, data_directories);
          if (store) add_object_store_metrics(writer, *store, metrics->status);
          on_done(std::move(writer));
        });
  };
  const auto check_readiness = [&witness](const Callback<void>& on_done) {
    witness.collect_metrics([on_done](const Result<WitnessMetrics>& metrics) {
      if (!metrics) return on_done(make_error(metrics.error()));
      const std::string& failure = metrics->status.failure;
      if (failure.empty()) return on_done({});
      on_done(make_error(ErrorCode::kIoError, "every device has failed: {}", failure));
    });
  };
  return {collect_metrics, check_readiness};
}

}  // namespace walwitness
