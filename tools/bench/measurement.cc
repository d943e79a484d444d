#include "tools/bench/measurement.h"

#include <algorithm>
#include <cmath>

namespace walwitness::bench {
namespace {

/// The p99 of fewer commits is their maximum.
constexpr uint64_t kMinQuantileCommitCount = 100;

}  // namespace

void CommitStatistics::record_latency(Duration latency) {
  if (latency == Duration::max()) {
    ++failed_count;
  } else {
    latencies_ns.record(latency.count());
  }
}

void CommitStatistics::merge(const CommitStatistics& other) {
  latencies_ns.merge(other.latencies_ns);
  failed_count += other.failed_count;
  completed_count += other.completed_count;
  completed_bytes += other.completed_bytes;
  late_count += other.late_count;
}

Duration CommitStatistics::get_latency(double quantile) const {
  const auto success_count = static_cast<double>(latencies_ns.get_count());
  const double rank = std::ceil(quantile * (success_count + static_cast<double>(failed_count)));
  if (rank > success_count) return Duration::max();
  if (success_count == 0) return {};
  return Duration(latencies_ns.get_quantile((rank - 0.5) / success_count));
}

StreamMeter::StreamMeter(const Schedule& schedule, std::vector<CommitStatistics>& windows,
                         bool keeps_samples)
    : schedule_(schedule),
      windows_(windows),
      keeps_samples_(keeps_samples),
      stream_windows_(std::max<size_t>(schedule.timing.duration / kStreamWindow, 1)) {}

void StreamMeter::record_arrival(TimePoint scheduled_time) {
  ++outstanding_count_;
  if (!gap_begin_time_) gap_begin_time_ = std::max(scheduled_time, last_commit_time_);
}

void StreamMeter::record_commit(TimePoint scheduled_time, TimePoint time, uint64_t byte_count) {
  const Duration latency = time - scheduled_time;
  const bool is_late = latency > schedule_.timing.commit_timeout;
  record_latency(scheduled_time, is_late ? Duration::max() : latency);
  if (time != last_commit_time_) record_gap(time);
  last_commit_time_ = time;
  gap_begin_time_ = outstanding_count_ > 0 ? std::optional(time) : std::nullopt;
  if (!schedule_.is_measured(time)) return;
  for (CommitStatistics* statistics : {&statistics_, &get_window(time)}) {
    ++(is_late ? statistics->late_count : statistics->completed_count);
    if (!is_late) statistics->completed_bytes += byte_count;
  }
}

void StreamMeter::record_failure(TimePoint scheduled_time) {
  record_latency(scheduled_time, Duration::max());
}

void StreamMeter::record_send_delay(TimePoint scheduled_time, TimePoint time) {
  if (schedule_.is_measured(scheduled_time))
    send_delays_ns_.record((time - scheduled_time).count());
}

void StreamMeter::finish() {
  if (gap_begin_time_) record_gap(TimePoint::max());
}

CommitStatistics& StreamMeter::get_window(TimePoint time) {
  return windows_[(time - schedule_.measure_time) / schedule_.timing.window];
}

void StreamMeter::record_latency(TimePoint scheduled_time, Duration latency) {
  --outstanding_count_;
  if (!schedule_.is_measured(scheduled_time)) return;
  statistics_.record_latency(latency);
  get_window(scheduled_time).record_latency(latency);
  const size_t window_index = (scheduled_time - schedule_.measure_time) / kStreamWindow;
  stream_windows_[std::min(window_index, stream_windows_.size() - 1)].record_latency(latency);
  if (keeps_samples_) samples_.push_back({scheduled_time, latency});
}

void StreamMeter::record_gap(TimePoint end_time) {
  if (end_time < schedule_.measure_time) return;
  const CommitGap gap{*gap_begin_time_, end_time};
  longest_gap_ = std::max(longest_gap_, gap.get_length());
  if (keeps_samples_) gaps_.push_back(gap);
}

Measurement::Measurement(const Workload& workload, TimePoint start_time, size_t thread_count,
                         bool keeps_samples)
    : workload_(workload),
      schedule_(start_time, workload.timing),
      streams_(list_streams(workload)),
      window_count_((workload.timing.duration - Duration(1)) / workload.timing.window + 1) {
  for (const StreamLoad& stream : streams_) {
    auto& windows = windows_[{stream.group_index, meters_.size() % thread_count}];
    windows.resize(window_count_);
    meters_.push_back(std::make_unique<StreamMeter>(schedule_, windows, keeps_samples));
  }
}

std::vector<CommitStatistics> Measurement::merge_windows(size_t group_index) const {
  std::vector<CommitStatistics> merged(window_count_);
  for (const auto& [key, windows] : windows_) {
    if (key.first != group_index) continue;
    for (size_t index = 0; index < window_count_; ++index) merged[index].merge(windows[index]);
  }
  return merged;
}

WorstWindow Measurement::find_worst_window(const Group* group) const {
  WorstWindow worst;
  for (size_t index = 0; index < meters_.front()->get_stream_windows().size(); ++index) {
    const auto consider_window = [&](const CommitStatistics& window) {
      const Duration p99 = window.get_latency(0.99);
      if (p99 > worst.p99) worst = {p99, static_cast<int64_t>(index) * kStreamWindow};
    };
    std::vector<CommitStatistics> quiet_windows(workload_.groups.size());
    for (size_t stream_index = 0; stream_index < streams_.size(); ++stream_index) {
      if (group != nullptr && streams_[stream_index].group != group) continue;
      const CommitStatistics& window = meters_[stream_index]->get_stream_windows()[index];
      if (window.latencies_ns.get_count() + window.failed_count >= kMinQuantileCommitCount) {
        consider_window(window);
      } else {
        quiet_windows[streams_[stream_index].group_index].merge(window);
      }
    }
    std::ranges::for_each(quiet_windows, consider_window);
  }
  return worst;
}

}  // namespace walwitness::bench
