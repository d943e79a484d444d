// The parts of StandbySession that run replication commands.

#include "base/logging.h"
#include "postgres/naming.h"
#include "postgres/slot_synchronization.h"
#include "postgres/standby_session.h"
#include "witness/retention/slot_table.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kMaxTemporarySlotCount = 16;

template <typename... Args>
tl::unexpected<SqlError> make_command_error(std::string_view sqlstate,
                                            fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<SqlError>({sqlstate, fmt::format(format, std::forward<Args>(args)...)});
}

tl::unexpected<SqlError> make_missing_slot_error(const std::string& name) {
  return make_command_error(sqlstate::kUndefinedObject,
                            "replication slot \"{}\" does not exist; the slots of a witness are "
                            "its stream's replicas (walwitness replica add)",
                            name);
}

}  // namespace

void StandbySession::run_query(std::string_view text) {
  if (client_->is_sql) {
    return send(answer_synchronization_query(cluster_, text) + encode_ready_for_query());
  }
  const Result<ReplicationCommand> command = parse_replication_command(text);
  const Result<ClusterMetadata>& metadata = cluster_.get_metadata();
  const CommandResult result =
      command && metadata
          ? run_command(*command, *metadata)
          : tl::unexpected(make_sql_error(command ? metadata.error() : command.error()));
  if (!result) send(encode_error(result.error(), /*is_fatal=*/false) + encode_ready_for_query());
}

StandbySession::CommandResult StandbySession::run_command(const ReplicationCommand& command,
                                                          const ClusterMetadata& metadata) {
  using Kind = ReplicationCommand::Kind;
  switch (command.kind) {
    case Kind::kEmpty:
      send(encode_message('I', "") + encode_ready_for_query());
      break;
    case Kind::kIdentifySystem:
      send_result("IDENTIFY_SYSTEM", {{"systemid", std::to_string(metadata.system_id.value)},
                                      {"timeline", std::to_string(cluster_.get_served_timeline())},
                                      {"xlogpos", format_lsn(get_identified_lsn())},
                                      {"dbname", std::nullopt}});
      break;
    case Kind::kShow:
      return show_setting(command.name, metadata);
    case Kind::kTimelineHistory:
      return send_history_file(*command.timeline, metadata);
    case Kind::kCreateSlot:
      return create_slot(command);
    case Kind::kReadSlot:
      read_slot(command.name, metadata);
      break;
    case Kind::kDropSlot:
      return drop_slot(command.name);
    case Kind::kStartReplication:
      return start_replication(command, metadata);
  }
  return {};
}

/// A WAL receiver that starts less than a segment above this position polls it until
/// wal_receiver_timeout, and in PostgreSQL 15.20 ignores its node's promotion meanwhile. It has no
/// other use for the position, and START_REPLICATION handles a node that is ahead.
Lsn StandbySession::get_identified_lsn() const {
  const Configuration& configuration = stream_.get_configuration();
  const std::string& name = client_->application_name;
  const bool is_node =
      name == configuration.primary.name || find_member(configuration.replicas, name);
  return is_node ? Lsn{} : cluster_.get_end_lsn();
}

StandbySession::CommandResult StandbySession::show_setting(const std::string& name,
                                                           const ClusterMetadata& metadata) {
  const std::map<std::string, std::string> settings = {
      {"wal_segment_size", fmt::format("{}MB", metadata.segment_bytes / kMiB)},
      {"wal_block_size", std::to_string(metadata.page_bytes)},
      {"data_directory_mode", metadata.data_directory_mode},
      {"server_version", metadata.server_version},
      {"transaction_read_only", "off"}};
  const auto setting = settings.find(name);
  if (setting == settings.end()) {
    return make_command_error(sqlstate::kUndefinedObject,
                              "unrecognized configuration parameter \"{}\"", name);
  }
  send_result("SHOW", {{name, setting->second}});
  return {};
}

StandbySession::CommandResult StandbySession::send_history_file(TimelineId timeline,
                                                                const ClusterMetadata& metadata) {
  if (timeline == 1 || timeline > std::min(metadata.timeline, cluster_.get_served_timeline())) {
    return make_command_error(sqlstate::kUndefinedFile, "the witness has no file \"{}\"",
                              get_history_file_name(timeline));
  }
  if (!may_target_skipped_timeline_) {
    // The primary is a standby again if it has restarted from a copy that precedes its promotion.
    const Configuration& configuration = stream_.get_configuration();
    may_target_skipped_timeline_ =
        is_skipped_timeline(metadata, timeline - 1) &&
        (find_member(configuration.replicas, client_->application_name) ||
         client_->application_name == configuration.primary.name);
  }
  // A standby targets the newest timeline of which it has the file, and leaves that only for a
  // descendant (rescanLatestTimeLine in xlogrecovery.c).
  const std::string content = *may_target_skipped_timeline_
                                  ? make_gapless_history_file(metadata, timeline)
                                  : get_history_file(metadata, timeline);
  send_result("TIMELINE_HISTORY",
              {{"filename", get_history_file_name(timeline)}, {"content", content}});
  return {};
}

