#include "witness/offload/object_reader.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/cpu_yield.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUnusedObjectTimeout = 5s;
/// A second replica of the same region is often a moment behind the first.
constexpr Duration kFinishedObjectTimeout = 100ms;
constexpr Duration kErrorTimeout = 10s;
constexpr uint64_t kDecodeBytes = 2 * kMiB;
/// With the object that is being read, one reader gets 128 MiB per latency of the store.
constexpr size_t kMaxPrefetchCount = 7;

}  // namespace

void ObjectReader::read_object(const ObjectId& id, Lsn begin_lsn, size_t max_bytes, bool is_urgent,
                               Callback<Bytes> on_done) {
  Download* download = acquire_download(id, /*may_create=*/true);
  if (!download) return fail_read(std::move(on_done), *last_error_);
  download->reads.push_back({begin_lsn, max_bytes, std::move(on_done)});
  start_download(*download, is_urgent ? UINT64_MAX : context_.options.download_budget_bytes);
  serve_reads(*download);
}

void ObjectReader::prefetch_object(const ObjectId& id) {
  // The rest of the budget is for the objects on which a reader waits.
  const uint64_t budget_bytes = context_.options.download_budget_bytes / 3 * 2;
  if (Download* download = acquire_download(id, context_.host.download_bytes < budget_bytes))
    start_download(*download, budget_bytes);
}

ObjectReader::Download* ObjectReader::acquire_download(const ObjectId& id, bool may_create) {
  const TimePoint now = context_.loop.get_time();
  auto download = std::ranges::find(downloads_, id, &Download::id);
  if (download == downloads_.end()) {
    if (!may_create || (last_error_ && now < retry_time_)) return nullptr;
    download = downloads_.emplace(downloads_.end(), id, context_.host.download_bytes);
  }
  download->expiry_time = now + kUnusedObjectTimeout;
  return &*download;
}

void ObjectReader::start_download(Download& download, uint64_t budget_bytes) {
  if (download.is_started || context_.host.download_bytes >= budget_bytes) return;
  download.is_started = true;
  download.charge.set_value(download.id.end_lsn - download.id.begin_lsn);
  request_object(download);
}

void ObjectReader::request_object(Download& download) {
  const auto on_object = [this, &download](const Result<Bytes>& object) {
    download.object = object.value_or(Bytes{});
    if (!object) return handle_failure(download, object.error());
    Result<std::vector<ObjectBlock>> blocks = decode_object(download.id, *object);
    if (!blocks) return handle_failure(download, blocks.error());
    last_error_.reset();
    retry_delay_.reset();
    if (!download.reads.empty()) prefetch_count_ = std::min(prefetch_count_ + 1, kMaxPrefetchCount);
    download.charge.set_value(object->size());
    download.blocks = std::move(*blocks);
    download.block_logs.assign(download.blocks.size(), {});
    serve_reads(download);
  };
  context_.host.store->get_object(context_.loop, format_object_key(download.id),
                                  download.lifetime.guard(on_object));
}

void ObjectReader::serve_reads(Download& download) {
  if (download.blocks.empty()) return;
  for (PendingRead& read : std::exchange(download.reads, {})) {
    const size_t index =
        std::ranges::upper_bound(download.blocks, read.begin_lsn, {}, &ObjectBlock::get_end_lsn) -
        download.blocks.begin();
    const ObjectBlock& block = download.blocks[index];
    if (download.block_logs[index].empty()) {
      if (!download.is_decoding) decode_blocks(download, index);
      download.reads.push_back(std::move(read));
      continue;
    }
    Bytes data = download.block_logs[index].slice(read.begin_lsn - block.begin_lsn, read.max_bytes);
    const Lsn end_lsn = read.begin_lsn + data.size();
    if (end_lsn == block.get_end_lsn()) download.block_logs[index] = {};
    if (end_lsn == download.id.end_lsn)
      download.expiry_time = context_.loop.get_time() + kFinishedObjectTimeout;
    complete_read(std::move(read.on_done), std::move(data));
  }
}

