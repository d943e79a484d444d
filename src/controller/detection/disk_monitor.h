#pragma once

#include <deque>

#include "controller/cluster_state.h"
#include "controller/detection/failure_detector.h"

namespace walwitness {

/// Finds log hosts that answer but acknowledge slowly, and faster hosts for their streams. Keeps
/// HostState::is_slow and saturation_rate current. Performs no I/O.
class DiskMonitor {
 public:
  DiskMonitor(const DetectionTimes& times, ClusterState& cluster);

  void record_status(TimePoint now, const HostStatus& status);
  /// Every host is tested while a stream is slow anywhere, and a slow one until it has recovered.
  bool should_test_disk(const std::string& host, TimePoint now) const;
  /// Returns the host that should replace the stream's only witness now. A host that has been
  /// saturated is returned once per failure timeout, because the rates of slowed streams are too
  /// low.
  std::optional<std::string> choose_faster_host(const Configuration& active,
                                                std::set<std::string> excluded_hosts,
                                                TimePoint now);

 private:
  /// The first and the last of consecutive reports that agree.
  struct Interval {
    TimePoint begin_time;
    TimePoint end_time;
  };
  struct SlowStream {
    Interval interval;
    Duration acknowledge_delay{};
  };
  struct Host {
    TimePoint report_time;
    /// The higher of the disk test's latency and each stream's delay, in the last reports.
    std::deque<Duration> latencies;
    Duration disk_latency{};
    std::optional<Interval> slow_disk;
    /// Streams stay here while slow_disk lasts, since one that writes rarely has few samples.
    std::map<std::string, SlowStream> slow_streams;
    TimePoint slow_time;
    TimePoint chosen_time;
  };

  bool is_lasting(const Interval& interval, const Host& host) const;
  bool is_stream_slow(const SlowStream& stream, const Host& host) const;
  bool is_faster(const std::string& name, const Host& source, TimePoint now) const;

  DetectionTimes times_;
  const Duration slow_latency_;
  ClusterState& cluster_;
  std::map<std::string, Host> hosts_;
  std::optional<TimePoint> slow_report_time_;
};

}  // namespace walwitness
