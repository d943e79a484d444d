#pragma once

#include <set>

#include "postgres/pq_connection.h"

namespace walwitness::postgres {

/// What a primary's files and statistics show of its archiver.
struct ArchiveListing {
  std::set<std::string> wal_files;
  /// The entries of pg_wal/archive_status.
  std::set<std::string> status_files;
  /// The last file on which the archiver failed, and whether it has succeeded since.
  std::string failed_file;
  bool has_succeeded = false;
  std::optional<uint64_t> archiver_pid;
  /// Reads the archive, in the syntax of restore_command. Empty if none is known.
  std::string restore_command;
};

std::string_view get_archive_listing_query();
ArchiveListing parse_archive_listing(const PqResult& result);

/// Returns the restore_command for an `archive_command` that tests that a path with %f does not
/// exist, and ends by writing that path, as the example in PostgreSQL's manual does. Returns an
/// empty string for any other command, whose files can be temporary ones.
std::string derive_restore_command(const std::string& archive_command);

}  // namespace walwitness::postgres
