#include "postgres_control/node/node_state.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "base/check.h"
#include "controller/database/database_driver.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/data_losses.h"
#include "postgres_control/promotion/demotion_plans.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "protocol/data_loss_list.h"

namespace walwitness::postgres {
namespace {

/// The size of a record without data, such as a segment switch.
constexpr uint64_t kEmptyRecordBytes = 24;

// Columns are evaluated in order. The position precedes the listing of pg_wal, so that a standby
// which is switching timelines never appears to have passed the end of the old one. A promotion
// creates its first segment before the history file. A standby keeps the link of a dropped
// tablespace that has an orphaned file. A scan of pg_tablespace would wait for that catalog's lock.
// A WAL sender without a usesysid is starting, and does not show its application_name yet.
//
// A directory of more than 64 KiB, about 2,000 files, is not listed. `probed_files` then has the
// history files of the next 256 timeline IDs with their first segments, and `search` finds the
// oldest segment: it tests the last 512 one by one, and then doubles its step and bisects. It can
// miss an earlier gap, as if a checkpoint had removed those files just after the query.
constexpr std::string_view kStateQuery = R"(
WITH RECURSIVE node AS MATERIALIZED (SELECT pg_is_in_recovery() AS is_standby,
    EXISTS (SELECT FROM pg_stat_wal_receiver WHERE conninfo !~ 'walwitness_handover')
      AS has_own_receiver),
  file_values AS MATERIALIZED (SELECT name, setting, seqno FROM pg_file_settings),
  wal AS MATERIALIZED (SELECT (pg_stat_file('pg_wal')).size > 65536 AS is_large,
    pg_size_bytes(current_setting('wal_segment_size')) AS segment_bytes),
  known AS MATERIALIZED (SELECT greatest((pg_control_checkpoint()).timeline_id,
    (pg_control_recovery()).min_recovery_end_timeline, (SELECT received_tli
      FROM pg_stat_wal_receiver)) AS id),
  probed_files AS (SELECT name FROM wal, known, generate_series(id, id + 256) AS next_id,
      lpad(upper(to_hex(next_id)), 8, '0') AS prefix,
      pg_read_file('pg_wal/' || prefix || '.history', 0, 1048576, true) AS history,
      div(substring(history, '([0-9A-F]+/[0-9A-F]+)[^\n]*\s*$')::pg_lsn - '0/0', segment_bytes)
        AS number,
      unnest(ARRAY[prefix || '.history',
        prefix || upper(lpad(to_hex(number::bigint * segment_bytes >> 32), 8, '0')
          || lpad(to_hex(number::bigint % (4294967296 / segment_bytes)), 8, '0'))]) AS name
    WHERE history IS NOT NULL AND (pg_stat_file('pg_wal/' || name, true)).size IS NOT NULL),
  files AS MATERIALIZED (SELECT name COLLATE "C" FROM pg_ls_dir('pg_wal') AS name
      WHERE NOT (SELECT is_large FROM wal)
    UNION ALL SELECT name FROM probed_files WHERE (SELECT is_large FROM wal)),
  segments AS (SELECT name FROM files WHERE name ~ '^[0-9A-F]{24}$'
    AND (left(name, 8) = '00000001' OR left(name, 8) || '.history' IN (TABLE files))),
  numbers AS (SELECT right(name, 16) AS suffix, ('x' || substr(name, 9, 8))::bit(32)::bigint
      * (4294967296 / pg_size_bytes(current_setting('wal_segment_size')))
      + ('x' || right(name, 8))::bit(32)::bigint AS number FROM segments),
  steps AS (SELECT suffix, number - lag(number) OVER (ORDER BY number) AS step FROM numbers),
  timeline AS MATERIALIZED (
    SELECT CASE WHEN is_standby THEN greatest((SELECT max(left(name, 8)) FROM segments),
        (SELECT lpad(upper(to_hex(received_tli)), 8, '0') FROM pg_stat_wal_receiver),
        (SELECT lpad(upper(to_hex(id)), 8, '0') FROM known WHERE (SELECT is_large FROM wal)))
      ELSE left(pg_walfile_name(pg_current_wal_flush_lsn()), 8) END AS own FROM node),
  ancestors AS MATERIALIZED (SELECT lpad(upper(to_hex(line[1]::bigint)), 8, '0') AS prefix,
      line[2]::pg_lsn - '0/0' AS end_lsn
    FROM timeline, regexp_matches(pg_read_file('pg_wal/' || own || '.history', 0, 1048576, true),
      '^([0-9]+)\s+([0-9A-F]+/[0-9A-F]+)', 'gn') AS line),
  search (present, absent, depth) AS (
    SELECT div(CASE WHEN is_standby THEN pg_last_wal_replay_lsn()
      ELSE pg_current_wal_flush_lsn() END - '0/0', segment_bytes)::bigint, 0::bigint, 0
    FROM node, wal
    UNION ALL SELECT CASE WHEN size IS NULL THEN present ELSE number END,
      CASE WHEN size IS NULL THEN number ELSE absent END, depth + 1
    FROM search, wal, timeline, int8larger((present + absent) / 2,
        present - (1::bigint << least(greatest(depth - 512, 0), 40))) AS number,
      pg_stat_file('pg_wal/' || coalesce((SELECT min(prefix) FROM ancestors
          WHERE end_lsn >= (number + 1) * segment_bytes), own)
        || upper(lpad(to_hex(number * segment_bytes >> 32), 8, '0')
          || lpad(to_hex(number % (4294967296 / segment_bytes)), 8, '0')), true)
    WHERE present - absent > 1),
  startup AS (SELECT wait_event_type, wait_event FROM pg_stat_activity
    WHERE backend_type = 'startup'),
  pg_tblspc_links AS MATERIALIZED (SELECT oid, directory, marker,
      (SELECT bool_or(entry IS NOT DISTINCT FROM marker)
       FROM pg_ls_dir(directory, true, false) AS entry) AS is_marked
    FROM pg_ls_dir('pg_tblspc') AS oid,
      pg_read_file('pg_replslot/walwitness.tablespace_' || oid, 0, 100, true) AS marker,
      LATERAL (SELECT 'pg_tblspc/' || oid || '/' || max(name) AS directory
        FROM pg_ls_dir('pg_tblspc/' || oid, true, false) AS name WHERE starts_with(name,
          'PG_' || current_setting('server_version_num')::int / 10000 || '_')) AS versions
    WHERE oid ~ '^[0-9]+$'),
  missing_tablespaces AS (SELECT oid, marker FROM pg_tblspc_links, node
    WHERE CASE WHEN (is_standby AND directory IS NULL) OR (marker IS NOT NULL AND NOT is_marked)
      THEN pg_describe_object('pg_tablespace'::regclass, oid::oid, 0) IS NOT NULL END),
  newest AS (SELECT max(name) AS name FROM files WHERE name ~ '^[0-9A-F]{8}[.]history$')
SELECT is_standby,
  CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END,
  coalesce(CASE WHEN is_standby THEN pg_last_wal_receive_lsn() END, '0/0'),
  greatest((pg_control_checkpoint()).timeline_id,
    (pg_control_recovery()).min_recovery_end_timeline),
  (SELECT own FROM timeline),
  (SELECT pg_read_file('pg_wal/' || own || '.history', 0, 1048576, true) FROM timeline),
  (SELECT left(name, 8) FROM newest),
  (SELECT pg_read_file('pg_wal/' || name) FROM newest),
  (SELECT CASE WHEN is_large THEN (SELECT upper(lpad(to_hex(min(present) * segment_bytes >> 32),
        8, '0') || lpad(to_hex(min(present) % (4294967296 / segment_bytes)), 8, '0')) FROM search)
      ELSE (SELECT string_agg(suffix, ' ' ORDER BY suffix) FROM steps
        WHERE step IS NULL OR step > 1) END FROM wal),
  (SELECT system_identifier::numeric + CASE WHEN system_identifier < 0
     THEN 18446744073709551616 ELSE 0 END FROM pg_control_system()),
  (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
  current_setting('wal_segment_size'), current_setting('wal_block_size'),
  current_setting('server_version'), current_setting('data_directory_mode'),
  current_setting('synchronous_standby_names'),
  (SELECT setting FROM file_values WHERE name = 'synchronous_standby_names'
     ORDER BY seqno DESC LIMIT 1),
  (SELECT string_agg(slot_name || ' ' ||
       CASE wal_status WHEN 'lost' THEN 'lost' ELSE coalesce(restart_lsn, '0/0')::text END, ' ')
     FROM pg_replication_slots WHERE starts_with(slot_name, 'walwitness_')),
  (SELECT string_agg(coalesce((extract(epoch FROM reply_time) * 1000000)::bigint::text,
       backend_start::text), ' ' ORDER BY pid)
     FROM pg_stat_replication
     WHERE application_name ~ '^walwitness_[0-9]' AND sync_priority > 0),
  current_setting('primary_conninfo'), current_setting('primary_slot_name'),
  is_standby AND current_setting('recovery_min_apply_delay') <> '0',
  (SELECT wait_event_type FROM startup), (SELECT wait_event FROM startup),
  current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots),
  current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication
    WHERE usesysid IS NOT NULL AND NOT starts_with(application_name, 'walwitness_')),
  strpos(pg_read_file('postmaster.pid'), E'\nstopping') > 0,
  lower(current_setting('walwitness.enforce', true)) IN ('detached', 'allow_data_loss'),
  current_setting('archive_mode') <> 'off', has_own_receiver,
  'on' IN (current_setting('walwitness_standby.unverified_log', true), (SELECT setting
    FROM file_values WHERE name = 'walwitness_standby.unverified_log' ORDER BY seqno DESC LIMIT 1)),
  (SELECT setting FROM file_values WHERE name = 'walwitness_node.failover_slots'
     ORDER BY seqno DESC LIMIT 1),
  (SELECT min(oid) FROM missing_tablespaces),
  EXISTS (SELECT FROM missing_tablespaces WHERE marker = 'invalid'),
  EXISTS (SELECT FROM pg_tblspc_links WHERE directory IS NOT NULL AND is_marked IS NOT TRUE
    AND (marker = 'invalid' AND NOT is_marked) IS NOT TRUE),
  (SELECT string_agg(name, ' ') FROM pg_ls_dir('.') AS name
     WHERE name ~ '^pgsql_tmp[.]walwitness_backup_[0-9_]+$')
FROM node)";

