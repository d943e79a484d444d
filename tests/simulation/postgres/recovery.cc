#include "tests/simulation/postgres/recovery.h"

#include "postgres/copy_messages.h"
#include "postgres/module_protocol.h"
#include "postgres_control/node/conninfo.h"
#include "postgres_control/promotion/timeline_plan.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using postgres::PqResult;

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReceiverTimeout = 10s;
constexpr Duration kBlockedPollInterval = 5ms;

}  // namespace

Recovery::Recovery(Server& server)
    : server_(server),
      wal_(server.files.wal),
      settings_(server.settings),
      target_(wal_.get_history(wal_.find_newest_timeline(server.position.timeline))),
      startup_timer_(server.loop.create_timer([this] { advance_replay(); })),
      silence_timer_(server.loop.create_timer([this] { stop_receiver(); })),
      disk_timer_(server.loop.create_timer([this] {
        if (connection_) connection_->set_reading_paused(false);
      })) {
  const auto range = postgres::find_timeline(target_, server.position.timeline);
  if (!range || range->end_lsn < server.position.lsn) {
    // PostgreSQL refuses to start. The model stays up, and never replays.
    sqlstate_ = kStartFailure;
    source_ = Source::kNone;
  }
  wake_startup();
}

Lsn Recovery::get_flush_lsn() const {
  const WalPosition& position = server_.position;
  return receive_timeline_ == position.timeline ? std::max(receive_lsn_, position.lsn)
                                                : position.lsn;
}

void Recovery::request_promotion() {
  is_promotion_requested_ = true;
  if (source_ == Source::kRetryInterval) startup_timer_->cancel();
  wake_startup();
}

void Recovery::reload_settings() {
  ServerSettings previous = std::exchange(settings_, server_.files.settings);
  if (previous[postgres::kUnverifiedLogSetting] == "on" && !are_reads_refused()) {
    server_.oracle.confirm_row(server_.get_name(), server_.position.last_row);
  }
  for (const char* name : {"primary_conninfo", "primary_slot_name"}) {
    is_restart_requested_ |= previous[name] != settings_[name] && connection_;
  }
  if (source_ == Source::kRetryInterval) startup_timer_->cancel();
  wake_startup();
}

bool Recovery::are_reads_refused() {
  return settings_[postgres::kUnverifiedLogSetting] == "on";
}

void Recovery::wake_startup() {
  if (startup_timer_->is_started() || source_ == Source::kNone) return;
  startup_timer_->start(server_.draw_disk_delay(server_.behavior.replay_latency));
}

void Recovery::advance_replay() {
  wait_event_.clear();
  if (server_.behavior.is_replay_paused && !is_promotion_requested_) {
    wait_event_ = "RecoveryPause";
    return startup_timer_->start(kBlockedPollInterval);
  }
  if (source_ == Source::kRetryInterval) {
    failure_time_ = server_.loop.get_time();
    source_ = Source::kFiles;
  }
  if (std::exchange(is_restart_requested_, false) && source_ == Source::kStream) {
    rescan_timelines();
    start_receiver();
  }
  // The rest of a page that it has read needs no receiver.
  if (replay_record()) return;
  if (source_ == Source::kStream && !connection_) return handle_stream_failure();
  if (source_ == Source::kFiles) {
    return is_promotion_requested_ ? begin_promotion() : start_receiver();
  }
  if (is_promotion_requested_) return handle_stream_failure();
  wait_event_ = "RecoveryWalStream";
}

