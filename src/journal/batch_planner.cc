#include "journal/batch_planner.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

namespace walwitness::journal {
namespace {

/// A log counts as active for this long after its last append.
constexpr Duration kActivityWindow = std::chrono::milliseconds(100);
/// Smaller shares would consist mostly of entry overhead.
constexpr uint64_t kMinGrantBytes = 2 * kKiB;
/// These three are multiples of Limits::min_share_bytes, a bulk load's share. A log is a bulk load
/// from a record of the first size until it has appended the second amount after it.
constexpr uint64_t kBulkRecordShareCount = 4;
constexpr uint64_t kBulkHoldShareCount = 8;
constexpr uint64_t kSmallRecordShareCount = 8;
/// Transient log joins a batch of another class that is this much larger, which saves a write and
/// wastes little of a segment that stays.
constexpr uint64_t kMinSizeRatioToJoin = 8;

}  // namespace

void RecentAppends::record_append(LogId log_id, TimePoint now) {
  const size_t index =
      log_ids_[0] == log_id || (log_ids_[1] != log_id && times_[0].load() <= times_[1].load()) ? 0
                                                                                               : 1;
  // Rare stores keep the lanes from competing for the cache line.
  if (times_[index].load() != TimePoint() && now - times_[index].load() < kActivityWindow / 8)
    return;
  log_ids_[index] = log_id;
  times_[index] = now;
}

bool RecentAppends::has_other_log(LogId log_id, TimePoint now) const {
  return std::ranges::any_of(std::array{0, 1}, [&](size_t index) {
    const TimePoint time = times_[index];
    return log_ids_[index] != log_id && time != TimePoint() && now - time < kActivityWindow;
  });
}

void BatchPlanner::add_mutation(const SharedLogPointer& log, Mutation mutation) {
  auto& staging = log->staging;
  if (!mutation.is_lazy) staging.urgent_ticket = mutation.ticket;
  if (mutation.type != EntryType::kAppend) staging.awaited_ticket = mutation.ticket;
  if (mutation.has_log_bytes()) {
    staging.queued_bytes += mutation.data.size();
    // The size of the last record that ended before this mutation is unknown, so this is a bound.
    const Lsn end_lsn = mutation.lsn + mutation.data.size();
    const Lsn record_begin_lsn = std::min(mutation.lsn, mutation.marks.record_end_lsn);
    if (end_lsn - record_begin_lsn > kBulkRecordShareCount * min_share_bytes_) {
      staging.bulk_end_lsn = end_lsn + kBulkHoldShareCount * min_share_bytes_;
    }
  }
  staging.queued_start_lsn = mutation.marks.start_lsn;
  enqueue_mutation(staging.queue, std::move(mutation));
  if (!std::exchange(staging.is_pending, true)) pending_logs_.push_back(log);
}

bool BatchPlanner::has_urgent_mutations(uint64_t max_queued_bytes) const {
  return std::ranges::any_of(pending_logs_, [=](const SharedLogPointer& log) {
    return log->staging.queued_bytes <= max_queued_bytes &&
           std::max(log->staging.urgent_ticket, log->staging.awaited_ticket) > log->staging.ticket;
  });
}

RetentionClass BatchPlanner::get_class(const SharedLog& log) const {
  const RetentionClass retention = log.retention;
  const bool is_merged = retention == RetentionClass::kExpendable && !separates_expendable_log_;
  return is_merged ? RetentionClass::kRetained : retention;
}

RetentionClass BatchPlanner::choose_class(bool separates_expendable_log) {
  separates_expendable_log_ = separates_expendable_log;
  using enum RetentionClass;
  std::array<uint64_t, kRetentionClassCount> class_bytes{};
  const auto get_bytes = [&](RetentionClass retention) -> uint64_t& {
    return class_bytes[static_cast<size_t>(retention)];
  };
  for (const SharedLogPointer& log : pending_logs_)
    get_bytes(get_class(*log)) += log->staging.queued_bytes;
  const auto can_carry_transient_logs = [&](RetentionClass retention) {
    return get_bytes(kTransient) * kMinSizeRatioToJoin <= get_bytes(retention);
  };
  const bool has_carrier =
      can_carry_transient_logs(kRetained) || can_carry_transient_logs(kExpendable);
  for (size_t step = 0; step < kRetentionClassCount; ++step) {
    class_ = static_cast<RetentionClass>((static_cast<size_t>(class_) + 1) % kRetentionClassCount);
    if (get_bytes(class_) > 0 && (class_ != kTransient || !has_carrier)) break;
  }
  if (get_bytes(class_) == 0) class_ = kTransient;
  includes_transient_logs_ = class_ == kTransient || can_carry_transient_logs(class_);
  return class_;
}

bool BatchPlanner::may_append(const SharedLog& log, Admission admission) const {
  const auto& staging = log.staging;
  if (staging.awaited_ticket > staging.ticket) return admission >= Admission::kAwaited;
  // A quiet log that is released in large steps is of another class, although it does not lag.
  const bool is_short_lived = log.retention == RetentionClass::kTransient ||
                              staging.end_lsn - staging.queued_start_lsn <= segment_bytes_;
  return admission >= (is_short_lived ? Admission::kShortLived : Admission::kAll);
}

uint64_t BatchPlanner::get_max_share(const SharedLog& log, TimePoint now) const {
  if (!recent_appends_.has_other_log(log.id, now)) return UINT64_MAX;
  const bool is_bulk_load = log.staging.end_lsn < log.staging.bulk_end_lsn;
  return std::max(min_share_bytes_ * (is_bulk_load ? 1 : kSmallRecordShareCount), kMinGrantBytes);
}

/// Max-min fairness: the lightest logs are served completely, and the others split the rest.
void BatchPlanner::fill_batch(Batch& batch, Admission admission, uint64_t group_number,
                              uint64_t max_queued_bytes, TimePoint now) {
  demands_.clear();
  for (size_t index = 0; index < pending_logs_.size(); ++index) {
    const SharedLog& log = *pending_logs_[index];
    if (log.staging.queued_bytes > max_queued_bytes) continue;
    const RetentionClass retention = get_class(log);
    if (retention == class_ || log.staging.queued_bytes == 0 || admission != Admission::kAll ||
        (retention == RetentionClass::kTransient && includes_transient_logs_)) {
      // A log that waits for space comes first, because its release may be what frees that space.
      demands_.emplace_back(may_append(log, admission) ? log.staging.queued_bytes : 0, index);
    }
  }
  std::ranges::sort(demands_);
  size_t remaining_count = demands_.size();
  for (const auto& [demand, index] : demands_) {
    const SharedLogPointer& log = pending_logs_[index];
    const uint64_t share_bytes =
        std::max(batch.get_free_bytes() / remaining_count--, kMinGrantBytes);
    if (std::exchange(log->staging.group_number, group_number) != group_number)
      log->staging.group_bytes = 0;
    const uint64_t max_bytes =
        subtract_saturating(get_max_share(*log, now), log->staging.group_bytes);
    batch.stage_mutations(log, std::min(share_bytes, max_bytes), may_append(*log, admission));
    log->staging.group_bytes += batch.get_log_bytes(*log);
    if (!log->staging.queue.empty()) continue;
    // A log with a backlog needs no protection from the others.
    if (demand > 0) recent_appends_.record_append(log->id, now);
    log->staging.queued_bytes = 0;
    log->staging.is_pending = false;
  }
  std::erase_if(pending_logs_, [](const auto& log) { return !log->staging.is_pending; });
  std::ranges::stable_sort(pending_logs_, {},
                           [&](const SharedLogPointer& log) { return batch.get_log_bytes(*log); });
}

}  // namespace walwitness::journal
