#pragma once

#include <atomic>
#include <memory>

#include "journal/journal.h"
#include "witness/retention/host_cap.h"

namespace walwitness {

/// A journal, and the counters by which streams on different shards share its space. Thread-safe
/// once `journal` is set.
struct Device {
  explicit Device(std::atomic<size_t>& host_count) : host_stream_count(host_count) {}

  DeviceUsage get_usage() const {
    const JournalSpace space = journal->get_space();
    return {space.usable_bytes, space.live_bytes,  retired_bytes,
            stream_count,       host_stream_count, unused_reserved_bytes};
  }

  /// Calls on_growth each time `usage` has grown by a part of the device, so that streams give up
  /// space in the intended order however fast another one writes.
  void report_usage(const DeviceUsage& usage) {
    const uint64_t step_index = usage.live_bytes / (usage.usable_bytes / kGrowthStepCount + 1);
    if (step_index != usage_step_index && step_index > usage_step_index.exchange(step_index) &&
        step_index > kGrowthStepCount / 2) {
      on_growth();
    }
  }

  /// Fails if the device has failed, is stalled, or can store no log.
  Status check_health() const {
    if (const std::optional<Error> failure = journal->get_failure()) return make_error(*failure);
    if (journal->get_space().usable_bytes == 0) {
      return make_error(ErrorCode::kNoSpace, "the file system has no space for a journal");
    }
    return journal->check_progress();
  }

  static constexpr uint64_t kGrowthStepCount = 64;

  std::unique_ptr<Journal> journal;
  Task on_growth;
  std::atomic<uint64_t> usage_step_index = 0;
  std::atomic<uint64_t> retired_bytes = 0;
  /// The sums over the streams' SpaceReservation.
  std::atomic<uint64_t> reserved_bytes = 0;
  std::atomic<uint64_t> unused_reserved_bytes = 0;
  std::atomic<size_t> stream_count = 0;
  /// The streams that have just begun to serve, and whose primary has not connected yet.
  std::atomic<uint64_t> starting_stream_count = 0;
  std::atomic<size_t>& host_stream_count;
};

}  // namespace walwitness
