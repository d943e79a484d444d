#include "postgres/wal_sender.h"

#include "base/check.h"
#include "postgres/compressed_wal.h"
#include "postgres/naming.h"
#include "postgres/stored_log_reader.h"
#include "witness/retention/slot_table.h"

namespace walwitness::postgres {
namespace {

constexpr uint64_t kMaxMessageBytes = 128 * kKiB;
constexpr size_t kMaxRecordEndCount = 4096;

}  // namespace

WalSender::WalSender(ClusterView& cluster, Output output, std::string replica,
                     std::optional<Lsn> slot_limit_lsn, Lsn start_lsn, TimelineId timeline,
                     uint64_t term_request_index, Handlers handlers)
    : cluster_(cluster),
      stream_(cluster.get_stream()),
      output_(output),
      replica_(std::move(replica)),
      slot_limit_lsn_(slot_limit_lsn),
      start_lsn_(start_lsn),
      term_request_index_(term_request_index),
      handlers_(std::move(handlers)),
      timeline_{.timeline = timeline, .end_lsn = kMaxLsn},
      layout_(get_layout(*cluster.get_metadata())),
      open_deadline_(stream_.get_loop().get_time() + kMaxWait),
      unsent_(start_lsn),
      record_end_lsn_(start_lsn) {
  open_reader();
}

void WalSender::open_reader() {
  is_opening_ = true;
  is_slot_reader_ = slot_limit_lsn_.has_value();
  is_reading_stale_log_ = cluster_.is_stale_and_sealed();
  skipped_lsn_ = start_lsn_;
  if (is_reading_stale_log_) {
    return stream_.get_loop().defer(lifetime_.guard(
        [this] { handle_reader(create_stored_log_reader(stream_, unsent_.get_end_lsn())); }));
  }
  const Slot* slot = find_slot(stream_.get_durable_slots(), replica_);
  if (slot && slot->state == SlotState::kBroken) {
    const Error error = make_broken_slot_error(cluster_.get_name(), *slot);
    return stream_.get_loop().defer(lifetime_.guard([this, error] { fail(error); }));
  }
  // A base backup can end above the log, which then may not grow until the standby's slot advances.
  Lsn read_lsn = unsent_.get_end_lsn();
  if (slot_limit_lsn_ >= start_lsn_ && start_lsn_ > cluster_.get_end_lsn() &&
      start_lsn_ <= cluster_.get_primary_flush_lsn() && read_lsn == start_lsn_) {
    read_lsn = skipped_lsn_ = cluster_.get_end_lsn();
    record_end_lsns_ = {read_lsn};
  }
  // A standby asks for the start of a segment, which says nothing about the end of its log.
  stream_.open_reader({is_slot_reader_ ? replica_ : "", read_lsn, /*is_replica_position=*/false},
                      lifetime_.guard([this](Result<std::unique_ptr<StreamReader>> reader) {
                        handle_reader(std::move(reader));
                      }));
}

void WalSender::handle_reader(Result<std::unique_ptr<StreamReader>> reader) {
  is_opening_ = false;
  if (!reader) return handle_reader_error(reader.error());
  const Configuration& configuration = stream_.get_configuration();
  if (configuration.system_id != layout_.system_id ||
      (!history_.empty() &&
       find_divergence(history_, configuration.history) < unsent_.get_end_lsn())) {
    return fail(
        {ErrorCode::kHistoryDiverged,
         fmt::format("stream {}: term={} discarded log below {}, which was already sent",
                     configuration.stream, configuration.term, format_lsn(unsent_.get_end_lsn()))});
  }
  history_ = configuration.history;
  reader_ = std::move(*reader);
  reader_->report_replay_lsn(resume_lsn_);
  reader_->set_handlers({.on_readable = [this] { send_available_wal(); },
                         .on_closed =
                             [this](const Error& error) {
                               reader_.reset();
                               open_deadline_ = stream_.get_loop().get_time() + kMaxWait;
                               if (error.code != ErrorCode::kStaleTerm) fail(error);
                             }});
  send_available_wal();
}

/// After a transient error, the next call of `send_available_wal` tries again.
void WalSender::handle_reader_error(const Error& error) {
  // The slot's owner will wait for log that is being backfilled.
  const bool is_backfilling = error.code == ErrorCode::kLogNotRetained && !replica_.empty() &&
                              unsent_.get_end_lsn() >= cluster_.get_standby_floor_lsn();
  const bool is_transient =
      error.code == ErrorCode::kLogGap || is_backfilling || cluster_.is_transient(error);
  if (!is_transient || stream_.get_loop().get_time() >= open_deadline_) fail(error);
}

Status WalSender::check_history() {
  if (metadata_version_ == cluster_.get_metadata_version()) return {};
  metadata_version_ = cluster_.get_metadata_version();
  RETURN_IF_ERROR(cluster_.get_metadata());
  const auto timeline = find_timeline(*cluster_.get_metadata(), timeline_.timeline);
  if (!timeline || timeline->end_lsn < unsent_.get_end_lsn()) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "requested starting point {} on timeline {} is not in this server's history",
                      format_lsn(unsent_.get_end_lsn()), timeline_.timeline);
  }
  timeline_ = *timeline;
  return {};
}

