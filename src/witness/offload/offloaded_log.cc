#include "witness/offload/offloaded_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "protocol/object_history.h"

namespace walwitness {
namespace {

static_assert(StreamOptions{}.object_bytes == kObjectGridBytes);

}  // namespace

OffloadedLog::OffloadedLog(OffloadContext& context, MetadataStore& store)
    : context_(context),
      store_(store),
      metadata_(store.get_metadata()),
      state_(metadata_.offload),
      grid_bytes_(context.options.object_bytes),
      reader_(context, std::bind_front(&OffloadedLog::drop_lost_object, this)) {}

Lsn OffloadedLog::skip_durable_log(Lsn lsn) const {
  return std::min(skip_offloaded_log(state_.runs, lsn),
                  skip_offloaded_log(store_.get_durable_offload().runs, lsn));
}

Status OffloadedLog::check_store() const {
  const OffloadHost& host = context_.host;
  if (!host.store) {
    return make_error(ErrorCode::kUnavailable,
                      "the log host has no object store; restart it with its --object-store");
  }
  const uint64_t store_id = host.store_id;
  if (store_id == 0) {
    return make_error(ErrorCode::kUnavailable, "the marker of object store {} has not been read",
                      host.store->get_url());
  }
  if (state_.runs.empty() || state_.store_id == store_id) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the offloaded log is in the store with store_id={}, but {} has store_id={}; "
                    "restart the log host with its former --object-store, or resync the replicas "
                    "that lag",
                    state_.store_id, host.store->get_url(), store_id);
}

Status OffloadedLog::check_readable() const {
  RETURN_IF_ERROR(check_store());
  if (get_read_error()) return make_error(*get_read_error());
  if (!context_.host.is_store_failing) return {};
  return make_error(ErrorCode::kUnavailable, "object store {} is failing",
                    context_.host.store->get_url());
}

ObjectId OffloadedLog::create_object_id(Term term, ObjectRange range) const {
  const Configuration& configuration = metadata_.configuration;
  return {context_.host.cluster_id, configuration.stream, configuration.system_id, term,
          range.begin_lsn,          range.end_lsn};
}

void OffloadedLog::set_records(std::shared_ptr<const StreamRecord> stream_record,
                               std::shared_ptr<const OffloadRecord> offload_record) {
  stream_record_ = std::move(stream_record);
  offload_record_ = std::move(offload_record);
}

const OffloadRecord* OffloadedLog::find_record() const {
  return offload_record_ && is_record_of_stream(*offload_record_, metadata_.configuration)
             ? offload_record_.get()
             : nullptr;
}

bool OffloadedLog::is_recorded_owner(std::string_view witness_name) const {
  return stream_record_ && stream_record_->active.term == metadata_.configuration.term &&
         stream_record_->active.witness.name == witness_name;
}

void OffloadedLog::add_runs(const OffloadState& state, Lsn end_lsn) {
  if (state.runs.empty() || state.store_id != context_.host.store_id || !check_store()) return;
  const History history = get_object_history(metadata_.configuration);
  OffloadedRuns runs;
  for (const OffloadedRun& run : state.runs) {
    OffloadedRuns part = {run};
    truncate_runs(part, std::min(find_timeline_end(history, run.term).value_or(Lsn{}), end_lsn),
                  grid_bytes_);
    runs.insert(runs.end(), part.begin(), part.end());
  }
  runs = merge_runs({}, runs, grid_bytes_);
  drop_runs_below(runs, lost_end_lsn_, grid_bytes_);
  store_runs(runs);
}

void OffloadedLog::add_listed_objects(const std::vector<ObjectId>& objects, Lsn begin_lsn,
                                      Lsn end_lsn) {
  OffloadState found{.store_id = context_.host.store_id};
  for (const ObjectId& id : objects) {
    if (id.system_id == metadata_.configuration.system_id && id.end_lsn > begin_lsn &&
        id.begin_lsn.value / grid_bytes_ == (id.end_lsn.value - 1) / grid_bytes_) {
      found.runs.push_back(make_run_of(id));
    }
  }
  add_runs(found, end_lsn);
}

void OffloadedLog::drop_replaced_log() {
  if (state_.runs.empty()) return;
  const History history = get_object_history(metadata_.configuration);
  const OffloadedRuns runs = clip_runs(state_.runs, history, grid_bytes_);
  if (runs == state_.runs) return;
  reader_.cancel_reads();
  state_.runs = runs;
  store_.save();
}

