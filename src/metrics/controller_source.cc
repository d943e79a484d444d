#include <array>

#include "metrics/sources.h"
#include "registry/schema.h"

namespace walwitness {
namespace {

constexpr double kMicrosecondsPerSecond = 1e6;
constexpr std::array kDurationBounds = {0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0};

void add_cause_metrics(MetricWriter& writer, std::string_view cause,
                       const CauseStatistics& statistics) {
  for (const auto& [outcome, count] : {std::pair{"activated", statistics.activated_count},
                                       {"refused", statistics.refused_count},
                                       {"failed", statistics.failed_count},
                                       {"superseded", statistics.superseded_count}}) {
    writer.add_counter("reconfigurations_total", "Reconfigurations that this controller ran.",
                       count, {{"cause", cause}, {"outcome", outcome}});
  }
  writer.add_histogram("reconfiguration_duration_seconds",
                       "Time from the decision until the new members were notified.",
                       statistics.duration_microseconds, kMicrosecondsPerSecond, kDurationBounds,
                       {{"cause", cause}});
}

MetricWriter convert_statistics(ControllerStatistics statistics) {
  MetricWriter writer;
  writer.add_gauge("controller_leader", "1 if this controller acts.", statistics.is_leader);
  writer.add_counter("controller_elections_total", "How often this controller became the leader.",
                     statistics.leadership_count);
  writer.add_gauge("controller_streams", "Streams in the registry.", statistics.stream_count);
  writer.add_gauge("controller_hosts", "Log hosts in the registry.", statistics.host_count);
  writer.add_gauge("controller_unreachable_hosts", "Log hosts that do not answer.",
                   statistics.unreachable_host_count);
  writer.add_gauge("reconfigurations_running", "Reconfigurations under way.",
                   statistics.running_reconfiguration_count);
  writer.add_gauge("registry_rolled_back", "1 from a rollback of etcd until its recovery.",
                   !statistics.registry.rollback_reason.empty());
  writer.add_gauge("registry_full", "1 if etcd has reached its quota.",
                   statistics.registry.is_full);
  writer.add_gauge("registry_database_bytes", "Size that counts against etcd's quota.",
                   statistics.registry.database_bytes);
  writer.add_gauge("registry_used_bytes", "Part of etcd's database that is not free for reuse.",
                   statistics.registry.used_bytes);
  // Every series starts at 0, because increase() misses the first sample of a series.
  for (size_t index = 0; index < kCauseCount; ++index) {
    const auto cause = static_cast<Cause>(index);
    add_cause_metrics(writer, get_cause_name(cause), statistics.reconfigurations[cause]);
  }
  return writer;
}

}  // namespace

MonitoringSource create_controller_source(const Controller& controller, Registry& registry) {
  const auto collect_metrics = [&controller](const Callback<MetricWriter>& on_done) {
    MetricWriter writer = convert_statistics(controller.get_statistics());
    for (const StreamStatistics& stream : controller.list_stream_statistics()) {
      writer.add_gauge("controller_stream_term", "The stream's active term, and what caused it.",
                       stream.term.value, {{"stream", stream.stream}, {"cause", stream.cause}});
      writer.add_counter("controller_stream_failures_total",
                         "Reconfigurations of the stream that were refused or failed.",
                         stream.failure_count, {{"stream", stream.stream}});
      writer.add_gauge("controller_stream_override_timestamp_seconds",
                       "When an override was last used on the stream, or 0.",
                       std::chrono::floor<std::chrono::seconds>(stream.override_time).count(),
                       {{"stream", stream.stream}});
      writer.add_gauge("controller_stream_witnesses", "Log hosts through which the stream commits.",
                       stream.counted_witness_count, {{"stream", stream.stream}});
      writer.add_gauge("controller_stream_configured_witnesses", "The stream's --witnesses.",
                       stream.configured_witness_count, {{"stream", stream.stream}});
    }
    on_done(std::move(writer));
  };
  const auto check_readiness = [&registry](const Callback<void>& on_done) {
    registry.read(kLeaderKey, Registry::Match::kKey, [on_done](const auto& entries) {
      on_done(entries ? Status() : make_error(entries.error()));
    });
  };
  return {collect_metrics, check_readiness};
}

}  // namespace walwitness
