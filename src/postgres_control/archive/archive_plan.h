#pragma once

#include "postgres_control/archive/archive_listing.h"
#include "postgres_control/node/node_state.h"
#include "protocol/archive_state.h"

/// Decides how a primary archives the files that it inherited: the segments and history files of
/// earlier timelines that its predecessors may not have archived. A standby marks each file that it
/// streams as archived, so PostgreSQL itself never does. Performs no I/O.
///
/// The primary's own segments wait at an archive barrier until each inherited file is archived,
/// refused or lost.
///
/// The progress of each file is a marker, FILE.walwitness_TIMELINE_STATE in pg_wal/archive_status,
/// so any controller can continue after any interruption.
namespace walwitness::postgres {

struct SegmentCopy {
  std::string name;
  Lsn begin_lsn;
};

struct ArchivePlan {
  /// Shell commands for pg_wal/archive_status.
  std::vector<std::string> commands;
  /// Segments that the witness must supply. A later plan queues them.
  std::vector<SegmentCopy> copies;
  /// Files on which the archiver fails. The archive may hold them, which only a read can show.
  std::vector<std::string> refused_files;
  bool has_inherited_files = false;
  /// An inherited file that a recovery needs and the archive may lack, or an empty string.
  std::string unarchived_file;
  /// The archiver sleeps for up to a minute after a failure, and does not notice new status files.
  bool should_wake_archiver = false;
  /// The position, and the log that this plan found to be lost.
  ArchiveState report;
};

/// `primary` must be read before `listing`. The inherited segments that wait for the archiver grow
/// by copies only up to `max_queued_bytes`. `has_promoted` is false until the stream has reserved a
/// timeline.
ArchivePlan plan_archiving(const NodeState& primary, const ArchiveListing& listing,
                           const ArchiveState& archive, uint64_t max_queued_bytes,
                           bool has_promoted);

/// Returns shell commands for the data directory that read the archive with `restore_command`. They
/// mark each of plan.refused_files that it holds as archived, and record its timelines above
/// `timeline` for the next plan.
std::vector<std::string> plan_archive_reads(const ArchivePlan& plan, TimelineId timeline,
                                            const std::string& restore_command,
                                            const std::string& temporary_path);

/// Returns a shell command for pg_wal/archive_status that queues `file` for the archiver of the
/// primary of `timeline`.
std::string make_queue_command(const std::string& file, TimelineId timeline);

/// Returns a shell command for pg_wal/archive_status that tells the plans for the primary of
/// `timeline` that the log below `lsn` is archived.
std::string make_position_command(TimelineId timeline, Lsn lsn);

/// Returns the start of the first segment of metadata.timeline.
Lsn get_fork_segment_start(const ClusterMetadata& metadata);

}  // namespace walwitness::postgres
