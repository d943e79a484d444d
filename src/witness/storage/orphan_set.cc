#include "witness/storage/orphan_set.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

/// The stream's metadata log reports a failure of the device.
LogStore::Handlers make_idle_handlers() {
  return {.on_flushed = [] {}, .on_failed = [](const Error&) {}};
}

}  // namespace

void OrphanSet::add_recovered_record(RunId run_id, std::unique_ptr<RetainedLog> log,
                                     OrphanRecord record) {
  log->set_handlers(make_idle_handlers());
  log_warning(
      "stream {}: keeping the log in [{}, {}), which an override has dropped from the history, "
      "until 'walwitness stream discard-orphaned'",
      record.metadata.configuration.stream, record.get_dropped_lsn(), record.end_lsn);
  entries_[run_id] = {std::move(log), std::move(record)};
  metadata_store_.set_has_orphans(true);
}

void OrphanSet::add_new_record(RunId run_id, std::unique_ptr<RetainedLog> log,
                               OrphanRecord record) {
  log->put_metadata(encode_orphan_record(record));
  add_recovered_record(run_id, std::move(log), std::move(record));
  Entry& entry = entries_.at(run_id);
  entry.is_durable = false;
  metadata_store_.hold_saves();
  // If the device has failed, the saves fail too.
  entry.log->flush([this, &entry](const Status&) {
    entry.is_durable = true;
    metadata_store_.release_saves();
  });
}

void OrphanSet::adopt_run(RunId run_id, std::unique_ptr<RetainedLog> run) {
  run->set_handlers(make_idle_handlers());
  run->release(find_pin(run_id).value_or(Pin{Lsn{}}).start_lsn);
  runs_[run_id] = std::move(run);
}

void OrphanSet::clear() {
  for (auto& [run_id, entry] : entries_) {
    if (!entry.is_durable) continue;
    log_warning("stream {}: discarding the orphaned log in [{}, {})",
                entry.record.metadata.configuration.stream, entry.record.get_dropped_lsn(),
                entry.record.end_lsn);
    journal_.remove_log(std::move(entry.log));
  }
  std::erase_if(entries_, [](const auto& entry) { return !entry.second.log; });
  for (auto& [run_id, run] : runs_) {
    if (!find_pin(run_id)) journal_.remove_log(std::move(run));
  }
  std::erase_if(runs_, [](const auto& entry) { return !entry.second; });
  metadata_store_.set_has_orphans(!entries_.empty());
}

std::optional<OrphanSet::Pin> OrphanSet::find_pin(RunId run_id) const {
  std::optional<Pin> pin;
  for (const auto& [record_id, entry] : entries_) {
    if (std::ranges::count(entry.record.run_ids, run_id) == 0) continue;
    const Pin other = pin.value_or(Pin{});
    pin = {std::min(other.start_lsn, entry.record.start_lsn),
           std::min(other.fork_lsn, entry.record.fork_lsn)};
  }
  return pin;
}

std::vector<OrphanStatus> OrphanSet::list_statuses() const {
  std::vector<OrphanStatus> statuses;
  for (const auto& [run_id, entry] : entries_) {
    if (!entry.is_durable) continue;
    const OrphanRecord& record = entry.record;
    statuses.push_back({.stream = record.metadata.configuration.stream,
                        .host = record.metadata.witness_name,
                        .term = record.metadata.configuration.term,
                        .start_lsn = record.get_dropped_lsn(),
                        .end_lsn = record.end_lsn});
  }
  std::ranges::sort(statuses, {}, [](const OrphanStatus& status) {
    return std::pair(status.term, status.start_lsn);
  });
  return statuses;
}

}  // namespace walwitness
