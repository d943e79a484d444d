#pragma once

#include <memory>
#include <span>
#include <string_view>

namespace walwitness {

/// AES-GCM in one direction, for messages that arrive in parts. The key is erased on destruction.
class AesGcm {
 public:
  enum class Direction : uint8_t { kEncrypt, kDecrypt };
  static constexpr size_t kNonceBytes = 12;
  static constexpr size_t kTagBytes = 16;

  /// `key` has 16 or 32 bytes.
  AesGcm(Direction direction, std::span<const uint8_t> key);
  AesGcm(AesGcm&&) noexcept;
  AesGcm& operator=(AesGcm&&) noexcept;
  ~AesGcm();

  void start_message(std::span<const uint8_t, kNonceBytes> nonce, std::string_view additional_data);
  /// Writes input.size() bytes to `output`, and returns their end. Decrypted bytes are not
  /// authentic until verify_tag has succeeded.
  char* transform_part(std::string_view input, char* output);
  /// Ends an encrypted message. Writes kTagBytes, and returns their end.
  char* write_tag(char* output);
  /// Ends a decrypted message.
  [[nodiscard]] bool verify_tag(std::span<const char, kTagBytes> tag);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace walwitness
