#include "postgres_control/rejoin/rejoin.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "io/local_files.h"
#include "operator/command.h"
#include "postgres/naming.h"
#include "postgres/rewind_protocol.h"
#include "postgres/session_options.h"
#include "postgres_control/node/process_work.h"
#include "postgres_control/node/standby_file.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni_login.h"
#include "postgres_control/promotion/data_losses.h"
#include "postgres_control/promotion/wal_sample.h"
#include "postgres_control/readiness/failover_slots.h"
#include "postgres_control/readiness/tablespace_marker.h"
#include "postgres_control/rejoin/copy_monitor.h"
#include "postgres_control/rejoin/directory_checks.h"
#include "postgres_control/rejoin/local_wal.h"
#include "postgres_control/rejoin/lock_file.h"
#include "postgres_control/rejoin/rejoin_files.h"
#include "postgres_control/rejoin/wal_completion.h"
#include "protocol/colocation.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

/// Times RejoinRequest::timeout.
constexpr int kStallTimeoutFactor = 3;
constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(500);
constexpr Duration kBackfillTimeout = std::chrono::seconds(5);
/// How long a demoted node waits for the promotion of its successor.
constexpr Duration kSuccessorTimeout = std::chrono::seconds(3);

/// How long another standby may take to connect to the witness of a new term.
constexpr Duration kOtherStandbyTimeout = std::chrono::seconds(3);
/// A throttled witness whose commit_lsn stands still for this long waits at its cap.
constexpr Duration kCapStallTimeout = std::chrono::seconds(3);

constexpr std::string_view kTablespaceQuery = R"(
SELECT name, oid, location, (pg_stat_file(format('pg_tblspc/%s/%s', oid, name), true)).isdir
FROM pg_control_system()
  CROSS JOIN format('PG_%s_%s', current_setting('server_version_num')::int / 10000,
    catalog_version_no) AS name
  LEFT JOIN (pg_tablespace
    CROSS JOIN pg_tablespace_location(oid) AS location) ON starts_with(location, '/'))";

/// The result has no symbolic link and no trailing slash.
filesystem::path resolve_path(const filesystem::path& path) {
  const filesystem::path resolved = filesystem::weakly_canonical(filesystem::absolute(path));
  return resolved.has_filename() ? resolved : resolved.parent_path();
}

/// pg_wal can be on another file system.
void link_or_copy_file(const filesystem::path& source, const filesystem::path& target) {
  std::error_code error;
  filesystem::create_hard_link(source, target, error);
  if (error) filesystem::copy_file(source, target);
}

/// The server removes the status file of an archived segment only together with that segment.
void remove_orphaned_status_files(const filesystem::path& wal_directory) {
  for (const auto& entry : filesystem::directory_iterator(wal_directory / "archive_status")) {
    const filesystem::path& path = entry.path();
    if (path.extension() == ".done" && !filesystem::exists(wal_directory / path.stem())) {
      filesystem::remove(path);
    }
  }
}

/// Changes the node's data in place only while another standby could take over. Otherwise it
/// prepares a copy beside the data, and needs no primary once it has begun to install that.
class Rejoin {
 public:
  Rejoin(ClusterClient& client, const RejoinRequest& request)
      : client_(client),
        request_(request),
        directory_(make_data_directory(request)),
        files_(directory_),
        work_directory_(files_.get_work_directory()) {}

