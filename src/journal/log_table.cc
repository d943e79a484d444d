#include "journal/log_table.h"

#include "base/check.h"

namespace walwitness::journal {

LogTable::LogTable(JournalPort& port, std::shared_ptr<LaneContext> lane_context,
                   const Catalog& catalog, const std::vector<LogRange>& damaged_ranges)
    : port_(port), lane_context_(std::move(lane_context)), catalog_(catalog) {
  for (const auto& [log_id, log] : catalog.get_logs()) {
    recovered_log_ids_.push_back(log_id);
    live_bytes_ += log.flush_lsn - log.marks.start_lsn;
    Record& record = records_[log_id];
    record.initial = {log.marks, log.flush_lsn, log.metadata.value, {}, {}, false};
    record.shared->staging.marks = log.marks;
    record.shared->staging.end_lsn = log.flush_lsn;
    record.shared->staging.control_count = log.control_count;
  }
  for (const LogRange& range : damaged_ranges) {
    records_.at(range.log_id).initial.damaged_ranges.push_back(range);
  }
}

Lane& LogTable::find_or_add_lane(EventLoop& loop) {
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    if (&lane->get_loop() == &loop) return *lane;
  }
  CHECK(lanes_.size() < kMaxLaneCount, "logs are open on more than {} loops", kMaxLaneCount);
  return *lanes_.emplace_back(std::make_shared<Lane>(port_, lane_context_, loop, lanes_.size()));
}

std::unique_ptr<RetainedLog> LogTable::open_log(EventLoop& loop, LogId log_id) {
  std::unique_lock lock(mutex_);
  Record& record = records_[log_id];
  const SharedLogPointer shared = record.shared;
  CHECK(shared->lane == nullptr, "log {} was opened before", log_id);
  shared->id = log_id;
  shared->lane = &find_or_add_lane(loop);
  shared->lane->attach_log();
  InitialLog initial = std::move(record.initial);
  initial.failure = failure_;
  lock.unlock();
  return std::make_unique<JournalLog>(shared, std::move(initial));
}

void LogTable::remove_log(std::unique_ptr<LogStore> log) {
  auto& journal_log = dynamic_cast<JournalLog&>(*log);
  journal_log.remove();
  const std::lock_guard lock(mutex_);
  records_.erase(journal_log.get_id());
}

std::vector<LogId> LogTable::list_expendable_logs() const {
  const std::lock_guard lock(mutex_);
  std::vector<LogId> log_ids;
  for (const auto& [log_id, record] : records_) {
    if (record.shared->retention == RetentionClass::kExpendable) log_ids.push_back(log_id);
  }
  return log_ids;
}

void LogTable::request_eviction(LogId log_id, Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  const auto record = records_.find(log_id);
  if (record != records_.end()) record->second.shared->eviction_lsn = end_lsn;
}

void LogTable::post_damage(const LogRange& range) {
  const std::lock_guard lock(mutex_);
  const auto record = records_.find(range.log_id);
  if (record == records_.end()) return;
  const SharedLogPointer& log = record->second.shared;
  if (log->lane == nullptr) {
    std::vector<LogRange>& ranges = record->second.initial.damaged_ranges;
    if (std::ranges::find(ranges, range) == ranges.end()) ranges.push_back(range);
    return;
  }
  log->lane->post([log, range, sequence = catalog_.journal.batch_sequence] {
    if (log->store != nullptr) log->store->handle_damage(range, sequence);
  });
}

void LogTable::post_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  failure_ = error;
  for (const auto& [log_id, record] : records_) {
    if (record.shared->lane == nullptr) continue;
    record.shared->lane->post([log = record.shared, error] {
      if (log->store != nullptr) log->store->handle_failure(error);
    });
  }
}

}  // namespace walwitness::journal
