#pragma once

#include "tools/bench/synthetic_primary.h"
#include "tools/bench/synthetic_replica.h"
#include "tools/bench/wal_generator.h"

/// Synthetic nodes that speak PostgreSQL's replication protocol. The log host dials each node, so
/// creating one also sets its address in the stream's configuration.
namespace walwitness::bench {

struct PostgresNodeOptions {
  WalSample sample;
  /// If not null, every connection uses TLS.
  std::shared_ptr<TlsContext> tls;
  /// The standbys log in with this certificate.
  TlsFiles tls_files;
  /// The standbys ask for compressed WAL, as the module does.
  bool compresses_wal = false;
  /// HOST:PORT at which standbys reach the log host.
  std::string standby_address;
  /// They accept the log host's logins, and carry no load.
  std::vector<EventLoop*> login_loops;
};

/// A commit is the next records of the sample, with as many bytes on average as the stream's
/// payloads. `options` must outlive the node.
Result<std::unique_ptr<SyntheticPrimary>> create_postgres_primary(
    EventLoop& loop, SyntheticStream& stream, const PostgresNodeOptions& options);
/// The standby compares the checksum of its WAL with the primary's.
Result<std::unique_ptr<SyntheticReplica>> create_postgres_standby(
    EventLoop& loop, SyntheticStream& stream, size_t replica_index,
    const PostgresNodeOptions& options);

}  // namespace walwitness::bench
