#include "journal/log_table.h"

#include "base/check.h"

namespace walwitness::journal {

LogTable::LogTable(JournalPort& port, EventLoop& journal_loop, const Catalog& catalog,
                   const std::vector<LogRange>& damaged_ranges)
    : port_(port), journal_loop_(journal_loop) {
  for (const auto& [log_id, log] : catalog.get_logs()) {
    recovered_log_ids_.push_back(log_id);
    recovered_bytes_ += log.flush_lsn - log.marks.start_lsn;
    Record& record = records_[log_id];
    record.initial = {log.marks, log.flush_lsn, log.metadata.value, {}, {}, false};
    record.shared->staging.marks = log.marks;
    record.shared->staging.control_count = log.control_count;
  }
  for (const LogRange& range : damaged_ranges) {
    records_.at(range.log_id).initial.damaged_ranges.push_back(range);
  }
}

Shard& LogTable::find_or_add_shard(EventLoop& loop) {
  for (const std::shared_ptr<Shard>& shard : shards_) {
    if (&shard->get_loop() == &loop) return *shard;
  }
  return *shards_.emplace_back(
      std::make_shared<Shard>(port_, loop, &loop == &journal_loop_, shards_.size()));
}

std::unique_ptr<LogStore> LogTable::open_log(EventLoop& loop, LogId log_id) {
  std::unique_lock lock(mutex_);
  Record& record = records_[log_id];
  const SharedLogPointer shared = record.shared;
  CHECK(shared->shard == nullptr, "log {} was opened before", log_id);
  shared->id = log_id;
  shared->shard = &find_or_add_shard(loop);
  shared->shard->attach_log();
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

uint64_t LogTable::get_live_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t live_bytes = recovered_bytes_;
  for (const std::shared_ptr<Shard>& shard : shards_) live_bytes += shard->get_live_bytes();
  return live_bytes;
}

void LogTable::post_acknowledgements(std::vector<Acknowledgement> acknowledgements) {
  std::vector<std::vector<Acknowledgement>> groups;
  for (Acknowledgement& acknowledgement : acknowledgements) {
    const size_t index = acknowledgement.log->shard->get_index();
    if (index >= groups.size()) groups.resize(index + 1);
    groups[index].push_back(std::move(acknowledgement));
  }
  for (std::vector<Acknowledgement>& group : groups) {
    if (group.empty()) continue;
    Shard& shard = *group.front().log->shard;
    shard.post([group = std::move(group)] {
      for (const Acknowledgement& acknowledgement : group) {
        JournalLog* store = acknowledgement.log->outbox.store;
        if (store != nullptr) store->handle_acknowledgement(acknowledgement);
      }
    });
  }
}

void LogTable::post_damage(const LogRange& range) {
  const std::lock_guard lock(mutex_);
  const auto record = records_.find(range.log_id);
  if (record == records_.end()) return;
  const SharedLogPointer& log = record->second.shared;
  if (log->shard == nullptr) {
    std::vector<LogRange>& ranges = record->second.initial.damaged_ranges;
    if (std::ranges::find(ranges, range) == ranges.end()) ranges.push_back(range);
    return;
  }
  log->shard->post([log, range] {
    if (log->outbox.store != nullptr) log->outbox.store->handle_damage(range);
  });
}

void LogTable::post_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  failure_ = error;
  for (const auto& [log_id, record] : records_) {
    if (record.shared->shard == nullptr) continue;
    record.shared->shard->post([log = record.shared, error] {
      if (log->outbox.store != nullptr) log->outbox.store->handle_failure(error);
    });
  }
}

}  // namespace walwitness::journal
