#include "controller/reconfiguration/archive_handover.h"

#include <algorithm>
#include "protocol/position_format.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

/// An older state only makes the primary repeat files, so a witness's answer to the probe serves
/// too, and so does a previous witness.
ArchiveState find_witness_state(const SealedLog& log) {
  for (const Member& witness : list_witnesses(log.base)) {
    const auto response = log.responses.find(witness.name);
    if (response != log.responses.end() && response->second.is_log_intact) {
      return response->second.archive;
    }
  }
  for (const Member& host : list_log_hosts(log.base)) {
    const auto response = log.responses.find(host.name);
    if (response != log.responses.end() && response->second.archive != ArchiveState{}) {
      return response->second.archive;
    }
    const StreamStatus* status = log.snapshot.find_witness(host.name);
    if (status && status->archive != ArchiveState{}) return status->archive;
  }
  return {};
}

/// Returns a position below which the log is archived, or nullopt without an archive.
std::optional<Lsn> find_archived_lower_bound(const SealedLog& log) {
  const bool has_primary = log.snapshot.find_database(log.base.primary.name) != nullptr;
  std::optional<Lsn> start_lsn;
  for (const Member& node : has_primary ? std::vector{log.base.primary} : log.base.replicas) {
    const DatabaseStatus* status = log.snapshot.find_database(node.name);
    if (!status || !status->has_archive || status->system_id != log.base.system_id) continue;
    start_lsn = std::min(start_lsn.value_or(kMaxLsn), status->start_lsn);
  }
  if (!start_lsn || log.base.history.empty()) return std::nullopt;
  return kArchivedLsnField.get_value(log.base).value_or(
      std::min(*start_lsn, log.base.history.back().start_lsn));
}

}  // namespace

ArchiveState choose_archive_state(const SealedLog& log) {
  ArchiveState state = find_witness_state(log);
  const auto primary = log.responses.find(log.base.primary.name);
  if (primary != log.responses.end() && primary->second.is_log_intact) {
    const ArchiveState& report = primary->second.archive;
    if (!state.archived_lsn) {
      state.add_gap(report.gap_begin_lsn, report.gap_end_lsn);
      state.archived_timelines = report.archived_timelines;
    }
    state.archived_lsn = std::max(state.archived_lsn, report.archived_lsn);
  }
  if (!state.archived_lsn) state.archived_lsn = find_archived_lower_bound(log);
  state.retained_lsn = std::max(state.retained_lsn, state.archived_lsn.value_or(Lsn{}));
  state.truncate(log.outcome.end_lsn);
  return state;
}

Status check_archive_backlog(const Configuration& base, const StatusSnapshot& snapshot) {
  const StreamStatus* witness = snapshot.find_witness(base.witness.name);
  if (!witness) {
    const DatabaseStatus* primary = snapshot.find_database(base.primary.name);
    if (!primary || !primary->has_archive) return {};
    return make_error(ErrorCode::kUnavailable,
                      "log host {} does not supply the log that {} has not archived, so a "
                      "switchover can leave a gap in the archive; wait until a controller has "
                      "replaced that host, run 'walwitness move', or pass --allow-data-loss",
                      base.witness.name, base.primary.name);
  }
  const ArchiveState& archive = witness->archive;
  if (archive.retained_lsn <= archive.archived_lsn.value_or(kMaxLsn) || archive.is_disabled) {
    return {};
  }
  return make_error(
      ErrorCode::kDataLoss,
      "the witness no longer keeps the log from archived_lsn={}, so a switchover can "
      "leave a gap in the archive; let a controller see {} archive it, or pass --allow-data-loss",
      format_position(base.database, archive.archived_lsn.value_or(Lsn{})), base.primary.name);
}

void record_archived_lsn(Configuration& next, const SealedLog& log) {
  kArchivedLsnField.set_value(next, choose_archive_state(log).archived_lsn);
}

}  // namespace walwitness
