#include "witness/stream/service_reporter.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

constexpr Duration kRateInterval = std::chrono::seconds(1);
/// Longer estimates would overflow Duration.
constexpr double kMaxHeadroomSeconds = 1e9;
/// The status of all streams must fit in one frame, whatever their nodes answer.
constexpr size_t kMaxCauseBytes = kKiB;

}  // namespace

void ServiceReporter::sample_rates(TimePoint now) {
  if (now - rates_.time < kRateInterval) return;
  const double seconds = std::chrono::duration<double>(now - rates_.time).count();
  const uint64_t ingest_bytes = context_.get_commit_lsn() - rates_.commit_lsn;
  rates_.ingest_bytes_per_second = static_cast<uint64_t>(ingest_bytes / seconds);
  rates_.lag_bytes_per_second.clear();
  for (const Slot& slot : slot_table_.slots) {
    const Slot* earlier = find_slot(rates_.slots, slot.replica);
    const uint64_t advanced_bytes = earlier ? slot.flush_lsn - earlier->flush_lsn : ingest_bytes;
    if (advanced_bytes < ingest_bytes) {
      rates_.lag_bytes_per_second[slot.replica] = (ingest_bytes - advanced_bytes) / seconds;
    }
  }
  sample_lags(now);
  rates_.time = now;
  rates_.commit_lsn = context_.get_commit_lsn();
  rates_.slots = slot_table_.slots;
}

void ServiceReporter::sample_lags(TimePoint now) {
  std::map<std::string, LagTrend> earlier_trends = std::exchange(lag_trends_, {});
  for (const Slot& slot : slot_table_.slots) {
    if (slot.state != SlotState::kActive || !slots_.is_connected(slot)) continue;
    LagTrend& trend = lag_trends_[slot.replica] = std::move(earlier_trends[slot.replica]);
    trend.add_sample(now, context_.get_commit_lsn() - slot.flush_lsn,
                     rates_.ingest_bytes_per_second);
  }
}

std::string ServiceReporter::describe_throttle() const {
  if (!acknowledger_.may_acknowledge()) {
    if (kLogGapEndField.has_value(context_.metadata.configuration)) {
      return "commits wait until a replica has resynced, because the primary has removed log that "
             "no witness had; rejoin a standby with --base-backup, or add one";
    }
    if (!context_.metadata.prepared_removals.empty())
      return "commits wait because no replica is usable";
    return has_active_slot(slot_table_.slots)
               ? "commits wait until the log that an active replica needs is stored"
               : "commits wait because no replica is active";
  }
  const LogAppender* writer = acknowledger_.find_writer();
  if (writer && writer->get_stall() == PrimaryStall::kRetention)
    return "commits wait because the primary's log is full of records that no replica has";
  const auto& throttle = retention_.get_last_throttle();
  if (!throttle || context_.shard.loop.get_time() - throttle->time > kRateInterval) return {};
  const StreamLimits& limits = retention_.get_limits();
  const Slot* slot = slot_table_.find_slot(throttle->replica);
  const bool is_offloaded = slot && slot->flush_lsn < limits.offloaded_lsn;
  const bool is_stream_cap = is_offloaded
                                 ? retention_.get_slot_limit(*slot).base_lsn == slot->flush_lsn
                                 : limits.cap_bytes < limits.host_cap_bytes;
  const std::string_view cap_name = is_stream_cap ? "stream" : "host";
  if (!slot) {
    return fmt::format("the uncommitted log is near the {} cap of {}", cap_name,
                       format_size(limits.cap_bytes));
  }
  return fmt::format("replica {} lags by {}, near the {} cap of {}, and {}", slot->replica,
                     format_size(context_.get_commit_lsn() - slot->flush_lsn), cap_name,
                     format_size(retention_.get_slot_cap(*slot)),
                     slot_table_.get_resync_count(slot->replica) > 0
                         ? "its resync must finish"
                         : "no other replica is connected and current");
}

