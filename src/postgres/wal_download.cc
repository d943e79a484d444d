#include "postgres/wal_download.h"

#include "postgres/compressed_wal.h"

namespace walwitness::postgres {
namespace {

/// MAX_SEND_SIZE in walsender.c.
constexpr uint64_t kMaxMessagePageCount = 16;

}  // namespace

WalDownload::WalDownload(ReplicationConnection& connection, ClusterMetadata metadata,
                         std::string slot_name, Lsn begin_lsn, Handlers handlers)
    : connection_(connection),
      metadata_(std::move(metadata)),
      slot_name_(std::move(slot_name)),
      next_lsn_(begin_lsn),
      handlers_(std::make_shared<Handlers>(std::move(handlers))) {
  start_timeline();
}

/// A timeline's first segment file begins with a copy of its parent's WAL.
TimelineId WalDownload::select_timeline() const {
  return get_timeline_at(metadata_, Lsn{next_lsn_.value | (metadata_.segment_bytes - 1)}).timeline;
}

/// A WAL sender reads a timeline's last segment from the file of the next one, which an empty
/// timeline lacks. It then fails with kNotFound at the first message that reaches that segment.
bool WalDownload::has_empty_successor() const {
  const TimelineId next_timeline = find_timeline(metadata_, timeline_)->next_timeline;
  return next_timeline != 0 && is_skipped_timeline(metadata_, next_timeline);
}

void WalDownload::start_timeline() {
  timeline_ = select_timeline();
  message_lsn_ = next_lsn_;
  if (has_empty_successor()) {
    // No message then spans two segments, so all log before the last segment arrives.
    message_lsn_.value -= next_lsn_.value % (kMaxMessagePageCount * metadata_.page_bytes);
  }
  connection_.start_copy(
      fmt::format("START_REPLICATION {}{} TIMELINE {}",
                  slot_name_.empty() ? "" : fmt::format("SLOT {} ", slot_name_),
                  format_lsn(message_lsn_), timeline_),
      {.on_started = lifetime_.guard([handlers = handlers_] { handlers->on_started(); }),
       .on_wal = lifetime_.guard([this](WalData wal) { handle_wal(std::move(wal)); }),
       .on_message = lifetime_.guard([this](std::string_view body) { handle_message(body); }),
       .on_done = lifetime_.guard(
           [this](const Result<PqResult>& result) { handle_command_end(result); })});
}

void WalDownload::handle_message(std::string_view body) {
  if (handlers_->decompress_wal && is_compressed_wal_data(body)) {
    Result<WalData> wal = handlers_->decompress_wal(body);
    return wal ? handle_wal(std::move(*wal)) : end_download(wal.error());
  }
  const Result<Keepalive> keepalive = parse_keepalive(body);
  if (!keepalive) return end_download(keepalive.error());
  const std::shared_ptr<Handlers> handlers = handlers_;
  handlers->on_keepalive(*keepalive);
}

void WalDownload::handle_wal(WalData wal) {
  if (wal.begin_lsn != message_lsn_) {
    return end_download(
        {ErrorCode::kLogGap, fmt::format("the node sent WAL at {}; expected {}",
                                         format_lsn(wal.begin_lsn), format_lsn(message_lsn_))});
  }
  message_lsn_ += wal.data.size();
  if (message_lsn_ < next_lsn_) return;
  wal.data.remove_prefix(next_lsn_ - wal.begin_lsn);
  wal.begin_lsn = std::exchange(next_lsn_, message_lsn_);
  const std::shared_ptr<Handlers> handlers = handlers_;
  handlers->on_wal(std::move(wal));
}

void WalDownload::handle_command_end(const Result<PqResult>& result) {
  const bool has_reached_fork =
      result || (result.error().code == ErrorCode::kNotFound && has_empty_successor());
  if (has_reached_fork && select_timeline() > timeline_) return start_timeline();
  if (!result) return end_download(result.error());
  end_download(
      {ErrorCode::kUnavailable, fmt::format("the node ended the stream of timeline {} at {}",
                                            timeline_, format_lsn(next_lsn_))});
}

void WalDownload::end_download(Error error) {
  lifetime_.reset();
  const std::shared_ptr<Handlers> handlers = handlers_;
  handlers->on_ended(std::move(error));
}

}  // namespace walwitness::postgres
