#include "io/aes_gcm_avx2.h"

#ifdef __x86_64__

#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

#define AES_GCM_TARGET [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

// GHASH is computed as POLYVAL over byte-reversed blocks; see RFC 8452, appendix A.
namespace walwitness {
namespace {

using Block = Avx2AesGcm::Block;
using Key = Avx2AesGcm::Key;

constexpr size_t kBlockBytes = Avx2AesGcm::kBlockBytes;
constexpr size_t kChunkBlockCount = Avx2AesGcm::kChunkBlockCount;
constexpr size_t kChunkBytes = kChunkBlockCount * kBlockBytes;
constexpr size_t kChunkVectorCount = kChunkBytes / sizeof(__m256i);
/// The terms x^121, x^126 and x^127 of POLYVAL's modulus, as the upper half of a block.
constexpr auto kModulusTerms = static_cast<int64_t>(0xc2ULL << 56U);

AES_GCM_TARGET inline __m128i load_block(const void* source) {
  return _mm_loadu_si128(static_cast<const __m128i*>(source));
}
AES_GCM_TARGET inline __m256i load_vector(const void* source) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(source));
}
AES_GCM_TARGET inline void store_block(__m128i block, void* target) {
  _mm_storeu_si128(static_cast<__m128i*>(target), block);
}

AES_GCM_TARGET inline __m128i get_reversal_control() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
AES_GCM_TARGET inline __m128i reverse_block(__m128i block) {
  return _mm_shuffle_epi8(block, get_reversal_control());
}
AES_GCM_TARGET inline __m256i reverse_blocks(__m256i blocks) {
  return _mm256_shuffle_epi8(blocks, _mm256_broadcastsi128_si256(get_reversal_control()));
}
AES_GCM_TARGET inline __m128i swap_halves(__m128i block) {
  return _mm_shuffle_epi32(block, 0x4e);
}
AES_GCM_TARGET inline __m128i add_blocks(__m256i blocks) {
  return _mm256_castsi256_si128(blocks) ^ _mm256_extracti128_si256(blocks, 1);
}

/// Returns (low + middle * x^64 + high * x^128) * x^-128.
AES_GCM_TARGET inline __m128i reduce_product(__m128i low, __m128i middle, __m128i high) {
  const __m128i modulus = _mm_set_epi64x(0, kModulusTerms);
  middle ^= swap_halves(low) ^ _mm_clmulepi64_si128(low, modulus, 0x00);
  return high ^ swap_halves(middle) ^ _mm_clmulepi64_si128(middle, modulus, 0x00);
}

/// Returns `hash` after 1 to kChunkBlockCount further blocks.
AES_GCM_TARGET inline __m128i hash_blocks(const Key& key, __m128i hash, const char* blocks,
                                          size_t block_count) {
  __m128i low{};
  __m128i middle{};
  __m128i high{};
  for (size_t index = kChunkBlockCount - block_count; index < kChunkBlockCount;
       ++index, blocks += kBlockBytes) {
    const __m128i block = reverse_block(load_block(blocks)) ^ hash;
    const __m128i power = load_block(&key.hash_powers[index]);
    low ^= _mm_clmulepi64_si128(block, power, 0x00);
    high ^= _mm_clmulepi64_si128(block, power, 0x11);
    middle ^= _mm_clmulepi64_si128(block ^ swap_halves(block),
                                   load_block(&key.folded_powers[index]), 0x00);
    hash = _mm_setzero_si128();
  }
  return reduce_product(low, middle ^ low ^ high, high);
}

AES_GCM_TARGET inline __m128i encrypt_block(const Key& key, __m128i block) {
  block ^= load_block(&key.round_keys[0]);
  for (size_t round = 1; round < key.round_count; ++round) {
    block = _mm_aesenc_si128(block, load_block(&key.round_keys[round]));
  }
  return _mm_aesenclast_si128(block, load_block(&key.round_keys[key.round_count]));
}

/// Returns the keystream for `counter`, and increments it.
AES_GCM_TARGET inline __m128i take_keystream(const Key& key, __m128i& counter) {
  const __m128i keystream = encrypt_block(key, reverse_block(counter));
  counter = _mm_add_epi32(counter, _mm_set_epi32(0, 0, 0, 1));
  return keystream;
}

