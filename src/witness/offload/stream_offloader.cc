#include "witness/offload/stream_offloader.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "witness/offload/object_listing.h"

namespace walwitness {
namespace {

/// A healthy archive lags by a few segments and by the interval of its reports.
constexpr uint64_t kArchiveLagFactor = 32;
/// The tail keeps log from this fraction of the lag that starts an upload.
constexpr uint64_t kHoldDivisor = 4;
/// The lag of a disconnected replica will grow, so its log is uploaded before it leaves the memory.
constexpr uint64_t kOfflineDivisor = 4;
/// The upload of a backlog's first object needs the log since the standby's segment start. On the
/// device that is thousands of small reads per stream, which delay commits. So the tail always
/// keeps it, unless the stream takes longer than this per object: small messages pin far larger
/// buffers.
constexpr Duration kMaxCellHoldDuration = std::chrono::seconds(5);
constexpr Duration kSearchRetryDelay = std::chrono::seconds(1);
/// The status of all streams must fit in one frame.
constexpr size_t kMaxErrorBytes = 512;

}  // namespace

StreamOffloader::StreamOffloader(StreamContext context, const SlotTracker& slots,
                                 const LogQueue& tail)
    : context_(context),
      slots_(slots),
      uploader_(context, tail, [this] { plan_uploads(limits_); }) {
  offloaded_.drop_replaced_log();
  offloaded_.adopt_record();
}

Lsn StreamOffloader::update(const StreamLimits& limits) {
  if (!may_upload_) return kMaxLsn;
  if (context_.get_commit_lsn().value / context_.shard.options.object_bytes != cell_index_)
    plan_uploads(limits);
  if (is_lagging(limits, kHoldDivisor)) return uploader_.get_hold_lsn();
  return is_cell_recent_ ? std::max(uploader_.get_hold_lsn(), slots_.get_floor_lsn()) : kMaxLsn;
}

void StreamOffloader::handle_tick(const StreamLimits& limits) {
  if (!offloaded_.has_store()) return;
  if (!context_.is_frozen()) offloaded_.adopt_record();
  update_search();
  plan_uploads(limits);
}

Status StreamOffloader::check_upload_permission() const {
  RETURN_IF_ERROR(offloaded_.check_store());
  if (offloaded_.find_record() && offloaded_.is_recorded_owner(context_.shard.witness_name))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "offloading waits for its record in etcd, which a controller writes once every "
                    "process runs release 0.4.0");
}

void StreamOffloader::plan_uploads(const StreamLimits& limits) {
  limits_ = limits;
  const TimePoint now = context_.shard.loop.get_time();
  const uint64_t cell_index = context_.get_commit_lsn().value / context_.shard.options.object_bytes;
  if (std::exchange(cell_index_, cell_index) != cell_index) cell_start_time_ = now;
  is_cell_recent_ = now - cell_start_time_ < kMaxCellHoldDuration;
  may_upload_ = !context_.is_mirror() && !context_.is_frozen() && check_upload_permission();
  if (!may_upload_) return uploader_.cancel_uploads();
  offloaded_.raise_floor(
      get_recorded_floor(*offloaded_.find_record(), context_.metadata.configuration));
  uploader_.update_uploads();
  if (is_lagging(limits, 1)) uploader_.start_uploads();
}

Lsn StreamOffloader::get_needed_lsn() const {
  const ArchiveState& archive = context_.metadata.archive;
  return std::min(slots_.get_floor_lsn(), archive.archived_lsn ? archive.retained_lsn : kMaxLsn);
}

bool StreamOffloader::is_lagging(const StreamLimits& limits, uint64_t divisor) const {
  const auto limit_lag = [&](uint64_t lag_bytes) {
    return std::min(lag_bytes, limits.cap_bytes / 4) / divisor;
  };
  const Lsn commit_lsn = context_.get_commit_lsn();
  const uint64_t lag_bytes = context_.shard.options.offload_lag_bytes;
  const ArchiveState& archive = context_.metadata.archive;
  if (archive.archived_lsn &&
      commit_lsn - archive.retained_lsn > limit_lag(kArchiveLagFactor * lag_bytes))
    return true;
  return std::ranges::any_of(context_.metadata.slot_table.slots, [&](const Slot& slot) {
    return slots_.is_retained(slot) &&
           commit_lsn - slot.flush_lsn >
               limit_lag(lag_bytes) / (slots_.is_connected(slot) ? 1 : kOfflineDivisor);
  });
}

bool StreamOffloader::is_working() const {
  if (!context_.is_mirror())
    return may_upload_ && !uploader_.get_last_error() &&
           !context_.shard.offload.host.is_store_failing;
  return offloaded_.find_record() && offloaded_.check_readable();
}