std::string ServiceReporter::describe_missing_protection() const {
  std::optional<Lsn> best_lsn;
  for (const Slot& slot : slot_table_.slots) {
    if (slot.state == SlotState::kActive)
      best_lsn = std::max(best_lsn.value_or(Lsn{}), slot.flush_lsn);
  }
  if (!best_lsn) {
    // No replica can become active while the witness cannot reach the primary.
    const std::string cause =
        acknowledger_.find_writer() ? "" : context_.adapter.get_unprotected_reason();
    return "no replica is active, so none could replace the primary" +
           (cause.empty() ? "" : "; " + cause);
  }
  if (const auto gap = context_.log.find_gap({*best_lsn, context_.log.get_end_lsn()})) {
    const std::optional<Error>& error = retention_.get_backfill().get_last_error();
    return fmt::format("the log in [{}, {}) is damaged or missing, and no replica has it{}",
                       gap->begin_lsn, gap->end_lsn,
                       error ? "; " + error->message.substr(0, kMaxCauseBytes) : "");
  }
  if (const auto range = context_.log.find_local_gap({*best_lsn, context_.log.get_end_lsn()})) {
    if (const Status status = context_.log.get_offloaded_log().check_readable(); !status) {
      return fmt::format(
          "every replica needs the offloaded log from lsn={}, which is unreadable: {}",
          range->begin_lsn, status.error().message.substr(0, kMaxCauseBytes));
    }
  }
  return context_.adapter.get_unprotected_reason();
}

void ServiceReporter::fill_status(StreamStatus& status) const {
  const LogAppender* writer = acknowledger_.find_writer();
  status.is_primary_connected = writer != nullptr;
  status.is_primary_stalled = writer && (writer->get_stall() == PrimaryStall::kDisk ||
                                         writer->get_stall() == PrimaryStall::kAdmission);
  status.is_primary_replaying = writer && writer->get_stall() == PrimaryStall::kReplay;
  status.primary_silence =
      context_.shard.loop.get_time() - acknowledger_.get_primary_message_time();
  if (writer && acknowledger_.may_acknowledge()) {
    status.acknowledge_delay = writer->get_acknowledge_delay();
  }
  if (writer) status.latency = writer->get_latency();
  status.missing_bytes = 0;
  LsnRange range{retention_.get_needed_lsn(), context_.get_commit_lsn()};
  while (const std::optional<LsnRange> gap = context_.log.find_gap(range)) {
    status.missing_bytes += gap->end_lsn - gap->begin_lsn;
    range.begin_lsn = gap->end_lsn;
  }
  status.is_backfilling = status.missing_bytes > 0;
  status.archive = context_.metadata.archive;
  status.effective_cap_bytes = retention_.get_expected_cap(nullptr);
  status.host_cap_bytes = retention_.get_limits().host_cap_bytes;
  status.ingest_bytes_per_second = rates_.ingest_bytes_per_second;
  status.throttle_reason = describe_throttle();
  const std::vector<std::string>& removals = context_.metadata.prepared_removals;
  status.has_prepared_removal = !removals.empty();
  if (status.has_prepared_removal && !status.throttle_reason.empty()) {
    status.throttle_reason +=
        fmt::format("; the removal of {} is unfinished", fmt::join(removals, ", "));
  }
  status.unprotected_reason = describe_missing_protection();
  status.parallel_flush_problem = context_.adapter.get_parallel_flush_problem();
  status.primary_restart = context_.adapter.get_primary_restart();
  for (SlotStatus& entry : status.slots) {
    const Slot& slot = entry.slot;
    entry.is_connected = slots_.is_connected(slot);
    entry.sent_bytes = forwarder_.get_sent_bytes(slot.replica);
    const auto trend = lag_trends_.find(slot.replica);
    entry.is_falling_behind = trend != lag_trends_.end() && trend->second.is_falling_behind();
    if (const LogCursor* reader = forwarder_.find_reader(slot.replica)) {
      entry.replay_lsn = reader->get_replay_lsn();
      entry.resume_lsn = reader->get_resume_lsn();
    }
    if (slot.state == SlotState::kBroken) continue;
    entry.headroom_bytes =
        slot.flush_lsn + retention_.get_expected_cap(&slot) - context_.get_commit_lsn();
    if (const auto rate = rates_.lag_bytes_per_second.find(slot.replica);
        rate != rates_.lag_bytes_per_second.end()) {
      entry.headroom_duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
          std::min(entry.headroom_bytes / rate->second, kMaxHeadroomSeconds)));
    }
  }
}

}  // namespace walwitness
