#include "postgres/scram.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <climits>
#include <optional>

#include "base/check.h"
#include "io/base64.h"
#include "io/openssl.h"
#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;

const unsigned char* view_input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* view_output(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(kKeyBytes, '\0');
  SHA256(view_input(bytes), bytes.size(), view_output(digest));
  return digest;
}

/// Removes and returns the text before the next `separator`.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

tl::unexpected<Error> make_format_error(std::string_view cause) {
  return make_error(ErrorCode::kProtocolError, "malformed SCRAM message: {}", cause);
}

}  // namespace

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kKeyBytes, '\0');
  const auto* result = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                            view_input(message), message.size(), view_output(digest), nullptr);
  CHECK(result != nullptr, "HMAC failed: {}", take_openssl_error());
  return digest;
}

std::string generate_secret(size_t size) {
  std::string secret(size, '\0');
  CHECK(RAND_bytes(view_output(secret), size) == 1, "RAND_bytes failed: {}", take_openssl_error());
  return secret;
}

Result<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const bool is_scram = take_field(text, '$') == kScramMechanism;
  const uint64_t iteration_count = parse_unsigned("", take_field(text, ':')).value_or(0);
  ScramVerifier verifier{
      static_cast<uint32_t>(iteration_count), decode_base64(take_field(text, '$')).value_or(""),
      decode_base64(take_field(text, ':')).value_or(""), decode_base64(text).value_or("")};
  if (is_scram && iteration_count > 0 && iteration_count <= INT_MAX && !verifier.salt.empty() &&
      verifier.stored_key.size() == kKeyBytes && verifier.server_key.size() == kKeyBytes) {
    return verifier;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the verifier is not SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY");
}

ScramVerifier derive_scram_verifier(std::string_view password, std::string salt) {
  std::string salted_password(kKeyBytes, '\0');
  const int result = PKCS5_PBKDF2_HMAC(password.data(), password.size(), view_input(salt),
                                       salt.size(), ScramVerifier::kDefaultIterationCount,
                                       EVP_sha256(), kKeyBytes, view_output(salted_password));
  CHECK(result == 1, "PBKDF2 failed: {}", take_openssl_error());
  return {.salt = std::move(salt),
          .stored_key = compute_sha256(compute_hmac(salted_password, "Client Key")),
          .server_key = compute_hmac(salted_password, "Server Key")};
}

Result<std::string> ScramExchange::answer_first(std::string_view client_first,
                                                std::string_view mechanism) {
  const bool is_bound = mechanism == kScramBindingMechanism && !channel_binding_.empty();
  std::string_view header = is_bound ? "p=tls-server-end-point,," : "n,,";
  // "y" means that the client saw no mechanism with channel binding, so it reveals a downgrade.
  if (channel_binding_.empty() && client_first.starts_with('y')) header = "y,,";
  if ((!is_bound && mechanism != kScramMechanism) || !client_first.starts_with(header)) {
    return make_format_error(
        "expected an offered mechanism, its channel binding and no authorization identity");
  }
  const std::string_view bare = client_first.substr(header.size());
  std::string_view attributes = bare;
  const std::string_view user = take_field(attributes, ',');
  const std::string_view nonce = take_field(attributes, ',');
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (!user.starts_with("n=") || !nonce.starts_with("r=") || nonce.size() == 2 ||
      !std::ranges::all_of(nonce, is_printable)) {
    return make_format_error("expected a user and a nonce");
  }
  std::string server_first = fmt::format("{}{},s={},i={}", nonce, nonce_,
                                         encode_base64(verifier_.salt), verifier_.iteration_count);
  const std::string binding = std::string(header) + (is_bound ? channel_binding_ : "");
  expected_prefix_ = fmt::format("c={},{}{},", encode_base64(binding), nonce, nonce_);
  transcript_ = fmt::format("{},{},", bare, server_first);
  return server_first;
}

Result<std::string> ScramExchange::answer_final(std::string_view client_final) const {
  const size_t proof_offset = client_final.rfind(",p=");
  if (transcript_.empty() || !client_final.starts_with(expected_prefix_) ||
      proof_offset == std::string_view::npos) {
    return make_format_error("expected the channel binding, the nonce and a proof");
  }
  std::string client_key = decode_base64(client_final.substr(proof_offset + 3)).value_or("");
  if (client_key.size() != kKeyBytes) return make_format_error("the proof is not a base64 key");

  const std::string transcript = transcript_ + std::string(client_final.substr(0, proof_offset));
  const std::string signature = compute_hmac(verifier_.stored_key, transcript);
  for (size_t index = 0; index < kKeyBytes; ++index) client_key[index] ^= signature[index];
  const std::string stored_key = compute_sha256(client_key);
  if (verifier_.stored_key.size() != kKeyBytes ||
      CRYPTO_memcmp(stored_key.data(), verifier_.stored_key.data(), kKeyBytes) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "wrong password or unknown user");
  }
  return "v=" + encode_base64(compute_hmac(verifier_.server_key, transcript));
}

}  // namespace walwitness::postgres
