#include "tools/bench/slot_monitor.h"

#include <algorithm>

namespace walwitness::bench {
namespace {

double compute_live_ratio(const HostStatus& status) {
  return static_cast<double>(status.live_bytes) /
         static_cast<double>(std::max<uint64_t>(status.usable_bytes, 1));
}

uint64_t find_lag_bytes(const HostStatus& status, const std::string& stream_name,
                        const std::string& replica_name) {
  const auto stream = std::ranges::find(status.streams, stream_name, &StreamStatus::stream);
  if (stream == status.streams.end()) return 0;
  for (const SlotStatus& slot : stream->slots) {
    if (slot.slot.replica == replica_name) return stream->flush_lsn - slot.slot.flush_lsn;
  }
  return 0;
}

}  // namespace

void SlotMonitor::record_status(HostStatus status, Duration offset) {
  peak_live_ratio_ = std::max(peak_live_ratio_, compute_live_ratio(status));
  broken_slot_count_ = sent_bytes_ = 0;
  for (const StreamStatus& stream : status.streams) {
    if (!stream.stream.starts_with(stream_prefix_)) continue;
    for (const SlotStatus& slot : stream.slots) {
      sent_bytes_ += slot.sent_bytes;
      if (slot.slot.state != SlotState::kBroken) continue;
      ++broken_slot_count_;
      if (first_break_offset_) continue;
      const uint64_t lag_bytes = find_lag_bytes(intact_status_, stream.stream, slot.slot.replica);
      first_break_lag_bytes_ = std::min(first_break_lag_bytes_.value_or(lag_bytes), lag_bytes);
    }
  }
  if (first_break_offset_) return;
  if (broken_slot_count_ == 0) {
    intact_status_ = std::move(status);
  } else {
    first_break_offset_ = offset;
  }
}

void SlotMonitor::add_figures(Json& report) const {
  report["broken_slots"] = broken_slot_count_;
  report["peak_live_ratio"] = round_figure(peak_live_ratio_);
  if (!first_break_offset_) return;
  report["first_break_s"] = round_figure(convert_to_seconds(*first_break_offset_));
  report["first_break_live_ratio"] = round_figure(compute_live_ratio(intact_status_));
  report["first_break_lag_mb"] = round_figure(static_cast<double>(*first_break_lag_bytes_) / 1e6);
}

}  // namespace walwitness::bench
