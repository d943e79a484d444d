#include "io/tls_context.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "io/tls_observer.h"
#include "protocol/identity.h"

namespace walwitness {
namespace {

std::mutex process_context_mutex;
std::weak_ptr<const TlsContext> process_context;

tl::unexpected<Error> make_load_error(std::string_view role, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS {} from '{}': {}", role, path,
                    take_openssl_error());
}

time_t get_expiry_time(const X509& certificate) {
  tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  return timegm(&time);
}

/// Checks the context's own certificate as a peer with the same CA file would. Returns the Unix
/// time at which the first certificate of its chain expires.
Result<time_t> verify_own_certificate(SSL_CTX* context, const TlsFiles& files) {
  STACK_OF(X509)* intermediates = nullptr;
  // NOLINTNEXTLINE(bugprone-multi-level-implicit-pointer-conversion): inside OpenSSL's macro.
  SSL_CTX_get0_chain_certs(context, &intermediates);
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  CHECK(verifier && X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                        SSL_CTX_get0_certificate(context), intermediates),
        "X509_STORE_CTX_init failed: {}", take_openssl_error());
  if (X509_verify_cert(verifier.get()) != 1) {
    ERR_clear_error();
    const bool is_issuer = X509_STORE_CTX_get_error_depth(verifier.get()) > 0;
    return make_error(ErrorCode::kInvalidArgument,
                      "the TLS certificate in '{}' is not valid for the CA in '{}': {}{}",
                      files.certificate_file, files.ca_file, is_issuer ? "its issuer: " : "",
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
  }
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  time_t expiry_time = std::numeric_limits<time_t>::max();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_time = std::min(expiry_time, get_expiry_time(*sk_X509_value(chain, index)));
  }
  return expiry_time;
}

Status check_purposes(X509& certificate, const std::string& path) {
  using Role = Identity::Role;
  const Role role = parse_identity(get_common_name(certificate)).value_or(Identity{}).role;
  const bool is_server =
      role == Role::kWitness || role == Role::kDatabase || role == Role::kController;
  if (X509_check_purpose(&certificate, X509_PURPOSE_SSL_CLIENT, 0) == 1 &&
      (!is_server || X509_check_purpose(&certificate, X509_PURPOSE_SSL_SERVER, 0) == 1)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the TLS certificate in '{}' must allow {} authentication", path,
                    is_server ? "both server and client" : "client");
}

}  // namespace

Status TlsContext::load_files() {
  ERR_clear_error();
  decltype(context_) owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  CHECK(context != nullptr, "SSL_CTX_new failed: {}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(context, SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // Without resumption every connection is verified against the current certificates.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An encrypted key fails to load instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });

  if (SSL_CTX_load_verify_file(context, files_.ca_file.c_str()) != 1) {
    return make_load_error("CA", files_.ca_file);
  }
  if (!files_.crl_file.empty()) {
    X509_STORE* store = SSL_CTX_get_cert_store(context);
    X509_LOOKUP* lookup = X509_STORE_add_lookup(store, X509_LOOKUP_file());
    if (X509_load_crl_file(lookup, files_.crl_file.c_str(), X509_FILETYPE_PEM) < 1) {
      return make_load_error("revocation list", files_.crl_file);
    }
    X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK);
  }
  if (SSL_CTX_use_certificate_chain_file(context, files_.certificate_file.c_str()) != 1) {
    return make_load_error("certificate", files_.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files_.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("key", files_.key_file);
  }
  ASSIGN_OR_RETURN(const time_t expiry_time, verify_own_certificate(context, files_));
  X509& certificate = *SSL_CTX_get0_certificate(context);
  RETURN_IF_ERROR(check_purposes(certificate, files_.certificate_file));
  // Otherwise each handshake builds the chain again, and makes the peer parse the CA's certificate.
  SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_UNTRUSTED | SSL_BUILD_CHAIN_FLAG_NO_ROOT);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  const std::lock_guard lock(mutex_);
  const std::string common_name = get_common_name(certificate);
  if (is_name_pinned_ && common_name != common_name_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the TLS certificate in '{}' is that of {}, but this process is {}",
                      files_.certificate_file, common_name, common_name_);
  }
  common_name_ = common_name;
  context_.swap(owner);
  expiry_time_ = expiry_time;
  return {};
}

SslPointer TlsContext::create_session() const {
  const std::lock_guard lock(mutex_);
  SslPointer session(SSL_new(context_.get()));
  CHECK(session != nullptr, "SSL_new failed: {}", take_openssl_error());
  observe_tls_handshake(*session);
  return session;
}

time_t TlsContext::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  return expiry_time_;
}

std::string TlsContext::get_channel_binding() const {
  const std::lock_guard lock(mutex_);
  X509* certificate = SSL_CTX_get0_certificate(context_.get());
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_md5 || digest_id == NID_sha1) digest_id = NID_sha256;
  const EVP_MD* algorithm = EVP_get_digestbynid(digest_id);
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned int digest_bytes = 0;
  if (!algorithm || X509_digest(certificate, algorithm, digest, &digest_bytes) != 1) return "";
  return {digest, digest + digest_bytes};
}

std::string TlsContext::pin_common_name() {
  const std::lock_guard lock(mutex_);
  is_name_pinned_ = true;
  return common_name_;
}

bool TlsContext::is_revoked(X509& certificate) const {
  const std::lock_guard lock(mutex_);
  X509_STORE* store = SSL_CTX_get_cert_store(context_.get());
  bool is_listed = false;
  // A handshake on another thread can sort the objects.
  X509_STORE_lock(store);
  const STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(store);
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509_CRL* list = X509_OBJECT_get0_X509_CRL(sk_X509_OBJECT_value(objects, index));
    is_listed |= list != nullptr && X509_CRL_get0_by_cert(list, nullptr, &certificate) == 1;
  }
  X509_STORE_unlock(store);
  return is_listed;
}

std::shared_ptr<const TlsContext> get_process_tls_context() {
  const std::lock_guard lock(process_context_mutex);
  return process_context.lock();
}

void set_process_tls_context(const std::shared_ptr<const TlsContext>& context) {
  const std::lock_guard lock(process_context_mutex);
  process_context = context;
}

Result<std::shared_ptr<TlsContext>> load_tls_context(const TlsFiles& files) {
  auto context = std::make_shared<TlsContext>(files);
  RETURN_IF_ERROR(context->load_files());
  return context;
}

Status reload_tls_context(TlsContext& context) {
  return context.load_files();
}

}  // namespace walwitness