/// Transforms a chunk from the block `counter` on. With kIsHashing, it returns `hash` after the
/// chunk `ciphertext`, whose multiplications run between the rounds of AES.
template <bool kIsHashing>
AES_GCM_TARGET inline __m128i transform_chunk(const Key& key, __m128i counter, const char* input,
                                              char* output, __m128i hash, const char* ciphertext) {
  __m256i states[kChunkVectorCount];
  __m256i counters = _mm256_set_m128i(_mm_add_epi32(counter, _mm_set_epi32(0, 0, 0, 1)), counter);
#pragma GCC unroll 8
  for (__m256i& state : states) {
    state = reverse_blocks(counters) ^ load_vector(&key.round_keys[0]);
    counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
  }
  __m256i low{};
  __m256i middle{};
  __m256i high{};
#pragma GCC unroll 8
  for (size_t round = 1; round <= kChunkVectorCount; ++round) {
    const __m256i round_key = load_vector(&key.round_keys[round]);
#pragma GCC unroll 8
    for (__m256i& state : states) state = _mm256_aesenc_epi128(state, round_key);
    if constexpr (kIsHashing) {
      // The first vector is last, because only it depends on the previous chunk's hash.
      const size_t index = 2 * (kChunkVectorCount - round);
      __m256i blocks = reverse_blocks(load_vector(ciphertext + index * kBlockBytes));
      if (index == 0) blocks ^= _mm256_zextsi128_si256(hash);
      const __m256i powers = load_vector(&key.hash_powers[index]);
      low ^= _mm256_clmulepi64_epi128(blocks, powers, 0x00);
      high ^= _mm256_clmulepi64_epi128(blocks, powers, 0x11);
      middle ^= _mm256_clmulepi64_epi128(blocks ^ _mm256_shuffle_epi32(blocks, 0x4e),
                                         load_vector(&key.folded_powers[index]), 0x00);
      // Keeps g++ from moving all sums behind the rounds, which spills the products to the stack.
      asm("" : "+x"(low), "+x"(middle), "+x"(high));
    }
  }
  if constexpr (kIsHashing) {
    hash = reduce_product(add_blocks(low), add_blocks(middle ^ low ^ high), add_blocks(high));
  }
  for (size_t round = kChunkVectorCount + 1; round < key.round_count; ++round) {
    const __m256i round_key = load_vector(&key.round_keys[round]);
#pragma GCC unroll 8
    for (__m256i& state : states) state = _mm256_aesenc_epi128(state, round_key);
  }
  const __m256i last_key = load_vector(&key.round_keys[key.round_count]);
#pragma GCC unroll 8
  for (size_t index = 0; index < kChunkVectorCount; ++index) {
    const __m256i text = load_vector(input + index * sizeof text);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output) + index,
                        _mm256_aesenclast_epi128(states[index], last_key ^ text));
  }
  return hash;
}

AES_GCM_TARGET uint32_t substitute_word(uint32_t word) {
  return _mm_cvtsi128_si32(_mm_aeskeygenassist_si128(_mm_set1_epi32(static_cast<int>(word)), 0));
}

/// FIPS 197, 5.2, with little-endian words.
AES_GCM_TARGET void expand_round_keys(std::span<const uint8_t> secret, Key& key) {
  const size_t secret_word_count = secret.size() / sizeof(uint32_t);
  key.round_count = secret_word_count + 6;
  uint32_t words[60];
  std::memcpy(words, secret.data(), secret.size());
  uint32_t round_constant = 1;
  for (size_t index = secret_word_count; index < 4 * (key.round_count + 1); ++index) {
    uint32_t word = words[index - 1];
    if (index % secret_word_count == 0) {
      word = std::rotr(substitute_word(word), 8) ^ round_constant;
      round_constant = round_constant == 0x80 ? 0x1b : 2 * round_constant;
    } else if (index % secret_word_count == 4) {
      word = substitute_word(word);
    }
    words[index] = words[index - secret_word_count] ^ word;
  }
  for (size_t round = 0; round <= key.round_count; ++round) {
    for (Block& block : key.round_keys[round]) store_block(load_block(&words[4 * round]), &block);
  }
  OPENSSL_cleanse(words, sizeof words);
}

AES_GCM_TARGET void compute_hash_powers(Key& key) {
  __m128i power = reverse_block(encrypt_block(key, _mm_setzero_si128()));
  // Multiplies by x. Each half receives the other's top bit, which for the lower is the term 1.
  const __m128i overflow_mask = _mm_srai_epi32(_mm_shuffle_epi32(power, 0xff), 31);
  power = _mm_slli_epi64(power, 1) ^ swap_halves(_mm_srli_epi64(power, 63)) ^
          (overflow_mask & _mm_set_epi64x(kModulusTerms, 0));
  const Block zeros{};
  for (size_t index = kChunkBlockCount; index-- > 0;) {
    store_block(power, &key.hash_powers[index]);
    store_block(power ^ swap_halves(power), &key.folded_powers[index]);
    power = hash_blocks(key, power, zeros.data(), 1);
  }
}

}  // namespace

bool Avx2AesGcm::is_supported() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
         __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("vaes") &&
         __builtin_cpu_supports("vpclmulqdq");
}

Avx2AesGcm::Avx2AesGcm(AesGcm::Direction direction, std::span<const uint8_t> key)
    : is_encrypting_(direction == AesGcm::Direction::kEncrypt) {
  CHECK(key.size() == 16 || key.size() == 32, "an AES key has size={}", key.size());
  expand_round_keys(key, key_);
  compute_hash_powers(key_);
}