  Status run() {
    RETURN_IF_ERROR(directory_.check_owner());
    RETURN_IF_ERROR(read_membership());
    if (has_external_leader(active_) && !request_.should_start) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "Patroni would recover a stopped base backup as a primary; omit --no-start, "
          "and start Patroni once the server runs");
    }
    // A demotion can end while this waits, and its successor can be lost.
    const TimePoint deadline = client_.get_loop().get_time() + request_.timeout;
    for (Status status;
         !(status = wait_for_stream(std::min(kSuccessorTimeout, request_.timeout)));) {
      if (is_demoted()) return start_without_primary();
      if (client_.get_loop().get_time() >= deadline) return status;
    }
    RETURN_IF_ERROR(check_directory());
    RETURN_IF_ERROR(check_server());
    filesystem::create_directories(work_directory_);
    filesystem::permissions(work_directory_, filesystem::perms::owner_all);
    const FileDescriptor lock(::open(work_directory_.c_str(), O_RDONLY | O_CLOEXEC));
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
      return make_error(ErrorCode::kConflict, "another rejoin uses {}", work_directory_.string());
    }
    RETURN_IF_ERROR(sync_path(work_directory_.parent_path()));
    RETURN_IF_ERROR(request_.on_stopping());
    RETURN_IF_ERROR(directory_.stop_server());
    // An archive_command would store the files that the repair is rewriting.
    RETURN_IF_ERROR(client_.wait_until(request_.timeout,
                                       [&] { return check_no_orphan(directory_.get_path()); }));
    // The node can have been chosen for a promotion, or replayed more log, before it stopped.
    RETURN_IF_ERROR(wait_for_stream());
    RETURN_IF_ERROR(check_directory());
    RETURN_IF_ERROR(restore_data());
    RETURN_IF_ERROR(configure_standby());
    RETURN_IF_ERROR(update_tablespace_markers(directory_, tablespaces_));
    if (is_demoted()) RETURN_IF_ERROR(convert_failover_slots(directory_));
    copy_slots();
    RETURN_IF_ERROR(files_.finish_rejoin());
    return request_.should_start ? start_standby() : Status{};
  }

  Result<DroppedWal> list_dropped_transactions() {
    RETURN_IF_ERROR(directory_.check_owner());
    RETURN_IF_ERROR(read_membership());
    RETURN_IF_ERROR(wait_for_stream());
    if (directory_.is_empty() || is_incomplete()) {
      return make_error(ErrorCode::kNotFound, "{} has no complete data",
                        directory_.get_path().string());
    }
    RETURN_IF_ERROR(check_identity());
    ASSIGN_OR_RETURN(const ControlData data, directory_.read_control_data());
    ASSIGN_OR_RETURN(const bool is_on_history, is_standby_on_history(data));
    return is_on_history ? DroppedWal{kMaxLsn} : read_wal_after_fork(data, SIZE_MAX);
  }

 private:
  bool is_incomplete() const { return files_.is_incomplete(); }

  bool is_demoted() const {
    return !request_.needs_base_backup && !is_incomplete() &&
           !read_lock_file(directory_.get_path()) && directory_.is_demoted();
  }

  Status start_without_primary() const {
    report_progress("the stream has no primary, and the node is a standby that can take over");
    RETURN_IF_ERROR(convert_failover_slots(directory_));
    return request_.should_start ? directory_.start_server(request_.timeout) : Status{};
  }

  void report_progress(const std::string& step) const {
    client_.report_progress(step);
    request_.on_progress(step);
  }

  ProcessMonitor monitor_copy(const std::string& step, bool prints_progress) {
    report_progress(step);
    CopyMonitorOptions options{.source_timeout = request_.timeout,
                               .on_output = [this, step](const std::string& line) {
                                 request_.on_progress(line.empty() ? step : step + ": " + line);
                               }};
    if (prints_progress) options.stall_timeout = kStallTimeoutFactor * request_.timeout;
    return make_copy_monitor(client_, active_, std::move(options));
  }

  /// Without a valid file crash recovery fails, and a base backup would replace reusable data.
  Status check_config_file() const {
    if (is_incomplete()) return {};
    if (!request_.config_file.empty() || directory_.has_file("postgresql.conf")) {
      RETURN_IF_ERROR(directory_.read_setting("primary_conninfo"));
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has no postgresql.conf; pass --config-file, which on Debian is "
                      "/etc/postgresql/VERSION/CLUSTER/postgresql.conf",
                      directory_.get_path().string());
  }

  Result<StreamRecord> read_membership() {
    ASSIGN_OR_RETURN(StreamRecord record, client_.read_stream_record(request_.stream));
    active_ = record.active;
    if (find_member(active_.replicas, request_.node)) return record;
    return make_error(ErrorCode::kInvalidArgument, "{} is {} of stream {}", request_.node,
                      request_.node == active_.primary.name ? "the primary" : "not a node",
                      request_.stream);
  }

  /// The node's data can be replaced only while another node is a primary that the witness accepts.
  Status wait_for_stream() { return wait_for_stream(request_.timeout); }

  Status wait_for_stream(Duration timeout) {
    return client_.wait_until(timeout, [&]() -> Status {
      ASSIGN_OR_RETURN(const StreamRecord record, read_membership());
      ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active_));
      ASSIGN_OR_RETURN(primary_, client_.read_state(active_, active_.primary));
      RETURN_IF_ERROR(check_claim(active_, active_.term, primary_));
      if (!record.pending && witness.is_primary_connected && !primary_.is_in_recovery) return {};
      return make_error(ErrorCode::kUnavailable, "stream {} has no primary that commits",
                        request_.stream);
    });
  }

  Status check_identity() const {
    const std::string path = directory_.get_path();
    const auto get_term = [](const auto& slot) { return Term{decode_witness_name(slot).term}; };
    if (std::ranges::count(directory_.list_slots(), active_.term, get_term) > 0) {
      return make_error(ErrorCode::kInvalidArgument, "{} belongs to the primary, {}", path,
                        active_.primary.name);
    }
    if (files_.is_checked(active_.system_id)) return {};
    ASSIGN_OR_RETURN(const SystemId system_id, directory_.read_system_id());
    if (system_id != active_.system_id) {
      return make_error(ErrorCode::kWrongSystemId,
                        "{} holds another database than stream {}, and is left unchanged", path,
                        request_.stream);
    }
    RETURN_IF_ERROR(check_config_file());
    return check_attached_stream(directory_, active_);
  }

  Status check_directory() const {
    if (directory_.is_empty()) return {};
    RETURN_IF_ERROR(check_identity());
    if (request_.may_discard_commits || files_.is_checked(active_.system_id)) return {};
    ASSIGN_OR_RETURN(const ControlData data, directory_.read_control_data());
    RETURN_IF_ERROR(check_lost_commits(data));
    RETURN_IF_ERROR(check_other_primaries(client_, active_, directory_));
    RETURN_IF_ERROR(check_no_override(directory_, data));
    const Lsn fork_lsn = find_timeline_divergence(data.metadata, primary_.metadata);
    RETURN_IF_ERROR(check_override_record(directory_, limit_to_early_fork(data, fork_lsn)));
    return is_module_required(active_) ? Status{}
                                       : check_unconfirmed_commits(directory_, data, fork_lsn);
  }

  Status check_server() const {
    if (directory_.is_empty()) return {};
    RETURN_IF_ERROR(check_running_server(
        client_, active_, *find_member(active_.replicas, request_.node), directory_));
    return check_exclusive_links(client_, active_, files_.list_links());
  }

  /// A standby's WAL receiver can have overwritten records that the node has replayed.
  bool may_have_early_fork(const ControlData& data) const {
    return directory_.has_file(kEarlySenderMarkerPath) && !data.was_standby &&
           find_timeline(primary_.metadata, data.metadata.timeline) &&
           find_timeline_divergence(data.metadata, primary_.metadata) != kMaxLsn;
  }

  /// Returns `lsn`, or the node's early fork if that is lower.
  Lsn limit_to_early_fork(const ControlData& data, Lsn lsn) const {
    if (lsn == kMaxLsn || !may_have_early_fork(data)) return lsn;
    const Result<EarlyFork> fork =
        find_early_fork(client_, active_, directory_, data.metadata, primary_.metadata);
    return fork ? std::min(lsn, fork->lsn) : lsn;
  }

  /// Log beyond the fork is unacknowledged, unless a promotion was allowed to lose commits.
  Status check_lost_commits(const ControlData& data) const {
    const Lsn loss_lsn = get_data_loss_lsn(active_);
    if (loss_lsn == Lsn{}) return {};
    const Lsn fork_lsn = find_timeline_divergence(data.metadata, primary_.metadata);
    ASSIGN_OR_RETURN(const bool is_on_history, is_standby_on_history(data));
    ASSIGN_OR_RETURN(const bool is_later_primary, was_primary_after_data_loss());
    if (is_on_history || !may_share_lossy_timeline(data, fork_lsn) ||
        (is_later_primary && fork_lsn > loss_lsn)) {
      return {};
    }
    // This runs again once the server has stopped.
    ASSIGN_OR_RETURN(const DroppedWal wal, read_wal_after_fork(data, /*max_record_count=*/1));
    if (wal.records.empty() && wal.problem.empty()) return {};
    return make_error(ErrorCode::kDataLoss,
                      "{} may hold the only copy of commits, which --allow-data-loss or "
                      "--trust-disk can have dropped when it ended the log "
                      "at {}{}; list them with 'postgres dropped-transactions', save what you "
                      "need, then pass --discard-lost-commits",
                      directory_.get_path().string(), format_lsn(loss_lsn),
                      wal.problem.empty() ? "" : " (" + wal.problem + ")");
  }

  Result<DroppedWal> read_wal_after_fork(const ControlData& data, size_t max_record_count) const {
    ASSIGN_OR_RETURN(Lsn start_lsn,
                     find_dropped_wal_start(directory_, data, active_, primary_.metadata));
    start_lsn = limit_to_early_fork(data, start_lsn);
    if (start_lsn == kMaxLsn || directory_.has_file("backup_label")) {
      return DroppedWal{.start_lsn = kMaxLsn,
                        .problem = "its files do not show where it has left the stream's history"};
    }
    const DroppedWalLimits limits{max_record_count,
                                  read_lock_file(directory_.get_path()).has_value()};
    ASSIGN_OR_RETURN(DroppedWal wal,
                     read_dropped_wal(directory_.get_path() / "pg_wal", data, start_lsn, limits));
    // A WAL receiver rewrites its segment from the start, and no timeline tells the two logs apart.
    if (data.was_standby &&
        start_lsn < find_timeline_divergence(data.metadata, primary_.metadata)) {
      wal.problem =
          "the standby can have overwritten its WAL with the stream's, which has the same timeline "
          "after " +
          format_lsn(start_lsn);
    }
    return wal;
  }

  /// Returns false if the node left the stream's history on a timeline that lost no commit.
  bool may_share_lossy_timeline(const ControlData& data, Lsn fork_lsn) const {
    const auto get_timeline_below = [&](Lsn lsn) {
      return get_timeline_at(primary_.metadata, Lsn{lsn.value - 1});
    };
    const TimelineRange timeline = get_timeline_below(get_data_loss_lsn(active_));
    const Lsn previous_lsn = get_previous_data_loss_lsn(active_);
    // A standby's control file can name an earlier timeline than its WAL has.
    const bool has_left_before = !data.was_standby && fork_lsn <= timeline.begin_lsn;
    return (!has_left_before && fork_lsn <= timeline.end_lsn) ||
           (previous_lsn != Lsn{} && fork_lsn <= get_timeline_below(previous_lsn).end_lsn);
  }

  /// A primary that stays through an override continues its timeline with the stream's log.
  Result<bool> was_primary_after_data_loss() const {
    ASSIGN_OR_RETURN(const std::string names, directory_.read_setting("synchronous_standby_names"));
    const Term promised_term = parse_witness_list(names).term;
    if (!directory_.has_primary_slot() || promised_term == Term{}) return false;
    // A seal replaces the slot of the node's term, and promises a later term.
    const Term slot_term = directory_.find_slot_term();
    const Term term = slot_term != Term{} ? slot_term : Term{promised_term.value - 1};
    return find_dropped_log_start(active_, term, Lsn{}) == kMaxLsn;
  }

  Result<bool> is_standby_on_history(const ControlData& data) const {
    if (!(data.was_standby || directory_.has_begun_demotion()) || directory_.has_primary_slot() ||
        !find_timeline(primary_.metadata, data.metadata.timeline) ||
        data.min_recovery_lsn > find_timeline_divergence(data.metadata, primary_.metadata)) {
      return false;
    }
    ASSIGN_OR_RETURN(const std::string slot_name, directory_.read_setting("primary_slot_name"));
    ASSIGN_OR_RETURN(const bool has_diverged, has_diverged_wal(directory_.get_path() / "pg_wal",
                                                               data.metadata, primary_.metadata));
    ASSIGN_OR_RETURN(const bool has_dropped_log, has_log_past_data_loss(data));
    return slot_name != kDivergedSlotName && !has_diverged && !has_dropped_log;
  }

  /// A term that drops commits and keeps its primary has no new timeline that could show this.
  Result<bool> has_log_past_data_loss(const ControlData& data) const {
    ASSIGN_OR_RETURN(const std::string names, directory_.read_setting("synchronous_standby_names"));
    const Lsn start_lsn =
        find_dropped_log_start(active_, parse_witness_list(names).term,
                               find_timeline(data.metadata, data.metadata.timeline)->begin_lsn);
    if (start_lsn == kMaxLsn) return false;
    if (data.min_recovery_lsn > start_lsn) return true;
    return has_record_after(directory_.get_path() / "pg_wal", data.metadata, start_lsn);
  }

  Status read_tablespaces() {
    ASSIGN_OR_RETURN(const PqResult result,
                     client_.run_query(active_, active_.primary, std::string(kTablespaceQuery)));
    tablespaces_ = {result.get_text(0, 0)};
    for (size_t row_index = 0; row_index < result.rows.size(); ++row_index) {
      const std::string oid = result.get_text(row_index, 1);
      if (oid.empty()) continue;
      tablespaces_.locations[oid] = result.get_text(row_index, 2);
      if (result.get_text(row_index, 3) == "t") continue;
      return make_error(ErrorCode::kDataLoss,
                        "tablespace {} of primary {} has no data in {}, so this node can hold its "
                        "only copy; restore it on the primary, or if it held no table, create the "
                        "directory {} there",
                        oid, active_.primary.name, result.get_text(row_index, 2),
                        tablespaces_.version_directory);
    }
    return {};
  }

  /// Returns false if the loss of the primary's machine could leave this node's data as the only
  /// complete copy.
  bool has_other_standby() {
    bool is_connected = false;
    std::ignore = client_.wait_until(kOtherStandbyTimeout, [&]() -> Status {
      ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active_));
      Status status;
      for (const SlotStatus& other : witness.slots) {
        const Member* replica = find_member(active_.replicas, other.slot.replica);
        if (!replica || replica->name == request_.node || other.slot.state != SlotState::kActive ||
            are_colocated(active_.primary, *replica)) {
          continue;
        }
        is_connected |= other.is_connected;
        status = make_error(ErrorCode::kUnavailable, "{} is not connected", replica->name);
      }
      return is_connected ? Status{} : status;
    });
    return is_connected;
  }

  Status check_tablespaces() const {
    RETURN_IF_ERROR(files_.check_tablespaces(tablespaces_));
    return update_tablespace_markers(directory_, tablespaces_);
  }

  Status restore_data() {
    RETURN_IF_ERROR(read_tablespaces());
    RETURN_IF_ERROR(files_.restore_local_files());
    files_.remove_copy(tablespaces_);
    // The volume may only be unmounted, so the data stays valid until a copy is complete.
    const Status completeness = check_tablespaces();
    if (!completeness) {
      report_progress("the existing data is incomplete: " + completeness.error().message);
    } else if (!request_.needs_base_backup && !is_incomplete() && !directory_.is_empty()) {
      Status status = reuse_data();
      RETURN_IF_ERROR(files_.restore_local_files());
      if (status) return {};
      // A copy of the whole database is no remedy for a primary that does not answer.
      const ErrorCode code = status.error().code;
      if (code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable ||
          code == ErrorCode::kConflict)
        return status;
      report_progress("the existing data cannot be reused: " + status.error().message);
    }
    ASSIGN_OR_RETURN(const bool is_broken, is_slot_broken());
    if (is_broken) RETURN_IF_ERROR(begin_resync());
    return replace_data();
  }

  /// The slot stays at the fork until the server has replayed its local WAL. If it could break
  /// meanwhile, a resync moves it to the end of the log, and the node gets the WAL up to there now.
  Status complete_rewound_log(const DataDirectory& target) {
    ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active_));
    ASSIGN_OR_RETURN(const SlotStatus own, client_.get_slot_status(active_, request_.node));
    const bool is_near_cap =
        own.slot.flush_lsn + witness.effective_cap_bytes / 4 < witness.commit_lsn;
    const bool may_break = std::ranges::any_of(witness.slots, [](const SlotStatus& other) {
      return other.is_connected && other.slot.state == SlotState::kActive;
    });
    const bool needs_resync = own.slot.state == SlotState::kBroken || (is_near_cap && may_break);
    if (needs_resync) RETURN_IF_ERROR(begin_resync());
    Status status =
        fetch_missing_wal(client_, active_, primary_, fork_lsn_, target.get_path() / "pg_wal");
    if (status || needs_resync || own.slot.state == SlotState::kResyncing) return status;
    // The rewound data is valid without it, and a failure would cost a base backup.
    report_progress("the server must stream WAL before it opens: " + status.error().message);
    return {};
  }

  void copy_slots() {
    const Status status = copy_failover_slots(client_, active_, primary_.metadata, directory_);
    if (!status) report_progress("a failover slot was not copied: " + status.error().message);
  }

  Result<bool> is_slot_broken() {
    ASSIGN_OR_RETURN(const SlotStatus slot, client_.get_slot_status(active_, request_.node));
    return slot.slot.state == SlotState::kBroken;
  }

  Status begin_resync() {
    RETURN_IF_ERROR(client_.call_witness(
        active_, BeginResync{active_.stream, active_.system_id, active_.term, request_.node}));
    has_moved_slot_ = true;
    return {};
  }

  /// A copy holds the primary's newest log. Until the witness has that too, a failover can drop
  /// commits that the node would show. `is_backup` means that the copy opens without more log.
  Status confirm_copied_log(bool is_backup) {
    const Status status = wait_for_end_record(is_backup);
    if (status) return {};
    return make_error(status.error().code,
                      "the copy holds log that the witness has not confirmed, so run this command "
                      "again: {}",
                      status.error().message);
  }

  Status wait_for_end_record(bool is_backup) {
    const Member source = active_.primary;
    ASSIGN_OR_RETURN(const PqResult result,
                     client_.run_query(active_, source, make_end_record_query(request_.node)));
    ASSIGN_OR_RETURN(const Lsn end_lsn, parse_lsn(result.get_text(0, 0)));
    RETURN_IF_ERROR(client_.wait_until(request_.timeout, [&]() -> Status {
      RETURN_IF_ERROR(read_membership());
      return active_.primary.name == source.name ? check_witness_log(end_lsn, is_backup) : Status{};
    }));
    ASSIGN_OR_RETURN(const NodeState state, client_.read_state(active_, active_.primary));
    if (active_.primary.name == source.name && state.incarnation == primary_.incarnation) return {};
    return make_error(ErrorCode::kConflict, "{} has restarted or is no longer the primary",
                      source.name);
  }

  /// Returns true if the old data and the log that `slot` retains can be the only second copy of
  /// the database, so that `slot` must not move before the new copy is installed.
  bool is_last_second_copy(const Slot& slot) {
    return slot.state != SlotState::kBroken && !has_moved_slot_ && !directory_.is_empty() &&
           !is_incomplete() && !has_other_standby();
  }

  Status check_witness_log(Lsn end_lsn, bool is_backup) {
    ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active_));
    if (witness.commit_lsn >= end_lsn) return {};
    // At its cap the witness takes no log, and the copy needs none of what this slot retains.
    ASSIGN_OR_RETURN(const SlotStatus slot, client_.get_slot_status(active_, request_.node));
    const TimePoint now = client_.get_loop().get_time();
    if (std::exchange(stall_lsn_, witness.commit_lsn) != witness.commit_lsn) stall_time_ = now;
    const auto is_further_behind = [&](const SlotStatus& other) {
      return other.slot.state == SlotState::kActive && other.slot.flush_lsn < slot.slot.flush_lsn;
    };
    // The incomplete record at the end of the log counts against the cap, but not in commit_lsn.
    const bool is_record_blocked = slot.slot.state == SlotState::kActive &&
                                   now - stall_time_ >= kCapStallTimeout &&
                                   std::ranges::none_of(witness.slots, is_further_behind);
    if (!witness.throttle_reason.empty() &&
        (is_record_blocked ||
         slot.slot.flush_lsn + witness.effective_cap_bytes / 2 < witness.commit_lsn)) {
      if (is_backup && is_last_second_copy(slot.slot)) {
        // The slot advances once the installed copy runs. Until the witness has its log, the module
        // refuses reads, and without another replica no failover can drop that log.
        if (!is_module_required(active_) && active_.replicas.size() > 1) {
          return make_error(ErrorCode::kUnavailable,
                            "the stream waits at its cap, and the old data can be its only second "
                            "copy. First start a standby, remove the other standbys, or if the "
                            "old data is damaged, empty {}",
                            directory_.get_path().string());
        }
        report_progress("the stream waits at its cap until this standby runs");
        return {};
      }
      RETURN_IF_ERROR(begin_resync());
    }
    return make_error(ErrorCode::kTimeout, "its log ends at {}, below {}. {}",
                      format_lsn(witness.commit_lsn), format_lsn(end_lsn), witness.throttle_reason);
  }

  Status reuse_data() {
    ASSIGN_OR_RETURN(ControlData data, directory_.read_control_data());
    fork_lsn_ = find_timeline_divergence(data.metadata, primary_.metadata);
    ASSIGN_OR_RETURN(const bool is_broken, is_slot_broken());
    if (is_broken) RETURN_IF_ERROR(check_fork_segment(data));
    if (!data.was_standby && !data.is_shut_down) {
      if (directory_.has_file("backup_label")) {
        return make_error(ErrorCode::kCorruption, "it is a backup that has not been recovered");
      }
      // After an interrupted demotion, a crash recovery would write the first record past the fork.
      ASSIGN_OR_RETURN(const bool can_recover_as_standby, is_standby_on_history(data));
      if (!can_recover_as_standby) {
        filesystem::remove(directory_.get_path() / "standby.signal");
        RETURN_IF_ERROR(directory_.run_crash_recovery());
        ASSIGN_OR_RETURN(data, directory_.read_control_data());
      }
    }
    ASSIGN_OR_RETURN(const bool is_on_history, is_standby_on_history(data));
    if (is_on_history) {
      RETURN_IF_ERROR(check_log_continues(data));
      report_progress("the node is already a standby on the stream's history");
      return {};
    }
    RETURN_IF_ERROR(verify_fork(data));
    // A shutdown checkpoint is the last record, and pg_rewind would find nothing to do.
    if (!is_broken && data.is_shut_down && !data.was_standby && data.checkpoint_lsn < fork_lsn_) {
      RETURN_IF_ERROR(check_log_continues(data));
      report_progress("the node was shut down cleanly, and the stream has all of its log");
      return directory_.demote_primary();
    }
    if (is_broken) RETURN_IF_ERROR(begin_resync());
    RETURN_IF_ERROR(checkpoint_primary());
    ASSIGN_OR_RETURN(
        ConnectionParameters login,
        make_login(active_, active_.primary.address, get_setting(active_, kAdminUserSetting)));
    login["dbname"] = get_setting(active_, kDatabaseSetting);
    login["application_name"] = "walwitness_rewind";
    std::string options =
        fmt::format("-c walwitness.administrative=on -c {}={}", kRewindSegmentSetting,
                    fork_lsn_.value / data.metadata.segment_bytes);
    if (!lost_wal_.empty()) {
      options += fmt::format(" -c {}={}:{}", kRewindForkSetting, data.metadata.timeline,
                             format_lsn(fork_lsn_));
    }
    login["options"] = make_session_options(options);
    const std::string conninfo = format_conninfo(login);
    if (has_other_standby() && files_.save_local_files()) {
      RETURN_IF_ERROR(files_.mark_incomplete(active_.system_id));
      files_.remove_local_files();
      return rewind_and_keep_log(directory_, conninfo, data.metadata, fork_lsn_);
    }
    RETURN_IF_ERROR(files_.copy_data(
        tablespaces_, monitor_copy("copying the data, which stays until its rewind ends", false)));
    RETURN_IF_ERROR(rewind_and_keep_log(files_.get_copy(), conninfo, data.metadata, fork_lsn_));
    return install_copy();
  }

  /// Lowers fork_lsn_ for a former primary that has lost WAL which it had sent before its flush.
  Status verify_fork(const ControlData& data) {
    Status status = check_common_log(data.metadata, fork_lsn_);
    if (status || is_transient(status.error()) || !may_have_early_fork(data)) return status;
    ASSIGN_OR_RETURN(EarlyFork fork, find_early_fork(client_, active_, directory_, data.metadata,
                                                     primary_.metadata));
    fork_lsn_ = fork.lsn;
    lost_wal_ = std::move(fork.stream_wal);
    return check_common_log(data.metadata, fork_lsn_);
  }

  /// Before a checkpoint, pg_rewind 15 can read the primary's previous timeline. One that outlasts
  /// its statement continues, and is awaited for as long as it advances.
  Status checkpoint_primary() {
    const auto run_query = [&](const std::string& text) {
      return client_.run_query(active_, active_.primary, text, request_.timeout);
    };
    const Result<PqResult> checkpoint = run_query("CHECKPOINT");
    if (checkpoint) return {};
    uint64_t work_count = 0;
    for (TimePoint work_time = client_.get_loop().get_time();
         client_.get_loop().get_time() - work_time < request_.timeout;
         client_.sleep_for(kCheckpointPollInterval)) {
      ASSIGN_OR_RETURN(const PqResult timeline,
                       run_query("SELECT timeline_id FROM pg_control_checkpoint()"));
      if (timeline.get_text(0, 0) == std::to_string(primary_.metadata.timeline)) return {};
      ASSIGN_OR_RETURN(const PqResult work, run_query(make_checkpoint_work_query()));
      const uint64_t previous_count = std::exchange(work_count, parse_work_count(work));
      if (work_count != previous_count) work_time = client_.get_loop().get_time();
    }
    return make_error(checkpoint.error());
  }

  /// A resync, such as that of an interrupted rejoin, can have moved the slot past the node's log.
  Status check_log_continues(const ControlData& data) {
    ASSIGN_OR_RETURN(const SlotStatus own, client_.get_slot_status(active_, request_.node));
    const Lsn slot_lsn = own.slot.flush_lsn;
    // A demoted primary has no min_recovery_lsn, and its checkpoint has removed older segments.
    const Lsn replayed_lsn = std::max(data.min_recovery_lsn, data.checkpoint_lsn);
    if (own.slot.state == SlotState::kActive || replayed_lsn >= slot_lsn) return {};
    ASSIGN_OR_RETURN(const bool has_wal,
                     has_wal_up_to(directory_.get_path() / "pg_wal", primary_.metadata, slot_lsn));
    if (has_wal) return {};
    return make_error(ErrorCode::kLogNotRetained, "its slot keeps no log below {}",
                      format_lsn(slot_lsn));
  }

  /// With a broken slot, only a rewind can supply the missing WAL, and only from the primary.
  Status check_fork_segment(const ControlData& data) {
    ASSIGN_OR_RETURN(const bool is_on_history, is_standby_on_history(data));
    if (is_on_history || fork_lsn_ == kMaxLsn) {
      return make_error(ErrorCode::kLogNotRetained, "its slot is broken");
    }
    const std::string path = "pg_wal/" + get_replayed_file_name(primary_.metadata, fork_lsn_);
    RETURN_IF_ERROR(read_primary_file(client_, active_, path, /*max_bytes=*/1));
    return {};
  }

  /// pg_rewind deletes the segments that the primary does not list, even those after the redo
  /// position of the last common checkpoint, where the node's replay starts.
  Status rewind_and_keep_log(const DataDirectory& target, const std::string& conninfo,
                             const ClusterMetadata& metadata, Lsn fork_lsn) {
    const filesystem::path wal_directory = target.get_path() / "pg_wal";
    const filesystem::path kept_directory = work_directory_ / "wal";
    filesystem::remove_all(kept_directory);
    filesystem::create_directory(kept_directory);
    const uint64_t segment_bytes = metadata.segment_bytes;
    std::vector<std::string> names;
    for (Lsn end_lsn = get_segment_start(fork_lsn, segment_bytes); end_lsn != Lsn{};
         end_lsn.value -= segment_bytes) {
      const Lsn lsn{end_lsn.value - 1};
      const std::string name =
          get_segment_file_name(get_timeline_at(metadata, lsn).timeline, lsn, segment_bytes);
      if (!filesystem::exists(wal_directory / name)) break;
      link_or_copy_file(wal_directory / name, kept_directory / name);
      names.push_back(name);
    }
    const std::string step = fmt::format("rewinding to {} with pg_rewind", format_lsn(fork_lsn));
    RETURN_IF_ERROR(target.run_rewind(conninfo, monitor_copy(step, true)));
    for (const std::string& name : names) {
      if (filesystem::exists(wal_directory / name)) continue;
      link_or_copy_file(kept_directory / name, wal_directory / name);
    }
    // pg_rewind keeps the node's own segments if the primary lacks them.
    RETURN_IF_ERROR(replace_wal(target, metadata, fork_lsn, lost_wal_, /*may_create=*/false));
    RETURN_IF_ERROR(fetch_replay_log(target, fork_lsn));
    remove_orphaned_status_files(wal_directory);
    RETURN_IF_ERROR(target.sync_files());
    RETURN_IF_ERROR(confirm_copied_log(/*is_backup=*/false));
    return complete_rewound_log(target);
  }

  /// Without the WAL from its redo position, a rewound server would wait forever.
  Status fetch_replay_log(const DataDirectory& target, Lsn fork_lsn) {
    constexpr std::string_view kPrefix = "START WAL LOCATION: ";
    ASSIGN_OR_RETURN(const std::string label, read_file(target.get_path() / "backup_label"));
    const std::string location = label.substr(std::min(kPrefix.size(), label.size()));
    ASSIGN_OR_RETURN(const Lsn redo_lsn, parse_lsn(location.substr(0, location.find(' '))));
    // pg_rewind ignores an early fork unless the primary has the module of this release.
    if (!lost_wal_.empty() && redo_lsn >= fork_lsn) {
      return make_error(ErrorCode::kHistoryDiverged,
                        "pg_rewind has chosen the checkpoint at {}, which is not below {}",
                        format_lsn(redo_lsn), format_lsn(fork_lsn));
    }
    return fetch_primary_segments(client_, active_, primary_.metadata, redo_lsn, fork_lsn,
                                  target.get_path() / "pg_wal");
  }

  /// pg_rewind trusts timeline IDs, and would corrupt a node whose log forked before `fork_lsn`.
  Status check_common_log(const ClusterMetadata& metadata, Lsn fork_lsn) {
    if (fork_lsn == kMaxLsn || fork_lsn == Lsn{}) {
      return make_error(ErrorCode::kHistoryDiverged,
                        "it wrote its own log under the primary's timeline ID");
    }
    const std::string path = locate_wal_sample(active_, metadata, fork_lsn).path;
    ASSIGN_OR_RETURN(const std::string file, read_file(directory_.get_path() / path));
    const Lsn end_lsn = find_sample_end(metadata, fork_lsn, file);
    const WalSample sample = locate_wal_sample(active_, metadata, end_lsn);
    const std::string own_bytes = file.substr(std::min(sample.offset, file.size()), sample.size);
    const WalSample primary_sample = locate_wal_sample(active_, primary_.metadata, end_lsn);
    ASSIGN_OR_RETURN(const PqResult comparison,
                     client_.run_query(active_, active_.primary,
                                       make_comparison_query(primary_sample, own_bytes)));
    bool is_equal = comparison.get_text(0, 0) == "t";
    if (comparison.get_text(0, 0).empty()) {
      RETURN_IF_ERROR(client_.wait_until(kBackfillTimeout, [&]() -> Status {
        ASSIGN_OR_RETURN(const ReadLogResponse log, client_.call_witness(active_, sample.request));
        is_equal = log.data == own_bytes;
        return {};
      }));
    }
    if (is_equal) return {};
    return make_error(ErrorCode::kHistoryDiverged, "its log below {} differs from the stream's",
                      format_lsn(fork_lsn));
  }

  /// The old data stays until the new copy is complete, unless a restore command needs the
  /// directories that it links.
  Status replace_data() {
    const DataDirectory copy = files_.get_copy();
    files_.remove_copy(tablespaces_);
    bool should_restore = !request_.restore_command.empty();
    if (should_restore && !files_.list_links().empty()) {
      should_restore = is_incomplete() || has_other_standby();
      if (should_restore) {
        RETURN_IF_ERROR(files_.invalidate_data(active_.system_id));
        files_.remove_tablespaces(tablespaces_);
      }
    }
    RETURN_IF_ERROR(should_restore ? restore_backup(copy) : copy_base_backup(copy));
    RETURN_IF_ERROR(copy.sync_files());
    RETURN_IF_ERROR(confirm_copied_log(/*is_backup=*/true));
    return install_copy();
  }

  Status install_copy() {
    // A failover can have chosen the node, if somebody has started its server meanwhile.
    RETURN_IF_ERROR(read_membership());
    if (read_lock_file(directory_.get_path())) {
      return make_error(ErrorCode::kConflict, "a server has been started in {} during the rejoin",
                        directory_.get_path().string());
    }
    RETURN_IF_ERROR(files_.invalidate_data(active_.system_id));
    return files_.install_copy(tablespaces_);
  }

  Status copy_base_backup(const DataDirectory& copy) {
    ASSIGN_OR_RETURN(ConnectionParameters login,
                     make_login(active_, active_.primary.address,
                                get_setting(active_, kReplicationUserSetting)));
    // The module need not confirm the backup's end, because confirm_copied_log follows.
    login["options"] = "-c walwitness.confirm_reads=off";
    ASSIGN_OR_RETURN(std::vector<std::string> options, files_.map_tablespaces(tablespaces_));
    return copy.run_base_backup(
        format_conninfo(login), std::move(options),
        monitor_copy("copying a base backup from " + active_.primary.name, true));
  }

  /// A standby may not read the archive, which can hold log that the witness never confirmed. So
  /// the copy replays it first, without clients, up to log that the witness keeps for the node.
  Status restore_backup(const DataDirectory& copy) {
    RETURN_IF_ERROR(copy.run_restore_command(request_.restore_command,
                                             monitor_copy("running the restore command", false)));
    ASSIGN_OR_RETURN(const SystemId system_id, copy.read_system_id());
    if (system_id != active_.system_id) {
      return make_error(ErrorCode::kWrongSystemId,
                        "the restore command restored another database than stream {}",
                        request_.stream);
    }
    filesystem::remove(copy.get_path() / "recovery.signal");
    ASSIGN_OR_RETURN(const std::string wal_command, copy.read_setting("restore_command"));
    for (bool is_behind = !wal_command.empty(); is_behind;) {
      ASSIGN_OR_RETURN(
          const PqResult result,
          client_.run_query(active_, active_.primary, make_end_record_query(request_.node)));
      ASSIGN_OR_RETURN(const Lsn end_lsn, parse_lsn(result.get_text(0, 0)));
      RETURN_IF_ERROR(client_.run_query(active_, active_.primary, "SELECT pg_switch_wal()"));
      RETURN_IF_ERROR(wait_for_fork_segments());
      RETURN_IF_ERROR(copy.run_archive_recovery(
          primary_.metadata.timeline, end_lsn,
          monitor_copy("replaying the archive to " + format_lsn(end_lsn), false)));
      RETURN_IF_ERROR(check_replayed_history(copy));
      ASSIGN_OR_RETURN(is_behind, is_slot_broken());
      if (is_behind) RETURN_IF_ERROR(begin_resync());
    }
    return {};
  }

  /// Until the archive has the first segment of a timeline, a recovery reads that of the parent
  /// timeline instead (XLogFileReadAnyTLI), which a deposed primary can have continued.
  Status wait_for_fork_segments() {
    const uint64_t segment_bytes = primary_.metadata.segment_bytes;
    return client_.wait_until(request_.timeout, [&]() -> Status {
      ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active_));
      for (const TimelineEnd& ancestor : get_ancestors(primary_.metadata)) {
        const Lsn lsn = get_segment_start(ancestor.end_lsn, segment_bytes);
        if (witness.archive.archived_lsn.value_or(kMaxLsn) > lsn ||
            witness.archive.has_archived_range(lsn, lsn + segment_bytes)) {
          continue;
        }
        return make_error(ErrorCode::kUnavailable,
                          "the archive lacks {}, which follows a promotion; check the archiver",
                          get_replayed_file_name(primary_.metadata, lsn));
      }
      return {};
    });
  }

  /// The archive can have a gap at such a segment.
  Status check_replayed_history(const DataDirectory& copy) const {
    ASSIGN_OR_RETURN(const ControlData data, copy.read_control_data());
    ASSIGN_OR_RETURN(const bool has_diverged, has_diverged_wal(copy.get_path() / "pg_wal",
                                                               data.metadata, primary_.metadata));
    if (!has_diverged) return {};
    return make_error(ErrorCode::kHistoryDiverged,
                      "the archive has supplied WAL that a promotion dropped; take a new backup");
  }

  Status configure_standby() {
    // The data is complete, and a failover may need it, so this waits for no primary.
    RETURN_IF_ERROR(client_.wait_until(request_.timeout, [&]() -> Status {
      RETURN_IF_ERROR(read_membership());
      return {};
    }));
    const filesystem::path path = directory_.get_path() / kAutoConfigurationFile;
    ASSIGN_OR_RETURN(const std::string old_content, read_file(path));
    ASSIGN_OR_RETURN(const std::string address, client_.read_witness_address(active_));
    ASSIGN_OR_RETURN(const std::string conninfo, directory_.read_setting("primary_conninfo"));
    WalSource source = make_witness_source(active_, address, request_.node);
    if (has_external_leader(active_)) {
      ASSIGN_OR_RETURN(source, adopt_patroni_login(directory_, source));
    }
    ASSIGN_OR_RETURN(const std::string content,
                     make_standby_file(active_, request_.node, source, old_content, conninfo));
    RETURN_IF_ERROR(write_file(path, content));
    return write_file(directory_.get_path() / "standby.signal", "");
  }

  Status start_standby() {
    RETURN_IF_ERROR(directory_.start_server(request_.timeout));
    RETURN_IF_ERROR(client_.wait_until(request_.timeout, [&]() -> Status {
      ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream_record(request_.stream));
      ASSIGN_OR_RETURN(const SlotStatus slot,
                       client_.get_slot_status(record.active, request_.node));
      if (slot.is_connected && slot.slot.state == SlotState::kActive) return {};
      return make_error(ErrorCode::kTimeout,
                        "{} runs, but does not stream from the witness; see its server log, and "
                        "pass --base-backup if the WAL that it needs is gone",
                        request_.node);
    }));
    std::ignore = client_.wait_for_readiness(active_);
    return {};
  }

  ClusterClient& client_;
  const RejoinRequest& request_;
  DataDirectory directory_;
  RejoinFiles files_;
  filesystem::path work_directory_;
  Configuration active_;
  NodeState primary_;
  /// Where the node's history leaves the primary's. Set by reuse_data.
  Lsn fork_lsn_;
  /// The stream's WAL from there to the end of the node's timeline. Set by verify_fork.
  std::string lost_wal_;
  TablespaceLayout tablespaces_;
  /// The witness's commit_lsn, and when check_witness_log first saw it.
  Lsn stall_lsn_;
  TimePoint stall_time_;
  /// Set by begin_resync. The slot then no longer retains the log that the old data needs.
  bool has_moved_slot_ = false;
};

/// Converts the exceptions of std::filesystem.
template <typename T>
Result<T> run_step(ClusterClient& client, const RejoinRequest& request,
                   Result<T> (Rejoin::*step)()) {
  try {
    return (Rejoin(client, request).*step)();
  } catch (const filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
}

}  // namespace

DataDirectory make_data_directory(const RejoinRequest& request) {
  return {resolve_path(request.data_directory), request.bin_directory, request.config_file,
          request.start_command};
}

bool is_rejoin_running(const DataDirectory& directory) {
  const FileDescriptor lock(
      ::open(RejoinFiles(directory).get_work_directory().c_str(), O_RDONLY | O_CLOEXEC));
  return lock.is_open() && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

bool is_rejoin_incomplete(const DataDirectory& directory) {
  return RejoinFiles(directory).is_incomplete();
}

Status rejoin_node(ClusterClient& client, const RejoinRequest& request) {
  return run_step(client, request, &Rejoin::run);
}

Result<DroppedWal> list_dropped_transactions(ClusterClient& client, const RejoinRequest& request) {
  return run_step(client, request, &Rejoin::list_dropped_transactions);
}

}  // namespace walwitness::postgres
