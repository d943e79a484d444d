#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"
#include "base/codec.h"

namespace walwitness {
namespace {

#ifdef __x86_64__
/// Below this size, the setup of ISA-L's vector code costs more than it saves. PostgreSQL's records
/// average 70 bytes; see journal/postgresql-speed.md.
constexpr size_t kMinVectorBytes = 192;

[[gnu::target("sse4.2")]] uint32_t update_short_checksum(std::string_view data, uint32_t state) {
  for (; data.size() >= sizeof(uint64_t); data.remove_prefix(sizeof(uint64_t))) {
    state = __builtin_ia32_crc32di(state, load_unaligned<uint64_t>(data.data()));
  }
  if (data.size() >= sizeof(uint32_t)) {
    state = __builtin_ia32_crc32si(state, load_unaligned<uint32_t>(data.data()));
    data.remove_prefix(sizeof(uint32_t));
  }
  for (const char byte : data) state = __builtin_ia32_crc32qi(state, byte);
  return state;
}
#endif

}  // namespace

uint32_t compute_checksum(std::string_view data, uint32_t prefix_checksum) {
#ifdef __x86_64__
  if (data.size() < kMinVectorBytes && __builtin_cpu_supports("sse4.2")) {
    return ~update_short_checksum(data, ~prefix_checksum);
  }
#endif
  CHECK(data.size() <= INT_MAX, "size={} exceeds the checksum limit", data.size());
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~prefix_checksum);
}

}  // namespace walwitness
