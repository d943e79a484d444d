#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"

namespace walwitness {

uint32_t compute_checksum(std::string_view data, uint32_t prefix_checksum) {
  CHECK(data.size() <= INT_MAX, "size={} exceeds the checksum limit", data.size());
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~prefix_checksum);
}

}  // namespace walwitness
