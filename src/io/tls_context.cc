#include "io/tls_context.h"

#include "base/check.h"

namespace walwitness {
namespace {

tl::unexpected<Error> make_load_error(std::string_view role, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS {} from '{}': {}", role, path,
                    take_openssl_error());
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
  if (SSL_CTX_use_certificate_chain_file(context, files_.certificate_file.c_str()) != 1) {
    return make_load_error("certificate", files_.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files_.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("key", files_.key_file);
  }
  const std::lock_guard lock(mutex_);
  context_.swap(owner);
  return {};
}

SslPointer TlsContext::create_session() const {
  const std::lock_guard lock(mutex_);
  SslPointer session(SSL_new(context_.get()));
  CHECK(session != nullptr, "SSL_new failed: {}", take_openssl_error());
  return session;
}

time_t TlsContext::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context_.get())), &time);
  return timegm(&time);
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
