#include "base/zero_suppression.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace walwitness {
namespace {

/// The bytes of the plain data and of the nonzero bytes that are processed. The first is a multiple
/// of 8.
struct Progress {
  size_t plain_bytes = 0;
  size_t nonzero_bytes = 0;
};

#ifdef __x86_64__
/// For each byte of a bitmap, the control of a byte shuffle that packs or unpacks its 8 bytes.
constexpr std::array<uint64_t, 256> create_shuffle_controls(bool is_packing) {
  constexpr uint64_t kZeroSelector = 0x80;
  std::array<uint64_t, 256> controls{};
  for (unsigned bits = 0; bits < controls.size(); ++bits) {
    for (uint64_t index = 0, rank = 0; index < 8; ++index) {
      if ((bits >> index & 1) != 0) {
        controls[bits] |= is_packing ? index << 8 * rank : rank << 8 * index;
        ++rank;
      } else if (!is_packing) {
        controls[bits] |= kZeroSelector << 8 * index;
      }
    }
  }
  return controls;
}
constexpr std::array kPackControls = create_shuffle_controls(true);
constexpr std::array kUnpackControls = create_shuffle_controls(false);

[[gnu::target("avx512bw,avx512vbmi2")]] Progress pack_512_bit_vectors(std::string_view plain,
                                                                      char* bitmap, char* nonzero) {
  Progress progress;
  for (; progress.plain_bytes + 64 <= plain.size(); progress.plain_bytes += 64) {
    const __m512i bytes = _mm512_loadu_si512(plain.data() + progress.plain_bytes);
    const uint64_t bits = _mm512_test_epi8_mask(bytes, bytes);
    std::memcpy(bitmap + progress.plain_bytes / 8, &bits, sizeof bits);
    _mm512_storeu_si512(nonzero + progress.nonzero_bytes, _mm512_maskz_compress_epi8(bits, bytes));
    progress.nonzero_bytes += std::popcount(bits);
  }
  return progress;
}

[[gnu::target("avx2")]] Progress pack_256_bit_vectors(std::string_view plain, char* bitmap,
                                                      char* nonzero, Progress progress) {
  for (; progress.plain_bytes + 32 <= plain.size(); progress.plain_bytes += 32) {
    const char* const source = plain.data() + progress.plain_bytes;
    const __m256i bytes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source));
    const uint32_t bits = ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_setzero_si256()));
    std::memcpy(bitmap + progress.plain_bytes / 8, &bits, sizeof bits);
#pragma GCC unroll 4
    for (unsigned offset = 0; offset < 32; offset += 8) {
      const uint32_t word_bits = bits >> offset & 0xffU;
      _mm_storeu_si64(nonzero + progress.nonzero_bytes,
                      _mm_shuffle_epi8(_mm_loadu_si64(source + offset),
                                       _mm_loadu_si64(&kPackControls[word_bits])));
      progress.nonzero_bytes += std::popcount(word_bits);
    }
  }
  return progress;
}

/// Checks the bounds once per kStepBytes.
template <size_t kStepBytes>
[[gnu::target("sse4.2")]] Progress unpack_vectors(const char* bitmap, std::string_view nonzero,
                                                  std::span<char> plain, Progress progress) {
  for (; progress.plain_bytes + kStepBytes <= plain.size() &&
         progress.nonzero_bytes + kStepBytes <= nonzero.size();
       progress.plain_bytes += kStepBytes) {
#pragma GCC unroll 8
    for (size_t index = 0; index < kStepBytes / 8; ++index) {
      const uint32_t bits = static_cast<uint8_t>(bitmap[progress.plain_bytes / 8 + index]);
      _mm_storeu_si64(plain.data() + progress.plain_bytes + 8 * index,
                      _mm_shuffle_epi8(_mm_loadu_si64(nonzero.data() + progress.nonzero_bytes),
                                       _mm_loadu_si64(&kUnpackControls[bits])));
      progress.nonzero_bytes += std::popcount(bits);
    }
  }
  return progress;
}
#endif

}  // namespace

size_t suppress_zeros(std::string_view plain, char* target) {
  char* const nonzero = target + get_bitmap_bytes(plain.size());
  Progress progress;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vbmi2"))
    progress = pack_512_bit_vectors(plain, target, nonzero);
  if (__builtin_cpu_supports("avx2"))
    progress = pack_256_bit_vectors(plain, target, nonzero, progress);
#endif
  for (; progress.plain_bytes < plain.size(); progress.plain_bytes += 8) {
    unsigned bits = 0;
    for (size_t shift = 0; shift < 8 && progress.plain_bytes + shift < plain.size(); ++shift) {
      const char byte = plain[progress.plain_bytes + shift];
      const unsigned bit = byte != 0 ? 1 : 0;
      bits |= bit << shift;
      nonzero[progress.nonzero_bytes] = byte;
      progress.nonzero_bytes += bit;
    }
    target[progress.plain_bytes / 8] = static_cast<char>(bits);
  }
  return nonzero + progress.nonzero_bytes - target;
}

bool restore_zeros(std::string_view encoded, std::span<char> plain) {
  if (encoded.size() < get_bitmap_bytes(plain.size())) return false;
  std::string_view nonzero = encoded;
  nonzero.remove_prefix(get_bitmap_bytes(plain.size()));
  Progress progress;
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) {
    progress = unpack_vectors<64>(encoded.data(), nonzero, plain, progress);
    progress = unpack_vectors<8>(encoded.data(), nonzero, plain, progress);
  }
#endif
  for (size_t index = progress.plain_bytes; index < plain.size(); ++index) {
    const bool is_nonzero = (static_cast<uint8_t>(encoded[index / 8]) >> index % 8 & 1) != 0;
    if (is_nonzero && progress.nonzero_bytes == nonzero.size()) return false;
    plain[index] = is_nonzero ? nonzero[progress.nonzero_bytes++] : '\0';
  }
  return true;
}

}  // namespace walwitness
