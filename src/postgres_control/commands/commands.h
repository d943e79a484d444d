#pragma once

#include "postgres_control/commands/cluster_client.h"

/// The operator's commands for PostgreSQL. Each can be interrupted and run again.
namespace walwitness::postgres {

struct NodeSpecification {
  Member member;
  std::string zone;
  /// A name within the zone, or empty.
  std::string failure_domain;
};

/// Parses NAME=HOST:PORT[@ZONE[/DOMAIN]].
Result<NodeSpecification> parse_node_specification(std::string_view text);

/// How a node is made part of a stream.
struct AttachOptions {
  /// The argument of LOAD for the preload module. Empty attaches without the module.
  std::string module = "walwitness";
  /// Limit of each wait for the witness or a standby to catch up.
  Duration timeout = std::chrono::minutes(1);
  /// Checks the nodes and changes nothing.
  bool is_dry_run = false;
};

struct AttachRequest {
  /// Its primary, replicas and database are ignored.
  CreateStreamRequest stream;
  NodeSpecification primary;
  std::vector<NodeSpecification> standbys;
  AttachOptions options;
};

/// Makes a running cluster commit through a witness, without a restart. Undoes its changes if it
/// fails before a probe commit has waited for the witness.
Status attach_cluster(ClusterClient& client, const AttachRequest& request);

/// Adds a running standby of the stream's primary.
Status add_standby(ClusterClient& client, const std::string& stream,
                   const NodeSpecification& standby, const AttachOptions& options);

/// A cluster manager's hook before it promotes `node`: waits until a controller has begun a term
/// with that primary. Needs only the node's own access to the registry.
Result<Configuration> request_promotion(ClusterClient& client, const std::string& stream,
                                        const std::string& node);

/// Deletes the stream. A PostgreSQL cluster then commits without a witness, with its standbys
/// streaming from the primary. Unless `force` is set, its primary must be reachable.
Status delete_stream(ClusterClient& client, const std::string& stream, bool force);

}  // namespace walwitness::postgres
