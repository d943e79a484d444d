#include "witness/offload/offloaded_log_loader.h"

#include "base/logging.h"
#include "object_store/store_marker.h"
#include "witness/offload/object_listing.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
/// The shard's other streams wait while it verifies one part.
constexpr uint64_t kScanPartBytes = 256 * kKiB;

}  // namespace

OffloadedLogLoader::OffloadedLogLoader(StreamContext context, Synchronize request)
    : context_(context),
      request_(std::move(request)),
      retry_timer_(
          context.shard.loop.create_timer([this] { scanner_ ? scan_log() : list_objects(); })) {
  if (!context_.shard.offload.host.store) {
    result_ = make_error(ErrorCode::kUnavailable, "the log host has no object store");
  } else if (context_.log.get_end_lsn() > request_.end_lsn) {
    result_ =
        make_error(ErrorCode::kUnavailable, "its own log ends above end_lsn={}", request_.end_lsn);
  } else {
    list_objects();
  }
}

Result<SynchronizeResponse> OffloadedLogLoader::get_response() const {
  if (result_ && !*result_) return make_error(result_->error());
  return SynchronizeResponse{context_.device.journal->get_incarnation(), is_complete(),
                             scanned_lsn_};
}

void OffloadedLogLoader::list_objects() {
  if (!context_.log.get_offloaded_log().check_store()) return retry_timer_->start(kRetryDelay);
  const OffloadHost& host = context_.shard.offload.host;
  list_log_objects(*host.store, context_.shard.loop,
                   format_stream_prefix(host.cluster_id, context_.get_name()), lifetime_,
                   [this](const Result<std::vector<ObjectId>>& objects) {
                     objects ? check_listing(*objects) : retry_timer_->start(kRetryDelay);
                   });
}

/// An unmounted directory lists no objects either, but it has no marker.
void OffloadedLogLoader::check_listing(std::vector<ObjectId> objects) {
  const OffloadHost& host = context_.shard.offload.host;
  auto on_marker = [this, objects = std::move(objects),
                    expected_id = host.store_id.load()](const Result<uint64_t>& store_id) {
    store_id == expected_id ? start_scan(objects) : retry_timer_->start(kRetryDelay);
  };
  read_store_id(*host.store, context_.shard.loop, host.cluster_id,
                lifetime_.guard(std::move(on_marker)));
}

void OffloadedLogLoader::start_scan(const std::vector<ObjectId>& objects) {
  context_.metadata.adapter_metadata = request_.adapter_metadata;
  context_.adapter.handle_state_change();
  // A standby asks for the start of its segment.
  scanned_lsn_ = context_.adapter.get_retained_lsn(request_.start_lsn);
  record_end_lsns_ = {scanned_lsn_};
  OffloadedLog& offloaded = context_.log.get_offloaded_log();
  offloaded.adopt_record(request_.end_lsn);
  offloaded.add_listed_objects(objects, scanned_lsn_, request_.end_lsn);
  scanner_ = context_.adapter.create_scanner(scanned_lsn_);
  scanner_ ? scan_log() : end_log();
}

void OffloadedLogLoader::scan_log() {
  LsnRange range{scanned_lsn_, std::min(scanned_lsn_ + kScanPartBytes, request_.end_lsn)};
  // A read that finds an object lost makes it a gap.
  if (const std::optional<LsnRange> gap = context_.log.find_gap(range))
    range.end_lsn = gap->begin_lsn;
  if (range.end_lsn <= scanned_lsn_) return end_log();
  context_.read_log(scanned_lsn_, range.end_lsn - scanned_lsn_, ReadPriority::kForeground,
                    lifetime_.guard([this](const Result<Bytes>& data) {
                      if (!data) return retry_timer_->start(kRetryDelay);
                      const Result<Lsn> end_lsn = scanner_->scan(data->view());
                      if (!end_lsn) return end_log();
                      scanned_lsn_ += data->size();
                      add_record_end(*end_lsn);
                      scan_log();
                    }));
}

void OffloadedLogLoader::add_record_end(Lsn end_lsn) {
  const auto get_cell_index = [&](Lsn lsn) {
    return (lsn.value - 1) / context_.shard.options.object_bytes;
  };
  if (record_end_lsns_.size() > 1 &&
      get_cell_index(record_end_lsns_.back()) == get_cell_index(end_lsn)) {
    record_end_lsns_.pop_back();
  }
  record_end_lsns_.push_back(end_lsn);
}

void OffloadedLogLoader::end_log() {
  // A damaged block makes its whole object a gap, also the part that the scan has passed.
  if (const auto gap = context_.log.find_gap({record_end_lsns_.front(), record_end_lsns_.back()}))
    std::erase_if(record_end_lsns_, [&](Lsn lsn) { return lsn > gap->begin_lsn; });
  const Lsn record_end_lsn = record_end_lsns_.back();
  if (record_end_lsn <= request_.start_lsn) {
    result_ = make_error(ErrorCode::kLogNotRetained,
                         "the object store has no record that continues the log at lsn={}",
                         request_.start_lsn);
    return;
  }
  if (record_end_lsn < context_.log.get_end_lsn()) {
    result_ =
        make_error(ErrorCode::kUnavailable,
                   "its own log ends above lsn={}, where the object store's ends", record_end_lsn);
    return;
  }
  log_info("stream {}: the object store continues the log in [{}, {})", context_.get_name(),
           request_.start_lsn, record_end_lsn);
  // Later commits are lost, so no seal may take this for the log of a member.
  context_.metadata.is_log_complete = false;
  if (record_end_lsn > context_.log.get_end_lsn()) context_.skip_log(record_end_lsn);
  context_.store.save(lifetime_.guard([this](const Status& status) {
    result_ = status;
    context_.adapter.handle_state_change();
  }));
}

}  // namespace walwitness
