#include "io/aes_gcm.h"

// Intel's library uses VAES, which makes it several times as fast as OpenSSL 3.0 on a CPU with
// AVX-512. See journal/tls-records.md.
#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/check.h"

namespace walwitness {
namespace {

/// Holds the functions that suit this CPU. Never freed, because loop threads can outlive static
/// destructors.
const IMB_MGR& get_library() {
  static const IMB_MGR* const kLibrary = [] {
    IMB_MGR* library = alloc_mb_mgr(0);
    CHECK(library != nullptr, "alloc_mb_mgr failed");
    init_mb_mgr_auto(library, nullptr);
    CHECK(imb_get_errno(library) == 0, "cannot initialize AES-GCM: {}",
          imb_get_strerror(imb_get_errno(library)));
    return library;
  }();
  return *kLibrary;
}

const uint8_t* view_input(std::string_view data) {
  return reinterpret_cast<const uint8_t*>(data.data());
}

}  // namespace

struct AesGcm::State {
  ~State() { OPENSSL_cleanse(this, sizeof *this); }

  alignas(64) gcm_key_data key;
  gcm_context_data message;
  aes_gcm_init_t start;
  aes_gcm_enc_dec_update_t transform;
  aes_gcm_enc_dec_finalize_t finish;
};

AesGcm::AesGcm(Direction direction, std::span<const uint8_t> key)
    : state_(std::make_unique<State>()) {
  const IMB_MGR& library = get_library();
  const bool is_encrypting = direction == Direction::kEncrypt;
  if (key.size() == IMB_GCM_128_KEY_LEN) {
    library.gcm128_pre(key.data(), &state_->key);
    state_->start = library.gcm128_init;
    state_->transform = is_encrypting ? library.gcm128_enc_update : library.gcm128_dec_update;
    state_->finish = is_encrypting ? library.gcm128_enc_finalize : library.gcm128_dec_finalize;
  } else {
    CHECK(key.size() == IMB_GCM_256_KEY_LEN, "an AES key has size={}", key.size());
    library.gcm256_pre(key.data(), &state_->key);
    state_->start = library.gcm256_init;
    state_->transform = is_encrypting ? library.gcm256_enc_update : library.gcm256_dec_update;
    state_->finish = is_encrypting ? library.gcm256_enc_finalize : library.gcm256_dec_finalize;
  }
}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() = default;

void AesGcm::start_message(std::span<const uint8_t, kNonceBytes> nonce,
                           std::string_view additional_data) {
  state_->start(&state_->key, &state_->message, nonce.data(), view_input(additional_data),
                additional_data.size());
}

char* AesGcm::transform_part(std::string_view input, char* output) {
  state_->transform(&state_->key, &state_->message, reinterpret_cast<uint8_t*>(output),
                    view_input(input), input.size());
  return output + input.size();
}

char* AesGcm::write_tag(char* output) {
  state_->finish(&state_->key, &state_->message, reinterpret_cast<uint8_t*>(output), kTagBytes);
  return output + kTagBytes;
}

bool AesGcm::verify_tag(std::span<const char, kTagBytes> tag) {
  char expected_tag[kTagBytes];
  write_tag(expected_tag);
  return CRYPTO_memcmp(expected_tag, tag.data(), kTagBytes) == 0;
}

}  // namespace walwitness

#endif
