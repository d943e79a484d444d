#include "witness/offload/object_collector.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "witness/offload/object_listing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRemovalCount = 32;
/// A backlog of 1 TiB, so that a malformed record cannot exhaust the memory.
constexpr size_t kMaxMissingCount = 65536;
constexpr Duration kRetryDelay = 2s;
/// Bounds the cost of listings: a backlog of 430 GB is listed every four minutes at most.
constexpr Duration kDelayPerNeededObject = 10ms;

}  // namespace

ObjectCollector::ObjectCollector(EventLoop& loop, OffloadHost& host, std::string witness_name,
                                 const StreamOptions& options,
                                 std::function<void(std::vector<ObjectId>)> on_missing)
    : loop_(loop),
      host_(host),
      witness_name_(std::move(witness_name)),
      options_(options),
      on_missing_(std::move(on_missing)),
      timer_(loop.create_timer([this] { start_sweep(); })) {}

void ObjectCollector::set_records(const std::string& stream,
                                  std::shared_ptr<const StreamRecord> stream_record,
                                  std::shared_ptr<const OffloadRecord> offload_record) {
  // The last owner of a deleted stream may be gone, so every host collects that.
  if (!host_.store || !stream_record || !offload_record ||
      (!stream_record->is_deleted && stream_record->active.witness.name != witness_name_)) {
    streams_.erase(stream);
    return;
  }
  StreamState& state = streams_[stream];
  if (!state.stream_record || state.offload_record->floor_lsn != offload_record->floor_lsn ||
      state.offload_record->offload.runs.empty() != offload_record->offload.runs.empty() ||
      state.stream_record->active.term != stream_record->active.term ||
      state.stream_record->is_deleted != stream_record->is_deleted) {
    state.due_time = {};
    // The timer runs after the rest of the watch's entries have been applied.
    if (swept_stream_.empty()) timer_->start({});
  }
  state.stream_record = std::move(stream_record);
  state.offload_record = std::move(offload_record);
}

std::vector<OrphanStatus> ObjectCollector::list_orphans(const std::string& stream) const {
  std::vector<OrphanStatus> orphans;
  for (const auto& [name, state] : streams_) {
    if (!stream.empty() && name != stream) continue;
    if (state.stream_record->active.witness.name != witness_name_) continue;
    for (const auto& [term, orphan] : state.orphans) orphans.push_back(orphan);
  }
  return orphans;
}

uint64_t ObjectCollector::discard_orphans(const std::string& stream) {
  const std::vector<OrphanStatus> orphans = list_orphans(stream);
  if (orphans.empty()) return 0;
  StreamState& state = streams_.at(stream);
  state.discarded_term = orphans.back().term;
  state.orphans.clear();
  state.due_time = state.earliest_time = {};
  if (swept_stream_.empty()) timer_->start({});
  return sum_orphaned_bytes(orphans);
}

void ObjectCollector::start_sweep() {
  const auto get_sweep_time = [](const auto& entry) {
    return std::max(entry.second.due_time, entry.second.earliest_time);
  };
  const auto next = std::ranges::min_element(streams_, {}, get_sweep_time);
  if (next == streams_.end()) return;
  const TimePoint now = loop_.get_time();
  if (get_sweep_time(*next) > now) return timer_->start(get_sweep_time(*next) - now);
  // The store may be another cluster's until its marker has been read.
  if (host_.store_id == 0 || host_.is_store_failing) return timer_->start(kRetryDelay);
  swept_stream_ = next->first;
  // Each object of this record was stored before the listing starts.
  const std::shared_ptr<const OffloadRecord> record = next->second.offload_record;
  const bool has_backlog = !record->offload.runs.empty() && !next->second.stream_record->is_deleted;
  next->second.due_time =
      now + (has_backlog ? options_.store_probe_interval : options_.object_sweep_interval);
  has_failed_ = false;
  list_log_objects(*host_.store, loop_, format_stream_prefix(host_.cluster_id, swept_stream_),
                   lifetime_, [this, record](const Result<std::vector<ObjectId>>& objects) {
                     if (objects) find_missing_objects(*record, *objects);
                     objects ? judge_objects(*objects) : record_failure(objects.error());
                     remove_objects();
                   });
}

void ObjectCollector::judge_objects(const std::vector<ObjectId>& objects) {
  const auto entry = streams_.find(swept_stream_);
  if (entry == streams_.end()) return;
  StreamState& state = entry->second;
  state.orphans.clear();
  state.earliest_time = loop_.get_time();
  for (const ObjectId& id : objects) {
    const ObjectVerdict verdict = judge_object(id, *state.stream_record, *state.offload_record);
    if (verdict.is_needed) state.earliest_time += kDelayPerNeededObject;
    if (verdict.orphaned_lsn && id.term > state.discarded_term) {
      const OrphanStatus first{id.stream,  witness_name_,        id.term, *verdict.orphaned_lsn,
                               id.end_lsn, /*is_offloaded=*/true};
      OrphanStatus& orphan = state.orphans.try_emplace(id.term, first).first->second;
      orphan.start_lsn = std::min(orphan.start_lsn, first.start_lsn);
      orphan.end_lsn = std::max(orphan.end_lsn, first.end_lsn);
    } else if (!verdict.is_needed) {
      unneeded_objects_.push_back(id);
    }
  }
}

void ObjectCollector::find_missing_objects(const OffloadRecord& record,
                                           const std::vector<ObjectId>& objects) {
  std::set<std::tuple<Term, Lsn, Lsn>> listed_objects;
  for (const ObjectId& id : objects) {
    if (id.system_id == record.system_id) listed_objects.emplace(id.term, id.begin_lsn, id.end_lsn);
  }
  std::vector<ObjectId> missing_objects;
  for (const OffloadedRun& run : record.offload.runs) {
    for (Lsn lsn = std::max(run.begin_lsn, record.floor_lsn);
         lsn < run.end_lsn && missing_objects.size() < kMaxMissingCount;) {
      const ObjectRange range =
          get_object_range({run.begin_lsn, run.stored_end_lsn}, lsn, options_.object_bytes);
      lsn = range.end_lsn;
      if (listed_objects.contains({run.term, range.begin_lsn, range.end_lsn})) continue;
      missing_objects.push_back({host_.cluster_id, swept_stream_, record.system_id, run.term,
                                 range.begin_lsn, range.end_lsn});
    }
  }
  if (!missing_objects.empty()) on_missing_(std::move(missing_objects));
}

void ObjectCollector::remove_objects() {
  for (; !unneeded_objects_.empty() && removal_count_ < kMaxRemovalCount;
       unneeded_objects_.pop_back()) {
    ++removal_count_;
    host_.store->remove_object(loop_, format_object_key(unneeded_objects_.back()),
                               lifetime_.guard([this](const Status& status) {
                                 --removal_count_;
                                 if (!status) record_failure(status.error());
                                 remove_objects();
                               }));
  }
  if (removal_count_ > 0) return;
  swept_stream_.clear();
  timer_->start(has_failed_ ? kRetryDelay : Duration{});
}

void ObjectCollector::record_failure(const Error& error) {
  unneeded_objects_.clear();
  if (!std::exchange(has_failed_, true))
    log_warning("stream {}: cannot delete its unneeded objects: {}", swept_stream_, error);
  const auto entry = streams_.find(swept_stream_);
  if (entry == streams_.end()) return;
  entry->second.due_time = loop_.get_time() + kRetryDelay;
}

}  // namespace walwitness
