#pragma once

#include <array>
#include <cstdint>

#include "io/aes_gcm.h"

namespace walwitness {

/// AES-GCM (NIST SP 800-38D) with 256-bit VAES and VPCLMULQDQ, which the libraries of Debian 12 use
/// only together with AVX-512. No branch or address depends on a key or on data. The methods have
/// the contracts of AesGcm. Defined only on x86-64. See journal/tls-records.md.
class Avx2AesGcm {
 public:
  static constexpr size_t kBlockBytes = 16;
  /// The blocks that are encrypted in parallel, and hashed with one reduction.
  static constexpr size_t kChunkBlockCount = 16;
  using Block = std::array<char, kBlockBytes>;

  struct Key {
    /// Each holds its round key twice.
    alignas(32) std::array<std::array<Block, 2>, 15> round_keys;
    /// The powers of the hash key, from kChunkBlockCount down to 1.
    alignas(32) std::array<Block, kChunkBlockCount> hash_powers;
    /// The XOR of each power's halves, for Karatsuba's multiplication.
    alignas(32) std::array<Block, kChunkBlockCount> folded_powers;
    size_t round_count;
  };

  /// Returns true if this CPU has the instructions, which the other methods require.
  static bool is_supported();

  Avx2AesGcm(AesGcm::Direction direction, std::span<const uint8_t> key);
  ~Avx2AesGcm();

  void start_message(std::span<const uint8_t, AesGcm::kNonceBytes> nonce,
                     std::string_view additional_data);
  void transform_part(std::string_view input, char* output);
  void write_tag(char* output);

 private:
  /// Each transforms a prefix of `input` to `output`, and returns its size.
  size_t continue_block(std::string_view input, char* output);
  size_t transform_chunks(std::string_view input, char* output);
  size_t transform_blocks(std::string_view input, char* output);

  Key key_{};
  const bool is_encrypting_;
  /// Both are byte-reversed, so the block counter is the first 32-bit element.
  Block counter_{};
  Block hash_{};
  Block tag_mask_{};
  /// Of the last block, while message_bytes_ is no multiple of kBlockBytes.
  Block keystream_{};
  Block ciphertext_{};
  uint64_t additional_bytes_ = 0;
  uint64_t message_bytes_ = 0;
};

}  // namespace walwitness
