#include "client/log_repair.h"

#include "base/logging.h"
#include "replication/record_format.h"

namespace walwitness {
namespace {

constexpr uint64_t kRoundBytes = kMiB;
constexpr uint64_t kScanPartBytes = 256 * kKiB;
constexpr Duration kRoundInterval = std::chrono::seconds(2);
/// Above the time that a LogSource takes to detect a silent node, and below the timeout of a Seal.
constexpr Duration kWaitTimeout = std::chrono::milliseconds(1500);
constexpr Duration kWaitPollInterval = std::chrono::milliseconds(5);

}  // namespace

LogRepair::LogRepair(NodeContext context, Task on_exhausted)
    : context_(context),
      on_exhausted_(std::move(on_exhausted)),
      round_timer_(context.loop.create_timer([this] { start_round(); })),
      wait_timer_(context.loop.create_timer([this] { resume_waiters(); })) {}

void LogRepair::reconcile() {
  const bool is_needed = context_.state.has_unreadable_record() &&
                         context_.membership.configuration && !context_.membership.is_stopped();
  if (std::exchange(is_active_, is_needed) == is_needed) return;
  fetches_.clear();
  lifetime_.reset();
  round_timer_->cancel();
  is_exhausted_ = is_rereading_ = false;
  if (!is_needed) return;
  // If the supplied bytes are invalid too, an immediate round would repeat without end.
  if (resumed_lsn_ >= context_.state.get_applier().get_missing_lsn()) {
    return context_.loop.defer(lifetime_.guard([this] { end_round(); }));
  }
  start_round();
}

void LogRepair::start_round() {
  fetches_.clear();
  round_timer_->cancel();
  const LogApplier& applier = context_.state.get_applier();
  const ReadLog range = make_request(applier.get_missing_lsn(), applier.get_limit_lsn());
  start_fetches(fetches_, range, [this](LogQueue data, const std::string& source_name) {
    data.get_size() > 0 ? resume_replay(std::move(data), source_name) : end_round();
  });
  if (is_exhausted_ && context_.state.is_record_error_transient()) reread_local_log(range);
}

ReadLog LogRepair::make_request(Lsn begin_lsn, Lsn limit_lsn) const {
  const NodeMetadata& metadata = context_.log.get_metadata();
  return {metadata.stream, metadata.system_id, metadata.history, begin_lsn,
          std::min(begin_lsn + kRoundBytes, limit_lsn)};
}

void LogRepair::start_fetches(std::list<Fetch>& fetches, const ReadLog& range,
                              const FetchHandler& on_data) {
  const Configuration& configuration = *context_.membership.configuration;
  for (const std::vector<Member>& members :
       {list_witnesses(configuration), configuration.previous_witnesses,
        std::vector{configuration.primary}, configuration.replicas}) {
    for (const Member& member : members) {
      if (member.name != context_.options.name) start_fetch(fetches, member, range, on_data);
    }
  }
}

void LogRepair::start_fetch(std::list<Fetch>& fetches, const Member& source, const ReadLog& range,
                            const FetchHandler& on_data) {
  const auto fetch = fetches.emplace(fetches.end());
  fetch->memory = create_memory_log_store(context_.loop);
  fetch->store.emplace(*fetch->memory, kRoundBytes, LogStore::Handlers{}).reset(range.begin_lsn);
  std::vector<std::unique_ptr<LogSource>> sources;
  sources.push_back(create_native_source(context_.loop, source));
  // A failed copy keeps the bytes before the first one that the source lacks.
  const auto on_done = [&fetches, fetch, on_data, name = source.name](const Status&) {
    LogQueue data = fetch->store->get_cache();
    fetches.erase(fetch);
    if (data.get_size() > 0 || fetches.empty()) on_data(std::move(data), name);
  };
  fetch->fetcher.emplace(context_.loop, *fetch->store, range, false, std::move(sources), on_done);
}

void LogRepair::reread_local_log(const ReadLog& range) {
  if (std::exchange(is_rereading_, true)) return;
  const auto on_read = [this, begin_lsn = range.begin_lsn](Result<Bytes> part) {
    is_rereading_ = false;
    if (!part) return;
    LogQueue data(begin_lsn);
    data.append(std::move(*part));
    resume_replay(std::move(data), context_.options.name);
  };
  context_.log.get_store().read(range.begin_lsn, range.end_lsn - range.begin_lsn,
                                lifetime_.guard(on_read));
}

void LogRepair::end_round() {
  round_timer_->start(kRoundInterval);
  if (std::exchange(is_exhausted_, true)) return;
  log_warning("node {}: no other node supplies the log at lsn={}; retrying", context_.options.name,
              context_.state.get_applier().get_missing_lsn());
  on_exhausted_();
}

void LogRepair::resume_replay(LogQueue data, std::string source_name) {
  log_info("node {}: the replay continues with the log in [{}, {}) from {}", context_.options.name,
           data.get_start_lsn(), data.get_end_lsn(), source_name);
  resumed_lsn_ = data.get_start_lsn();
  context_.state.resume_replay(std::move(data));
}

void LogRepair::wait_for_outcome(Task on_done) {
  if (is_exhausted_) start_round();
  if (waiters_.empty()) wait_deadline_ = context_.loop.get_time() + kWaitTimeout;
  waiters_.push_back(std::move(on_done));
  resume_waiters();
}

void LogRepair::resume_waiters() {
  AppliedState& state = context_.state;
  const bool is_replay_pending = state.has_unreadable_record()
                                     ? !fetches_.empty() || is_rereading_
                                     : !state.get_log_damage().empty() &&
                                           state.get_invalid_reason().empty() &&
                                           state.get_applier().get_backlog_bytes() > 0;
  if (is_replay_pending && context_.loop.get_time() < wait_deadline_) {
    return wait_timer_->start(kWaitPollInterval);
  }
  for (const Task& waiter : std::exchange(waiters_, {})) waiter();
}

void LogRepair::find_repairable_end(TimePoint fetch_deadline,
                                    std::function<void(Lsn end_lsn)> on_done) {
  const Lsn applied_lsn = context_.state.get_applied_lsn();
  const auto scan = scans_.insert(scans_.end(), {.scanner = create_native_scanner(applied_lsn),
                                                 .next_lsn = applied_lsn,
                                                 .record_end_lsn = applied_lsn,
                                                 .on_done = std::move(on_done),
                                                 .fetch_deadline = fetch_deadline});
  scan->fetch_timer = context_.loop.create_timer([this, scan] { finish_scan(scan); });
  scan_local_log(scan);
}

void LogRepair::scan_local_log(ScanIterator scan) {
  context_.log.get_store().read(scan->next_lsn, kScanPartBytes,
                                [this, scan](const Result<Bytes>& data) {
                                  data ? continue_scan(scan, {*data}) : scan_fetched_log(scan);
                                });
}

void LogRepair::scan_fetched_log(ScanIterator scan) {
  Lsn end_lsn = context_.log.get_positions().record_end_lsn;
  if (const Lsn damage_end_lsn = context_.state.find_damage_end(scan->next_lsn);
      damage_end_lsn > scan->next_lsn) {
    end_lsn = std::min(end_lsn, damage_end_lsn);
  }
  const TimePoint now = context_.loop.get_time();
  if (end_lsn <= scan->next_lsn || now >= scan->fetch_deadline ||
      !context_.membership.configuration) {
    return finish_scan(scan);
  }
  scan->fetch_timer->start(scan->fetch_deadline - now);
  start_fetches(scan->fetches, make_request(scan->next_lsn, end_lsn),
                [this, scan](LogQueue data, const std::string&) {
                  if (data.get_size() == 0) return finish_scan(scan);
                  scan->fetch_timer->cancel();
                  scan->fetches.clear();
                  std::vector<Bytes> parts;
                  data.collect_slices(data.get_start_lsn(), data.get_end_lsn(), parts);
                  continue_scan(scan, parts);
                });
}

void LogRepair::continue_scan(ScanIterator scan, const std::vector<Bytes>& parts) {
  for (const Bytes& part : parts) {
    const Result<Lsn> record_end_lsn = scan->scanner->scan(part.view());
    if (!record_end_lsn) return finish_scan(scan);
    scan->record_end_lsn = *record_end_lsn;
    scan->next_lsn += part.size();
  }
  scan_local_log(scan);
}

void LogRepair::finish_scan(ScanIterator scan) {
  const Lsn end_lsn = scan->record_end_lsn;
  const auto on_done = std::move(scan->on_done);
  scans_.erase(scan);
  on_done(end_lsn);
}

}  // namespace walwitness
