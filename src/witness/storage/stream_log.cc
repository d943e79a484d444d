#include "witness/storage/stream_log.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

/// The delay doubles, because a disk can spend seconds on each read of a bad sector.
constexpr Duration kMinDamageRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxDamageRetryDelay = std::chrono::seconds(30);

}  // namespace

StreamLog::StreamLog(OffloadContext& offload, Journal& journal, StreamId stream_id,
                     MetadataStore& store, const std::vector<RunId>& recovered_runs,
                     Handlers handlers)
    : loop_(offload.loop),
      journal_(journal),
      stream_id_(stream_id),
      metadata_store_(store),
      run_list_(store.get_metadata().runs),
      handlers_(std::move(handlers)),
      offloaded_(offload, store) {
  const RunList listed = std::exchange(run_list_, {});
  RecoveredLogs logs;
  for (const RunId run_id : recovered_runs) logs[run_id] = open_log(run_id);
  recover_orphans(logs, listed.head);
  for (auto& [run_id, log] : logs) {
    RetainedLog& run = add_run(run_id, std::move(log));
    if (run_id == listed.head) {
      run_list_.head = run_id;
      head_ = &run;
    } else if (std::ranges::count(listed.archives, run_id) > 0) {
      run_list_.archives.push_back(run_id);
    } else {
      remove_run(run_id);
      continue;
    }
    drop_diverged_log(run_id);
  }
  drop_partial_record();
}

std::unique_ptr<RetainedLog> StreamLog::open_log(RunId run_id) {
  return journal_.open_log(loop_, make_log_id(stream_id_, run_id));
}

RetainedLog& StreamLog::add_run(RunId run_id, std::unique_ptr<RetainedLog> log) {
  runs_[run_id].fork_lsn = orphans_.find_pin(run_id).value_or(OrphanSet::Pin{}).fork_lsn;
  std::unique_ptr<RetainedLog>& store = runs_[run_id].store = std::move(log);
  store->set_handlers({.on_flushed = handlers_.on_flushed,
                       .on_failed = handlers_.on_failed,
                       .on_damaged = [this, run_id](Lsn begin_lsn, Lsn end_lsn) {
                         mark_damaged(run_id, {begin_lsn, end_lsn});
                       }});
  return *store;
}

RunId StreamLog::generate_run_id() const {
  RunId run_id = kMetadataRunId;
  while (run_id == kMetadataRunId || runs_.contains(run_id) || orphans_.contains(run_id)) {
    run_id = static_cast<RunId>(loop_.generate_random());
  }
  return run_id;
}

RunId StreamLog::create_run(Lsn start_lsn) {
  const RunId run_id = generate_run_id();
  LogStore& run = add_run(run_id, open_log(run_id));
  run.reset(start_lsn);
  record_history(run);
  return run_id;
}

void StreamLog::remove_run(RunId run_id) {
  if (run_id == run_list_.head) {
    run_list_.head.reset();
    head_ = nullptr;
  }
  std::erase(run_list_.archives, run_id);
  if (runs_.at(run_id).holds_saves)
    loop_.defer(lifetime_.guard([this] { metadata_store_.release_saves(); }));
  std::unique_ptr<RetainedLog> store = std::move(runs_.extract(run_id).mapped().store);
  if (orphans_.find_pin(run_id)) {
    orphans_.adopt_run(run_id, std::move(store));
  } else {
    journal_.remove_log(std::move(store));
  }
  std::erase_if(pending_reads_, [&](const auto& entry) {
    if (entry.second.run_id != run_id) return false;
    loop_.defer(lifetime_.guard([on_done = entry.second.on_done] {
      on_done(make_error(ErrorCode::kUnavailable, "the log was discarded during the read"));
    }));
    return true;
  });
  if (!flush_waiters_.empty()) restart_flush();
}

