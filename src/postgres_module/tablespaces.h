/// Replay creates a tablespace's directories again if its volume is not mounted
/// (TablespaceCreateDbspace), and the volume then lacks those changes. The markers and records that
/// identify the original directory are described in postgres_control/readiness/tablespace_marker.h.
#pragma once

namespace walwitness::postgres_module {

/// Makes the server stop before it replays a record into a tablespace that has no directory. Has no
/// effect in a session, because only `shared_preload_libraries` reaches the startup process.
void install_redo_hooks();

/// Call before each statement. A primary's first call after a start, a crash or a promotion
/// invalidates the record of each tablespace that has files without its marker. So no controller
/// can mark a directory that the recovery has created.
void check_tablespaces();

/// Raises an error while the record of an existing tablespace of the primary is invalid.
void require_complete_tablespaces();

}  // namespace walwitness::postgres_module
