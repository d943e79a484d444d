#include "cli/offline_object_reader.h"

#include <thread>

#include "base/check.h"
#include "base/exponential_delay.h"
#include "base/logging.h"
#include "cli/blocking_request.h"
#include "object_store/object_codec.h"
#include "object_store/store_marker.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

constexpr size_t kPrefetchObjectCount = 8;
/// The retries of one object end when their delay has doubled from the first value to the second.
constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(32);

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kOverloaded;
}

}  // namespace

Result<std::unique_ptr<OfflineObjectReader>> OfflineObjectReader::open(
    SystemLoop& loop, ObjectStore& store, const StreamMetadata& metadata) {
  const Result<Bytes> object = run_request<Bytes>(
      loop, [&](const auto& on_done) { store.get_object(loop, kStoreMarkerKey, on_done); });
  if (!object && object.error().code != ErrorCode::kNotFound) return make_error(object.error());
  const Result<StoreMarker> marker = decode_store_marker(object.value_or(Bytes()).view());
  if (!marker || marker->store_id != metadata.offload.store_id) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the log of stream {} is in the store with store_id={:016x}, but {} has {}",
        metadata.configuration.stream, metadata.offload.store_id, store.get_url(),
        marker ? fmt::format("store_id={:016x}", marker->store_id) : "no valid marker");
  }
  return std::unique_ptr<OfflineObjectReader>(
      new OfflineObjectReader(loop, store, metadata.configuration, marker->cluster_id));
}

OfflineObjectReader::OfflineObjectReader(SystemLoop& loop, ObjectStore& store,
                                         const Configuration& configuration, uint64_t cluster_id)
    : loop_(loop),
      store_(store),
      database_(configuration.database),
      stream_id_{cluster_id, configuration.stream, configuration.system_id} {}

Result<Bytes> OfflineObjectReader::read_log(const OffloadedRun& run, Lsn lsn) {
  const ObjectId id = get_object_id(run, lsn);
  if (const Status status = id == loaded_id_ ? Status() : load_object(run, lsn); !status) {
    const auto& [code, message] = status.error();
    if (code != ErrorCode::kNotFound && code != ErrorCode::kCorruption) {
      return make_error(status.error());
    }
    const std::string next_position =
        format_position(database_, find_next_object(run, id).value_or(id.end_lsn));
    return make_error(code, "{}; the log has a gap in [{}, {}), which --start-lsn {} skips",
                      message, format_position(database_, lsn), next_position, next_position);
  }
  const auto& [block_lsn, log] = *std::prev(loaded_blocks_.upper_bound(lsn));
  return log.slice(lsn - block_lsn);
}

ObjectId OfflineObjectReader::get_object_id(const OffloadedRun& run, Lsn lsn) const {
  const ObjectRange range = get_object_range({run.begin_lsn, run.stored_end_lsn}, lsn);
  ObjectId id = stream_id_;
  id.term = run.term;
  id.begin_lsn = range.begin_lsn;
  id.end_lsn = range.end_lsn;
  return id;
}

void OfflineObjectReader::start_download(const ObjectId& id) {
  const std::string key = format_object_key(id);
  if (!downloads_.try_emplace(key).second) return;
  store_.get_object(loop_, key, lifetime_.guard([this, key](Result<Bytes> object) {
    if (const auto entry = downloads_.find(key); entry != downloads_.end()) {
      entry->second.emplace(std::move(object));
    }
    loop_.stop();
  }));
}

Result<Bytes> OfflineObjectReader::wait_for_object(const ObjectId& id) {
  const std::string key = format_object_key(id);
  for (ExponentialDelay delay(kMinRetryDelay, kMaxRetryDelay);;) {
    start_download(id);
    while (!downloads_.at(key)) loop_.run();
    Result<Bytes> object = std::move(*downloads_.at(key));
    // Keys rise with the LSN, so the lower ones were prefetched for log that the journal had.
    downloads_.erase(downloads_.begin(), downloads_.upper_bound(key));
    if (object || !is_transient(object.error().code) || delay.is_at_maximum()) return object;
    log_warning("retrying: {}", object.error().message);
    std::this_thread::sleep_for(delay.record_failure());
  }
}

Status OfflineObjectReader::load_object(const OffloadedRun& run, Lsn lsn) {
  const ObjectId id = get_object_id(run, lsn);
  for (size_t count = 0; count < kPrefetchObjectCount && lsn < run.end_lsn; ++count) {
    const ObjectId next_id = get_object_id(run, lsn);
    start_download(next_id);
    lsn = next_id.end_lsn;
  }
  ASSIGN_OR_RETURN(const Bytes object, wait_for_object(id));
  ASSIGN_OR_RETURN(const std::vector<Bytes> log, read_object_log(id, object));
  loaded_id_ = id;
  loaded_blocks_.clear();
  Lsn block_lsn = id.begin_lsn;
  for (const Bytes& block : log) {
    loaded_blocks_[block_lsn] = block;
    block_lsn += block.size();
  }
  return {};
}

Result<Lsn> OfflineObjectReader::find_next_object(const OffloadedRun& run, const ObjectId& id) {
  const std::string key = format_object_key(id);
  const std::string prefix = key.substr(0, key.rfind('/') + 1);
  Lsn next_lsn = run.end_lsn;
  ObjectPage page;
  do {
    ASSIGN_OR_RETURN(page, run_request<ObjectPage>(loop_, [&](const auto& on_done) {
                       store_.list_objects(loop_, prefix, page.continuation_token, on_done);
                     }));
    for (const ListedObject& object : page.objects) {
      const std::optional<ObjectId> listed = parse_object_key(object.key);
      if (listed && listed->begin_lsn >= id.end_lsn && listed->begin_lsn < next_lsn &&
          *listed == get_object_id(run, listed->begin_lsn)) {
        next_lsn = listed->begin_lsn;
      }
    }
  } while (!page.continuation_token.empty());
  return next_lsn;
}

}  // namespace walwitness