void StreamLog::truncate_run(RunId run_id, Lsn end_lsn) {
  Run& run = runs_.at(run_id);
  if (end_lsn < run.get_start_lsn()) return remove_run(run_id);
  if (!run.is_pinned()) return run.truncate(end_lsn);
  // Only the run list can record durably that a pinned run counts no longer.
  if (end_lsn < run.get_write_lsn() || run.fork_lsn <= run.get_start_lsn()) remove_run(run_id);
}

Lsn StreamLog::find_divergence(const LogStore& run) const {
  return find_run_divergence(run.get_metadata(), run.get_positions().start_lsn,
                             metadata_store_.get_metadata().configuration.history);
}

void StreamLog::record_history(LogStore& run) {
  if (find_divergence(run) == kMaxLsn) return;
  run.put_metadata(encode_run_metadata(metadata_store_.get_metadata().configuration.history,
                                       run.get_positions().start_lsn));
}

void StreamLog::record_head_history() {
  record_history(*head_);
  if (get_pruned_term(metadata_store_.get_metadata().configuration.history) == Term{}) return;
  for (const RunId run_id : run_list_.archives) {
    if (!runs_.at(run_id).is_pinned()) record_history(*runs_.at(run_id).store);
  }
}

void StreamLog::drop_diverged_log(RunId run_id) {
  const Run& run = runs_.at(run_id);
  const Lsn divergence_lsn = find_divergence(*run.store);
  if (const Lsn begin_lsn = std::max(divergence_lsn, run.get_start_lsn());
      begin_lsn < run.get_write_lsn()) {
    const Configuration& configuration = metadata_store_.get_metadata().configuration;
    log_warning(
        "stream {}: discarding the recovered log in [{}, {}), which is not in the history "
        "of term={}",
        configuration.stream, begin_lsn, run.get_write_lsn(), configuration.term);
  }
  truncate_run(run_id, divergence_lsn);
}

void StreamLog::mark_damaged(RunId run_id, LsnRange range) {
  std::vector<LsnRange>& ranges = runs_.at(run_id).damaged_ranges;
  if (std::ranges::count(ranges, range) > 0) return;
  log_error("stream {}: the stored log in [{}, {}) is damaged",
            metadata_store_.get_metadata().configuration.stream, range.begin_lsn, range.end_lsn);
  ranges.push_back(range);
}

void StreamLog::retry_damaged_ranges(TimePoint now) {
  if (now < damage_retry_time_) return;
  bool has_gap = false;
  for (const auto& [run_id, run] : runs_) {
    for (const LsnRange& damaged : run.damaged_ranges) {
      const Lsn begin_lsn = std::max(damaged.begin_lsn, run.store->get_positions().start_lsn);
      const LsnRange range{begin_lsn, std::min(damaged.end_lsn, run.fork_lsn)};
      if (!find_gap(range)) continue;
      has_gap = true;
      retry_damaged_range(run_id, range);
    }
  }
  damage_retry_delay_ =
      has_gap ? std::clamp(2 * damage_retry_delay_, kMinDamageRetryDelay, kMaxDamageRetryDelay)
              : Duration{};
  damage_retry_time_ = now + damage_retry_delay_;
}

void StreamLog::retry_damaged_range(RunId run_id, LsnRange range) {
  runs_.at(run_id).store->read(
      range.begin_lsn, range.end_lsn - range.begin_lsn,
      runs_.at(run_id).lifetime.guard([this, run_id, range](const Result<Bytes>& data) {
        if (!data) return;
        Run& run = runs_.at(run_id);
        const Lsn start_lsn = run.store->get_positions().start_lsn;
        const Lsn intact_lsn = range.begin_lsn + data->size();
        for (LsnRange& damaged : run.damaged_ranges) {
          if (std::max(damaged.begin_lsn, start_lsn) >= range.begin_lsn)
            damaged.begin_lsn = std::max(damaged.begin_lsn, intact_lsn);
        }
        std::erase_if(run.damaged_ranges,
                      [](LsnRange damaged) { return damaged.begin_lsn >= damaged.end_lsn; });
        log_info("stream {}: the stored log in [{}, {}) is readable again",
                 metadata_store_.get_metadata().configuration.stream, range.begin_lsn, intact_lsn);
        if (intact_lsn < range.end_lsn) retry_damaged_range(run_id, {intact_lsn, range.end_lsn});
        handlers_.on_flushed();
      }));
}

