#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/histogram.h"
#include "tools/bench/workload.h"

namespace walwitness::bench {

/// The times of one run. Only [measure_time, end_time) is reported.
struct Schedule {
  Schedule(TimePoint start, const Timing& run_timing)
      : timing(run_timing),
        start_time(start),
        measure_time(start + timing.warmup),
        end_time(measure_time + timing.duration) {}

  bool is_measured(TimePoint time) const { return time >= measure_time && time < end_time; }

  Timing timing;
  TimePoint start_time;
  TimePoint measure_time;
  TimePoint end_time;
};

/// The latency of the commits scheduled in an interval, and the volume completed in it.
struct CommitStatistics {
  /// Duration::max() stands for a failed commit.
  void record_latency(Duration latency);
  void merge(const CommitStatistics& other);
  /// Returns Duration::max() if the quantile falls on a failed commit.
  Duration get_latency(double quantile) const;

  Histogram latencies_ns;
  uint64_t failed_count = 0;
  uint64_t completed_count = 0;
  uint64_t completed_bytes = 0;
  /// Commits that were acknowledged after the timeout. They count as failed, not as completed.
  uint64_t late_count = 0;
};

/// The length of the windows in which each stream's p99 is judged. The last one of a run also
/// takes the remainder of the duration.
inline constexpr Duration kStreamWindow = std::chrono::seconds(2);

struct WorstWindow {
  Duration p99{};
  /// Time after the warm-up.
  Duration start_offset{};
};

struct CommitSample {
  TimePoint scheduled_time;
  /// Duration::max() if the commit failed.
  Duration latency{};
};

/// An interval in which a stream had a commit outstanding and completed none.
struct CommitGap {
  TimePoint begin_time;
  /// TimePoint::max() if no commit followed.
  TimePoint end_time;

  Duration get_length() const {
    return end_time == TimePoint::max() ? Duration::max() : end_time - begin_time;
  }
};

/// Records the commits of one stream, on that stream's thread.
class alignas(64) StreamMeter {
 public:
  StreamMeter(const Schedule& schedule, std::vector<CommitStatistics>& windows, bool keeps_samples);

  /// Each arrival is followed by one record_commit or record_failure.
  void record_arrival(TimePoint scheduled_time);
  void record_commit(TimePoint scheduled_time, TimePoint time, uint64_t byte_count);
  void record_failure(TimePoint scheduled_time);
  /// Records how late the generator was, at a time when the system was not holding it back.
  void record_send_delay(TimePoint scheduled_time, TimePoint time);
  /// Call it once, when no commit is outstanding.
  void finish();

  const Schedule& get_schedule() const { return schedule_; }
  uint64_t get_outstanding_count() const { return outstanding_count_; }
  const CommitStatistics& get_statistics() const { return statistics_; }
  /// The latencies per kStreamWindow.
  const std::vector<CommitStatistics>& get_stream_windows() const { return stream_windows_; }
  const Histogram& get_send_delays_ns() const { return send_delays_ns_; }
  Duration get_longest_gap() const { return longest_gap_; }
  /// Both are empty without `keeps_samples`.
  const std::deque<CommitSample>& get_samples() const { return samples_; }
  const std::deque<CommitGap>& get_gaps() const { return gaps_; }

 private:
  CommitStatistics& get_window(TimePoint time);
  void record_latency(TimePoint scheduled_time, Duration latency);
  void record_gap(TimePoint end_time);

  const Schedule& schedule_;
  std::vector<CommitStatistics>& windows_;
  const bool keeps_samples_;
  CommitStatistics statistics_;
  std::vector<CommitStatistics> stream_windows_;
  Histogram send_delays_ns_;
  uint64_t outstanding_count_ = 0;
  TimePoint last_commit_time_;
  std::optional<TimePoint> gap_begin_time_;
  Duration longest_gap_{};
  std::deque<CommitSample> samples_;
  std::deque<CommitGap> gaps_;
};

/// The meters of one run. Stream i is recorded by thread i % thread_count.
class Measurement {
 public:
  /// `workload` must outlive the measurement.
  Measurement(const Workload& workload, TimePoint start_time, size_t thread_count,
              bool keeps_samples);
  Measurement(const Measurement&) = delete;

  const Workload& get_workload() const { return workload_; }
  const Schedule& get_schedule() const { return schedule_; }
  const std::vector<StreamLoad>& get_streams() const { return streams_; }
  StreamMeter& get_meter(size_t stream_index) const { return *meters_[stream_index]; }
  /// Requires that no thread records.
  std::vector<CommitStatistics> merge_windows(size_t group_index) const;
  /// Returns the highest p99 of any stream in any kStreamWindow, in `group` or with nullptr in all
  /// groups. Within a window, the streams of a group that have too few commits for a p99 count as
  /// one stream. Requires that no thread records.
  WorstWindow find_worst_window(const Group* group) const;

 private:
  const Workload& workload_;
  const Schedule schedule_;
  const std::vector<StreamLoad> streams_;
  const size_t window_count_;
  /// Keyed by (group index, thread index).
  std::map<std::pair<size_t, size_t>, std::vector<CommitStatistics>> windows_;
  std::vector<std::unique_ptr<StreamMeter>> meters_;
};

}  // namespace walwitness::bench
