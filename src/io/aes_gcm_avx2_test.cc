#include "io/aes_gcm_avx2.h"

#ifdef __x86_64__

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <random>

#include "io/openssl.h"

namespace walwitness {
namespace {

using Nonce = std::array<uint8_t, AesGcm::kNonceBytes>;

class Avx2AesGcmTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    if (!Avx2AesGcm::is_supported()) GTEST_SKIP() << "the CPU lacks VAES or VPCLMULQDQ";
  }

  template <typename Container>
  Container fill_randomly(Container bytes) {
    for (auto& byte : bytes) byte = static_cast<uint8_t>(random_());
    return bytes;
  }

  /// Returns the ciphertext and the tag.
  static std::string encrypt_with_openssl(std::span<const uint8_t> key, const Nonce& nonce,
                                          std::string_view additional_data, std::string text) {
    const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    auto* const bytes = reinterpret_cast<uint8_t*>(text.data());
    std::string tag(AesGcm::kTagBytes, '\0');
    int size = 0;
    EXPECT_TRUE(EVP_EncryptInit(context.get(),
                                key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(),
                                key.data(), nonce.data()) &&
                EVP_EncryptUpdate(context.get(), nullptr, &size,
                                  reinterpret_cast<const uint8_t*>(additional_data.data()),
                                  additional_data.size()) &&
                EVP_EncryptUpdate(context.get(), bytes, &size, bytes, text.size()) &&
                EVP_EncryptFinal(context.get(), bytes, &size) &&
                EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()));
    return text + tag;
  }

  /// Returns the output and the tag. Cuts `input` into random parts of up to `max_part_bytes`.
  std::string transform_message(Avx2AesGcm& cipher, const Nonce& nonce,
                                std::string_view additional_data, std::string_view input,
                                size_t max_part_bytes) {
    std::string output(input.size() + AesGcm::kTagBytes, '\0');
    cipher.start_message(nonce, additional_data);
    for (size_t offset = 0; offset < input.size();) {
      const std::string_view part = input.substr(offset, random_() % (max_part_bytes + 1));
      cipher.transform_part(part, &output[offset]);
      offset += part.size();
    }
    cipher.write_tag(&output[input.size()]);
    return output;
  }

  std::mt19937 random_{1};
};

TEST_P(Avx2AesGcmTest, EqualsOpenSslForEverySizeAndDivisionIntoParts) {
  for (size_t size = 0; size < 17'000; size += size < 1100 ? 1 : 61) {
    const auto key = fill_randomly(std::vector<uint8_t>(GetParam()));
    Avx2AesGcm encryptor(AesGcm::Direction::kEncrypt, key);
    Avx2AesGcm decryptor(AesGcm::Direction::kDecrypt, key);
    for (const size_t max_part_bytes : {20, 700, 1'000'000}) {
      const Nonce nonce = fill_randomly(Nonce());
      const std::string additional_data = fill_randomly(std::string(random_() % 40, '\0'));
      const std::string plaintext = fill_randomly(std::string(size, '\0'));
      const std::string expected = encrypt_with_openssl(key, nonce, additional_data, plaintext);
      ASSERT_TRUE(transform_message(encryptor, nonce, additional_data, plaintext, max_part_bytes) ==
                  expected)
          << "size=" << size << " max_part_bytes=" << max_part_bytes;
      ASSERT_TRUE(transform_message(decryptor, nonce, additional_data, expected.substr(0, size),
                                    max_part_bytes) == plaintext + expected.substr(size))
          << "size=" << size << " max_part_bytes=" << max_part_bytes;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(KeySizes, Avx2AesGcmTest, testing::Values(16, 32));

}  // namespace
}  // namespace walwitness

#endif
