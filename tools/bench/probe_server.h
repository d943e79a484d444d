#pragma once

#include <memory>
#include <string>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness::bench {

/// The least that a log host must do, as an upper bound for the witness: it receives bytes from
/// loopback connections straight into a batch, makes the batch durable with one write, and answers
/// each connection with its cumulative byte count as a u64. It has no framing, checksum, index,
/// recovery or forwarding, and overwrites one file in a cycle.
class ProbeServer {
 public:
  virtual ~ProbeServer() = default;
  virtual std::string get_address() const = 0;
  /// Returns the first write error.
  virtual Status get_status() const = 0;
};

/// Creates and fills the file, then serves on threads of its own until it is destroyed.
Result<std::unique_ptr<ProbeServer>> start_probe_server(const std::string& file_path,
                                                        uint64_t file_bytes, size_t receiver_count,
                                                        bool is_copying);

}  // namespace walwitness::bench
