#pragma once

#include <memory>
#include <span>
#include <string>

#include "io/file_descriptor.h"
#include "tools/bench/resource_usage.h"
#include "walwitness/result.h"

namespace walwitness::bench {

/// The first bytes on each connection to a ProbeServer.
struct ProbeGreeting {
  uint32_t stream_index = 0;
  uint32_t is_replica = 0;
};

struct ProbeServerOptions {
  /// Each writer overwrites an equal part of the file in a cycle.
  uint64_t file_bytes = 2 * kGiB;
  size_t lane_count = 4;
  size_t forwarder_count = 4;
  size_t replica_count = 2;
  /// One thread writes the batches of all lanes together. Otherwise each lane writes its own.
  bool has_group_writer = false;
  /// Pays for AES-GCM on the input and on each replica's output. The connections stay plain.
  bool uses_tls = false;
  /// Pays for a checksum of each WAL record.
  bool checksums_records = false;
  /// Writes the log compressed with LZ4. Replicas still get it uncompressed.
  bool compresses = false;
};

/// The least that a log host must do, as an upper bound for the witness. A lane's thread reads its
/// sockets, checksums the log and copies it into a batch. After a durable write, it sends each
/// primary its cumulative byte count as a u64. Forwarders send the same memory to the replicas.
/// There is no framing, index, fencing, retention or recovery.
class ProbeServer {
 public:
  virtual ~ProbeServer() = default;
  virtual std::string get_address() const = 0;
  /// Accepts the primary and the replicas of each stream, then serves them on threads of its own
  /// until it is destroyed. The lanes get similar sums of `stream_rates`. Call it once.
  virtual Status start_serving(std::span<const double> stream_rates) = 0;
  /// Returns the first write error.
  virtual Status get_status() const = 0;
  /// Returns the CPU time of the server's threads, and the memory of its batches.
  virtual ProcessUsage read_usage() = 0;
};

/// Creates the file and writes all of it, since overwriting is faster than filling allocated
/// blocks.
Result<FileDescriptor> create_probe_file(const std::string& path,
                                         const ProbeServerOptions& options);

/// Listens on the loopback interface. `file` must outlive the server.
Result<std::unique_ptr<ProbeServer>> create_probe_server(const FileDescriptor& file,
                                                         const ProbeServerOptions& options);

}  // namespace walwitness::bench
