#pragma once

#include "protocol/status_messages.h"
#include "tools/bench/report.h"

namespace walwitness::bench {

/// Finds out from successive samples of a host's status which slots of a run broke, and how full
/// the host was before. Not thread-safe.
class SlotMonitor {
 public:
  /// Considers only the streams whose name starts with `stream_prefix`.
  explicit SlotMonitor(std::string stream_prefix) : stream_prefix_(std::move(stream_prefix)) {}

  /// `offset` is the time since the end of the warm-up.
  void record_status(HostStatus status, Duration offset);
  /// Adds `broken_slots`, `peak_live_ratio` and the `first_break_*` fields of docs/benchmarking.md.
  void add_figures(Json& report) const;
  /// Returns the sum over all replicas in the last status.
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  std::string stream_prefix_;
  uint64_t broken_slot_count_ = 0;
  uint64_t sent_bytes_ = 0;
  double peak_live_ratio_ = 0;
  /// The last sample before the first one with a broken slot.
  HostStatus intact_status_;
  std::optional<Duration> first_break_offset_;
  /// The lowest lag in intact_status_ among the slots that broke first.
  std::optional<uint64_t> first_break_lag_bytes_;
};

}  // namespace walwitness::bench
