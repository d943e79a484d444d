#include "postgres/wal_format.h"

#include "base/codec.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kCheckedHeaderBytes = offsetof(WalRecordHeader, checksum);

// A record averages 70 bytes, so a general checksum spends most of its time on calls, and on
// mispredicted branches for the last bytes. See journal/postgresql-speed.md.
#ifdef __x86_64__
constexpr size_t kWordBytes = sizeof(uint64_t);
/// From this size on, ISA-L's vector code is faster.
constexpr size_t kMinVectorBytes = 256;

/// By n, the state of a CRC-32C that n zero bytes turn into its initial state.
constexpr std::array<uint32_t, kWordBytes> kPaddedStates = [] {
  constexpr uint32_t kReversedPolynomial = 0x82F63B78;
  std::array<uint32_t, kWordBytes> states{};
  uint32_t state = UINT32_MAX;
  for (uint32_t& entry : states) {
    entry = state;
    for (int bit = 0; bit < 8; ++bit) {
      state = state >> 31U != 0 ? (state ^ kReversedPolynomial) << 1U | 1U : state << 1U;
    }
  }
  return states;
}();

[[gnu::target("sse4.2")]] inline uint32_t finish_state(const char* header, uint64_t state) {
  static_assert(kCheckedHeaderBytes == 2 * kWordBytes + sizeof(uint32_t));
  state = __builtin_ia32_crc32di(state, load_unaligned<uint64_t>(header));
  state = __builtin_ia32_crc32di(state, load_unaligned<uint64_t>(header + kWordBytes));
  return ~__builtin_ia32_crc32si(state, load_unaligned<uint32_t>(header + 2 * kWordBytes));
}

/// Pads the body in front with zeros, to whole words. It has at least one word.
[[gnu::target("sse4.2")]] uint32_t compute_short_checksum(std::string_view record) {
  const size_t padding_bytes = -record.size() % kWordBytes;
  const char* body = record.data() + sizeof(WalRecordHeader);
  uint64_t state = __builtin_ia32_crc32di(kPaddedStates[padding_bytes],
                                          load_unaligned<uint64_t>(body) << 8 * padding_bytes);
  for (const char* word = body + kWordBytes - padding_bytes; word < record.end();
       word += kWordBytes) {
    state = __builtin_ia32_crc32di(state, load_unaligned<uint64_t>(word));
  }
  return finish_state(record.data(), state);
}
#endif

}  // namespace

uint32_t finish_checksum(const char* header, uint32_t body_checksum) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) return finish_state(header, ~body_checksum);
#endif
  return compute_checksum({header, kCheckedHeaderBytes}, body_checksum);
}

uint32_t compute_record_checksum(std::string_view record) {
#ifdef __x86_64__
  if (record.size() >= sizeof(WalRecordHeader) + kWordBytes && record.size() < kMinVectorBytes &&
      __builtin_cpu_supports("sse4.2")) {
    return compute_short_checksum(record);
  }
#endif
  return finish_checksum(record.data(), compute_checksum(record.substr(sizeof(WalRecordHeader))));
}

}  // namespace walwitness::postgres
