#pragma once

#include "postgres/cluster_metadata.h"
#include "protocol/messages.h"

namespace walwitness::postgres {

/// The last bytes before a position. Each record's checksum covers the position of its predecessor
/// and commit records carry a time, so two logs that agree there have not forked earlier. Timeline
/// IDs cannot show that: a node that starts from an old disk writes other log under the same ID.
struct WalSample {
  /// Fetches the sample from a witness.
  ReadLog request;
  /// Where a database node stores it, relative to the data directory.
  std::string path;
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// `node` describes the database node whose file is compared. Requires end_lsn > 0.
WalSample locate_wal_sample(const Configuration& configuration, const ClusterMetadata& node,
                            Lsn end_lsn, Lsn start_lsn = {});

/// A sample must end before the padding of a segment switch: its zeros are equal in every log, and
/// a standby can have a recycled file's pages in its position.
/// Both functions give the position after the last nonzero byte of the last page below `end_lsn`
/// that has its own address, or `end_lsn` if the node's file has none. `segment` is that file's
/// content.
Lsn find_sample_end(const ClusterMetadata& node, Lsn end_lsn, std::string_view segment);
std::string make_sample_end_query(const ClusterMetadata& node, Lsn end_lsn);

/// Returns a query for a hash of the sample in the node's file, which is null without that file.
std::string make_sample_hash_query(const WalSample& sample);
/// Returns a query whose result is 't' if the node's file holds `expected_bytes`.
std::string make_comparison_query(const WalSample& sample, std::string_view expected_bytes);

}  // namespace walwitness::postgres