void OffloadedLog::adopt_record(Lsn end_lsn) {
  const OffloadRecord* record = find_record();
  if (!record) return;
  raise_floor(get_recorded_floor(*record, metadata_.configuration));
  add_runs(record->offload, end_lsn);
}

bool OffloadedLog::has_room_for(const ObjectId& id) const {
  return merge_runs(state_.runs, {make_run_of(id)}, grid_bytes_).size() <=
         OffloadState::kMaxRunCount;
}

void OffloadedLog::add_uploaded_object(const ObjectId& id) {
  store_runs({make_run_of(id)});
}

void OffloadedLog::store_runs(const OffloadedRuns& added) {
  OffloadedRuns runs = merge_runs(state_.runs, added, grid_bytes_);
  drop_runs_below(runs, get_floor_lsn(), grid_bytes_);
  if (runs.size() > OffloadState::kMaxRunCount || runs == state_.runs) return;
  state_ = {context_.host.store_id, std::move(runs)};
  store_.save();
}

void OffloadedLog::raise_floor(Lsn floor_lsn) {
  if (floor_lsn <= get_floor_lsn()) return;
  metadata_.offload_floor_lsn = floor_lsn;
  const uint64_t previous_bytes = count_offloaded_bytes(state_.runs);
  drop_runs_below(state_.runs, floor_lsn, grid_bytes_);
  if (count_offloaded_bytes(state_.runs) != previous_bytes) store_.save();
}

void OffloadedLog::truncate(Lsn end_lsn) {
  if (!state_.runs.empty() && state_.runs.back().end_lsn > end_lsn) reader_.cancel_reads();
  truncate_runs(state_.runs, end_lsn, grid_bytes_);
  metadata_.offload_floor_lsn = std::min(get_floor_lsn(), end_lsn);
  lost_end_lsn_ = std::min(lost_end_lsn_, end_lsn);
}

ObjectId OffloadedLog::locate_object(const OffloadedRun& run, Lsn lsn) const {
  return create_object_id(run.term,
                          get_object_range({run.begin_lsn, run.stored_end_lsn}, lsn, grid_bytes_));
}

void OffloadedLog::read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) {
  if (const Status status = check_store(); !status)
    return reader_.fail_read(std::move(on_done), status.error());
  const OffloadedRun* run = find_offloaded_run(state_.runs, begin_lsn);
  ObjectId id = locate_object(*run, begin_lsn);
  // Commits wait while a new primary or witness copies the log of a sealed stream.
  const bool is_urgent = metadata_.promised_term > metadata_.configuration.term;
  reader_.read_object(id, begin_lsn, std::min(max_bytes, run->end_lsn - begin_lsn), is_urgent,
                      std::move(on_done));
  for (size_t count = 0; count < reader_.get_prefetch_count(); ++count) {
    const Lsn next_lsn = std::min(id.end_lsn, run->end_lsn);
    run = find_offloaded_run(state_.runs, next_lsn);
    if (!run) break;
    id = locate_object(*run, next_lsn);
    reader_.prefetch_object(id);
  }
}

bool OffloadedLog::contains_object(const ObjectId& id) const {
  const OffloadedRun* run = find_offloaded_run(state_.runs, id.begin_lsn);
  return run && locate_object(*run, id.begin_lsn) == id;
}

void OffloadedLog::verify_objects(std::vector<ObjectId> objects) {
  if (!unverified_objects_.empty()) return;
  unverified_objects_ = std::move(objects);
  verify_next_object();
}

void OffloadedLog::verify_next_object() {
  while (!unverified_objects_.empty() && !contains_object(unverified_objects_.back()))
    unverified_objects_.pop_back();
  if (unverified_objects_.empty() || !check_store()) return unverified_objects_.clear();
  const ObjectId& id = unverified_objects_.back();
  reader_.read_object(id, id.begin_lsn, 1, /*is_urgent=*/false, [this](const Result<Bytes>& data) {
    if (!data && data.error().code != ErrorCode::kCorruption) return unverified_objects_.clear();
    unverified_objects_.pop_back();
    verify_next_object();
  });
}

void OffloadedLog::drop_lost_object(const ObjectId& id, const Error& error) {
  if (!contains_object(id)) return;
  log_error("stream {}: object {} with the log in [{}, {}) is lost: {}", id.stream,
            format_object_key(id), id.begin_lsn, id.end_lsn, error);
  drop_object(state_.runs, id.begin_lsn, grid_bytes_);
  lost_end_lsn_ = std::max(lost_end_lsn_, id.end_lsn);
  store_.save();
}

}  // namespace walwitness