Avx2AesGcm::~Avx2AesGcm() {
  OPENSSL_cleanse(this, sizeof *this);
}

AES_GCM_TARGET void Avx2AesGcm::start_message(std::span<const uint8_t, AesGcm::kNonceBytes> nonce,
                                              std::string_view additional_data) {
  Block first_counter{};
  std::ranges::copy(nonce, first_counter.begin());
  first_counter.back() = 1;
  __m128i counter = reverse_block(load_block(&first_counter));
  store_block(take_keystream(key_, counter), &tag_mask_);
  store_block(counter, &counter_);
  __m128i hash{};
  for (size_t offset = 0; offset < additional_data.size(); offset += kBlockBytes) {
    Block block{};
    additional_data.copy(block.data(), kBlockBytes, offset);
    hash = hash_blocks(key_, hash, block.data(), 1);
  }
  store_block(hash, &hash_);
  additional_bytes_ = additional_data.size();
  message_bytes_ = 0;
}

void Avx2AesGcm::transform_part(std::string_view input, char* output) {
  while (!input.empty()) {
    const bool is_partial = message_bytes_ % kBlockBytes != 0 || input.size() < kBlockBytes;
    const size_t size = is_partial                   ? continue_block(input, output)
                        : input.size() < kChunkBytes ? transform_blocks(input, output)
                                                     : transform_chunks(input, output);
    input.remove_prefix(size);
    output += size;
    message_bytes_ += size;
  }
}

AES_GCM_TARGET size_t Avx2AesGcm::continue_block(std::string_view input, char* output) {
  const size_t offset = message_bytes_ % kBlockBytes;
  if (offset == 0) {
    __m128i counter = load_block(&counter_);
    store_block(take_keystream(key_, counter), &keystream_);
    store_block(counter, &counter_);
    ciphertext_ = {};
  }
  const size_t size = std::min(input.size(), kBlockBytes - offset);
  for (size_t index = 0; index < size; ++index) {
    const auto result = static_cast<char>(input[index] ^ keystream_[offset + index]);
    ciphertext_[offset + index] = is_encrypting_ ? result : input[index];
    output[index] = result;
  }
  if (offset + size == kBlockBytes) {
    store_block(hash_blocks(key_, load_block(&hash_), ciphertext_.data(), 1), &hash_);
  }
  return size;
}

AES_GCM_TARGET size_t Avx2AesGcm::transform_blocks(std::string_view input, char* output) {
  const size_t block_count = input.size() / kBlockBytes;
  __m128i hash = load_block(&hash_);
  __m128i counter = load_block(&counter_);
  if (!is_encrypting_) hash = hash_blocks(key_, hash, input.data(), block_count);
  for (size_t offset = 0; offset < block_count * kBlockBytes; offset += kBlockBytes) {
    store_block(load_block(&input[offset]) ^ take_keystream(key_, counter), output + offset);
  }
  if (is_encrypting_) hash = hash_blocks(key_, hash, output, block_count);
  store_block(hash, &hash_);
  store_block(counter, &counter_);
  return block_count * kBlockBytes;
}

AES_GCM_TARGET size_t Avx2AesGcm::transform_chunks(std::string_view input, char* output) {
  const size_t size = input.size() / kChunkBytes * kChunkBytes;
  __m128i hash = load_block(&hash_);
  __m128i counter = load_block(&counter_);
  for (size_t offset = 0; offset < size; offset += kChunkBytes) {
    // An encryption hashes each chunk together with the next one's AES.
    if (is_encrypting_ && offset == 0) {
      transform_chunk<false>(key_, counter, input.data(), output, hash, nullptr);
    } else {
      hash = transform_chunk<true>(key_, counter, &input[offset], output + offset, hash,
                                   is_encrypting_ ? output + offset - kChunkBytes : &input[offset]);
    }
    counter = _mm_add_epi32(counter, _mm_set_epi32(0, 0, 0, kChunkBlockCount));
  }
  if (is_encrypting_) hash = hash_blocks(key_, hash, output + size - kChunkBytes, kChunkBlockCount);
  store_block(hash, &hash_);
  store_block(counter, &counter_);
  return size;
}

AES_GCM_TARGET void Avx2AesGcm::write_tag(char* output) {
  const __m128i bit_counts = _mm_set_epi64x(static_cast<int64_t>(8 * additional_bytes_),
                                            static_cast<int64_t>(8 * message_bytes_));
  char blocks[2 * kBlockBytes];
  std::ranges::copy(ciphertext_, blocks);
  store_block(reverse_block(bit_counts), blocks + kBlockBytes);
  const size_t first_index = message_bytes_ % kBlockBytes == 0 ? 1 : 0;
  const __m128i hash =
      hash_blocks(key_, load_block(&hash_), blocks + first_index * kBlockBytes, 2 - first_index);
  store_block(reverse_block(hash) ^ load_block(&tag_mask_), output);
}

}  // namespace walwitness

#endif