Result<uint32_t> parse_hexadecimal(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  if (error == std::errc() && end == text.end()) return value;
  return make_error(ErrorCode::kProtocolError, "'{}' is not part of a WAL file name", text);
}

/// `text` is the name of a WAL file without its timeline.
Result<Lsn> parse_segment_start(const std::string& text, uint64_t segment_bytes) {
  ASSIGN_OR_RETURN(const uint32_t high, parse_hexadecimal(text.substr(0, 8)));
  ASSIGN_OR_RETURN(const uint32_t index, parse_hexadecimal(text.substr(8)));
  return Lsn{uint64_t{high} << 32} + index * segment_bytes;
}

Result<ClusterMetadata> set_timeline(ClusterMetadata metadata, const std::string& timeline,
                                     const std::string& history) {
  ASSIGN_OR_RETURN(metadata.timeline, parse_hexadecimal(timeline));
  if (!history.empty()) metadata.history_files[metadata.timeline] = history;
  RETURN_IF_ERROR(validate_metadata(metadata));
  return metadata;
}

Status parse_slots(const std::string& text, NodeState& state) {
  std::istringstream words(text);
  for (std::string name, lsn; words >> name >> lsn;) {
    if (lsn == "lost") state.invalidated_slots.insert(name);
    ASSIGN_OR_RETURN(state.slots[name], parse_lsn(lsn == "lost" ? "0/0" : lsn));
  }
  return {};
}

