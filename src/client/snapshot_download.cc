#include "client/snapshot_download.h"

#include "base/units.h"

namespace walwitness {
namespace {

/// With parts of 256 KiB, sustains 160 MB/s at a round trip of 100 ms.
constexpr size_t kMaxPendingReadCount = 64;
constexpr size_t kMaxBufferedBytes = 4 * kMiB;
constexpr Duration kOpenTimeout = OpenSnapshot::kMaxWait + std::chrono::seconds(1);
/// A request waits behind the whole pipeline, so the time between responses detects a dead donor.
constexpr Duration kStallTimeout = std::chrono::seconds(5);
constexpr Duration kReadTimeout = kMaxPendingReadCount * kStallTimeout;

}  // namespace

SnapshotDownload::SnapshotDownload(EventLoop& loop, CheckpointDirectory& directory,
                                   const std::string& address, OpenSnapshot request,
                                   History history, Callback<DownloadedSnapshot> on_done)
    : request_(std::move(request)),
      history_(std::move(history)),
      on_done_(std::move(on_done)),
      snapshot_{std::make_unique<CheckpointFile>(directory)},
      parser_({.on_header = [this](const CheckpointHeader& header) { return check_header(header); },
               .on_chunk = [](std::string_view) { return Status(); }}),
      next_read_{request_.replica},
      stall_timer_(loop.create_timer([this] {
        if (pending_read_count_ == 0 || parser_.is_complete()) return;
        finish(make_error(ErrorCode::kTimeout, "no part arrived within timeout={}",
                          format_duration(kStallTimeout)));
      })),
      client_(loop, address) {
  client_.call(request_, kOpenTimeout, [this](const Result<OpenSnapshotResponse>& response) {
    if (!response) return finish(make_error(response.error()));
    next_read_.snapshot_id = response->snapshot_id;
    continue_transfer();
  });
}

Status SnapshotDownload::check_header(const CheckpointHeader& header) {
  if (header.stream != request_.stream || header.system_id != request_.system_id) {
    return make_error(ErrorCode::kWrongSystemId, "the snapshot is of stream {} with system_id={}",
                      header.stream, header.system_id);
  }
  if (header.applied_lsn < request_.min_lsn || !contains_checkpoint(history_, header)) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "the snapshot at lsn={} is below min_lsn={} or on another history",
                      header.applied_lsn, request_.min_lsn);
  }
  snapshot_.applied_lsn = header.applied_lsn;
  return {};
}

void SnapshotDownload::receive_part(const Result<ReadSnapshotResponse>& response) {
  --pending_read_count_;
  if (parser_.is_complete()) return;
  if (!response) return finish(make_error(response.error()));
  if (const Status status = parser_.parse(response->data); !status) {
    return finish(make_error(status.error()));
  }
  snapshot_.file->append(response->data);
  continue_transfer();
}

void SnapshotDownload::continue_transfer() {
  CheckpointFile& file = *snapshot_.file;
  if (parser_.is_complete()) {
    if (!is_writing_) finish(std::move(snapshot_));
    return;
  }
  if (!is_writing_ && file.get_buffered_bytes() >= Buffer::kAlignment) {
    is_writing_ = true;
    file.write_pages([this](const Status& status) {
      is_writing_ = false;
      if (!status) return finish(make_error(status.error()));
      continue_transfer();
    });
  }
  while (pending_read_count_ < kMaxPendingReadCount &&
         file.get_buffered_bytes() < kMaxBufferedBytes) {
    client_.call(next_read_, kReadTimeout, std::bind_front(&SnapshotDownload::receive_part, this));
    ++next_read_.part_index;
    ++pending_read_count_;
  }
  stall_timer_->start(kStallTimeout);
}

void SnapshotDownload::finish(Result<DownloadedSnapshot> result) {
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace walwitness
