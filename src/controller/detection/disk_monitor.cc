#include "controller/detection/disk_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "controller/placement/placement.h"

namespace walwitness {
namespace {

/// A target must have been fast for longer than a slow acknowledgement is reported. Otherwise the
/// end of a stall that all hosts share would look like a difference between them.
constexpr size_t kFastReportCount = 3;
/// A target that is slow itself must be this much faster than the source.
constexpr int kMinSpeedup = 8;
/// Both are multiples of the failure timeout.
constexpr int kSaturationLifetimeFactor = 600;
constexpr double kForeignZoneDelayFactor = 0.25;

}  // namespace

DiskMonitor::DiskMonitor(const DetectionTimes& times, ClusterState& cluster)
    : times_(times), slow_latency_(times.failure_timeout / 20), cluster_(cluster) {}

void DiskMonitor::record_status(TimePoint now, const HostStatus& status) {
  Host& host = hosts_[status.name];
  const TimePoint previous_time = std::exchange(host.report_time, now);
  const bool is_continuous = now - previous_time < times_.failure_timeout;
  const auto extend_interval = [&](Interval& interval) {
    if (!is_continuous || interval.end_time != previous_time) interval.begin_time = now;
    interval.end_time = now;
  };

  Duration latency = host.disk_latency = status.disk_latency.value_or(Duration{});
  if (host.disk_latency >= slow_latency_) {
    extend_interval(host.slow_disk ? *host.slow_disk : host.slow_disk.emplace());
  } else {
    host.slow_disk.reset();
  }
  uint64_t write_rate = 0;
  for (const StreamStatus& stream : status.streams) {
    write_rate += stream.ingest_bytes_per_second;
    latency = std::max(latency, stream.acknowledge_delay);
    if (stream.acknowledge_delay < slow_latency_) continue;
    SlowStream& slow_stream = host.slow_streams[stream.stream];
    extend_interval(slow_stream.interval);
    slow_stream.acknowledge_delay = stream.acknowledge_delay;
    slow_report_time_ = now;
  }
  if (!host.slow_disk) {
    std::erase_if(host.slow_streams, [&](const auto& entry) {
      return now - entry.second.interval.end_time > times_.failure_timeout;
    });
  }
  if (!status.disk_latency || !is_continuous) host.latencies.clear();
  if (status.disk_latency) host.latencies.push_back(latency);
  if (host.latencies.size() > kFastReportCount) host.latencies.pop_front();

  HostState& state = cluster_.get_host(status.name);
  const bool is_slow = std::ranges::any_of(
      host.slow_streams, [&](const auto& entry) { return is_stream_slow(entry.second, host); });
  if (is_slow && !state.is_slow) {
    log_warning("log host {} acknowledges slowly at write_rate={}", status.name, write_rate);
    state.saturation_rate = state.write_rate;
  }
  state.is_slow = is_slow;
  if (is_slow) {
    host.slow_time = now;
    state.saturation_rate = std::max(state.saturation_rate.value_or(0), write_rate);
  }
  if (now - host.slow_time > kSaturationLifetimeFactor * times_.failure_timeout) {
    state.saturation_rate.reset();
  }
}

bool DiskMonitor::is_lasting(const Interval& interval, const Host& host) const {
  return interval.end_time == host.report_time &&
         interval.end_time - interval.begin_time >= times_.host_timeout;
}

bool DiskMonitor::is_stream_slow(const SlowStream& stream, const Host& host) const {
  return is_lasting(stream.interval, host) || (host.slow_disk && is_lasting(*host.slow_disk, host));
}

bool DiskMonitor::should_test_disk(const std::string& host, TimePoint now) const {
  if (slow_report_time_ && now - *slow_report_time_ < times_.failure_timeout) return true;
  return hosts_.contains(host) && hosts_.at(host).slow_disk;
}

bool DiskMonitor::is_faster(const std::string& name, const Host& source, TimePoint now) const {
  const auto entry = hosts_.find(name);
  if (entry == hosts_.end()) return false;
  const Host& host = entry->second;
  return now - host.report_time < times_.probe_timeout &&
         host.latencies.size() == kFastReportCount &&
         std::ranges::max(host.latencies) <
             std::max(slow_latency_ / 2, source.disk_latency / kMinSpeedup);
}

std::optional<std::string> DiskMonitor::choose_faster_host(const Configuration& active,
                                                           std::set<std::string> excluded_hosts,
                                                           TimePoint now) {
  const std::string& name = active.witness.name;
  if (!cluster_.get_hosts().at(name).is_slow) return std::nullopt;
  const Host& source = hosts_.at(name);
  const auto stream = source.slow_streams.find(active.stream);
  if (stream == source.slow_streams.end() || !is_stream_slow(stream->second, source)) {
    return std::nullopt;
  }
  const bool is_any_zone_faster =
      stream->second.acknowledge_delay >= kForeignZoneDelayFactor * times_.failure_timeout;
  PlacementRequest request{active.stream, cluster_.get_zone(active.primary.name), "",
                           std::move(excluded_hosts)};
  request.excluded_hosts.merge(list_colocated_hosts(cluster_, active.primary.name));
  const uint64_t write_rate = cluster_.get_write_rate(active.stream);
  for (const auto& [other_name, other] : cluster_.get_hosts()) {
    if (!other.node) continue;
    const bool is_near =
        other.node->zone == request.zone || other.node->zone == cluster_.get_zone(name);
    if (other_name == name || !(is_near || is_any_zone_faster) ||
        !is_faster(other_name, source, now) ||
        (other.saturation_rate &&
         now - hosts_.at(other_name).chosen_time < times_.failure_timeout) ||
        compute_write_share(other, active.stream, write_rate) > kMaxTargetShare) {
      request.excluded_hosts.insert(other_name);
    }
  }
  const Result<std::string> target = choose_host(cluster_, request);
  if (!target) return std::nullopt;
  hosts_.at(*target).chosen_time = now;
  return *target;
}

}  // namespace walwitness
