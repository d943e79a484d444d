#pragma once

#include <string>
#include <vector>

#include "tools/bench/distributions.h"

namespace walwitness::bench {

/// The record contents of one group, as slices of a pool that is generated once. A record is
/// compressed alone, so sharing the pool does not change its ratio. Thread-safe.
class PayloadPool {
 public:
  PayloadPool(const Group& group, uint64_t seed);

  /// The size and the bytes depend only on the arguments, so a reader can verify them.
  std::string_view get_payload(uint64_t stream_seed, uint64_t record_index) const;

 private:
  std::vector<SizeClass> sizes_;
  WeightedChoice size_choice_;
  /// Distance between consecutive records. Sequential access suits the hardware prefetcher.
  uint64_t stride_;
  std::string pool_;
};

std::vector<PayloadPool> create_payload_pools(const Workload& workload);

}  // namespace walwitness::bench