void WalSender::send_available_wal() {
  if (is_reading_stale_log_ && !cluster_.is_stale_and_sealed()) reader_.reset();
  if (reader_ && is_slot_reader_ != slot_limit_lsn_.has_value()) {
    reader_.reset();
    open_deadline_ = stream_.get_loop().get_time() + kMaxWait;
  }
  if (!reader_) {
    if (!is_opening_) open_reader();
    return;
  }
  if (const Status status = check_history(); !status) return fail(status.error());
  do {
    is_queue_full_ = output_.connection.get_queued_bytes() >= stream_.get_options().read_bytes;
  } while (!is_queue_full_ &&
           (skipped_lsn_ < start_lsn_ ? skip_client_log() : send_next_message()));
  report_flush_lsn();
  if (is_slot_reader_) reader_->report_sent_bytes(output_.sent_bytes.exchange(0));
  if (unsent_.get_start_lsn() == timeline_.end_lsn && cluster_.get_end_lsn() > timeline_.end_lsn) {
    std::exchange(handlers_, {}).on_timeline_end(timeline_);
  }
}

void WalSender::resume_sending() {
  if (is_queue_full_) send_available_wal();
}

bool WalSender::skip_client_log() {
  const size_t size = reader_->take_log(start_lsn_ - skipped_lsn_, parts_);
  parts_.clear();
  skipped_lsn_ = skipped_lsn_ + size;
  if (skipped_lsn_ == cluster_.get_end_lsn()) record_end_lsns_ = {skipped_lsn_};
  return size > 0;
}

