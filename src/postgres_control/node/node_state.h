#pragma once

#include <set>

#include "postgres/cluster_metadata.h"
#include "postgres/pq_connection.h"
#include "postgres/witness_list.h"
#include "protocol/status_messages.h"

namespace walwitness::postgres {

/// The primary_slot_name of a primary whose log a standby's has contradicted.
inline constexpr std::string_view kOldDiskSlotName = "walwitness_old_disk";
/// What one query reports about a database node.
struct NodeState {
  /// Has only the history file of its own timeline: the newest one of which a standby has WAL.
  ClusterMetadata metadata;
  /// A standby fetches a history file before it follows that timeline. Can equal `metadata`.
  ClusterMetadata newest_metadata;
  /// The postmaster's start time. A crash of a backend loses no flushed WAL, so it keeps this.
  Incarnation incarnation;
  bool is_in_recovery = false;
  /// A smart shutdown has begun, and waits for the open sessions.
  bool is_shutting_down = false;
  /// The start of the oldest segment, which can be one that the archive has refused.
  Lsn start_lsn;
  /// From here the node has every segment up to end_lsn.
  Lsn gapless_start_lsn;
  /// End of the durable log, which can lie inside a record. A standby that has restarted knows it
  /// only after it has replayed its local WAL, and reports replay_lsn until then.
  Lsn flush_lsn;
  /// On a standby, the highest known record end up to flush_lsn. Equals flush_lsn on a primary.
  Lsn end_lsn;
  /// End of the log that the node has applied. Equals end_lsn on a primary.
  Lsn replay_lsn;
  /// A timeline that replay has reached. If that ends below replay_lsn in `metadata`, NodeSession
  /// replaces it by the timeline that is being replayed.
  TimelineId replay_timeline = 0;
  /// The term in the effective synchronous_standby_names. 0 if that names no witness.
  Term required_term;
  /// The same, but it includes a value in the configuration files that is not loaded yet.
  Term promised_term;
  /// The values that the two terms come from.
  WitnessList required_list;
  WitnessList promised_list;
  /// restart_lsn of each slot that has kNamePrefix. 0 if it has no position yet, or is invalidated.
  std::map<std::string, Lsn> slots;
  std::set<std::string> invalidated_slots;
  uint64_t free_slot_count = 0;
  /// max_wal_senders, less those of clients other than walwitness.
  uint64_t available_sender_count = 0;
  /// Changes with each status message from a witness in required_list. Empty without one.
  /// With one witness that has replied, it is a number of microseconds on that host's clock.
  std::string witness_reply_time;
  /// Can contain a password.
  std::string primary_conninfo;
  std::string primary_slot_name;
  /// True if replay is paused or recovery_min_apply_delay is set.
  bool is_replay_delayed = false;
  bool has_apply_delay = false;
  /// True if replay is paused or waits for a query.
  bool is_replay_blocked = false;
  /// True if the standby holds no complete record after end_lsn.
  bool is_end_exact = false;
  /// False also if the session has not loaded the module, since it can predate the attachment.
  bool is_module_disabled = false;
  /// archive_mode is not off.
  bool has_archive = false;
  /// A WAL receiver other than that of a handover was connected before the positions were read.
  bool has_own_receiver = false;
  /// kUnverifiedLogSetting is on, in effect or in the configuration files.
  bool has_unverified_log = false;
  /// kFailoverSlotsSetting in the configuration files.
  std::string failover_slots;
  /// The OID of a tablespace that has files without its marker, or on a standby, no directory. See
  /// tablespace_marker.h.
  std::string missing_tablespace;
  /// The record of such a tablespace is invalid.
  bool has_invalid_tablespace = false;
  bool has_unmarked_tablespace = false;
  /// The names of the files that have kBackupRequestPrefix, separated by spaces.
  std::string backup_requests;

  /// True if commits on this node wait for a witness, or would after a promotion.
  bool is_attached() const { return required_term != Term{}; }
};

std::string_view get_state_query();
Result<NodeState> parse_state(const PqResult& result);

std::string make_history_query(const ClusterMetadata& metadata);
/// Adds the files in the result of the history query that are not above metadata.timeline.
Result<ClusterMetadata> add_history_files(ClusterMetadata metadata, const PqResult& result);

/// Returns true if a standby's replay_lsn lies beyond the end of its replay_timeline.
bool has_passed_replay_timeline(const NodeState& state);
/// Returns true if the node has applied every change below `record_end_lsn`, and a promotion would
/// keep the log up to there.
bool has_replayed(const NodeState& state, Lsn record_end_lsn);
/// Returns the position above which a standby's log can be one that a promotion has dropped,
/// or kMaxLsn. `timeline_begin_lsn` is the start of the standby's timeline.
Lsn find_dropped_log_start(const Configuration& configuration, Term promised_term,
                           Lsn timeline_begin_lsn);
/// Returns true if a promotion that the standby has missed may have dropped the end of its log. Its
/// timeline cannot show that until it has fetched the new history file.
bool may_hold_dropped_log(const Configuration& configuration, const NodeState& state);
/// Returns a position up to which no promotion that the standby has missed has dropped log.
/// Requires may_hold_dropped_log.
Lsn find_kept_log_end(const Configuration& configuration, const NodeState& state);
/// Returns true if only local WAL that the standby has yet to replay can be such log.
bool may_replay_dropped_log(const Configuration& configuration, const NodeState& state);

/// Returns true for a standby that was pointed at a database node, to be promoted. That node can
/// have sent it log which no witness has confirmed.
bool is_in_handover(const NodeState& state);

/// Returns the slots of terms and the handover slot. Only a primary or a former primary has any.
std::vector<std::string> list_primary_slots(const NodeState& state);
/// Returns those that belong to the witnesses of `term`.
std::vector<std::string> list_term_slots(const NodeState& state, Term term);
/// Returns the primary slot that has advanced furthest, or an empty string if none is valid.
std::string find_newest_slot(const NodeState& state);

/// Returns why a node that is not configuration.primary may hold log outside the stream's history,
/// or an empty string.
std::string describe_divergence(const NodeState& state);
/// The same, but it accepts a former primary that Patroni had no need to rewind.
std::string describe_divergence(const Configuration& configuration, NodeState state);

/// For a former primary that runs as a standby without a rewind, returns DatabaseStatus::fork_lsn.
/// Returns 0 for any other node.
Lsn find_fork_lsn(const Configuration& configuration, const NodeState& state);

/// Sets every field but witness_silence and those about mirrors.
DatabaseStatus make_database_status(const Configuration& configuration, const std::string& name,
                                    const NodeState& state);

}  // namespace walwitness::postgres
