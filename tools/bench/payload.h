#pragma once

#include <vector>

#include "tools/bench/distributions.h"
#include "walwitness/bytes.h"

namespace walwitness::bench {

/// A stream's bytes repeat only after this distance, which is past the window of LZ4, and of zstd
/// at any level below 20.
inline constexpr uint64_t kPayloadPeriod = 16 * kMiB;

/// The record contents of one group: an endless byte sequence of period kPayloadPeriod, which is
/// generated once. Thread-safe.
class PayloadPool {
 public:
  PayloadPool(const Group& group, uint64_t seed);

  uint64_t draw_size(Random& random) const {
    return sizes_[size_choice_.draw_index(random)].byte_count;
  }
  /// Returns the bytes from `offset`: at least one, and at least as many as the largest record has.
  std::string_view get_view(uint64_t offset) const {
    return pool_.view().substr(offset % kPayloadPeriod);
  }
  /// Like get_view, but shares the ownership.
  Bytes get_bytes(uint64_t offset) const { return pool_.slice(offset % kPayloadPeriod); }

 private:
  std::vector<SizeClass> sizes_;
  WeightedChoice size_choice_;
  Bytes pool_;
};

/// The payloads of one stream: adjacent ranges of a pool, from offset `stream_seed`. They depend
/// only on the arguments, so a reader can verify them.
class PayloadSequence {
 public:
  PayloadSequence(const PayloadPool& pool, uint64_t stream_seed)
      : pool_(pool), random_(Random(stream_seed).draw_integer()), offset_(stream_seed) {}

  std::string_view take_payload() {
    const std::string_view payload = pool_.get_view(offset_).substr(0, pool_.draw_size(random_));
    offset_ += payload.size();
    return payload;
  }

 private:
  const PayloadPool& pool_;
  Random random_;
  uint64_t offset_;
};

std::vector<PayloadPool> create_payload_pools(const Workload& workload);

}  // namespace walwitness::bench
