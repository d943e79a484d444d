#include "postgres/wal_receiver.h"

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "postgres/module_protocol.h"
#include "postgres/primary_settings.h"
#include "postgres/wire.h"
#include "witness/retention/slot_table.h"

namespace walwitness::postgres {
namespace {

/// A walsender releases commits only when a status arrives, and ignores one that arrives just
/// before it has caught up. Some versions also miss a wakeup until their next event.
constexpr Duration kRepeatDelay = std::chrono::milliseconds(3);
/// MAX_SEND_SIZE in walsender.c.
constexpr uint64_t kMaxHeldBytes = 128 * kKiB;
/// The delay of each poll grows by this much, so that all take about 4 s.
constexpr Duration kPromotionPollStep = std::chrono::milliseconds(2);
constexpr int kPromotionPollCount = 64;
/// The same for a slot, with fewer tries in about 1 s, because the server logs each.
constexpr Duration kSlotRetryStep = std::chrono::milliseconds(10);
constexpr int kMaxSlotRetryCount = 14;
constexpr std::string_view kObjectInUseState = "55006";

bool is_in_recovery(const ReplicationConnection& connection) {
  return connection.get_server_parameter("in_hot_standby") == "on";
}

/// Files of timelines that no standby has seen can belong to a primary that was replaced since.
std::map<TimelineId, std::string> get_served_files(const ClusterView& cluster) {
  if (!cluster.get_metadata()) return {};
  const auto& files = cluster.get_metadata()->history_files;
  return {files.begin(), files.upper_bound(cluster.get_served_timeline())};
}

}  // namespace

WalReceiver::WalReceiver(ClusterView& cluster, PqOptions options, PqOptions incarnation_options,
                         std::function<void(Error)> on_waiting, std::function<void(Error)> on_ended)
    : cluster_(cluster),
      stream_(cluster.get_stream()),
      on_waiting_(std::move(on_waiting)),
      on_ended_(std::move(on_ended)),
      slot_name_(options.parameters.at("application_name")),
      connection_(stream_.get_loop(), std::move(options)),
      incarnation_options_(std::move(incarnation_options)),
      repeat_timer_(stream_.get_loop().create_timer([this] { repeat_status(); })) {
  query_identity();
}

void WalReceiver::query_identity() {
  query_node_identity(connection_, get_served_files(cluster_),
                      [this](Result<NodeIdentity> node) { handle_identity(std::move(node)); });
}

Status WalReceiver::check_identity(const NodeIdentity& identity) const {
  const Configuration& configuration = stream_.get_configuration();
  if (identity.metadata.system_id != configuration.system_id) {
    return make_error(ErrorCode::kWrongSystemId, "the node has system_id={}; expected {}",
                      identity.metadata.system_id, configuration.system_id);
  }
  if (is_in_recovery(connection_))
    return make_error(ErrorCode::kUnavailable, "the node is in recovery");
  RETURN_IF_ERROR(check_major_version(identity.metadata.server_version));
  if (stream_.get_adapter_metadata().empty()) {
    return check_node_log(identity, identity.metadata, stream_.get_flush_lsn());
  }
  RETURN_IF_ERROR(cluster_.get_metadata());
  Status status = check_node_log(identity, *cluster_.get_metadata(), stream_.get_flush_lsn());
  // The primary may be about to flush what it has sent on the previous connection.
  if (!status && status.error().code == ErrorCode::kLogNotRetained &&
      configuration.has_parallel_flush) {
    status.error().code = ErrorCode::kUnavailable;
  }
  return status;
}

void WalReceiver::handle_identity(Result<NodeIdentity> identity) {
  if (!identity) return end_session(identity.error());
  if (const Status status = check_identity(*identity); !status) {
    const bool may_be_promoted = status.error().code == ErrorCode::kUnavailable;
    return wait_for_promotion(status.error(), may_be_promoted ? kPromotionPollCount : 0);
  }
  metadata_ = std::move(identity->metadata);
  record_primary_flush(identity->flush_lsn);
  overlap_ = std::make_unique<OverlapCheck>(stream_, metadata_, [this] { start_download(); });
}

// A login costs the node 10 ms of CPU time, so repeated ones would slow the promotion that they
// await. The WAL sender stops being a cascading one at its next IDENTIFY_SYSTEM.
void WalReceiver::wait_for_promotion(const Error& error, int remaining_count) {
  if (remaining_count == 0 || !is_in_recovery(connection_)) return end_session(error);
  on_waiting_(error);
  silent_tick_count_ = 0;
  // The server reports a change of in_hot_standby with the answer to any command.
  connection_.execute("SHOW wal_block_size", [=, this](const Result<PqResult>& result) {
    if (!result) return end_session(error);
    has_seen_promotion_ = !is_in_recovery(connection_);
    if (has_seen_promotion_) return query_identity();
    retry_timer_ = stream_.get_loop().create_timer(
        [=, this] { wait_for_promotion(error, remaining_count - 1); });
    retry_timer_->start((kPromotionPollCount - remaining_count + 1) * kPromotionPollStep);
  });
}

void WalReceiver::start_download() {
  silent_tick_count_ = 0;
  download_ = std::make_unique<WalDownload>(
      connection_, metadata_, slot_name_, overlap_->get_begin_lsn(),
      WalDownload::Handlers{
          .on_started =
              [this] {
                has_copy_started_ = true;
                // The previous COPY may have ended with unanswered requests.
                round_trip_meter_ = {};
                send_status(/*is_reply_requested=*/true);
              },
          .on_wal =
              [this](WalData wal) {
                record_primary_flush(wal.server_end_lsn);
                if (should_hold(wal)) held_wal_.push_back(std::exchange(wal.data, {}));
                handle_wal(std::move(wal.data));
              },
          .on_keepalive = [this](const Keepalive& keepalive) { handle_keepalive(keepalive); },
          .on_ended = [this](const Error& error) { handle_download_end(error); }});
}

void WalReceiver::handle_download_end(const Error& error) {
  // The controller notifies the witness and the primary at once, so it can still be creating the
  // slot. A new login would take longer than that.
  const bool is_slot_unavailable =
      !has_copy_started_ && (connection_.get_sqlstate() == sqlstate::kUndefinedObject ||
                             connection_.get_sqlstate() == kObjectInUseState);
  if (is_slot_unavailable && ++slot_retry_count_ <= kMaxSlotRetryCount) {
    on_waiting_(error);
    retry_timer_ = stream_.get_loop().create_timer([this] { start_download(); });
    return retry_timer_->start(slot_retry_count_ * kSlotRetryStep);
  }
  const bool is_previous_segment_removed =
      connection_.get_sqlstate() == "58P01" && !overlap_->is_complete() &&
      overlap_->get_end_lsn().value % metadata_.segment_bytes == 0;
  if (!is_previous_segment_removed) return end_session(error);
  overlap_->skip_range();
  start_download();
}

/// A keepalive that requests no reply is the answer to a status that did.
void WalReceiver::handle_keepalive(const Keepalive& keepalive) {
  if (keepalive.is_reply_requested) {
    send_status(/*is_reply_requested=*/false);
  } else if (const auto round_trip = round_trip_meter_.record_reply(stream_.get_loop().get_time());
             round_trip && writer_) {
    writer_->record_round_trip(*round_trip);
  }
  handle_wal({});
}

/// PostgreSQL's flush position is a page boundary or the end of a record.
void WalReceiver::record_primary_flush(Lsn flush_lsn) {
  if (flush_lsn <= primary_flush_lsn_) return;
  primary_flush_lsn_ = flush_lsn;
  if (flush_lsn.value % metadata_.page_bytes != 0) flushed_record_end_lsn_ = flush_lsn;
  if (writer_) advance_commit_lsn(find_committed_lsn(stream_.get_flush_lsn()));
}

void WalReceiver::advance_commit_lsn(Lsn commit_lsn) {
  if (!stream_.get_configuration().has_parallel_flush) return;
  CHECK(writer_->advance_commit_lsn(commit_lsn).has_value(), "commit_lsn={} is not durable",
        commit_lsn);
}

std::string WalReceiver::get_parallel_flush_problem() const {
  const std::string status = connection_.get_server_parameter(kParallelFlushSetting);
  if (status.empty()) {
    return "the primary's shared_preload_libraries has no walwitness module that supports it";
  }
  return status == kParallelFlushActive ? "" : status;
}

/// A message arrives in several TLS records or packets. Its first part would start a write of the
/// journal, and its last commits would wait for the next one.
bool WalReceiver::should_hold(const WalData& wal) const {
  return writer_ && wal.remaining_bytes > 0 &&
         wal.begin_lsn + wal.data.size() + wal.remaining_bytes <=
             writer_->get_write_lsn() + kMaxHeldBytes;
}

void WalReceiver::handle_wal(Bytes data) {
  silent_tick_count_ = 0;
  if (writer_) return append_wal(std::move(data));
  if (const Status status = overlap_->consume_received(data); !status) {
    return end_session(status.error());
  }
  if (overlap_->is_complete()) check_incarnation(std::move(data));
}

/// Without the module's report, a second login asks. It connects after connection_, which therefore
/// cannot lead to a later incarnation.
void WalReceiver::check_incarnation(Bytes first_data) {
  connection_.set_reading_paused(true);
  const std::string reported_incarnation = connection_.get_server_parameter(kIncarnationParameter);
  if (!reported_incarnation.empty()) return handle_incarnation(reported_incarnation, first_data);
  incarnation_connection_ =
      std::make_unique<PqConnection>(stream_.get_loop(), incarnation_options_);
  incarnation_connection_->execute(fmt::format("SELECT {}", kIncarnationExpression),
                                   [this, first_data](const Result<PqResult>& result) {
                                     if (!result) return end_session(result.error());
                                     handle_incarnation(result->get_text(0, 0), first_data);
                                   });
}

void WalReceiver::handle_incarnation(const std::string& incarnation, Bytes first_data) {
  const Configuration& configuration = stream_.get_configuration();
  if (incarnation != std::to_string(configuration.primary.incarnation.value)) {
    return end_session({ErrorCode::kWrongIncarnation,
                        fmt::format("the node has restarted since term={} began, and needs a new "
                                    "term from a controller",
                                    configuration.term)});
  }
  incarnation_connection_.reset();
  save_metadata(std::move(first_data));
}

void WalReceiver::save_metadata(Bytes first_data) {
  // An equal value can still be on its way to the disk, so it is saved as well.
  stream_.put_adapter_metadata(encode_metadata(metadata_),
                               lifetime_.guard([this, first_data](const Status& status) {
                                 if (!status) return end_session(status.error());
                                 open_writer(first_data);
                               }));
  cluster_.reload_metadata();
}

void WalReceiver::open_writer(Bytes first_data) {
  Result<std::unique_ptr<StreamWriter>> writer = stream_.open_writer(
      {.on_progress = [this](const WriterProgress& progress) { handle_progress(progress); },
       .on_closed = [this](Error error) { end_session(std::move(error)); }});
  if (!writer) return end_session(writer.error());
  if ((*writer)->get_write_lsn() != overlap_->get_end_lsn()) {
    writer->reset();
    return end_session({ErrorCode::kUnavailable, "the stored log changed during the handshake"});
  }
  writer_ = std::move(*writer);
  const Configuration& configuration = stream_.get_configuration();
  log_info("stream {}: receiving from primary {} at {} on timeline {} with term={}",
           configuration.stream, configuration.primary.name, format_lsn(writer_->get_write_lsn()),
           metadata_.timeline, configuration.term);
  connection_.set_reading_paused(false);
  advance_commit_lsn(find_committed_lsn(stream_.get_flush_lsn()));
  handle_progress(writer_->get_progress());
  append_wal(std::move(first_data));
}

void WalReceiver::append_wal(Bytes data) {
  if (!data.empty()) {
    for (Bytes& part : held_wal_) {
      if (Status status = writer_->append(writer_->get_write_lsn(), std::move(part)); !status) {
        return end_session(std::move(status.error()));
      }
    }
    held_wal_.clear();
  }
  if (Status status = writer_->append(writer_->get_write_lsn(), std::move(data)); !status) {
    return end_session(std::move(status.error()));
  }
  update_throttle();
}

void WalReceiver::record_liveness(Lsn flush_lsn) {
  silent_tick_count_ = 0;
  // The message that reports the flush is unread, and the throttle waits for standbys to get it.
  if (flush_lsn >= stream_.get_flush_lsn()) advance_commit_lsn(stream_.get_flush_lsn());
  CHECK(writer_->append(writer_->get_write_lsn(), {}).has_value(), "an empty append failed");
}

void WalReceiver::handle_progress(const WriterProgress& progress) {
  if (std::exchange(progress_, progress).flush_lsn != progress.flush_lsn) {
    send_status(/*is_reply_requested=*/false);
    has_recent_report_ = repeat_timer_->is_started();
    if (!has_recent_report_) repeat_timer_->start(kRepeatDelay);
  }
  update_throttle();
}

void WalReceiver::update_throttle() {
  is_throttled_ = writer_->get_write_lsn() >= progress_.limit_lsn;
  connection_.set_reading_paused(is_throttled_);
}

/// remote_write waits for the write position, so that covers no record above the durable one.
/// Nothing is ever applied. Before the writer opens, all positions are 0, which PostgreSQL ignores.
void WalReceiver::send_status(bool is_reply_requested) {
  const Configuration& configuration = stream_.get_configuration();
  const bool forbids_commits = writer_ && configuration.require_replica &&
                               !configuration.mirrors.empty() && !cluster_.is_mirror() &&
                               !has_active_slot(stream_.get_durable_slots());
  const Lsn write_lsn = progress_.flush_lsn + (forbids_commits ? kNoActiveStandbyOffset : 0);
  if (is_reply_requested) round_trip_meter_.record_request(stream_.get_loop().get_time());
  connection_.send_status({write_lsn, progress_.flush_lsn, Lsn{}, is_reply_requested});
}

void WalReceiver::repeat_status() {
  if (std::exchange(has_recent_report_, false)) return repeat_timer_->start(kRepeatDelay);
  send_status(/*is_reply_requested=*/false);
}

void WalReceiver::handle_tick(const Feedback& feedback) {
  const bool is_reading_stored_log = overlap_ && !download_;
  if (is_reading_stored_log) return;
  if (++silent_tick_count_ > kSessionTimeout / kKeepaliveInterval) {
    return end_session({ErrorCode::kTimeout, fmt::format("the node was silent for {}",
                                                         format_duration(kSessionTimeout))});
  }
  if (!writer_) return;
  send_status(/*is_reply_requested=*/!is_throttled_);
  if (relayed_feedback_ != feedback) relay_feedback(feedback);
}

/// The primary's slot ignores a lower transaction ID unless it was cleared first.
void WalReceiver::relay_feedback(const Feedback& feedback) {
  const auto is_lower = [](uint64_t next, uint64_t previous) {
    return next != 0 && next < previous;
  };
  const Feedback previous = relayed_feedback_.value_or(Feedback{UINT64_MAX, UINT64_MAX});
  if (is_lower(feedback.xmin, previous.xmin) ||
      is_lower(feedback.catalog_xmin, previous.catalog_xmin)) {
    connection_.send_copy_data(encode_feedback({}));
  }
  connection_.send_copy_data(encode_feedback(feedback));
  relayed_feedback_ = feedback;
}

void WalReceiver::end_session(Error error) {
  std::exchange(on_ended_, {})(std::move(error));
}

}  // namespace walwitness::postgres
