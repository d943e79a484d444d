#include "base/streaming_copy.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <cstdint>

namespace walwitness {

char* copy_streaming(std::string_view source, char* target) {
#ifdef __SSE2__
  constexpr size_t kLineBytes = 64;
  const size_t head_bytes = source.copy(target, -reinterpret_cast<uintptr_t>(target) % kLineBytes);
  source.remove_prefix(head_bytes);
  target += head_bytes;
  for (; source.size() >= kLineBytes; source.remove_prefix(kLineBytes), target += kLineBytes) {
    for (size_t offset = 0; offset < kLineBytes; offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(target + offset),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
    }
  }
  _mm_sfence();
#endif
  return std::ranges::copy(source, target).out;
}

}  // namespace walwitness
