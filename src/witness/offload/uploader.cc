#include "witness/offload/uploader.h"

#include <algorithm>

#include "base/logging.h"
#include "protocol/object_history.h"

namespace walwitness {
namespace {

/// At 60 MB/s, a stream keeps up with a store that takes 2 s per object.
constexpr size_t kMaxUploadCount = 8;
/// The shard's other streams wait while it verifies the result of one read.
constexpr uint64_t kMaxDiskReadBytes = 256 * kKiB;
constexpr uint64_t kMaxHeldObjectCount = 3;

}  // namespace

bool Uploader::has_capacity() const {
  const OffloadContext& offload = context_.shard.offload;
  const uint64_t budget_bytes = offload.options.upload_budget_bytes;
  // Each stream can start one upload before the others have used up the budget with further ones.
  if (uploads_.empty()) return offload.host.upload_bytes < budget_bytes;
  // An upload that overtakes an earlier one needs a run of its own for a time.
  return !last_error_ && uploads_.size() < kMaxUploadCount &&
         offloaded_.get_runs().size() + uploads_.size() < OffloadState::kMaxRunCount / 2 &&
         offload.host.upload_bytes < budget_bytes / 4 * 3;
}

void Uploader::start_uploads() {
  if (context_.shard.loop.get_time() < retry_time_) return;
  // The log that was copied at the stream's creation belongs to no term.
  Lsn lsn = std::max(offloaded_.get_floor_lsn(),
                     context_.metadata.configuration.history.front().start_lsn);
  const uint64_t grid_bytes = context_.shard.options.object_bytes;
  const Lsn tail_lsn = tail_.get_start_lsn();
  while (has_capacity()) {
    std::optional<ObjectId> id = find_next_object(lsn);
    if (!id) return;
    if (!offloaded_.has_room_for(*id)) {
      return record_failure({ErrorCode::kLimitExceeded,
                             fmt::format("the offloaded log has reached the limit of {} runs",
                                         OffloadState::kMaxRunCount)});
    }
    lsn = id->end_lsn;
    // Reads share a paced rate, and only the oldest object lets the device free log.
    if (id->begin_lsn < tail_lsn &&
        std::ranges::count(uploads_, Upload::State::kReading, &Upload::state) > 0) {
      // Newer log goes first, because it would otherwise have to be read from the device too.
      lsn = std::max(lsn, Lsn{(tail_lsn.value + grid_bytes - 1) / grid_bytes * grid_bytes});
      continue;
    }
    Upload& upload = uploads_.emplace_back(*id, context_.shard.offload.host.upload_bytes);
    started_lsn_ = std::max(started_lsn_, lsn);
    upload.memory_lsn = std::clamp(tail_lsn, id->begin_lsn, lsn);
    if (upload.memory_lsn < lsn) tail_.collect_slices(upload.memory_lsn, lsn, upload.memory_parts);
    read_log(upload, id->begin_lsn);
  }
}

std::optional<ObjectId> Uploader::find_next_object(Lsn lsn) const {
  const History history = get_object_history(context_.metadata.configuration);
  const Lsn commit_lsn = context_.get_commit_lsn();
  const uint64_t grid_bytes = context_.shard.options.object_bytes;
  while ((lsn = skip_offloaded_log(offloaded_.get_runs(), lsn)) < commit_lsn) {
    const Term term = get_log_position(history, lsn + 1).term;
    Lsn end_lsn = std::min({Lsn{(lsn.value / grid_bytes + 1) * grid_bytes},
                            find_timeline_end(history, term).value_or(kMaxLsn),
                            find_next_run_start(offloaded_.get_runs(), lsn)});
    Lsn next_lsn = lsn;
    for (const Upload& upload : uploads_) {
      if (upload.id.begin_lsn > lsn) {
        end_lsn = std::min(end_lsn, upload.id.begin_lsn);
      } else {
        next_lsn = std::max(next_lsn, upload.id.end_lsn);
      }
    }
    if (next_lsn == lsn) {
      if (end_lsn > commit_lsn) break;
      const std::optional<LsnRange> gap = context_.log.find_local_gap({lsn, commit_lsn});
      if (!gap || gap->begin_lsn >= end_lsn)
        return offloaded_.create_object_id(term, {lsn, end_lsn});
      next_lsn = std::min(gap->end_lsn, find_next_run_start(offloaded_.get_runs(), lsn));
    }
    lsn = next_lsn;
  }
  return std::nullopt;
}

void Uploader::read_log(Upload& upload, Lsn lsn) {
  if (lsn == upload.memory_lsn) return encode_log(upload);
  context_.log.read(lsn, std::min(kMaxDiskReadBytes, upload.memory_lsn - lsn),
                    ReadPriority::kGuaranteed,
                    upload.lifetime.guard([this, &upload, lsn](Result<Bytes> data) {
                      // The range has been released, or has become a gap. A tick starts the next.
                      if (!data) return remove_upload(upload);
                      const Lsn next_lsn = lsn + data->size();
                      upload.parts.push_back(std::move(*data));
                      read_log(upload, next_lsn);
                      if (upload.state != Upload::State::kReading) on_progress_();
                    }));
}

void Uploader::encode_log(Upload& upload) {
  upload.state = Upload::State::kEncoding;
  std::ranges::move(std::exchange(upload.memory_parts, {}), std::back_inserter(upload.parts));
  context_.shard.offload.encoder.submit_job(
      upload.lifetime,
      [id = upload.id, log = std::exchange(upload.parts, {})] {
        return encode_object(id, create_blocks(id.begin_lsn, log));
      },
      [this, &upload](std::vector<Bytes> object) {
        uint64_t object_bytes = 0;
        for (const Bytes& part : object) object_bytes += part.size();
        upload.charge.set_value(object_bytes);
        upload.parts = std::move(object);
        send_object(upload);
        on_progress_();
      });
}

void Uploader::send_object(Upload& upload) {
  upload.state = Upload::State::kSending;
  const auto on_stored = [this, &upload](const Status& status) {
    if (!status) {
      upload.state = Upload::State::kFailed;
      return record_failure(status.error());
    }
    const ObjectId id = upload.id;
    remove_upload(upload);
    offloaded_.add_uploaded_object(id);
    if (last_error_) log_info("stream {}: offloading has resumed", id.stream);
    last_error_.reset();
    retry_delay_.reset();
    retry_time_ = {};
    on_progress_();
  };
  context_.shard.offload.host.store->put_object(context_.shard.loop, format_object_key(upload.id),
                                                upload.parts, PutMode::kReplace,
                                                upload.lifetime.guard(on_stored));
}

void Uploader::record_failure(const Error& error) {
  if (!last_error_) {
    log_warning("stream {}: cannot offload log, so it stays on the device: {}", context_.get_name(),
                error);
  }
  last_error_ = error;
  const TimePoint now = context_.shard.loop.get_time();
  if (now >= retry_time_) retry_time_ = now + retry_delay_.record_failure();
}

void Uploader::update_uploads() {
  uploads_.remove_if(
      [this](const Upload& upload) { return upload.id.end_lsn <= offloaded_.get_floor_lsn(); });
  if (context_.shard.loop.get_time() < retry_time_) return;
  if (uploads_.empty() && offloaded_.get_runs().size() < OffloadState::kMaxRunCount)
    last_error_.reset();
  for (Upload& upload : uploads_) {
    if (upload.state != Upload::State::kFailed) continue;
    send_object(upload);
    // One object per delay is enough to find out that the store works again.
    if (!last_error_) continue;
    retry_time_ = context_.shard.loop.get_time() + retry_delay_.record_failure();
    uploads_.splice(uploads_.end(), uploads_, std::ranges::find(uploads_, upload.id, &Upload::id));
    break;
  }
}

void Uploader::cancel_uploads() {
  uploads_.clear();
  last_error_.reset();
}

void Uploader::remove_upload(const Upload& upload) {
  uploads_.remove_if([&](const Upload& other) { return &other == &upload; });
}

Lsn Uploader::get_hold_lsn() const {
  const StreamOptions& options = context_.shard.options;
  const uint64_t max_bytes = std::min(
      kMaxHeldObjectCount * options.object_bytes,
      options.upload_budget_bytes / std::max<size_t>(context_.device.host_stream_count, 1));
  // With less, no object would be complete before its start has left the tail.
  if (last_error_ || max_bytes < options.object_bytes / 2) return kMaxLsn;
  return std::max(started_lsn_, Lsn{context_.get_commit_lsn() - Lsn{max_bytes}});
}

}  // namespace walwitness