Lsn StreamLog::get_start_lsn() const {
  if (!head_) return Lsn{};
  Lsn start_lsn = head_->get_positions().start_lsn;
  for (bool is_extended = true; std::exchange(is_extended, false);) {
    for (const auto& [run_id, run] : runs_) {
      if (run.get_start_lsn() >= start_lsn || run.get_flush_lsn() < start_lsn) continue;
      start_lsn = run.get_start_lsn();
      is_extended = true;
    }
    if (start_lsn == Lsn{}) break;
    if (const OffloadedRun* run =
            find_offloaded_run(offloaded_.get_runs(), Lsn{start_lsn.value - 1})) {
      start_lsn = run->begin_lsn;
      is_extended = true;
    }
  }
  return start_lsn;
}

uint64_t StreamLog::get_stored_bytes() const {
  uint64_t stored_bytes = 0;
  for (const auto& [run_id, run] : runs_) {
    stored_bytes += run.get_write_lsn() - run.get_start_lsn();
  }
  return stored_bytes;
}

std::optional<StreamLog::Extent> StreamLog::find_extent(Lsn lsn) const {
  std::optional<Extent> longest;
  for (const auto& [run_id, run] : runs_) {
    if (lsn < run.store->get_positions().start_lsn) continue;
    Lsn end_lsn = run.get_flush_lsn();
    for (const LsnRange& damaged : run.damaged_ranges) {
      if (damaged.end_lsn > lsn) end_lsn = std::min(end_lsn, damaged.begin_lsn);
    }
    if (end_lsn > (longest ? longest->end_lsn : lsn)) longest = Extent{run_id, end_lsn};
  }
  return longest;
}

std::optional<LsnRange> StreamLog::find_gap(LsnRange range) const {
  const OffloadedRuns& runs = offloaded_.get_runs();
  std::optional<LsnRange> gap = find_local_gap(range);
  while (gap && find_offloaded_run(runs, gap->begin_lsn))
    gap = find_local_gap({skip_offloaded_log(runs, gap->begin_lsn), range.end_lsn});
  if (gap) gap->end_lsn = std::min(gap->end_lsn, find_next_run_start(runs, gap->begin_lsn));
  return gap;
}

std::optional<LsnRange> StreamLog::find_local_gap(LsnRange range) const {
  while (range.begin_lsn < range.end_lsn) {
    const std::optional<Extent> extent = find_extent(range.begin_lsn);
    if (!extent) break;
    range.begin_lsn = extent->end_lsn;
  }
  if (range.begin_lsn >= range.end_lsn) return std::nullopt;
  const auto end_gap_at = [&](Lsn lsn) {
    if (lsn > range.begin_lsn) range.end_lsn = std::min(range.end_lsn, lsn);
  };
  for (const auto& [run_id, run] : runs_) {
    end_gap_at(run.store->get_positions().start_lsn);
    for (const LsnRange& damaged : run.damaged_ranges) end_gap_at(damaged.end_lsn);
  }
  return range;
}

void StreamLog::start_head(Lsn start_lsn) {
  cancel_fetch();
  if (run_list_.head) run_list_.archives.push_back(*run_list_.head);
  run_list_.head = create_run(start_lsn);
  Run& run = runs_.at(*run_list_.head);
  head_ = run.store.get();
  run.holds_saves = true;
  metadata_store_.hold_saves();
  // If the device has failed, the saves fail too.
  head_->flush(run.lifetime.guard([this, &run](const Status&) {
    run.holds_saves = false;
    metadata_store_.release_saves();
  }));
}

