#pragma once

#include <filesystem>

#include "postgres/cluster_metadata.h"

/// An archive barrier stops a primary's archiver before the segments of one timeline, without a
/// change of archive_command. It is a directory in pg_wal/archive_status with the name of a status
/// file, which sorts after all files of earlier timelines. The archiver takes it for an orphan,
/// fails to unlink it, and ends its pass (pgarch_ArchiverCopyLoop in pgarch.c).
/// Its file in pg_wal is a dangling link, which is missing for the archiver's stat, but exists for
/// the lstat with which pgBackRest measures its queue.
///
/// ArchiveKeeper renews the directory's modification time. The module or the agent removes an old
/// one.
namespace walwitness::postgres {

std::string get_archive_barrier_name(TimelineId timeline);
bool is_archive_barrier_name(const std::string& name);

/// Has no effect unless archive_mode is on: with `always`, the barrier would stop a standby too.
std::string make_create_barrier_statement(TimelineId timeline);
/// Returns a shell command for pg_wal/archive_status.
std::string make_remove_barrier_command(const std::string& name);
/// Removes the barriers of all timelines, and wakes the archiver.
std::string make_remove_barriers_statement();

/// For a primary on this machine.
void remove_expired_barriers(const std::filesystem::path& wal_directory);

}  // namespace walwitness::postgres