const Member* StandbySession::find_replica(const std::string& slot_name) const {
  return find_replica_by_slot_name(stream_.get_configuration(), slot_name);
}

StandbySession::CommandResult StandbySession::create_slot(const ReplicationCommand& command) {
  if (find_replica(command.name) || temporary_slots_.contains(command.name)) {
    return make_command_error(sqlstate::kDuplicateObject, "replication slot \"{}\" already exists",
                              command.name);
  }
  if (!command.is_temporary) {
    return make_command_error(sqlstate::kFeatureNotSupported,
                              "create slot \"{}\" with walwitness replica add", command.name);
  }
  if (temporary_slots_.size() == kMaxTemporarySlotCount) {
    return make_command_error(sqlstate::kTooManyConnections,
                              "the limit is {} temporary slots per session",
                              kMaxTemporarySlotCount);
  }
  temporary_slots_.insert(command.name);
  send_result("CREATE_REPLICATION_SLOT", {{"slot_name", command.name},
                                          {"consistent_point", "0/0"},
                                          {"snapshot_name", std::nullopt},
                                          {"output_plugin", std::nullopt}});
  return {};
}

void StandbySession::read_slot(const std::string& name, const ClusterMetadata& metadata) {
  std::vector<Column> row = {{"slot_type"}, {"restart_lsn"}, {"restart_tli"}};
  const Member* replica = find_replica(name);
  if (replica || temporary_slots_.contains(name)) row[0].value = "physical";
  const Slot* slot = replica ? find_slot(stream_.get_durable_slots(), replica->name) : nullptr;
  if (slot && slot->state != SlotState::kBroken) {
    row[1].value = format_lsn(slot->flush_lsn);
    row[2].value = std::to_string(std::min(get_timeline_at(metadata, slot->flush_lsn).timeline,
                                           cluster_.get_served_timeline()));
  }
  send_result("READ_REPLICATION_SLOT", row);
}

StandbySession::CommandResult StandbySession::drop_slot(const std::string& name) {
  if (find_replica(name)) {
    return make_command_error(sqlstate::kFeatureNotSupported,
                              "drop slot \"{}\" with walwitness replica remove", name);
  }
  if (temporary_slots_.erase(name) == 0) return make_missing_slot_error(name);
  send_result("DROP_REPLICATION_SLOT", {});
  return {};
}

StandbySession::CommandResult StandbySession::start_replication(const ReplicationCommand& command,
                                                                const ClusterMetadata& metadata) {
  const bool has_slot = !command.name.empty() && !temporary_slots_.contains(command.name);
  const Member* replica =
      has_slot ? find_replica(command.name)
               : find_member(stream_.get_configuration().replicas, client_->application_name);
  if (has_slot && !replica) return make_missing_slot_error(command.name);

  const TimelineId served_timeline = cluster_.get_served_timeline();
  const TimelineId timeline_id = command.timeline.value_or(served_timeline);
  const std::optional<TimelineRange> timeline = find_timeline(metadata, timeline_id);
  if (!timeline || timeline_id > served_timeline) {
    return make_command_error(sqlstate::kInternalError,
                              "requested timeline {} is not in this server's history", timeline_id);
  }
  if (command.start_lsn > timeline->end_lsn) {
    return make_command_error(
        sqlstate::kInternalError,
        "requested starting point {} on timeline {} is not in this server's history",
        format_lsn(command.start_lsn), timeline_id);
  }
  if (timeline_id < served_timeline && command.start_lsn == timeline->end_lsn) {
    finish_replication(timeline);
    return {};
  }
  const std::string replica_name = replica ? replica->name : "";
  if (std::exchange(replica_, replica_name) != replica_name) {
    checked_lsn_ = slot_limit_lsn_ = std::nullopt;
  }
  if (replica) {
    log_info("stream {}: replica {} at {} streams from {} on timeline {}", cluster_.get_name(),
             replica_, client_->connection->get_peer_address(), format_lsn(command.start_lsn),
             timeline_id);
  }
  send(encode_message('W', std::string(3, '\0')));
  state_ = State::kStreaming;
  sender_ = std::make_unique<WalSender>(
      cluster_,
      WalSender::Output{*client_->connection, *sent_bytes_, client_->accepts_compression,
                        client_->stored_end_lsn.value_or(Lsn{})},
      replica_, slot_limit_lsn_, command.start_lsn, timeline_id, term_request_index_,
      WalSender::Handlers{.on_timeline_end =
                              [this](TimelineRange ended_timeline) {
                                send(encode_message('c', ""));
                                state_ = State::kEndingTimeline;
                                ended_timeline_ = ended_timeline;
                                sender_.reset();
                              },
                          .on_failed = [this](const SqlError& error) { fail_replication(error); }});
  return {};
}

}  // namespace walwitness::postgres
