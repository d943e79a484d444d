#include "witness/storage/offline_stream.h"

#include <algorithm>

#include "base/check.h"

namespace walwitness {

using Log = OfflineJournal::Log;

OfflineStream::OfflineStream(OfflineJournal& journal, StreamMetadata metadata,
                             std::vector<Log> runs)
    : journal_(&journal), metadata_(std::move(metadata)), runs_(std::move(runs)) {
  for (Log& run : runs_) {
    LogPositions& positions = run.positions;
    const Lsn divergence_lsn =
        find_run_divergence(run.metadata, positions.start_lsn, metadata_.configuration.history);
    for (Lsn* lsn : {&positions.start_lsn, &positions.record_end_lsn, &positions.flush_lsn}) {
      *lsn = std::min(*lsn, divergence_lsn);
    }
    if (get_run_id(run.id) != metadata_.runs.head) continue;
    start_lsn_ = run.positions.start_lsn;
    end_lsn_ = run.positions.record_end_lsn;
    commit_lsn_ = std::min(std::max(run.positions.commit_lsn, metadata_.commit_lsn), end_lsn_);
  }
  extend_start();
}

OfflineStream::OfflineStream(OfflineJournal& journal, OrphanRecord record, std::vector<Log> runs)
    : OfflineStream(journal, std::move(record.metadata), std::move(runs)) {
  fork_lsn_ = record.fork_lsn;
  start_lsn_ = record.start_lsn;
  end_lsn_ = record.end_lsn;
  commit_lsn_ = std::min(metadata_.commit_lsn, end_lsn_);
  extend_start();
}

void OfflineStream::extend_start() {
  std::ranges::sort(runs_, std::greater(), [](const Log& run) { return run.positions.flush_lsn; });
  for (const Log& run : runs_) {
    if (run.positions.flush_lsn < start_lsn_) break;
    start_lsn_ = std::min(start_lsn_, run.positions.start_lsn);
  }
}

void OfflineStream::add_offloaded_log(Lsn min_lsn, ObjectRead read_object) {
  read_object_ = std::move(read_object);
  const std::vector<OffloadedRun>& runs = metadata_.offload.runs;
  for (auto run = runs.rbegin(); run != runs.rend() && run->end_lsn >= start_lsn_; ++run) {
    start_lsn_ = std::min(start_lsn_, std::max(run->begin_lsn, min_lsn));
    extend_start();
  }
}

bool OfflineStream::is_short() const {
  return find_own_member() && !metadata_.is_log_complete;
}

std::string OfflineStream::describe_uncertain_end() const {
  if (journal_->get_summary().is_short) return "the journal has lost durable writes";
  if (journal_->get_summary().may_have_corrupt_end || metadata_.is_end_uncertain) {
    return "the journal's last write has a wrong checksum, from a power loss or from damage";
  }
  if (is_short()) return "the witness has lost the end of its log";
  if (fork_lsn_) return {};
  const Configuration& configuration = metadata_.configuration;
  const Member* member = find_own_member();
  const bool is_counted =
      metadata_.is_synchronized && (!member || member->state == WitnessState::kCounted);
  // The previous term was sealed before this copy, and the claimed one has not begun here.
  const bool has_sealed_log = metadata_.pending && !metadata_.is_joining();
  if (metadata_.is_log_complete && (is_counted || has_sealed_log)) return {};
  return fmt::format("the log is not that of a counted witness in term={} and revision={}",
                     configuration.term, configuration.revision);
}

Result<Bytes> OfflineStream::read(Lsn begin_lsn, size_t max_bytes) const {
  Result<Bytes> data = make_error(ErrorCode::kLogNotRetained,
                                  "lsn={} is outside the stored log [{}, {}) of stream {}",
                                  begin_lsn, start_lsn_, end_lsn_, metadata_.configuration.stream);
  if (begin_lsn >= end_lsn_) return data;
  for (const Log& run : runs_) {
    if (begin_lsn < run.positions.start_lsn || begin_lsn >= run.positions.flush_lsn) continue;
    const Lsn end_lsn = std::min(end_lsn_, run.positions.flush_lsn);
    data = journal_->read(run.id, begin_lsn, std::min(max_bytes, end_lsn - begin_lsn));
    if (data) return data;
  }
  for (const OffloadedRun& run : metadata_.offload.runs) {
    if (!read_object_ || begin_lsn < run.begin_lsn || begin_lsn >= run.end_lsn) continue;
    ASSIGN_OR_RETURN(const Bytes log, read_object_(run, begin_lsn));
    return log.slice(0, std::min(max_bytes, std::min(end_lsn_, run.end_lsn) - begin_lsn));
  }
  return data;
}

Result<std::vector<OfflineStream>> list_offline_streams(OfflineJournal& journal) {
  std::map<LogId, Log> logs;
  for (Log& log : journal.list_logs()) logs[log.id] = std::move(log);
  std::vector<OfflineStream> streams;
  for (const auto& [log_id, log] : logs) {
    // A stream with log has two journal logs. The journal of a database node has one in all.
    if (get_run_id(log_id) != kMetadataRunId || log.metadata.empty() || logs.size() == 1) continue;
    ASSIGN_OR_RETURN(StreamMetadata metadata, decode_stream_metadata(log.metadata));
    if (!metadata.runs.head) continue;
    std::vector<RunId> run_ids = metadata.runs.archives;
    run_ids.push_back(*metadata.runs.head);
    std::vector<Log> runs;
    for (const RunId run_id : run_ids) {
      const auto run = logs.find(make_log_id(get_stream_id(log_id), run_id));
      if (run != logs.end()) runs.push_back(run->second);
    }
    streams.emplace_back(journal, std::move(metadata), std::move(runs));
  }
  std::ranges::sort(streams, std::greater(), [](const OfflineStream& stream) {
    return CopyRank(stream.get_metadata(), stream.get_end_lsn());
  });
  std::ranges::stable_sort(streams, {}, [](const OfflineStream& stream) {
    return stream.get_metadata().configuration.stream;
  });
  return streams;
}

std::vector<OfflineStream> list_offline_orphans(OfflineJournal& journal) {
  std::map<StreamId, std::vector<Log>> runs;
  std::vector<std::pair<StreamId, OrphanRecord>> records;
  for (Log& log : journal.list_logs()) {
    if (get_run_id(log.id) == kMetadataRunId) continue;
    if (std::optional<OrphanRecord> record = decode_orphan_record(log.metadata)) {
      records.emplace_back(get_stream_id(log.id), std::move(*record));
    } else {
      runs[get_stream_id(log.id)].push_back(std::move(log));
    }
  }
  std::vector<OfflineStream> orphans;
  orphans.reserve(records.size());
  for (auto& [stream_id, record] : records) {
    orphans.emplace_back(journal, std::move(record), runs[stream_id]);
  }
  std::ranges::sort(orphans, {}, [](const OfflineStream& orphan) {
    const Configuration& configuration = orphan.get_metadata().configuration;
    return std::tuple(configuration.stream, configuration.term, orphan.get_end_lsn());
  });
  return orphans;
}

}  // namespace walwitness