/// A term can start before the watch has delivered the stream's records.
bool StreamOffloader::may_find_log() const {
  return context_.shard.offload.host.store && !context_.is_mirror() &&
         (offloaded_.find_record() || !offloaded_.is_recorded_owner(context_.shard.witness_name));
}

/// The registry's runs can be older than the objects, and the device or a source may lack the rest.
void StreamOffloader::update_search() {
  if (search_state_ != SearchState::kDue || !may_find_log() || context_.is_frozen()) return;
  const TimePoint now = context_.shard.loop.get_time();
  if (!context_.log.find_gap({get_needed_lsn(), context_.get_commit_lsn()})) {
    search_state_ = SearchState::kDone;
  } else if (now >= search_time_ && offloaded_.find_record()) {
    search_state_ = SearchState::kRunning;
    if (const Status status = offloaded_.check_store(); !status)
      return finish_search(make_error(status.error()));
    const OffloadHost& host = context_.shard.offload.host;
    list_log_objects(*host.store, context_.shard.loop,
                     format_stream_prefix(host.cluster_id, context_.get_name()), lifetime_,
                     std::bind_front(&StreamOffloader::finish_search, this));
  }
}

void StreamOffloader::finish_search(const Result<std::vector<ObjectId>>& objects) {
  search_state_ = SearchState::kDone;
  if (!objects || context_.is_frozen()) {
    // Without a sign of a backlog, no slot waits for a store that is down.
    const OffloadRecord* record = offloaded_.find_record();
    if (!offloaded_.get_runs().empty() || (record && !record->offload.runs.empty()))
      search_state_ = SearchState::kDue;
    search_time_ = context_.shard.loop.get_time() + kSearchRetryDelay;
    return;
  }
  const uint64_t known_bytes = count_offloaded_bytes(offloaded_.get_runs());
  offloaded_.add_listed_objects(*objects, get_needed_lsn());
  if (const uint64_t bytes = count_offloaded_bytes(offloaded_.get_runs()); bytes > known_bytes) {
    log_info("stream {}: found {} more bytes of its log in the object store", context_.get_name(),
             bytes - known_bytes);
  }
}

Lsn StreamOffloader::get_offloaded_lsn() const {
  const OffloadedRuns& runs = offloaded_.get_runs();
  const bool may_find_more = is_searching();
  if (runs.empty() && !may_find_more) return {};
  const Lsn device_lsn{context_.log.find_head()->get_positions().write_lsn -
                       Lsn{context_.log.get_stored_bytes()}};
  return may_find_more ? device_lsn : std::min(device_lsn, runs.back().end_lsn);
}

Lsn StreamOffloader::get_transient_lsn() const {
  if (!may_upload_ || !uploader_.has_capacity()) return get_offloaded_lsn();
  const uint64_t commit_offset = context_.get_commit_lsn().value;
  return Lsn{commit_offset - commit_offset % context_.shard.options.object_bytes};
}

Lsn StreamOffloader::get_local_lsn(const StreamLimits& limits) const {
  const Lsn commit_lsn = context_.get_commit_lsn();
  const uint64_t lag_bytes =
      std::min(context_.shard.options.offload_lag_bytes, limits.cap_bytes / 4);
  Lsn lsn = commit_lsn;
  for (const Slot& slot : context_.metadata.slot_table.slots) {
    if (slots_.is_retained(slot) && commit_lsn - slot.flush_lsn <= lag_bytes)
      lsn = std::min(lsn, slot.flush_lsn);
  }
  return context_.adapter.get_retained_lsn(lsn);
}

void StreamOffloader::fill_status(StreamStatus& status) const {
  status.needed_lsn = context_.store.get_durable_floor_lsn();
  if (context_.is_mirror()) {
    // It follows the owner's slots, so its own floor is only that of the registry.
    Lsn needed_lsn = get_needed_lsn();
    for (const Slot& slot : context_.store.get_durable_slots()) {
      if (slot.state != SlotState::kBroken)
        needed_lsn = std::min(needed_lsn, context_.adapter.get_retained_lsn(slot.flush_lsn));
    }
    status.needed_lsn = needed_lsn;
  }
  if (!offloaded_.has_store()) return;
  std::optional<Error> error = uploader_.get_last_error();
  if (!error) error = offloaded_.get_read_error();
  // A stream that has nothing to offload lacks nothing.
  if (!error && (!offloaded_.get_runs().empty() || is_lagging(limits_, 1))) {
    const Status permission =
        context_.is_mirror() ? offloaded_.check_store() : check_upload_permission();
    if (!permission && !context_.is_frozen()) error = permission.error();
  }
  if (error) status.offload_error = error->message.substr(0, kMaxErrorBytes);
}

}  // namespace walwitness