void StreamLog::Run::truncate(Lsn end_lsn) {
  if (end_lsn >= store->get_positions().write_lsn) return;
  store->truncate(end_lsn);
  for (LsnRange& damaged : damaged_ranges) damaged.end_lsn = std::min(damaged.end_lsn, end_lsn);
  std::erase_if(damaged_ranges, [&](LsnRange damaged) { return damaged.begin_lsn >= end_lsn; });
}

void StreamLog::drop_partial_record() {
  if (head_) runs_.at(*run_list_.head).truncate(get_end_lsn());
}

void StreamLog::truncate(Lsn end_lsn) {
  cancel_fetch();
  offloaded_.truncate(end_lsn);
  for (auto entry = runs_.begin(); entry != runs_.end();) truncate_run((entry++)->first, end_lsn);
}

void StreamLog::clear() {
  cancel_fetch();
  offloaded_.clear();
  while (!runs_.empty()) remove_run(runs_.begin()->first);
}

void StreamLog::release(Lsn needed_lsn, Lsn local_lsn) {
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    auto& [run_id, run] = *entry++;
    LogStore& store = *run.store;
    const Lsn first_lsn = std::max(needed_lsn, run.get_start_lsn());
    const Lsn offloaded_lsn = std::min(offloaded_.skip_durable_log(first_lsn), local_lsn);
    const Lsn start_lsn = offloaded_lsn > first_lsn ? offloaded_lsn : needed_lsn;
    if (&store != head_ && &store != fetch_target_ &&
        run_id != metadata_store_.get_durable_head() && run.get_write_lsn() <= start_lsn) {
      remove_run(run_id);
    } else if (start_lsn > run.get_start_lsn()) {
      store.release(
          std::min(start_lsn, orphans_.find_pin(run_id).value_or(OrphanSet::Pin{}).start_lsn));
      std::erase_if(run.damaged_ranges, [&](const LsnRange& damaged) {
        return damaged.end_lsn <= store.get_positions().start_lsn;
      });
    }
  }
}

void StreamLog::flush(Callback<void> on_done) {
  flush_waiters_.push_back(std::move(on_done));
  restart_flush();
}

/// A removed run never completes its flush, so each removal starts the wait again.
void StreamLog::restart_flush() {
  flush_lifetime_.reset();
  unflushed_run_count_ = runs_.size();
  if (runs_.empty()) loop_.defer(flush_lifetime_.guard([this] { finish_flush({}); }));
  for (const auto& [run_id, run] : runs_) {
    run.store->flush(flush_lifetime_.guard([this](const Status& status) {
      if (--unflushed_run_count_ == 0 || !status) finish_flush(status);
    }));
  }
}

void StreamLog::finish_flush(const Status& status) {
  flush_lifetime_.reset();
  for (const Callback<void>& waiter : std::exchange(flush_waiters_, {})) waiter(status);
}

void StreamLog::read(Lsn begin_lsn, size_t max_bytes, ReadPriority priority,
                     Callback<Bytes> on_done) {
  const std::optional<Extent> extent = find_extent(begin_lsn);
  if (!extent && find_offloaded_run(offloaded_.get_runs(), begin_lsn))
    return offloaded_.read(begin_lsn, max_bytes, std::move(on_done));
  if (!extent) {
    const auto error = make_error(ErrorCode::kLogNotRetained,
                                  "stream {}: lsn={} is damaged or outside the stored log [{}, {})",
                                  metadata_store_.get_metadata().configuration.stream, begin_lsn,
                                  get_start_lsn(), get_end_lsn());
    return loop_.defer(lifetime_.guard([error, on_done = std::move(on_done)] { on_done(error); }));
  }
  const uint64_t read_id = ++last_read_id_;
  pending_reads_[read_id] = {extent->run_id, std::move(on_done), loop_.get_time()};
  const Run& run = runs_.at(extent->run_id);
  run.store->set_read_priority(priority, head_ ? *head_ : *run.store);
  run.store->read(begin_lsn, std::min(max_bytes, extent->end_lsn - begin_lsn),
                  run.lifetime.guard([this, read_id, begin_lsn, max_bytes](Result<Bytes> data) {
                    Callback<Bytes> callback =
                        std::move(pending_reads_.extract(read_id).mapped().on_done);
                    // The release of offloaded log can overtake the read.
                    if (!data && data.error().code == ErrorCode::kLogNotRetained &&
                        find_offloaded_run(offloaded_.get_runs(), begin_lsn)) {
                      return offloaded_.read(begin_lsn, max_bytes, std::move(callback));
                    }
                    callback(std::move(data));
                  }));
}

