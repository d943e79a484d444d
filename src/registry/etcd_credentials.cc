#include "registry/etcd_credentials.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/check.h"
#include "io/openssl.h"

namespace walwitness::etcd {

Result<Credentials> load_credentials(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const auto certificate,
                   read_pem_file<Certificate>(files.certificate_file, PEM_read_bio_X509));
  ASSIGN_OR_RETURN(const auto key, read_pem_file<Key>(files.key_file, PEM_read_bio_PrivateKey));
  std::string input(std::max(i2d_PrivateKey(key.get(), nullptr), 0), '\0');
  auto* cursor = reinterpret_cast<unsigned char*>(input.data());
  if (input.empty() || i2d_PrivateKey(key.get(), &cursor) <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot encode the key in {}: {}",
                      files.key_file, take_openssl_error());
  }
  input += "walwitness etcd password, version 1";
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return Credentials{get_common_name(*certificate), fmt::format("{:02x}", fmt::join(digest, ""))};
}

std::string generate_password() {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
  CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1, "RAND_bytes failed: {}", take_openssl_error());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace walwitness::etcd
