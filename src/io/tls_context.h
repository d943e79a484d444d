#pragma once

#include <openssl/ssl.h>

#include <mutex>

#include "io/openssl.h"
#include "walwitness/event_loop.h"

namespace walwitness {

using SslPointer = OpenSslPointer<SSL, SSL_free>;

/// The current certificates of a process. Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(TlsFiles files) : files_(std::move(files)) {}

  /// Refuses a certificate that the CA file does not validate, or that cannot serve its role. On
  /// error the previous certificates stay in use.
  Status load_files();
  /// The session keeps its certificates across later loads. Its handshake is observed.
  SslPointer create_session() const;
  /// Returns the Unix time at which the loaded certificate or one of its issuers expires.
  time_t get_expiry_time() const;
  /// Returns the tls-server-end-point channel binding (RFC 5929) of the loaded certificate, or an
  /// empty string if its signature algorithm defines none.
  std::string get_channel_binding() const;
  /// Returns the loaded certificate's common name, and makes load_files refuse any other.
  std::string pin_common_name();
  /// Returns true if a loaded revocation list has `certificate`, which may be of any CA.
  bool is_revoked(X509& certificate) const;

 private:
  const TlsFiles files_;
  mutable std::mutex mutex_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
  time_t expiry_time_ = 0;
  std::string common_name_;
  bool is_name_pinned_ = false;
};

/// The certificates of this process, for connections whose TLS a library makes. May be nullptr.
std::shared_ptr<const TlsContext> get_process_tls_context();
void set_process_tls_context(const std::shared_ptr<const TlsContext>& context);

}  // namespace walwitness
