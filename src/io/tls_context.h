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

  /// Refuses a certificate that the CA file does not validate. On error the previous certificates
  /// stay in use.
  Status load_files();
  /// The session keeps its certificates across later loads.
  SslPointer create_session() const;
  /// Returns the Unix time at which the loaded certificate or one of its issuers expires.
  time_t get_expiry_time() const;
  /// Returns the tls-server-end-point channel binding (RFC 5929) of the loaded certificate, or an
  /// empty string if its signature algorithm defines none.
  std::string get_channel_binding() const;

 private:
  const TlsFiles files_;
  mutable std::mutex mutex_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
  time_t expiry_time_ = 0;
};

}  // namespace walwitness
