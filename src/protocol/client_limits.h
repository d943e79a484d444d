#pragma once

#include <optional>
#include <unordered_map>

#include "walwitness/event_loop.h"

/// Keeps the clients of a listener from taking the descriptors and the memory that the log needs.
namespace walwitness {

/// Returns `max_count`, or less if that exceeds 1/`divisor` of the descriptors that the process can
/// spare. The fractions of one process's listeners must add up to less than 1.
size_t get_connection_limit(const EventLoop& loop, size_t max_count, size_t divisor);

/// The memory that the clients of one listener hold. Performs no I/O.
class ClientMemory {
 public:
  explicit ClientMemory(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// A `byte_count` of 0 forgets the client.
  void set_usage(uint64_t client_id, size_t byte_count);
  size_t get_total_bytes() const { return total_bytes_; }

  /// Returns the client to disconnect, which is the largest one, if the clients exceed the limit.
  /// One client may exceed it alone, so its own memory needs another bound.
  std::optional<uint64_t> find_excess_client() const;
  /// Returns the error for that client.
  Error make_limit_error() const;

 private:
  const size_t limit_bytes_;
  size_t total_bytes_ = 0;
  std::unordered_map<uint64_t, size_t> usage_;
};

}  // namespace walwitness
