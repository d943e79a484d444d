#pragma once

#include <memory>
#include <string>

#include "io/tls_context.h"
#include "walwitness/event_loop.h"

namespace walwitness {

struct TlsOptions {
  enum class Role : uint8_t { kServer, kClient };
  Role role = Role::kServer;
  /// Client: the host name or IP address that the server's certificate must list.
  std::string server_host;
  /// Server: if false, a client may omit its certificate. One that it presents must be valid.
  bool require_client_certificate = true;
  Duration handshake_timeout = std::chrono::seconds(10);
  /// AES-GCM is safe for 2^24.5 records per key (RFC 8446, 5.5), and OpenSSL updates no key itself.
  uint64_t max_records_per_key = uint64_t{1} << 24;
};

/// Starts TLS 1.3 on `connection`, which belongs to `loop`, and takes over its handlers. Bytes
/// already queued on it are sent unencrypted first, and the handshake starts with set_handlers.
/// The caller must reject plaintext that it received after the request to start TLS.
std::unique_ptr<Connection> start_tls(EventLoop& loop, std::unique_ptr<Connection> connection,
                                      const TlsContext& context, const TlsOptions& options);

/// Like start_tls, but continues `session`, which a library has established on that connection.
std::unique_ptr<Connection> adopt_tls_session(EventLoop& loop,
                                              std::unique_ptr<Connection> connection,
                                              SslPointer session);

/// Returns a network that adds mutual TLS to the plain network of `loop`.
std::unique_ptr<Network> create_tls_network(EventLoop& loop, std::shared_ptr<TlsContext> context);

}  // namespace walwitness
