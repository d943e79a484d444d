#pragma once

#include "postgres/cluster_metadata.h"
#include "postgres/replication_connection.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

enum class ConnectionPurpose : uint8_t { kReadLog, kMonitor, kCheckIncarnation };

/// Returns the options of a witness's connection to `node`. `password_file` may be empty.
PqOptions make_node_options(const Configuration& configuration, const Member& node,
                            const std::string& password_file, ConnectionPurpose purpose);

struct NodeIdentity {
  /// Satisfies validate_metadata.
  ClusterMetadata metadata;
  /// Not necessarily a record boundary.
  Lsn flush_lsn;
};

/// Asks a node, over a physical replication connection, for everything that a witness borrows.
/// That includes the history files of timelines that are not ancestors, because standbys request
/// them too. `known_files` are not fetched again, except that of the node's current timeline.
void query_node_identity(ReplicationConnection& connection,
                         std::map<TimelineId, std::string> known_files,
                         Callback<NodeIdentity> on_done);

/// Succeeds if `node` belongs to the same cluster as `stored`, and if its timeline history and its
/// WAL agree with `stored` up to `end_lsn`.
Status check_node_log(const NodeIdentity& node, const ClusterMetadata& stored, Lsn end_lsn);

}  // namespace walwitness::postgres
