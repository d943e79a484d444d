#pragma once

#include "walwitness/bytes.h"

namespace walwitness {

/// Keeps the memory that a writer's payloads pin proportional to their size. A payload shares its
/// receive buffer with the frames around it, which the credit window does not count, so it is
/// copied while those frames outweigh the payloads.
class PayloadPacker {
 public:
  /// `overhead_bytes` are the connection's other bytes since the previous call.
  Bytes pack_payload(const Bytes& payload, size_t overhead_bytes);

 private:
  /// Overhead that later payloads have not outweighed.
  size_t excess_bytes_ = 0;
  Buffer buffer_;
  size_t buffer_offset_ = 0;
};

}  // namespace walwitness
