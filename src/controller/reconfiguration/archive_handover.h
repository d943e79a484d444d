#pragma once

#include "controller/reconfiguration/handover.h"

/// Carries the state of a database's archive from one term to the next. Performs no I/O.
namespace walwitness {

/// Returns the state for the next witness. If neither a witness nor the sealed primary has one, all
/// log that is not known to be archived counts as unarchived.
ArchiveState choose_archive_state(const SealedLog& log);

/// Sets kArchivedLsnField in `next`, or removes it for a database without an archive.
void record_archived_lsn(Configuration& next, const SealedLog& log);

/// Fails if the primary can have the only copy of log that the archive lacks, which a rejoin would
/// discard after a switchover. That includes a primary with an archive whose witness does not tell.
Status check_archive_backlog(const Configuration& base, const StatusSnapshot& snapshot);

}  // namespace walwitness