/// Returns true for a former primary that replays a timeline which began after its last term, so
/// that its own WAL is part of that timeline's history.
bool has_followed_successor(const Configuration& configuration, const NodeState& state) {
  const History& history = configuration.history;
  const std::vector<std::string> slots = list_primary_slots(state);
  if (!state.is_in_recovery || slots.empty()) return false;
  const Term term{decode_witness_name(slots.front()).term};
  if (list_term_slots(state, term) != slots) return false;
  const auto next = std::ranges::upper_bound(history, term, {}, &Timeline::term);
  const TimelineRange timeline = get_timeline_at(state.metadata, state.replay_lsn);
  if (next == history.end() || timeline.begin_lsn < next->start_lsn) return false;
  // A term that stored no log is not listed, and the node's own timeline can begin where the next
  // term does. Its ID is then below that of any later promotion.
  const TimelineId reserved_timeline = get_reserved_timeline(configuration);
  return std::ranges::count(history, term, &Timeline::term) > 0 ||
         (reserved_timeline != 0 && timeline.timeline >= reserved_timeline);
}

std::string describe_missing_tablespace(const NodeState& state) {
  return fmt::format(
      "pg_tblspc/{0} lacks data, because the server has run without its volume; stop the server "
      "and mount that, then run 'walwitness postgres rejoin' on its machine. To continue without "
      "that data, delete pg_replslot/walwitness.tablespace_{0}, and create the directory "
      "PG_VERSION_CATALOGVERSION in the tablespace",
      state.missing_tablespace);
}

