// The parts of Session that serve the replication protocol, after walsender.c.

#include "postgres/copy_messages.h"
#include "postgres/module_protocol.h"
#include "tests/simulation/postgres/recovery.h"
#include "tests/simulation/postgres/session.h"

namespace walwitness::simulation {
namespace {

using postgres::encode_message;
using postgres::format_lsn;
using postgres::ReplicationCommand;
namespace sqlstate = postgres::sqlstate;

constexpr size_t kMaxQueuedBytes = 64 * kKiB;

Lsn get_flush_lsn(const Server& server) {
  return server.recovery ? server.recovery->get_flush_lsn() : server.position.lsn;
}

ClusterMetadata get_own_history(const Server& server) {
  return server.files.wal.get_history(server.position.timeline);
}

}  // namespace

bool Session::is_synchronous() const {
  const auto is_listed = [&](const char* suffix) {
    return (synchronous_names_ + ",").find(application_name_ + suffix) != std::string::npos;
  };
  return is_streaming() && !server_.recovery && (is_listed(",") || is_listed(")"));
}

void Session::run_replication_command(const ReplicationCommand& command) {
  if (command.kind == ReplicationCommand::Kind::kStartReplication) {
    return start_replication(command);
  }
  if (command.kind == ReplicationCommand::Kind::kIdentifySystem) {
    return finish_statement(
        Rows{{std::to_string(kPostgresSystemId.value), std::to_string(server_.position.timeline),
              format_lsn(get_flush_lsn(server_))}});
  }
  const auto& files = server_.files.wal.history_files;
  const auto file = files.find(command.timeline.value());
  if (file == files.end()) return fail_statement(sqlstate::kUndefinedFile, "no such history file");
  finish_statement(Rows{{postgres::get_history_file_name(file->first), file->second}});
}

void Session::start_replication(const ReplicationCommand& command) {
  if (!command.name.empty() && !server_.files.slots.contains(command.name)) {
    return fail_statement(sqlstate::kUndefinedObject, "the slot does not exist");
  }
  if (!command.name.empty() && server_.find_slot_owner(command.name)) {
    return fail_statement("55006", "the slot is active");
  }
  const auto range = postgres::find_timeline(get_own_history(server_), command.timeline.value());
  if (!range || command.start_lsn > std::min(range->end_lsn, get_flush_lsn(server_))) {
    return fail_statement(sqlstate::kInternalError, "the start is not in this server's history");
  }
  slot_ = command.name;
  send_timeline_ = range->timeline;
  send_lsn_ = command.start_lsn;
  has_sent_copy_done_ = false;
  reply_time_ = server_.loop.get_time();
  timeout_timer_->start(sender_timeout_);
  if (postgres::decode_witness_name(application_name_).term != 0) {
    report_parameter(postgres::kIncarnationParameter, std::to_string(server_.incarnation.value));
  }
  connection_->send_copy(encode_message('W', std::string(3, '\0')));
  send_wal();
}

void Session::send_wal() {
  if (!is_streaming() || has_sent_copy_done_) return;
  const ClusterMetadata history = get_own_history(server_);
  const Lsn timeline_end_lsn = postgres::find_timeline(history, send_timeline_).value().end_lsn;
  const Lsn end_lsn = std::min(timeline_end_lsn, get_flush_lsn(server_));
  while (send_lsn_ < end_lsn) {
    if (connection_->get_queued_bytes() >= kMaxQueuedBytes) return;
    const Lsn limit_lsn = send_lsn_ + server_.behavior.max_send_bytes;
    const Lsn message_end_lsn =
        std::min({end_lsn, Lsn{limit_lsn.value - limit_lsn.value % kWalPageBytes},
                  get_segment_lsn(send_lsn_) + kWalSegmentBytes});
    const WalDirectory& wal = server_.files.wal;
    const auto bytes = wal.read_bytes(wal.find_file_timeline(history, send_lsn_), send_lsn_,
                                      message_end_lsn - send_lsn_);
    if (!bytes) return fail_statement(sqlstate::kUndefinedFile, "the segment has been removed");
    connection_->send_copy(
        encode_message('d', postgres::encode_wal_header(send_lsn_, end_lsn) + *bytes));
    send_lsn_ = message_end_lsn;
    reported_flush_lsn_ = end_lsn;
  }
  if (has_parallel_flush_ && timeline_end_lsn == kMaxLsn) send_buffered_wal();
  has_sent_copy_done_ = send_lsn_ >= timeline_end_lsn;
  if (has_sent_copy_done_) connection_->send_copy(encode_message('c', ""));
}

/// As the module's early_sender.cc. Requires that all flushed WAL is sent.
void Session::send_buffered_wal() {
  const Lsn flush_lsn = server_.position.lsn;
  const Lsn end_lsn = sends_early() ? server_.get_insert_lsn() : flush_lsn;
  std::string bytes;
  if (send_lsn_ < end_lsn && get_segment_lsn(send_lsn_) == get_segment_lsn(end_lsn)) {
    bytes = server_.buffers.read_bytes(send_timeline_, send_lsn_, end_lsn - send_lsn_).value();
    server_.back_up_buffers();
    server_.report.add_count("total: early messages");
  }
  if (std::exchange(reported_flush_lsn_, flush_lsn) == flush_lsn && bytes.empty()) return;
  connection_->send_copy(
      encode_message('d', postgres::encode_wal_header(send_lsn_, flush_lsn) + bytes));
  send_lsn_ += bytes.size();
}

void Session::handle_copy_data(std::string_view body) {
  timeout_timer_->start(sender_timeout_);
  const postgres::ReceiverMessage message = postgres::parse_receiver_message(body).value();
  const auto* status = std::get_if<postgres::StandbyStatus>(&message);
  if (!status) return;
  reply_time_ = server_.loop.get_time();
  if (status->is_reply_requested && !has_sent_copy_done_) {
    connection_->send_copy(encode_message('d', postgres::encode_keepalive({send_lsn_})));
  }
  if (status->flush_lsn == Lsn{}) return;
  if (!slot_.empty()) server_.files.slots.at(slot_) = status->flush_lsn;
  if (!is_synchronous()) return;
  server_.release_commits(status->flush_lsn,
                          Term{postgres::decode_witness_name(application_name_).term});
}

void Session::finish_replication() {
  const postgres::TimelineRange range =
      postgres::find_timeline(get_own_history(server_), std::exchange(send_timeline_, 0)).value();
  slot_.clear();
  timeout_timer_->cancel();
  finish_statement(Rows{{std::to_string(range.next_timeline), format_lsn(range.end_lsn)}});
}

}  // namespace walwitness::simulation
