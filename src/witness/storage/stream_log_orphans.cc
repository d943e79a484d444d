// The parts of StreamLog that share runs with the OrphanSet.

#include <algorithm>

#include "witness/storage/stream_log.h"

namespace walwitness {

void StreamLog::recover_orphans(RecoveredLogs& logs, std::optional<RunId> head_id) {
  for (auto& [run_id, log] : logs) {
    std::optional<OrphanRecord> record = decode_orphan_record(log->get_metadata());
    if (!record) continue;
    // A crash has interrupted discard_orphans if the bytes are gone, and orphan_log if the head is
    // still listed. The latter has truncated nothing and answered nobody, and is repeated.
    const bool has_bytes = std::ranges::any_of(record->run_ids, [&](RunId pinned_id) {
      const auto run = logs.find(pinned_id);
      return run != logs.end() && run->second &&
             run->second->get_positions().flush_lsn > record->fork_lsn;
    });
    if (has_bytes && std::ranges::count(record->run_ids, head_id) == 0) {
      orphans_.add_recovered_record(run_id, std::move(log), std::move(*record));
    } else {
      journal_.remove_log(std::move(log));
    }
  }
  std::erase_if(logs, [](const auto& entry) { return !entry.second; });
}

std::vector<OrphanRecord> StreamLog::plan_orphans(Lsn start_lsn, Lsn fork_lsn) const {
  std::multimap<Lsn, RunId> run_ids_by_start;
  for (const auto& [run_id, run] : runs_) {
    const Lsn begin_lsn = std::max(run.get_start_lsn(), start_lsn);
    if (begin_lsn < run.get_flush_lsn()) run_ids_by_start.emplace(begin_lsn, run_id);
  }
  std::vector<OrphanRecord> records;
  for (const auto& [begin_lsn, run_id] : run_ids_by_start) {
    if (records.empty() || records.back().end_lsn < begin_lsn) {
      records.push_back({.fork_lsn = fork_lsn, .start_lsn = begin_lsn});
    }
    records.back().end_lsn = std::max(records.back().end_lsn, runs_.at(run_id).get_flush_lsn());
    records.back().run_ids.push_back(run_id);
  }
  std::erase_if(records, [&](const OrphanRecord& record) { return record.end_lsn <= fork_lsn; });
  return records;
}

void StreamLog::orphan_log(Lsn start_lsn, Lsn fork_lsn) {
  cancel_fetch();
  drop_partial_record();
  for (OrphanRecord& record : plan_orphans(start_lsn, fork_lsn)) {
    record.metadata = metadata_store_.get_metadata();
    record.metadata.runs = {};
    record.metadata.slot_table = {};
    record.metadata.pending.reset();
    for (const RunId run_id : record.run_ids) {
      Run& run = runs_.at(run_id);
      run.fork_lsn = std::min(run.fork_lsn, fork_lsn);
      // The journal would go on asking an expendable run for a release.
      run.store->set_retention_class(RetentionClass::kRetained);
    }
    const RunId record_id = generate_run_id();
    orphans_.add_new_record(record_id, open_log(record_id), std::move(record));
  }
  if (head_ && runs_.at(*run_list_.head).is_pinned() &&
      fork_lsn >= head_->get_positions().start_lsn) {
    start_head(std::min(fork_lsn, get_end_lsn()));
  }
  truncate(fork_lsn);
}

void StreamLog::discard_orphans() {
  orphans_.clear();
  for (auto& [run_id, run] : runs_) {
    if (run.is_pinned() && !orphans_.find_pin(run_id)) {
      run.truncate(std::exchange(run.fork_lsn, kMaxLsn));
    }
  }
}

}  // namespace walwitness
