#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/log_fetcher.h"
#include "witness/offload/offloaded_log.h"
#include "witness/storage/orphan_set.h"

namespace walwitness {

struct LsnRange {
  Lsn begin_lsn;
  Lsn end_lsn;
  bool operator==(const LsnRange&) const = default;
};

/// A stream's log bytes: a short list of contiguous runs, each a log of the journal. The head run
/// ends the log and receives the primary's appends. Archive runs hold older log that was
/// backfilled, and replacements of damaged ranges. Runs may overlap, and there may be gaps between
/// them.
///
/// A damaged journal recovers a prefix of each log's mutations, so a run and the stream's metadata
/// can be of different terms. Each run therefore records the history before it takes bytes of it.
///
/// A run that an OrphanRecord pins is never the head, and counts only below the record's fork_lsn.
///
/// Offloaded log counts as stored, except in get_stored_bytes, find_local_gap and is_empty.
class StreamLog {
 public:
  struct Handlers {
    /// More bytes are durable in some run.
    std::function<void()> on_flushed;
    std::function<void(Error error)> on_failed;
  };
  using SourceFactory = std::function<std::vector<std::unique_ptr<LogSource>>()>;

  /// Opens the runs that `store` lists and deletes the other `recovered_runs`, except orphaned log.
  /// Truncates each run where its history diverges from the stream's. Keeps the list up to date in
  /// memory; fetch saves it.
  StreamLog(OffloadContext& offload, Journal& journal, StreamId stream_id, MetadataStore& store,
            const std::vector<RunId>& recovered_runs, Handlers handlers);

  bool is_empty() const { return runs_.empty(); }
  /// Returns nullptr if there is no head run.
  RetainedLog* find_head() const { return head_; }
  /// Returns the durable record boundary of the head run, or 0 without one.
  Lsn get_end_lsn() const { return head_ ? head_->get_positions().record_end_lsn : Lsn{}; }
  /// Returns the lowest position from which the runs reach get_end_lsn without a gap.
  Lsn get_start_lsn() const;
  uint64_t get_stored_bytes() const;
  /// Returns the first part of `range` that is missing, damaged or not durable.
  std::optional<LsnRange> find_gap(LsnRange range) const;
  /// Does the same for the device alone.
  std::optional<LsnRange> find_local_gap(LsnRange range) const;
  OffloadedLog& get_offloaded_log() { return offloaded_; }

  /// Starts an empty head run. The previous one becomes an archive run. Saves wait until the new
  /// one is durable, so that a crash recovers one of the two as the head.
  void start_head(Lsn start_lsn);
  /// Must precede the first append to the head run in each term.
  /// Once the history is pruned, the other runs follow it too, so that they keep a term in common.
  void record_head_history();
  /// Discards what follows the head run's durable record boundary.
  void drop_partial_record();
  /// Discards the log from `end_lsn`, a record boundary. Cancels a fetch.
  void truncate(Lsn end_lsn);
  /// Moves the log from `fork_lsn`, a record boundary, to the orphaned log, which also keeps
  /// the log from `start_lsn`. For the other methods it acts as `truncate(fork_lsn)`. It is durable
  /// with the next save.
  void orphan_log(Lsn start_lsn, Lsn fork_lsn);
  std::vector<OrphanStatus> list_orphans() const { return orphans_.list_statuses(); }
  void discard_orphans();
  /// Discards every run. Cancels a fetch.
  void clear();
  /// Frees the device's log below `needed_lsn`, and each run's durably offloaded start below
  /// `local_lsn`.
  void release(Lsn needed_lsn, Lsn local_lsn = {});
  /// Completes when all earlier changes to the remaining runs are durable.
  void flush(Callback<void> on_done);

  /// As LogStore::read. A range that the journal reports as damaged becomes a gap.
  void read(Lsn begin_lsn, size_t max_bytes, ReadPriority priority, Callback<Bytes> on_done);
  /// Returns the age of the oldest read that has no result yet, or 0.
  Duration get_read_delay() const;
  /// Reads the damaged ranges that no other run replaces again at intervals, because an I/O error
  /// can be transient. What is intact then is no longer a gap.
  void retry_damaged_ranges(TimePoint now);