std::string describe_unusable_state(const Configuration& configuration, const std::string& name,
                                    const NodeState& state) {
  if (name == configuration.primary.name) {
    if (state.incarnation != configuration.primary.incarnation) {
      if (state.primary_slot_name == kOldDiskSlotName) {
        return fmt::format(
            "it has restarted from an old disk{}, and a standby or a witness has log that it "
            "lacks; to keep it anyway, stop that node and reset primary_slot_name",
            configuration.has_parallel_flush ? " or without its unflushed WAL" : "");
      }
      if (!state.missing_tablespace.empty()) return describe_missing_tablespace(state);
      const Member* replica = find_replica_by_slot_name(configuration, state.primary_slot_name);
      if (replica && state.is_in_recovery) {
        return fmt::format("its address leads to standby {}, or to a copy of that", replica->name);
      }
    }
    // The recovery after a backend's crash keeps the incarnation.
    if (state.has_invalid_tablespace) return describe_missing_tablespace(state);
    // A term that has stored no log has no bytes that could show this.
    const bool predates_term = state.incarnation != configuration.primary.incarnation &&
                               state.is_attached() && state.promised_term < configuration.term;
    if (!predates_term) return "";
    return fmt::format("it has restarted from a disk of term={}, which precedes term={}",
                       state.promised_term, configuration.term);
  }
  std::string cause = describe_divergence(configuration, state);
  if (cause.empty() && state.is_attached() && may_hold_dropped_log(configuration, state)) {
    cause = "it missed a promotion that dropped commits, and no controller has verified its log";
  }
  if (!cause.empty()) {
    if (find_fork_lsn(configuration, state) != Lsn{}) {
      cause += ", so only 'promote --allow-data-loss' can use it, and only as the last copy";
    }
    return cause + (has_external_leader(configuration)
                        ? "; if Patroni does not rewind it, run 'patronictl reinit'"
                        : "; run 'walwitness postgres rejoin' on its machine");
  }
  if (state.is_attached() && may_replay_dropped_log(configuration, state)) {
    return fmt::format(
        "it missed a promotion that dropped commits, and is still replaying its local WAL{}",
        state.has_apply_delay ? "; reset recovery_min_apply_delay" : "");
  }
  if (!state.missing_tablespace.empty()) return describe_missing_tablespace(state);
  if (state.is_shutting_down) return "it is shutting down; start it again";
  if (state.is_attached()) return "";
  return "its synchronous_standby_names names no witness; unless 'walwitness postgres attach' is "
         "still running, repeat it";
}

}  // namespace

std::string_view get_state_query() {
  return kStateQuery;
}

