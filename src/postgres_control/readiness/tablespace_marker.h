/// A server starts without a tablespace's volume, and its replay then creates the directories
/// again (TablespaceCreateDbspace). A marker tells the original directory from such a one.
///
/// The marker is an empty directory in the tablespace, which DROP TABLESPACE removes. Its unique
/// name is stored in a record, pg_replslot/walwitness.tablespace_OID. Neither a base backup nor
/// pg_rewind copies or keeps either of them.
#pragma once

#include "postgres_control/rejoin/rejoin_files.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

/// Returns a statement that gives each tablespace of a node a marker. If a tablespace has files
/// without its marker, it invalidates the record, because the original directory lacks the changes
/// in those files. The term's primary gets a new marker instead: it had one when the term began,
/// and a DROP TABLESPACE that fails can remove it. After a crash, the module has invalidated the
/// record before this statement runs.
std::string make_tablespace_marker_statement(const Configuration& configuration);

/// Does the same on a stopped node. Fails with kCorruption if the record of a tablespace in
/// `layout` is invalid.
Status update_tablespace_markers(const DataDirectory& directory, const TablespaceLayout& layout);

}  // namespace walwitness::postgres