/// Returns false if no record is available.
bool Recovery::replay_record() {
  WalPosition next = server_.position;
  const std::optional<WalRecord> record = wal_.read_record(
      source_ == Source::kStream && receive_timeline_ != 0 ? wal_.get_history(receive_timeline_)
                                                           : target_,
      next);
  if (!record) return false;
  // While it streams, it reads a page only after it has received more than the record's header.
  const Lsn needed_lsn = next.lsn + (next.lsn - server_.position.lsn <= kEmptyRecordBytes);
  if (source_ == Source::kStream && next.lsn > buffered_lsn_) {
    if (!connection_ || receive_lsn_ < needed_lsn) return false;
    buffered_lsn_ = std::min(receive_lsn_, next.lsn + (-next.lsn.value % kWalPageBytes));
  }
  if (record->kind == WalRecord::Kind::kEndOfRecovery) {
    next.timeline = static_cast<TimelineId>(record->value);
    if (!postgres::find_timeline(target_, next.timeline)) return false;
  }
  if (record->kind == WalRecord::Kind::kRow) {
    if (server_.behavior.is_replay_blocked) {
      wait_event_ = "RecoveryConflictSnapshot";
      startup_timer_->start(kBlockedPollInterval);
      return true;
    }
    const bool is_from_witness = next.lsn <= write_lsn_ && !settings_["primary_slot_name"].empty();
    server_.oracle.check_replay(
        server_.get_name(), next.last_row, record->value,
        (is_in_handover_ || (is_from_witness && !is_restart_requested_)) && !are_reads_refused());
    next.last_row = record->value;
  }
  server_.position = next;
  server_.wake_senders();
  wake_startup();
  return true;
}

void Recovery::handle_stream_failure() {
  connection_.reset();
  const Duration delay = failure_time_ + kRetryInterval - server_.loop.get_time();
  if (rescan_timelines()) {
    source_ = Source::kFiles;
    return wake_startup();
  }
  source_ = Source::kRetryInterval;
  wait_event_ = "RecoveryRetrieveRetryInterval";
  startup_timer_->start(is_promotion_requested_ ? Duration{} : std::max(delay, Duration{}));
}

/// As rescanLatestTimeLine.
bool Recovery::rescan_timelines() {
  const TimelineId newest_timeline = wal_.find_newest_timeline(target_.timeline);
  if (newest_timeline == target_.timeline) return false;
  const ClusterMetadata newest = wal_.get_history(newest_timeline);
  const auto range = postgres::find_timeline(newest, target_.timeline);
  if (!range || range->end_lsn < server_.position.lsn) {
    server_.report.add_trace("{} cannot follow timeline {} from {}", server_.get_name(),
                             newest_timeline, target_.timeline);
    return false;
  }
  target_ = newest;
  return true;
}

/// As the end of StartupXLOG. The files change some time before the server accepts writes.
void Recovery::begin_promotion() {
  source_ = Source::kNone;
  WalPosition position = server_.position;
  position.timeline = wal_.find_newest_timeline(target_.timeline) + 1;
  const Lsn segment_lsn = get_segment_lsn(position.lsn);
  const auto prefix = wal_.read_bytes(wal_.find_file_timeline(target_, segment_lsn), segment_lsn,
                                      position.lsn - segment_lsn);
  wal_.segments[{segment_lsn, position.timeline}] = prefix.value_or("");
  wal_.history_files[position.timeline] =
      fmt::format("{}{}\t{}\tno recovery target specified\n",
                  target_.timeline > 1 ? wal_.history_files.at(target_.timeline) + "\n" : "",
                  target_.timeline, postgres::format_lsn(position.lsn));
  if (settings_["recovery_end_command"] == postgres::kRecoveryEndCommand &&
      postgres::find_timeline(target_, target_.timeline)->begin_lsn >= position.lsn) {
    wal_.history_files[position.timeline] =
        postgres::make_skipped_history_file(target_, position.lsn);
  }
  wal_.write_record(position, {WalRecord::Kind::kEndOfRecovery, position.timeline, 48});
  server_.oracle.check_promotion(server_.get_name(), position.timeline, position.last_row);
  server_.files.is_standby = false;
  server_.files.checkpoint = position;
  server_.run_after(server_.draw_disk_delay(server_.behavior.promotion_latency),
                    [&server = server_, position] {
                      server.position = position;
                      server.finish_recovery();
                    });
}

