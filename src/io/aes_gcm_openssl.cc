#include "io/aes_gcm.h"

// For the architectures that aes_gcm_ipsec.cc does not support.
#ifndef __x86_64__

#include <openssl/evp.h>

#include "base/check.h"
#include "io/openssl.h"

namespace walwitness {
namespace {

const uint8_t* view_input(std::string_view data) {
  return reinterpret_cast<const uint8_t*>(data.data());
}

}  // namespace

struct AesGcm::State {
  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

AesGcm::AesGcm(Direction direction, std::span<const uint8_t> key)
    : state_(std::make_unique<State>()) {
  CHECK(EVP_CipherInit_ex(state_->context.get(),
                          key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(), nullptr,
                          key.data(), nullptr, direction == Direction::kEncrypt) == 1,
        "cannot set an AES-GCM key: {}", take_openssl_error());
}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() = default;

void AesGcm::start_message(std::span<const uint8_t, kNonceBytes> nonce,
                           std::string_view additional_data) {
  int size = 0;
  CHECK(
      EVP_CipherInit_ex(state_->context.get(), nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
          EVP_CipherUpdate(state_->context.get(), nullptr, &size, view_input(additional_data),
                           additional_data.size()) == 1,
      "cannot start an AES-GCM message: {}", take_openssl_error());
}

char* AesGcm::transform_part(std::string_view input, char* output) {
  int size = 0;
  CHECK(EVP_CipherUpdate(state_->context.get(), reinterpret_cast<uint8_t*>(output), &size,
                         view_input(input), input.size()) == 1,
        "AES-GCM failed: {}", take_openssl_error());
  return output + size;
}

char* AesGcm::write_tag(char* output) {
  int size = 0;
  CHECK(
      EVP_CipherFinal_ex(state_->context.get(), nullptr, &size) == 1 &&
          EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) == 1,
      "cannot compute an AES-GCM tag: {}", take_openssl_error());
  return output + kTagBytes;
}

bool AesGcm::verify_tag(std::span<const char, kTagBytes> tag) {
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                             const_cast<char*>(tag.data())) == 1 &&
         EVP_CipherFinal_ex(state_->context.get(), nullptr, &size) == 1;
}

}  // namespace walwitness

#endif