Result<NodeState> parse_state(const PqResult& result) {
  size_t column_index = 0;
  const auto take_column = [&] { return result.get_text(0, column_index++); };
  NodeState state{.is_in_recovery = take_column() == "t"};
  ASSIGN_OR_RETURN(state.replay_lsn, parse_lsn(take_column()));
  ASSIGN_OR_RETURN(const Lsn receive_lsn, parse_lsn(take_column()));
  ASSIGN_OR_RETURN(state.replay_timeline, parse_timeline_id(take_column()));
  const std::string timeline = take_column();
  const std::string history = take_column();
  const std::string newest_timeline = take_column();
  const std::string newest_history = take_column();
  std::istringstream segments_after_gaps(take_column());
  ClusterMetadata common;
  ASSIGN_OR_RETURN(common.system_id.value, parse_unsigned("system_identifier", take_column()));
  ASSIGN_OR_RETURN(state.incarnation.value, parse_unsigned("start time", take_column()));
  ASSIGN_OR_RETURN(common.segment_bytes, parse_size_setting("wal_segment_size", take_column()));
  ASSIGN_OR_RETURN(common.page_bytes, parse_size_setting("wal_block_size", take_column()));
  common.server_version = take_column();
  common.data_directory_mode = take_column();
  ASSIGN_OR_RETURN(state.metadata, set_timeline(common, timeline, history));
  state.newest_metadata = state.metadata;
  if (newest_timeline > timeline) {
    ASSIGN_OR_RETURN(state.newest_metadata, set_timeline(common, newest_timeline, newest_history));
  }
  state.flush_lsn = std::max(state.replay_lsn, receive_lsn);
  // A WAL sender splits a record only at a page boundary.
  const bool may_split_record = state.flush_lsn.value % common.page_bytes == 0;
  state.end_lsn = may_split_record ? state.replay_lsn : state.flush_lsn;
  state.start_lsn = state.gapless_start_lsn = state.end_lsn;
  for (std::string suffix; segments_after_gaps >> suffix && suffix.size() == 16;) {
    ASSIGN_OR_RETURN(const Lsn lsn, parse_segment_start(suffix, common.segment_bytes));
    if (lsn >= state.end_lsn) break;
    state.start_lsn = std::min(lsn, state.start_lsn);
    state.gapless_start_lsn = lsn;
  }
  state.required_list = parse_witness_list(take_column());
  state.promised_list =
      std::ranges::max(state.required_list, parse_witness_list(take_column()), {},
                       [](const WitnessList& list) { return std::pair(list.term, list.revision); });
  state.required_term = state.required_list.term;
  state.promised_term = state.promised_list.term;
  RETURN_IF_ERROR(parse_slots(take_column(), state));
  state.witness_reply_time = take_column();
  state.primary_conninfo = take_column();
  state.primary_slot_name = take_column();
  state.has_apply_delay = take_column() == "t";
  const std::string wait_type = take_column();
  const std::string wait_event = take_column();
  const bool is_paused = wait_event == "RecoveryPause";
  state.is_replay_delayed = state.has_apply_delay || is_paused;
  state.is_replay_blocked = is_paused || wait_type == "Lock" || wait_type == "BufferPin" ||
                            wait_event.starts_with("RecoveryConflict");
  // The WAL receiver first starts when replay has reached the end of the local WAL.
  state.is_end_exact = (receive_lsn != Lsn{} && state.end_lsn == state.flush_lsn) ||
                       wait_event == "RecoveryWalStream" ||
                       wait_event == "RecoveryRetrieveRetryInterval";
  ASSIGN_OR_RETURN(state.free_slot_count, parse_unsigned("free slots", take_column()));
  ASSIGN_OR_RETURN(state.available_sender_count, parse_unsigned("WAL senders", take_column()));
  state.is_shutting_down = take_column() == "t";
  state.is_module_disabled = take_column() == "t";
  state.has_archive = take_column() == "t";
  state.has_own_receiver = take_column() == "t";
  state.has_unverified_log = take_column() == "t";
  state.failover_slots = take_column();
  state.missing_tablespace = take_column();
  state.has_invalid_tablespace = take_column() == "t";
  state.has_unmarked_tablespace = take_column() == "t";
  state.backup_requests = take_column();
  return state;
}

std::string make_history_query(const ClusterMetadata& metadata) {
  // Skipped IDs are no ancestors, and an ancestor can have a far lower ID.
  constexpr TimelineId kSearchedIdCount = 10 * kMaxHistoryFileCount;
  std::vector<TimelineId> ancestors;
  for (const TimelineEnd& end : get_ancestors(metadata)) ancestors.push_back(end.timeline);
  return fmt::format(
      R"(SELECT prefix, history FROM (SELECT generate_series({}::bigint, {})
          UNION SELECT unnest('{{{}}}'::bigint[])) AS timelines (id),
        lpad(upper(to_hex(id)), 8, '0') AS prefix,
        pg_read_file('pg_wal/' || prefix || '.history', 0, 1048576, true) AS history
      WHERE history IS NOT NULL ORDER BY id DESC LIMIT {})",
      metadata.timeline - std::min(metadata.timeline, kSearchedIdCount), metadata.timeline,
      fmt::join(ancestors, ","), kMaxHistoryFileCount);
}

Result<ClusterMetadata> add_history_files(ClusterMetadata metadata, const PqResult& result) {
  for (size_t row_index = 0; row_index < result.rows.size(); ++row_index) {
    ASSIGN_OR_RETURN(const TimelineId timeline, parse_hexadecimal(result.get_text(row_index, 0)));
    if (timeline < metadata.timeline) {
      metadata.history_files[timeline] = result.get_text(row_index, 1);
    }
  }
  return metadata;
}