void Recovery::start_receiver() {
  source_ = Source::kStream;
  connection_.reset();
  write_lsn_ = buffered_lsn_ = {};
  wake_startup();
  postgres::ConnectionParameters login = postgres::parse_conninfo(settings_["primary_conninfo"]);
  if (login.empty()) return;
  const bool is_in_handover = login["application_name"] == postgres::kHandoverApplicationName;
  if (std::exchange(is_in_handover_, is_in_handover) && !are_reads_refused()) {
    server_.oracle.confirm_row(server_.get_name(), server_.position.last_row);
  }
  is_connected_ = false;
  receiver_slot_ = settings_["primary_slot_name"];
  const Lsn lsn = server_.position.lsn;
  const TimelineId timeline = postgres::get_timeline_at(target_, lsn).timeline;
  if (std::exchange(receive_timeline_, timeline) != timeline) receive_lsn_ = get_segment_lsn(lsn);
  login["replication"] = "true";
  connection_ = std::make_unique<postgres::ReplicationConnection>(
      server_.loop, postgres::PqOptions{login["host"] + ":" + login["port"], login});
  silence_timer_->start(kReceiverTimeout);
  connection_->execute("IDENTIFY_SYSTEM", std::bind_front(&Recovery::handle_identity, this));
}

void Recovery::handle_identity(const Result<PqResult>& result) {
  is_connected_ = result.has_value();
  const TimelineId source_timeline =
      result ? postgres::parse_timeline_id(result->get_text(0, 1)).value() : 0;
  if (source_timeline < receive_timeline_) return stop_receiver();
  fetch_history_files(receive_timeline_, source_timeline, [this] { start_streaming(); });
}

void Recovery::fetch_history_files(TimelineId timeline, TimelineId last_timeline,
                                   const Task& on_done) {
  while (timeline == 1 || wal_.history_files.contains(timeline)) ++timeline;
  if (timeline > last_timeline) return on_done();
  connection_->execute(fmt::format("TIMELINE_HISTORY {}", timeline),
                       [=, this](const Result<PqResult>& result) {
                         if (!result) return stop_receiver();
                         wal_.history_files[timeline] = result->get_text(0, 1);
                         fetch_history_files(timeline, last_timeline, on_done);
                       });
}

void Recovery::start_streaming() {
  const std::string& slot = receiver_slot_;
  auto on_done = [this](const Result<PqResult>& result) {
    if (!result) sqlstate_ = connection_->get_sqlstate();
    if (!result || result->rows.empty()) return stop_receiver();
    fetch_history_files(receive_timeline_,
                        postgres::parse_timeline_id(result->get_text(0, 0)).value(),
                        [this] { stop_receiver(); });
  };
  connection_->start_copy(
      fmt::format("START_REPLICATION {}{} TIMELINE {}", slot.empty() ? "" : "SLOT " + slot + " ",
                  postgres::format_lsn(get_segment_lsn(server_.position.lsn)), receive_timeline_),
      {.on_started =
           [this] {
             message_wal_.clear();
             send_status();
           },
       .on_wal = std::bind_front(&Recovery::handle_wal, this),
       .on_message = std::bind_front(&Recovery::handle_keepalive, this),
       .on_done = on_done});
}

void Recovery::handle_keepalive(std::string_view body) {
  silence_timer_->start(kReceiverTimeout);
  if (postgres::parse_keepalive(body).value().is_reply_requested) send_status();
}

void Recovery::handle_wal(const postgres::WalData& wal) {
  message_wal_ += wal.data.view();
  if (wal.remaining_bytes > 0) return;
  silence_timer_->start(kReceiverTimeout);
  sqlstate_.clear();
  write_lsn_ = wal.begin_lsn + wal.data.size();
  wal_.write_bytes(receive_timeline_, Lsn{write_lsn_.value - message_wal_.size()}, message_wal_);
  message_wal_.clear();
  receive_lsn_ = std::max(receive_lsn_, write_lsn_);
  send_status();
  server_.wake_senders();
  if (source_ == Source::kStream) wake_startup();
  if (const Duration delay = server_.draw_disk_delay({}); delay > Duration{}) {
    connection_->set_reading_paused(true);
    disk_timer_->start(delay);
  }
}

void Recovery::send_status() {
  const Lsn replay_lsn = server_.position.lsn;
  const Lsn flush_lsn = std::max(write_lsn_, replay_lsn);
  connection_->send_status({flush_lsn, flush_lsn, replay_lsn});
}

void Recovery::stop_receiver() {
  connection_.reset();
  wake_startup();
}

}  // namespace walwitness::simulation
