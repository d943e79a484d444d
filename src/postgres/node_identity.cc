#include "postgres/node_identity.h"

#include "base/check.h"
#include "postgres/naming.h"
#include "postgres/session_options.h"
#include "protocol/messages.h"

namespace walwitness::postgres {
namespace {

/// Shared by the callbacks of the queued commands, which the connection owns and runs in order.
class IdentityQuery : public std::enable_shared_from_this<IdentityQuery> {
 public:
  IdentityQuery(ReplicationConnection& connection, std::map<TimelineId, std::string> known_files,
                Callback<NodeIdentity> on_done)
      : connection_(connection), on_done_(std::move(on_done)) {
    metadata_.history_files = std::move(known_files);
  }

  void start() {
    queue_command("SHOW wal_segment_size", [this](const Result<PqResult>& result) -> Status {
      RETURN_IF_ERROR(result);
      ASSIGN_OR_RETURN(metadata_.segment_bytes,
                       parse_size_setting("wal_segment_size", result->get_text(0, 0)));
      return {};
    });
    queue_command("SHOW wal_block_size", [this](const Result<PqResult>& result) -> Status {
      RETURN_IF_ERROR(result);
      ASSIGN_OR_RETURN(metadata_.page_bytes,
                       parse_unsigned("wal_block_size", result->get_text(0, 0)));
      return {};
    });
    queue_command("SHOW data_directory_mode", [this](const Result<PqResult>& result) -> Status {
      RETURN_IF_ERROR(result);
      metadata_.data_directory_mode = result->get_text(0, 0);
      return {};
    });
    queue_command("IDENTIFY_SYSTEM", std::bind_front(&IdentityQuery::handle_system, this));
  }

 private:
  void queue_command(std::string text, std::function<Status(const Result<PqResult>&)> handle) {
    ++pending_count_;
    connection_.execute(std::move(text), [self = shared_from_this(), handle = std::move(handle)](
                                             const Result<PqResult>& result) {
      if (self->on_done_) self->finish_command(handle(result));
    });
  }

  Status handle_system(const Result<PqResult>& result) {
    RETURN_IF_ERROR(result);
    ASSIGN_OR_RETURN(metadata_.system_id.value, parse_unsigned("systemid", result->get_text(0, 0)));
    ASSIGN_OR_RETURN(metadata_.timeline, parse_timeline_id(result->get_text(0, 1)));
    ASSIGN_OR_RETURN(identity_.flush_lsn, parse_lsn(result->get_text(0, 2)));
    metadata_.server_version = connection_.get_server_parameter("server_version");
    std::erase_if(metadata_.history_files, [current = metadata_.timeline](const auto& file) {
      return file.first >= current || current - file.first >= kMaxHistoryFileCount;
    });
    for (TimelineId timeline = metadata_.timeline;
         timeline > 1 && metadata_.timeline - timeline < kMaxHistoryFileCount; --timeline) {
      if (metadata_.history_files.contains(timeline)) continue;
      queue_command(fmt::format("TIMELINE_HISTORY {}", timeline),
                    std::bind_front(&IdentityQuery::handle_history_file, this, timeline));
    }
    return {};
  }

  Status handle_history_file(TimelineId timeline, const Result<PqResult>& result) {
    if (!result && result.error().code == ErrorCode::kNotFound) return {};
    RETURN_IF_ERROR(result);
    metadata_.history_files[timeline] = result->get_text(0, 1);
    return {};
  }

  void finish_command(Status status) {
    if (status && --pending_count_ > 0) return;
    if (status) status = validate_metadata(metadata_);
    if (!status) return std::exchange(on_done_, {})(make_error(status.error()));
    std::exchange(on_done_, {})(std::move(identity_));
  }

  ReplicationConnection& connection_;
  Callback<NodeIdentity> on_done_;
  NodeIdentity identity_;
  ClusterMetadata& metadata_ = identity_.metadata;
  size_t pending_count_ = 0;
};

}  // namespace

PqOptions make_node_options(const Configuration& configuration, const Member& node,
                            const std::string& password_file, ConnectionPurpose purpose) {
  PqOptions options{.address = node.address,
                    .parameters = {{"user", get_setting(configuration, kReplicationUserSetting)},
                                   {"sslmode", get_setting(configuration, kSslModeSetting)},
                                   {"application_name", std::string(kAuxiliaryApplicationName)}},
                    .connect_timeout = kSessionTimeout};
  if (!password_file.empty()) options.parameters["passfile"] = password_file;
  if (purpose == ConnectionPurpose::kMonitor || purpose == ConnectionPurpose::kCheckIncarnation) {
    options.parameters["dbname"] = get_setting(configuration, kDatabaseSetting);
    options.parameters["options"] = make_session_options("-c statement_timeout=4s");
    if (purpose == ConnectionPurpose::kMonitor) return options;
    // Such a session runs SQL too, and connects while clients use up max_connections. Without the
    // module, it fires login triggers, whose commits must not wait for this witness.
    options.parameters["replication"] = "database";
    options.parameters["options"] = make_session_options("-c synchronous_commit=local");
    return options;
  }
  options.parameters["dbname"] = "replication";
  options.parameters["replication"] = "true";
  // Until this timeout, a half-open connection holds the slot and blocks a shutdown.
  options.parameters["options"] = make_session_options("-c wal_sender_timeout=5s");
  return options;
}

void query_node_identity(ReplicationConnection& connection,
                         std::map<TimelineId, std::string> known_files,
                         Callback<NodeIdentity> on_done) {
  std::make_shared<IdentityQuery>(connection, std::move(known_files), std::move(on_done))->start();
}

Status check_node_log(const NodeIdentity& node, const ClusterMetadata& stored, Lsn end_lsn) {
  const ClusterMetadata& offered = node.metadata;
  if (offered.system_id != stored.system_id || offered.segment_bytes != stored.segment_bytes ||
      offered.page_bytes != stored.page_bytes) {
    return make_error(ErrorCode::kWrongSystemId,
                      "the node has system_id={}, wal_segment_size={} and wal_block_size={}; "
                      "expected {}, {} and {}",
                      offered.system_id, offered.segment_bytes, offered.page_bytes,
                      stored.system_id, stored.segment_bytes, stored.page_bytes);
  }
  if (const Lsn fork_lsn = find_timeline_divergence(stored, offered); fork_lsn < end_lsn) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "the node's timeline {} forks from timeline {} at {}, below {}",
                      offered.timeline, stored.timeline, format_lsn(fork_lsn), format_lsn(end_lsn));
  }
  if (node.flush_lsn < end_lsn) {
    return make_error(ErrorCode::kLogNotRetained, "the node's WAL ends at {}, below {}",
                      format_lsn(node.flush_lsn), format_lsn(end_lsn));
  }
  return {};
}

}  // namespace walwitness::postgres
