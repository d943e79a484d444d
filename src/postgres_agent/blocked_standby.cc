#include "postgres_agent/blocked_standby.h"

#include <algorithm>

#include "base/check.h"
#include "controller/reconfiguration/status_snapshot.h"
#include "io/local_files.h"
#include "postgres/module_protocol.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/rejoin/local_wal.h"
#include "protocol/failover_policy.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

/// For each replica up to this one, so that usually only one of them forks.
constexpr Duration kForkDelay = std::chrono::seconds(8);
constexpr Duration kLoginTimeout = std::chrono::seconds(2);

}  // namespace

BlockedStandby::BlockedStandby(ClusterClient& client, DataDirectory directory, std::string node)
    : client_(client),
      directory_(std::move(directory)),
      node_(std::move(node)),
      fork_marker_(directory_.get_sibling(".fork")) {}

bool BlockedStandby::must_fork(const Configuration& active,
                               const std::optional<LockFile>& lock_file) {
  const Member* replica = find_member(active.replicas, node_);
  const ServerActivity activity = lock_file ? read_server_activity(*lock_file) : ServerActivity{};
  // The WAL receiver starts only after the replay of the local WAL.
  const bool is_blocked = activity.has_receiver && (activity.has_waiting_login ||
                                                    lock_file->phase == LockFile::Phase::kStarting);
  Result<std::vector<Lsn>> final_lsns = std::vector<Lsn>{};
  if (is_blocked && replica && is_auto_failover_enabled(active))
    final_lsns = list_final_lsns(active);
  if (!final_lsns || final_lsns->empty()) {
    block_time_.reset();
    return false;
  }
  const TimePoint now = client_.get_loop().get_time();
  if (!block_time_) block_time_ = now;
  if (now - *block_time_ < kForkDelay * (replica - active.replicas.data() + 1)) return false;
  block_time_.reset();
  replayed_file_ = activity.replayed_file;
  return is_last_resort(active) && check_local_log(final_lsns->front());
}

/// The second login to a node uses another database, whose catalogs are not locked.
bool BlockedStandby::is_last_resort(const Configuration& active) {
  for (const Member& node : list_database_nodes(active)) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Result<PqResult> result =
          client_.run_query(active, node, std::string(get_state_query()), kLoginTimeout);
      if (!result) continue;
      const Result<NodeState> state = parse_state(*result);
      if (state && make_database_status(active, node.name, *state).unusable_reason.empty()) {
        return false;
      }
    }
  }
  return true;
}

Result<std::vector<Lsn>> BlockedStandby::list_final_lsns(const Configuration& active) {
  Configuration target = active;
  std::vector<Lsn> final_lsns;
  for (const Member& witness : list_witnesses(active)) {
    target.witness = witness;
    ASSIGN_OR_RETURN(const HostStatus host,
                     client_.call_witness(target, GetHostStatus{active.stream}));
    const StreamStatus* status = host.streams.empty() ? nullptr : &host.streams.front();
    if (!status || status->term != active.term || status->incarnation != witness.incarnation ||
        status->is_primary_connected) {
      return make_error(ErrorCode::kUnavailable, "the log on {} may not be final", witness.name);
    }
    final_lsns.push_back(status->flush_lsn);
  }
  return final_lsns;
}

Result<ControlData> BlockedStandby::read_control_data() const {
  ASSIGN_OR_RETURN(ControlData data, directory_.read_control_data());
  ClusterMetadata& metadata = data.metadata;
  // The control file can still have an earlier timeline.
  const auto timeline = static_cast<TimelineId>(
      std::strtoul(replayed_file_.substr(0, 8).c_str(), nullptr, /*base=*/16));
  if (timeline > metadata.timeline) {
    metadata.timeline = timeline;
    ASSIGN_OR_RETURN(metadata.history_files[timeline],
                     read_file(directory_.get_path() / "pg_wal" / get_history_file_name(timeline)));
    RETURN_IF_ERROR(validate_metadata(metadata));
  }
  return data;
}

Status BlockedStandby::check_local_log(Lsn end_lsn) const {
  ASSIGN_OR_RETURN(const ControlData data, read_control_data());
  // A recovery cannot end before it is consistent.
  end_lsn = std::max(end_lsn, data.min_recovery_lsn);
  ASSIGN_OR_RETURN(const bool has_log,
                   has_wal_up_to(directory_.get_path() / "pg_wal", data.metadata, end_lsn));
  if (has_log) return {};
  return make_error(ErrorCode::kLogGap, "the node lacks WAL below {}", format_lsn(end_lsn));
}

Status BlockedStandby::complete_local_log(const Configuration& active) {
  ASSIGN_OR_RETURN(const std::vector<Lsn> final_lsns, list_final_lsns(active));
  const auto longest = std::ranges::max_element(final_lsns);
  if (check_local_log(*longest)) return {};
  RETURN_IF_ERROR(check_local_log(final_lsns.front()));
  ASSIGN_OR_RETURN(const ControlData data, read_control_data());
  Configuration source = active;
  source.witness = list_witnesses(active)[longest - final_lsns.begin()];
  RETURN_IF_ERROR(fetch_witness_segments(client_, source, data.metadata, final_lsns.front(),
                                         *longest, directory_.get_path() / "pg_wal"));
  return check_local_log(*longest);
}

Status BlockedStandby::fork_timeline(const Configuration& active) {
  RETURN_IF_ERROR(directory_.stop_server());
  ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream_record(active.stream));
  if (record.active.term != active.term) return {};
  RETURN_IF_ERROR(complete_local_log(active));
  RETURN_IF_ERROR(write_file(fork_marker_, ""));
  // As after a handover, the node's log is not the witness's, and the module refuses reads.
  RETURN_IF_ERROR(append_setting(kUnverifiedLogSetting, "on"));
  filesystem::rename(directory_.get_path() / "standby.signal",
                     directory_.get_path() / "recovery.signal");
  Status status = directory_.run_crash_recovery();
  RETURN_IF_ERROR(restore_signal_file());
  return status;
}

Status BlockedStandby::restore_signal_file() const {
  const filesystem::path& path = directory_.get_path();
  if (!has_forked() || directory_.is_empty() || directory_.has_file("standby.signal") ||
      directory_.has_primary_slot() || read_lock_file(path)) {
    return {};
  }
  RETURN_IF_ERROR(check_no_orphan(path));
  RETURN_IF_ERROR(write_file(path / "standby.signal", ""));
  // The server removes this file before it writes the new timeline's history.
  if (filesystem::remove(path / "recovery.signal")) clear_fork();
  return {};
}

bool BlockedStandby::has_forked() const {
  return filesystem::exists(fork_marker_);
}

Status BlockedStandby::mark_diverged() const {
  if (!has_forked() || !directory_.has_file(kAutoConfigurationFile)) return {};
  return append_setting("primary_slot_name", kDivergedSlotName);
}

void BlockedStandby::clear_fork() const {
  filesystem::remove(fork_marker_);
}

Status BlockedStandby::append_setting(std::string_view name, std::string_view value) const {
  const filesystem::path path = directory_.get_path() / kAutoConfigurationFile;
  ASSIGN_OR_RETURN(const std::string content, read_file(path));
  const std::string line = fmt::format("\n{} = '{}'\n", name, value);
  return content.ends_with(line) ? Status{} : write_file(path, content + line);
}

}  // namespace walwitness::postgres