bool has_passed_replay_timeline(const NodeState& state) {
  if (!state.is_in_recovery) return false;
  const std::optional<TimelineRange> range = find_timeline(state.metadata, state.replay_timeline);
  return range && state.replay_lsn > range->end_lsn;
}

// While it streams, a standby reads a record only after it has received more than the record's
// header (WaitForWALToBecomeAvailable in xlogrecovery.c). A promotion reads pg_wal to its end.
bool has_replayed(const NodeState& state, Lsn record_end_lsn) {
  return state.replay_lsn >= record_end_lsn ||
         (state.replay_lsn + kEmptyRecordBytes == record_end_lsn &&
          state.flush_lsn >= record_end_lsn);
}

Lsn find_dropped_log_start(const Configuration& configuration, Term promised_term,
                           Lsn timeline_begin_lsn) {
  const Lsn loss_lsn = get_data_loss_lsn(configuration);
  const History& history = configuration.history;
  const auto missed = std::ranges::upper_bound(history, promised_term, {}, &Timeline::term);
  const bool has_missed_loss =
      missed != history.end() && missed->start_lsn <= loss_lsn && timeline_begin_lsn < loss_lsn;
  return std::min(has_missed_loss ? missed->start_lsn : kMaxLsn,
                  find_replaced_log_start(configuration, promised_term));
}

bool may_hold_dropped_log(const Configuration& configuration, const NodeState& state) {
  const Lsn begin_lsn = get_timeline_at(state.metadata, state.end_lsn).begin_lsn;
  return state.is_in_recovery &&
         state.end_lsn > find_dropped_log_start(configuration, state.promised_term, begin_lsn);
}

Lsn find_kept_log_end(const Configuration& configuration, const NodeState& state) {
  const Lsn start_lsn = find_dropped_log_start(configuration, state.promised_term, Lsn{});
  const bool may_have_missed_several = start_lsn <= get_previous_data_loss_lsn(configuration);
  return std::min(may_have_missed_several ? start_lsn : get_data_loss_lsn(configuration),
                  find_replaced_log_start(configuration, state.promised_term));
}

bool may_replay_dropped_log(const Configuration& configuration, const NodeState& state) {
  if (!state.is_in_recovery || state.is_end_exact) return false;
  const Lsn begin_lsn = get_timeline_at(state.metadata, state.end_lsn).begin_lsn;
  const Lsn start_lsn = find_dropped_log_start(configuration, state.promised_term, begin_lsn);
  return start_lsn != kMaxLsn && state.end_lsn <= get_data_loss_lsn(configuration);
}

bool is_in_handover(const NodeState& state) {
  return state.is_in_recovery &&
         parse_conninfo(state.primary_conninfo)["application_name"] == kHandoverApplicationName;
}

std::vector<std::string> list_primary_slots(const NodeState& state) {
  std::vector<std::string> names;
  for (const auto& [name, restart_lsn] : state.slots) {
    if (name == kHandoverSlotName || decode_witness_name(name).term != 0) names.push_back(name);
  }
  return names;
}

std::vector<std::string> list_term_slots(const NodeState& state, Term term) {
  std::vector<std::string> names = list_primary_slots(state);
  std::erase_if(names,
                [&](const auto& name) { return decode_witness_name(name).term != term.value; });
  return names;
}

std::string find_newest_slot(const NodeState& state) {
  std::string newest_name;
  Lsn newest_lsn;
  for (const std::string& name : list_primary_slots(state)) {
    if (state.slots.at(name) <= newest_lsn) continue;
    newest_name = name;
    newest_lsn = state.slots.at(name);
  }
  return newest_name;
}

std::string describe_divergence(const NodeState& state) {
  if (!state.is_in_recovery) return "it runs as a primary, but is not the stream's primary";
  // pg_rewind and pg_basebackup copy no slots.
  if (!list_primary_slots(state).empty()) return "it was a primary and has not been rewound";
  if (state.primary_slot_name == kDivergedSlotName) return "it has left the stream's history";
  const auto describe_fork = [&](TimelineId timeline, Lsn fork_lsn) {
    return fmt::format("it has timeline {} up to {}, but timeline {} forked at {}", timeline,
                       format_lsn(state.end_lsn), state.newest_metadata.timeline,
                       format_lsn(fork_lsn));
  };
  // After a restart, it replays its old timeline to the end and then streams the new one.
  if (has_passed_replay_timeline(state)) {
    return describe_fork(state.replay_timeline,
                         find_timeline(state.metadata, state.replay_timeline)->end_lsn);
  }
  const Lsn fork_lsn = find_timeline_divergence(state.metadata, state.newest_metadata);
  return state.end_lsn <= fork_lsn ? "" : describe_fork(state.metadata.timeline, fork_lsn);
}

