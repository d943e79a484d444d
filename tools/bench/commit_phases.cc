#include "tools/bench/commit_phases.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "tools/bench/process.h"

namespace walwitness::bench {
namespace {

constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"primary", "socket", "lane", "group_wait", "write", "wake_up", "acknowledgement", "total"});
using PhaseDurations = std::array<Duration, kPhaseNames.size()>;

class TraceIndex {
 public:
  explicit TraceIndex(const ThreadTraces& traces) {
    for (const auto& [thread_id, records] : traces) {
      for (const TraceRecord& record : records) {
        if (record.event == TraceEvent::kWriterOpened)
          runs_[SystemId{record.position}] = record.key;
        records_[{record.event, record.key}].push_back(record);
      }
    }
    for (auto& [key, records] : records_) std::ranges::stable_sort(records, {}, &TraceRecord::time);
  }

  std::optional<PhaseDurations> split_commit(const TracedCommit& commit) const {
    const auto run = runs_.find(commit.system_id);
    if (run == runs_.end()) return std::nullopt;
    const uint64_t lsn = commit.end_lsn.value;
    const TraceRecord* received = find_record(TraceEvent::kLogReceived, run->second, lsn);
    const TraceRecord* acknowledged = find_record(TraceEvent::kLogAcknowledged, run->second, lsn);
    if (received == nullptr || acknowledged == nullptr) return std::nullopt;
    const TraceRecord* staged = find_record(TraceEvent::kLogStaged, run->second, lsn);
    const TraceRecord* written =
        staged ? find_record(TraceEvent::kGroupWritten, 0, staged->value) : nullptr;
    if (written == nullptr) return std::nullopt;
    // The writer reads the clock before it takes the batches.
    const TimePoint write_time = std::max(staged->time, written->time - Duration(written->value));
    return PhaseDurations{commit.send_time - commit.scheduled_time,
                          received->time - commit.send_time,
                          staged->time - received->time,
                          write_time - staged->time,
                          written->time - write_time,
                          acknowledged->time - written->time,
                          commit.completion_time - acknowledged->time,
                          commit.completion_time - commit.scheduled_time};
  }

 private:
  /// Returns the first record that reaches `position`.
  const TraceRecord* find_record(TraceEvent event, uint32_t key, uint64_t position) const {
    const auto records = records_.find({event, key});
    if (records == records_.end()) return nullptr;
    const auto record =
        std::ranges::lower_bound(records->second, position, {}, &TraceRecord::position);
    return record == records->second.end() ? nullptr : &*record;
  }

  std::map<SystemId, uint32_t> runs_;
  std::map<std::pair<TraceEvent, uint32_t>, std::vector<TraceRecord>> records_;
};

}  // namespace

Result<ThreadTraces> load_traces(const std::string& directory) {
  ThreadTraces traces;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::ifstream file(entry.path(), std::ios::binary);
    if (!file) return make_system_error("open " + entry.path().string());
    std::vector<TraceRecord>& records = traces[std::stoi(entry.path().filename())];
    for (TraceRecord record; file.read(reinterpret_cast<char*>(&record), sizeof record) &&
                             record.event != TraceEvent::kNone;) {
      records.push_back(record);
    }
  }
  return traces;
}

Json build_phase_table(std::span<const TracedCommit> commits, const ThreadTraces& traces) {
  const TraceIndex index(traces);
  std::vector<PhaseDurations> samples;
  for (const TracedCommit& commit : commits) {
    if (const auto durations = index.split_commit(commit)) samples.push_back(*durations);
  }
  Json rows = Json::array();
  if (samples.empty()) return rows;
  std::ranges::sort(samples, {}, [](const PhaseDurations& durations) { return durations.back(); });
  const size_t slow_index = samples.size() * 99 / 100;
  for (size_t phase_index = 0; phase_index < kPhaseNames.size(); ++phase_index) {
    std::vector<Duration> durations;
    durations.reserve(samples.size());
    for (const PhaseDurations& sample : samples) durations.push_back(sample[phase_index]);
    Duration slow_sum{};
    for (const Duration duration : std::span(durations).subspan(slow_index)) slow_sum += duration;
    std::ranges::sort(durations);
    const auto slow_count = static_cast<int64_t>(samples.size() - slow_index);
    rows.push_back({{"phase", kPhaseNames[phase_index]},
                    {"samples", samples.size()},
                    {"p50_us", convert_to_microseconds(durations[samples.size() / 2])},
                    {"p99_us", convert_to_microseconds(durations[slow_index])},
                    {"slowest_mean_us", convert_to_microseconds(slow_sum / slow_count)}});
  }
  return rows;
}

}  // namespace walwitness::bench