  /// Copies a prefix of `gap`, normally all of it, as LogFetcher does. If the gap starts at the end
  /// of the head run, it must end at a record boundary. Replaces any earlier fetch.
  void fetch(LsnRange gap, SourceFactory create_sources, Callback<void> on_done);
  void cancel_fetch();
  /// Returns true if a fetch is under way and has reached `lsn`.
  bool is_fetching_at(Lsn lsn) const;

 private:
  struct Run {
    void truncate(Lsn end_lsn);
    bool is_pinned() const { return fork_lsn != kMaxLsn; }
    Lsn get_start_lsn() const { return store->get_positions().start_lsn; }
    Lsn get_flush_lsn() const { return std::min(store->get_positions().flush_lsn, fork_lsn); }
    Lsn get_write_lsn() const { return std::min(store->get_positions().write_lsn, fork_lsn); }

    std::unique_ptr<RetainedLog> store;
    /// See OrphanSet::Pin.
    Lsn fork_lsn = kMaxLsn;
    std::vector<LsnRange> damaged_ranges;
    /// True for an archive run that is known never to have been the head. A fetch can end inside a
    /// record, and a lost run list would make a former head the head again.
    bool is_extendable = false;
    /// True from start_head until the run is durable.
    bool holds_saves = false;
    /// Guards the callbacks of `store`, which outlives the Run if it is pinned.
    Lifetime lifetime;
  };
  struct PendingRead {
    RunId run_id = 0;
    Callback<Bytes> on_done;
    TimePoint start_time;
  };
  struct Extent {
    RunId run_id = 0;
    Lsn end_lsn;
  };

  using RecoveredLogs = std::map<RunId, std::unique_ptr<RetainedLog>>;

  std::unique_ptr<RetainedLog> open_log(RunId run_id);
  /// Moves the logs that hold an OrphanRecord out of `logs`.
  void recover_orphans(RecoveredLogs& logs, std::optional<RunId> head_id);
  /// Returns a record for each contiguous range that ends above `fork_lsn`.
  std::vector<OrphanRecord> plan_orphans(Lsn start_lsn, Lsn fork_lsn) const;
  RetainedLog& add_run(RunId run_id, std::unique_ptr<RetainedLog> log);
  RunId generate_run_id() const;
  RunId create_run(Lsn start_lsn);
  void remove_run(RunId run_id);
  void truncate_run(RunId run_id, Lsn end_lsn);
  /// Returns the first LSN at which the history of `run` differs from the stream's, or kMaxLsn.
  Lsn find_divergence(const LogStore& run) const;
  void record_history(LogStore& run);
  void drop_diverged_log(RunId run_id);
  void mark_damaged(RunId run_id, LsnRange range);
  void retry_damaged_range(RunId run_id, LsnRange range);
  /// Returns the readable range that starts at `lsn` and ends last.
  std::optional<Extent> find_extent(Lsn lsn) const;
  LogStore& select_fetch_target(Lsn begin_lsn);
  void start_fetcher(Lsn end_lsn, SourceFactory create_sources, Callback<void> on_done);
  void restart_flush();
  void finish_flush(const Status& status);

  EventLoop& loop_;
  Journal& journal_;
  StreamId stream_id_;
  MetadataStore& metadata_store_;
  RunList& run_list_;
  Handlers handlers_;
  OrphanSet orphans_{journal_, metadata_store_};
  OffloadedLog offloaded_;
  std::map<RunId, Run> runs_;
  RetainedLog* head_ = nullptr;
  LogStore* fetch_target_ = nullptr;
  std::unique_ptr<LogFetcher> fetcher_;
  std::map<uint64_t, PendingRead> pending_reads_;
  uint64_t last_read_id_ = 0;
  std::vector<Callback<void>> flush_waiters_;
  size_t unflushed_run_count_ = 0;
  TimePoint damage_retry_time_;
  Duration damage_retry_delay_{};
  Lifetime fetch_lifetime_;
  Lifetime flush_lifetime_;
  Lifetime lifetime_;
};

}  // namespace walwitness
