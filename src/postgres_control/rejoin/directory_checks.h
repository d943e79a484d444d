#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"

/// Checks that a rejoin may replace what a data directory holds. A system identifier does not show
/// that, because every restored backup has it too.
namespace walwitness::postgres {

/// Fails if the directory was attached to another stream.
Status check_attached_stream(const DataDirectory& directory, const Configuration& active);

/// For a directory that names no stream, as after release 0.2.0: fails if it has the slot of
/// another stream's primary, which does not answer. Passes if the caller may read no other stream.
Status check_other_primaries(ClusterClient& client, const Configuration& active,
                             const DataDirectory& directory);

/// Fails if another server than that of `node` runs in the directory, or that server runs
/// elsewhere.
Status check_running_server(ClusterClient& client, const Configuration& active, const Member& node,
                            const DataDirectory& directory);

/// Fails if the primary has the same directory as this node under one of the relative paths in
/// `links`, as it does for a plain copy of its data directory on its own machine.
Status check_exclusive_links(ClusterClient& client, const Configuration& active,
                             const std::map<std::string, std::filesystem::path>& links);

/// Fails if the directory is that of a primary whose settings let it commit without a witness.
Status check_no_override(const DataDirectory& directory, const ControlData& data);
/// Fails if the node has committed above `fork_lsn` under an override, even one that has ended.
Status check_override_record(const DataDirectory& directory, Lsn fork_lsn);
/// For a stream without the module, whose primary can acknowledge any commit alone and records
/// nothing about that: fails if a former primary has a client's commit above `fork_lsn`.
Status check_unconfirmed_commits(const DataDirectory& directory, const ControlData& data,
                                 Lsn fork_lsn);

}  // namespace walwitness::postgres