bool WalSender::send_next_message() {
  const uint64_t max_bytes = std::min(kMaxMessageBytes, timeline_.end_lsn - unsent_.get_end_lsn());
  if (reader_->take_log(max_bytes, parts_) == 0) return false;
  for (Bytes& part : parts_) unsent_.append(std::move(part));
  parts_.clear();
  const Lsn end_lsn = unsent_.get_end_lsn();
  if (const Lsn record_end_lsn = find_record_end(); record_end_lsn > record_end_lsn_) {
    if (record_end_lsns_.size() == kMaxRecordEndCount) record_end_lsns_.pop_back();
    record_end_lsns_.push_back(record_end_lsn_ = record_end_lsn);
  }

  const Lsn begin_lsn = unsent_.get_start_lsn();
  const Lsn page_lsn{end_lsn.value - end_lsn.value % layout_.page_bytes};
  const Lsn message_end_lsn = std::max(record_end_lsn_, page_lsn);
  if (message_end_lsn <= begin_lsn) return true;
  const Lsn reported_end_lsn =
      cluster_.get_reported_end_lsn(term_request_index_, timeline_.timeline);
  const uint64_t wal_bytes = message_end_lsn - begin_lsn;
  std::string wal_header = encode_wal_header(begin_lsn, reported_end_lsn);
  const Lsn segment_end_lsn =
      get_segment_start(start_lsn_, layout_.segment_bytes) + layout_.segment_bytes;
  if (message_end_lsn <= std::min(output_.stored_end_lsn, segment_end_lsn)) {
    wal_header.front() = kStoredWalDataType;
  }
  const std::string header = encode_message('d', wal_header, wal_bytes);
  output_.connection.send_copy(header);
  if (!output_.is_compressed) output_.sent_bytes += header.size() + wal_bytes;
  unsent_.collect_slices(begin_lsn, message_end_lsn, parts_);
  for (Bytes& part : parts_) output_.connection.send(std::move(part));
  parts_.clear();
  unsent_.release(message_end_lsn);
  return true;
}

/// commit_lsn and the end of a timeline are record ends, and need no scan.
Lsn WalSender::find_record_end() const {
  const Lsn end_lsn = unsent_.get_end_lsn();
  if (end_lsn == cluster_.get_end_lsn() || end_lsn == timeline_.end_lsn) return end_lsn;
  return find_last_record_end(layout_, unsent_, unsent_.get_start_lsn() > start_lsn_);
}

Status WalSender::handle_status(const StandbyStatus& status) {
  if (status.apply_lsn > timeline_.end_lsn && cluster_.get_end_lsn() > timeline_.end_lsn) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "the standby replayed timeline {} up to {}, but it ended at {}; rewind or "
                      "resync the standby",
                      timeline_.timeline, format_lsn(status.apply_lsn),
                      format_lsn(timeline_.end_lsn));
  }
  client_flush_lsn_ = status.flush_lsn;
  if (resume_lsn_ == Lsn{}) resume_lsn_ = status.apply_lsn;
  if (reader_) reader_->report_replay_lsn(status.apply_lsn);
  report_flush_lsn();
  return {};
}

void WalSender::set_slot_limit(std::optional<Lsn> limit_lsn) {
  if (std::exchange(slot_limit_lsn_, limit_lsn) != limit_lsn) send_available_wal();
}

void WalSender::report_flush_lsn() {
  if (!reader_ || !slot_limit_lsn_) return;
  const Lsn durable_lsn = std::min(get_client_lsn(), *slot_limit_lsn_);
  std::optional<Lsn> flush_lsn;
  while (!record_end_lsns_.empty() && record_end_lsns_.front() <= durable_lsn) {
    flush_lsn = record_end_lsns_.front();
    record_end_lsns_.pop_front();
  }
  if (flush_lsn) reader_->report_flush_lsn(*flush_lsn);
}

void WalSender::fail(const Error& error) {
  const Lsn lsn = unsent_.get_end_lsn();
  SqlError sql_error = make_sql_error(error);
  if (error.code == ErrorCode::kResyncRequired) {
    sql_error = {sqlstate::kInvalidatedSlot,
                 fmt::format("can no longer access replication slot \"{}\": {}",
                             get_slot_name(replica_), error.message)};
  } else if (error.code == ErrorCode::kLogNotRetained) {
    sql_error = {
        sqlstate::kUndefinedFile,
        fmt::format("requested WAL segment {} has already been removed",
                    get_segment_file_name(timeline_.timeline, lsn, layout_.segment_bytes))};
  } else if (error.code == ErrorCode::kLogGap) {
    sql_error.message = fmt::format(
        "requested starting point {} is ahead of the WAL flush position of this server {}",
        format_lsn(lsn), format_lsn(cluster_.get_end_lsn()));
  }
  std::exchange(handlers_, {}).on_failed(std::move(sql_error));
}

}  // namespace walwitness::postgres