Duration StreamLog::get_read_delay() const {
  if (pending_reads_.empty()) return {};
  return loop_.get_time() - pending_reads_.begin()->second.start_time;
}

LogStore& StreamLog::select_fetch_target(Lsn begin_lsn) {
  if (head_ && begin_lsn == get_end_lsn()) return *head_;
  for (const RunId run_id : run_list_.archives) {
    const Run& run = runs_.at(run_id);
    const LogPositions& positions = run.store->get_positions();
    if (run.is_extendable && !run.is_pinned() && positions.flush_lsn <= begin_lsn &&
        begin_lsn <= positions.write_lsn) {
      return *run.store;
    }
  }
  Run& run = runs_.at(run_list_.archives.emplace_back(create_run(begin_lsn)));
  run.store->set_retention_class(RetentionClass::kRetained);
  run.is_extendable = true;
  metadata_store_.save();
  return *run.store;
}

void StreamLog::fetch(LsnRange gap, SourceFactory create_sources, Callback<void> on_done) {
  cancel_fetch();
  if (run_list_.archives.size() >= kMaxArchiveRunCount && gap.begin_lsn != get_end_lsn()) {
    const auto error = make_error(ErrorCode::kLogNotRetained,
                                  "the log has reached the limit of {} archive runs at lsn={}",
                                  kMaxArchiveRunCount, gap.begin_lsn);
    return loop_.defer(fetch_lifetime_.guard([error, on_done] { on_done(error); }));
  }
  fetch_target_ = &select_fetch_target(gap.begin_lsn);
  record_history(*fetch_target_);
  start_fetcher(gap.end_lsn, std::move(create_sources), std::move(on_done));
}

void StreamLog::start_fetcher(Lsn end_lsn, SourceFactory create_sources, Callback<void> on_done) {
  const Configuration& configuration = metadata_store_.get_metadata().configuration;
  const ReadLog range{
      configuration.stream, configuration.system_id, configuration.history, {}, end_lsn};
  fetcher_ = std::make_unique<LogFetcher>(
      loop_, *fetch_target_, range, fetch_target_ != head_, create_sources(),
      [this, range, create_sources, on_done = std::move(on_done)](const Status& status) {
        // A source answers a read whole or not at all, and a previous witness's log ends where a
        // timeline starts. A read across that position can fail although every byte is available.
        const auto timeline = std::ranges::upper_bound(
            range.history, fetch_target_->get_positions().write_lsn, {}, &Timeline::start_lsn);
        if (!status && timeline != range.history.end() && timeline->start_lsn < range.end_lsn) {
          return start_fetcher(timeline->start_lsn, create_sources, on_done);
        }
        if (fetch_target_ != head_) fetch_target_ = nullptr;
        cancel_fetch();
        on_done(status);
      });
}

void StreamLog::cancel_fetch() {
  fetcher_.reset();
  fetch_lifetime_.reset();
  // Appends that wait for space would otherwise delay every later flush.
  LogStore* target = std::exchange(fetch_target_, nullptr);
  for (auto& [run_id, run] : runs_) {
    if (run.store.get() == target) run.truncate(target->get_positions().record_end_lsn);
  }
}

bool StreamLog::is_fetching_at(Lsn lsn) const {
  return fetch_target_ && fetch_target_->get_positions().flush_lsn <= lsn &&
         lsn <= fetch_target_->get_positions().write_lsn;
}

}  // namespace walwitness