std::string describe_divergence(const Configuration& configuration, NodeState state) {
  if (has_external_leader(configuration) && has_followed_successor(configuration, state)) {
    state.slots.clear();
  }
  return describe_divergence(state);
}

Lsn find_fork_lsn(const Configuration& configuration, const NodeState& state) {
  const std::vector<std::string> slots = list_primary_slots(state);
  if (!state.is_in_recovery || !state.is_attached() || state.is_shutting_down) return {};
  if (slots.empty()) {
    // A demotion has dropped its slots, and its successor can have missed the end of its log.
    const Lsn fork_lsn = find_timeline_divergence(state.metadata, state.newest_metadata);
    const bool has_forked = state.has_unverified_log && !has_passed_replay_timeline(state) &&
                            state.replay_lsn > fork_lsn;
    return has_forked ? fork_lsn : Lsn{};
  }
  // A seal has replaced the slot of its term by one with the last position that a witness reported.
  const Term term{decode_witness_name(slots.front()).term};
  if (term == Term{}) {
    const Lsn begin_lsn = get_timeline_at(state.metadata, state.replay_lsn).begin_lsn;
    return std::min(std::max(state.slots.at(slots.front()), begin_lsn), state.replay_lsn);
  }
  const auto next = std::ranges::upper_bound(configuration.history, term, {}, &Timeline::term);
  return next == configuration.history.end() ? Lsn{} : std::min(next->start_lsn, state.replay_lsn);
}

DatabaseStatus make_database_status(const Configuration& configuration, const std::string& name,
                                    const NodeState& state) {
  const History& history = configuration.history;
  const bool has_applied_term =
      !state.is_in_recovery && !list_term_slots(state, configuration.term).empty();
  // Only log that came from a witness is known to be committed.
  Lsn commit_lsn = history.empty() ? Lsn{} : history.back().start_lsn;
  if (const std::string slot = find_newest_slot(state); !state.is_in_recovery && !slot.empty()) {
    commit_lsn = std::max(commit_lsn, state.slots.at(slot));
  }
  // A standby that has missed the last promotion can have log of an unfinished handover.
  if (state.is_in_recovery && !state.has_unverified_log &&
      state.primary_slot_name == get_slot_name(name) &&
      state.metadata.timeline >= get_reserved_timeline(configuration)) {
    commit_lsn = kMaxLsn;
  }
  DatabaseStatus status{
      .name = name,
      .system_id = state.metadata.system_id,
      .incarnation = state.incarnation,
      .term = has_applied_term ? configuration.term : Term{},
      .revision = configuration.revision,
      .promised_term = state.promised_term,
      .is_serving_primary = has_applied_term && state.promised_term <= configuration.term,
      .unusable_reason = describe_unusable_state(configuration, name, state),
      .start_lsn = state.gapless_start_lsn,
      .flush_position = get_log_position(history, state.flush_lsn),
      .is_primary_asynchronous =
          !state.is_in_recovery &&
          (!state.is_attached() || (state.is_module_disabled && is_module_required(configuration))),
      .replay_lsn = state.replay_lsn,
      .is_in_recovery = state.is_in_recovery};
  // The successor of a demoted primary receives that node's shutdown checkpoint first.
  status.is_replaying = name == configuration.primary.name && is_in_handover(state) &&
                        find_demoted_node(configuration) != nullptr;
  if (status.unusable_reason.empty()) {
    status.is_replaying |= name != configuration.primary.name && !state.is_end_exact;
    // With the parallel flush, the slot can be ahead of a flush position that is inside a record.
    const bool is_slot_being_flushed = configuration.has_parallel_flush && !state.is_in_recovery &&
                                       state.incarnation == configuration.primary.incarnation &&
                                       state.end_lsn.value % state.metadata.page_bytes == 0;
    status.commit_position = get_log_position(
        history, is_slot_being_flushed ? commit_lsn : std::min(commit_lsn, state.end_lsn));
  } else if (name != configuration.primary.name) {
    status.fork_lsn = find_fork_lsn(configuration, state);
  }
  return status;
}

}  // namespace walwitness::postgres
