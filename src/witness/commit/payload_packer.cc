#include "witness/commit/payload_packer.h"

#include <algorithm>

#include "walwitness/types.h"

namespace walwitness {
namespace {

constexpr size_t kOverheadPerPayloadByte = 4;
constexpr size_t kBufferBytes = 2 * kKiB;
/// Exceeds the size of a receive buffer.
constexpr size_t kMaxExcessBytes = kMiB;

}  // namespace

Bytes PayloadPacker::pack_payload(const Bytes& payload, size_t overhead_bytes) {
  excess_bytes_ = std::min(excess_bytes_ + overhead_bytes, kMaxExcessBytes);
  excess_bytes_ -= std::min(excess_bytes_, kOverheadPerPayloadByte * payload.size());
  if (excess_bytes_ < kBufferBytes || payload.empty()) return payload;
  if (payload.size() > buffer_.size() - buffer_offset_) {
    buffer_ = Buffer(std::max(payload.size(), kBufferBytes));
    buffer_offset_ = 0;
  }
  buffer_offset_ += payload.view().copy(buffer_.data() + buffer_offset_, payload.size());
  return buffer_.share(buffer_offset_ - payload.size(), payload.size());
}

}  // namespace walwitness
