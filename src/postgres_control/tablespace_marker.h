/// A standby starts without a tablespace's volume, and its replay then creates the directories
/// again (TablespaceCreateDbspace). A marker tells the original directory from such a one.
///
/// The marker is an empty directory in the tablespace, which DROP TABLESPACE removes. Its unique
/// name is stored in a record, pg_replslot/walwitness.tablespace_OID. Neither a base backup nor
/// pg_rewind copies or keeps either of them.
#pragma once

#include "postgres_control/data_directory.h"

namespace walwitness::postgres {

/// Returns a shell script for a standby's data directory, which gives each tablespace a marker. If
/// a tablespace has files without its marker, the script invalidates the record, because the
/// original directory lacks the changes in those files.
std::string_view get_tablespace_marker_script();

/// Returns a statement for a primary, on which a DROP TABLESPACE that fails can remove a marker.
std::string make_remove_tablespace_records_statement();

/// Runs that script on a stopped node. Fails with kCorruption if a tablespace has an invalid
/// record.
Status update_tablespace_markers(const DataDirectory& directory);

}  // namespace walwitness::postgres