void ObjectReader::decode_blocks(Download& download, size_t first_index) {
  const auto first = download.blocks.begin() + static_cast<ptrdiff_t>(first_index);
  const auto last = std::ranges::lower_bound(
      first, download.blocks.end(), first->begin_lsn + kDecodeBytes, {}, &ObjectBlock::begin_lsn);
  download.is_decoding = true;
  context_.decoder.submit_job(
      download.lifetime,
      [blocks = std::vector(first, last)]() -> Result<std::vector<Bytes>> {
        std::vector<Bytes> logs;
        for (const ObjectBlock& block : blocks) {
          if (!logs.empty()) yield_cpu();
          Result<Bytes> log = read_block(block);
          if (!log) return make_error(log.error());
          logs.push_back(std::move(*log));
        }
        return logs;
      },
      [this, &download, first_index](Result<std::vector<Bytes>> logs) {
        download.is_decoding = false;
        if (!logs) return handle_failure(download, logs.error());
        std::ranges::move(*logs, download.block_logs.begin() + static_cast<ptrdiff_t>(first_index));
        serve_reads(download);
      });
}

/// A wrong bucket or an unmounted directory lacks every object, and a faulty network damages each
/// download differently. Neither must break a slot.
void ObjectReader::handle_failure(Download& download, const Error& error) {
  const auto report_unavailable = [this, &download](const Error& cause) {
    last_error_ = {
        ErrorCode::kUnavailable,
        fmt::format("cannot read {}: {}", format_object_key(download.id), cause.message)};
    retry_time_ = context_.loop.get_time() + retry_delay_.record_failure();
    abort_download(download, *last_error_);
  };
  if (error.code != ErrorCode::kNotFound && error.code != ErrorCode::kCorruption)
    return report_unavailable(error);
  const uint32_t checksum = compute_checksum(download.object.view());
  const std::optional<uint32_t> previous = std::exchange(download.failed_checksum, checksum);
  if (previous && *previous != checksum) return report_unavailable(error);
  download.blocks.clear();
  auto on_marker = [=, this, &download,
                    expected_id = context_.host.store_id.load()](const Result<uint64_t>& store_id) {
    if (store_id != expected_id) {
      return report_unavailable(
          store_id ? Error{ErrorCode::kUnavailable, "the store has another store_id now"}
                   : store_id.error());
    }
    if (!previous) return request_object(download);
    const ObjectId id = download.id;
    abort_download(download, {ErrorCode::kCorruption, error.message});
    on_lost_(id, error);
  };
  read_store_id(*context_.host.store, context_.loop, download.id.cluster_id,
                download.lifetime.guard(on_marker));
}

void ObjectReader::abort_download(Download& download, const Error& error) {
  for (PendingRead& read : download.reads) fail_read(std::move(read.on_done), error);
  downloads_.remove_if([&](const Download& other) { return &other == &download; });
}

void ObjectReader::complete_read(Callback<Bytes> on_done, Result<Bytes> result) {
  context_.loop.defer(
      lifetime_.guard([on_done = std::move(on_done), result = std::move(result)]() mutable {
        on_done(std::move(result));
      }));
}

void ObjectReader::cancel_reads() {
  while (!downloads_.empty()) {
    abort_download(downloads_.front(),
                   {ErrorCode::kUnavailable, "the log was discarded during the read"});
  }
}

void ObjectReader::handle_tick(TimePoint now) {
  downloads_.remove_if([&](const Download& download) {
    return download.reads.empty() && now >= download.expiry_time;
  });
  if (downloads_.empty()) prefetch_count_ = 0;
  for (Download& download : downloads_)
    start_download(download, context_.options.download_budget_bytes);
  if (now >= retry_time_ + kErrorTimeout) last_error_.reset();
}

}  // namespace walwitness
