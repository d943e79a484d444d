#pragma once

#include <cstdint>
#include <string_view>

namespace walwitness {

/// Returns the CRC-32C of `data`. To continue a checksum, pass it as `prefix_checksum`.
uint32_t compute_checksum(std::string_view data, uint32_t prefix_checksum = 0);

}  // namespace walwitness
